package repairbench

import (
	"context"
	"errors"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/epochs"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/server/node"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// seedChunkSize is the number of secrets after which a worker waits for the disks.
// It keeps all workers together below the store's queue limit.
const seedChunkSize = 256

// seededDisk is the open data directory of a member that is not running.
type seededDisk struct {
	store   *store.Store
	replica *replica.Replica
}

// openDisk creates the data directory of settings.
func openDisk(ctx context.Context, clusterMap *placement.Map, settings *config.Node) (*seededDisk, error) {
	credentials, err := settings.TLS.LoadCredentials()
	if err != nil {
		return nil, err
	}
	nodeKey, err := identity.LoadNodeKey(settings.NodeKeyFile)
	if err = errors.Join(err, node.InitializeDataDirectory(settings.DataDirectory)); err != nil {
		return nil, err
	}
	// An epoch of this member alone creates the data keys of its pieces.
	pieces, err := epochs.Start(epochs.Options{
		Credentials: credentials, DataDirectory: settings.DataDirectory, NodeKey: nodeKey, Send: func(placement.MemberIndex, []byte) {},
	})
	if err != nil {
		return nil, err
	}
	defer pieces.Close()
	for pieces.GetView() == nil {
		if err := timing.SleepFor(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
	disk := new(seededDisk)
	if disk.store, err = store.Open(store.Options{Directory: settings.DataDirectory, NodeKey: nodeKey}); err != nil {
		return nil, err
	}
	disk.replica, err = replica.Open(replica.Options{
		Map: placement.NewLiveMap(clusterMap), Self: credentials.GetPeer().Node, Storage: disk.store, Pieces: pieces, GetTime: func() time.Duration { return 0 },
	})
	if err != nil {
		return nil, errors.Join(err, disk.store.Close())
	}
	return disk, nil
}

// seedDisks writes the records and items of the local members directly to their stores.
func (g *group) seedDisks(ctx context.Context) (err error) {
	var disks [placement.GroupSize]*seededDisk
	defer func() {
		for _, disk := range disks {
			if disk != nil {
				err = errors.Join(err, disk.store.Close())
			}
		}
	}()
	var openers errgroup.Group
	for member := range g.Members.All() {
		openers.Go(func() (err error) {
			disks[member], err = openDisk(ctx, g.clusterMap, g.getNodeSettings(member))
			if err != nil {
				return err
			}
			signature, certificate := g.signer.SignMessage(nil)
			return disks[member].replica.AddSigner(signature.Signer, certificate)
		})
	}
	if err := openers.Wait(); err != nil {
		return err
	}
	workers, workerContext := errgroup.WithContext(ctx)
	workers.SetLimit(min(2*runtime.GOMAXPROCS(0), 32))
	for start := 0; start < g.SecretCount && workerContext.Err() == nil; start += seedChunkSize {
		workers.Go(func() error {
			for index := start; index < min(start+seedChunkSize, g.SecretCount); index++ {
				if err := g.seedSecret(&disks, g.getSecret(index)); err != nil {
					return err
				}
			}
			for member := range g.Members.All() {
				if err := disks[member].store.Sync(workerContext); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return errors.Join(workers.Wait(), ctx.Err())
}

func (g *group) seedSecret(disks *[placement.GroupSize]*seededDisk, s *secret) error {
	record := &register.Record{Path: s.path, Committed: s.getSeededProposal()}
	record.Committed.Sign(g.signer, s.path)
	for member := range g.Members.All() {
		if err := disks[member].replica.MergeRecord(record); err != nil {
			return err
		}
	}
	for value := range record.Committed.State.AllWrites() {
		if err := seedItems(disks, s, value); err != nil {
			return err
		}
	}
	return nil
}

func seedItems(disks *[placement.GroupSize]*seededDisk, s *secret, value *register.Value) (err error) {
	var split *sharing.Split
	for slot, member := range s.positions[:placement.SlotsPerStripe] {
		if disks[member] == nil {
			continue
		}
		if split == nil {
			if split, err = s.computeSplit(value.Version); err != nil {
				return err
			}
		}
		item := s.getItem(value, split, sharing.Slot(slot))
		if err := disks[member].replica.AddVerifiedItem(&item, ""); err != nil {
			return err
		}
	}
	return nil
}
