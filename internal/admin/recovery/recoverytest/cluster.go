// Package recoverytest writes node data directories through real replicas, for
// tests of offline recovery.
package recoverytest

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// Cluster has one group in each of 4 sites, and stores shares but no repair pieces.
type Cluster struct {
	Map *placement.Map
	// KeyDirectory holds the node key of every node.
	KeyDirectory string
	// WriterKeys authenticates every stored secret.
	WriterKeys *writerkey.Ring

	// Policy is that of each later put.
	Policy register.Policy

	t         *testing.T
	directory string
	stores    []*store.Store
	replicas  map[placement.NodeID]*replica.Replica
	clock     register.Timestamp
}

// NewCluster returns a cluster in a temporary directory.
func NewCluster(t *testing.T) *Cluster {
	t.Helper()
	c := &Cluster{t: t, directory: t.TempDir(), KeyDirectory: t.TempDir(), WriterKeys: writerkey.NewRing(), replicas: map[placement.NodeID]*replica.Replica{}}
	sites, groups := make([]placement.Site, placement.StripeCount), make([]placement.Group, placement.StripeCount)
	for index := range groups {
		sites[index].Name, groups[index].Site = fmt.Sprint("site", index), index
	}
	var err error
	c.Map, err = placement.NewMap(make([]byte, placement.SaltSize), sites, groups)
	c.checkError(err)
	t.Cleanup(c.Stop)
	return c
}

func (c *Cluster) checkError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func getName(node placement.NodeID) string { return fmt.Sprintf("%d-%d", node.Group, node.Member) }

// GetKeyFile returns the node key file of node.
func (c *Cluster) GetKeyFile(node placement.NodeID) string {
	return filepath.Join(c.KeyDirectory, getName(node))
}

// ListDirectories returns the data directory of each of nodes.
func (c *Cluster) ListDirectories(nodes ...placement.NodeID) (directories []string) {
	for _, node := range nodes {
		directories = append(directories, filepath.Join(c.directory, getName(node)))
	}
	return directories
}

// ListShareHolders returns the home of each of the 16 shares of path, by stripe and slot.
func (c *Cluster) ListShareHolders(path string) (nodes []placement.NodeID) {
	layout := c.Map.GetLayout(c.Map.HashPath(path))
	for index := range placement.StripeCount * placement.SharesPerStripe {
		nodes = append(nodes, layout.GetNode(index/placement.SharesPerStripe, index%placement.SharesPerStripe))
	}
	return nodes
}

// getReplica starts node at its first use.
func (c *Cluster) getReplica(node placement.NodeID) *replica.Replica {
	if existing := c.replicas[node]; existing != nil {
		return existing
	}
	nodeKey, err := identity.CreateNodeKey(c.GetKeyFile(node))
	c.checkError(err)
	storage, err := store.Open(store.Options{Directory: c.ListDirectories(node)[0], NodeKey: nodeKey})
	c.checkError(err)
	c.stores = append(c.stores, storage)
	opened, err := replica.Open(replica.Options{
		Map: placement.NewLiveMap(c.Map), Self: node, Storage: storage,
		GetEpoch: func() (placement.Epoch, bool) { return placement.Epoch{Number: 1}, true },
		GetTime:  func() time.Duration { return 0 },
		OnCommit: func(placement.KeyID, replica.Stripe, bool) {},
	})
	c.checkError(err)
	c.checkError(opened.SetComplete(true))
	opened.MarkReady()
	c.replicas[node] = opened
	return opened
}

// StoreShares splits secret, stores its first shareCount shares at their homes,
// and returns the command that would commit it.
func (c *Cluster) StoreShares(path string, secret []byte, shareCount int) register.Command {
	command := c.NewCommand(register.CommandPut)
	split, err := sharing.SplitSecret(rand.Reader, path, command.WriteID, c.WriterKeys.SealValue(path, command.WriteID, secret))
	c.checkError(err)
	for index, node := range c.ListShareHolders(path)[:shareCount] {
		stripe, slot := index/placement.SharesPerStripe, index%placement.SharesPerStripe
		header := register.ItemHeader{Key: c.Map.HashPath(path), WriteID: command.WriteID, Birth: command.Birth, Stripe: uint8(stripe), Slot: sharing.Slot(slot)}
		c.getReplica(node).HandleStore(&register.StoreRequest{
			PrepareRequest: register.PrepareRequest{Path: path},
			Item:           register.Item{ItemHeader: header, Digests: split.Digests[stripe], Data: split.Items[stripe][slot]},
		}, func(*register.Vote) {})
	}
	return command
}

// NewCommand returns a command that is born after all earlier ones.
func (c *Cluster) NewCommand(kind register.CommandKind) register.Command {
	c.clock++
	command := register.Command{Kind: kind, Birth: c.clock, IssuedAt: c.clock, Policy: c.Policy}
	_, _ = rand.Read(command.WriteID[:]) // Never fails.
	return command
}

// Accept applies command to previous under a new ballot, and has voters accept the result.
func (c *Cluster) Accept(path string, previous register.State, command register.Command, voters []placement.NodeID) register.Proposal {
	c.clock++
	proposal := register.Proposal{Ballot: register.Ballot{Time: c.clock}, State: previous}
	command.Locations = register.GetHomeLocations(c.Map.GetPrimaries(c.Map.HashPath(path)))
	proposal.State.Apply(&command)
	for _, node := range voters {
		c.getReplica(node).HandleAccept(&register.AcceptRequest{Path: path, Proposal: proposal}, func(*register.Vote) {})
	}
	return proposal
}

// Commit is [Cluster.Accept] followed by a commit notice, and returns the new state.
func (c *Cluster) Commit(path string, previous register.State, command register.Command, voters []placement.NodeID) register.State {
	proposal := c.Accept(path, previous, command, voters)
	for _, node := range voters {
		c.checkError(c.getReplica(node).HandleCommit(&register.CommitNotice{Path: path, Ballot: proposal.Ballot}))
	}
	return proposal.State
}

// Put stores and commits secret on all 16 share holders, and returns the new state.
func (c *Cluster) Put(path string, previous register.State, secret []byte) register.State {
	holders := c.ListShareHolders(path)
	return c.Commit(path, previous, c.StoreShares(path, secret, len(holders)), holders)
}

// Stop closes all stores. Nothing can be written afterwards.
func (c *Cluster) Stop() {
	for _, storage := range c.stores {
		c.checkError(storage.Close())
	}
}
