package migrate

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/listing"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/storage/replica/replicatest"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
)

// mockCluster is a store whose nodes all have each commit.
type mockCluster struct {
	clienttest.MemoryStore
	t          *testing.T
	clusterMap *placement.Map
	key        *age.HybridIdentity
	directory  string
	// commits holds the hash of the last change of each path, by bucket.
	commits     map[uint16]map[string]uint64
	commitCount uint64
	// unreadablePaths is a set of paths.
	unreadablePaths sync.Map
	// getNodeTime and isNodeDown may be nil.
	getNodeTime func(placement.NodeID) time.Time
	isNodeDown  func(placement.NodeID) bool
	// callLock lets a listing wait for the calls that it has abandoned, which would race with the next change.
	callLock sync.RWMutex
}

func newMockCluster(t *testing.T) *mockCluster {
	key, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	return &mockCluster{
		t: t, clusterMap: replicatest.NewMap(t, placement.StripeCount), key: key, directory: t.TempDir(),
		commits: map[uint16]map[string]uint64{},
	}
}

// applyChanges takes "PATH=VALUE", "delete PATH", "undelete PATH", "destroy PATH" and "purge PATH".
func (c *mockCluster) applyChanges(changes ...string) {
	actions := map[string]client.Action{
		"delete": client.ActionDelete, "undelete": client.ActionUndelete, "destroy": client.ActionDestroy,
		"purge": client.ActionPurge,
	}
	for _, change := range changes {
		var err error
		path, value, isPut := strings.Cut(change, "=")
		if isPut {
			_, err = c.Put(c.t.Context(), path, []byte(value))
		} else {
			name, rest, _ := strings.Cut(change, " ")
			path = rest
			_, err = c.ApplyAction(c.t.Context(), path, actions[name], 0)
		}
		require.NoError(c.t, err)
		c.addCommits(path)
	}
}

// addCommits must follow each change that applyChanges has not made.
func (c *mockCluster) addCommits(paths ...string) {
	for _, path := range paths {
		key := c.clusterMap.HashPath(path)
		bucket := binary.BigEndian.Uint16(key[:])
		if c.commitCount++; c.commits[bucket] == nil {
			c.commits[bucket] = map[string]uint64{}
		}
		c.commits[bucket][path] = c.commitCount
	}
}

// wipeDisks removes every record, and keeps the cluster's ID and its backups.
func (c *mockCluster) wipeDisks() {
	c.MemoryStore, c.commits = clienttest.MemoryStore{}, map[uint16]map[string]uint64{}
}

func (c *mockCluster) destroyVersion(path string, version uint64) {
	_, err := c.ApplyToVersions(c.t.Context(), path, client.ActionDestroy, []uint64{version})
	require.NoError(c.t, err)
	c.addCommits(path)
}

func (c *mockCluster) getSegment(path string) int {
	return int(c.clusterMap.HashPath(path).GetRange()) / rangesPerSegment
}

// takeFileBackup returns the source of a single-file backup.
func (c *mockCluster) takeFileBackup() Source {
	var file bytes.Buffer
	exporter := Exporter{Limits: testLimits, Store: c, Recipients: []age.Recipient{c.key.Recipient()}, OnProgress: func(int) {}}
	_, err := exporter.WriteBackup(c.t.Context(), &file)
	require.NoError(c.t, err)
	return newTextSource(file.String(), FileOptions{Identities: []age.Identity{c.key}})
}

// openSource is openChain for backups that must open.
func (c *mockCluster) openSource(options ChainOptions, names ...string) Source {
	c.t.Helper()
	chain, err := c.openChain(options, names...)
	require.NoError(c.t, err)
	return chain.ReadRecords
}

func (c *mockCluster) GetWithHistory(ctx context.Context, path string) (client.Secret, client.History, error) {
	if _, isUnreadable := c.unreadablePaths.Load(path); isUnreadable {
		return client.Secret{}, client.History{}, client.ErrUnavailable
	}
	return c.MemoryStore.GetWithHistory(ctx, path)
}

func (c *mockCluster) GetCommitHashes(bucket uint16) (hashes []uint64, _ []placement.KeyID) {
	for _, hash := range c.commits[bucket] {
		hashes = append(hashes, hash)
	}
	return hashes, nil
}

func (c *mockCluster) VisitUnknownCommits(
	bucket uint16, isKnown func(uint64) bool, visit func(*register.Record, uint64),
) (int, error) {
	for path, hash := range c.commits[bucket] {
		if record := (register.Record{Path: path}); !isKnown(hash) {
			record.Committed.State.Version = 1
			visit(&record, hash)
		}
	}
	return len(c.commits[bucket]), nil
}

func (c *mockCluster) callNode(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
	c.callLock.RLock()
	defer c.callLock.RUnlock()
	if ctx.Err() != nil || c.isNodeDown != nil && c.isNodeDown(node) {
		return syscall.ECONNREFUSED
	}
	service := listing.Service{
		GetMapVersion: func() uint64 { return c.clusterMap.Version },
		GetRanges: func() (ranges listing.RangeSet) {
			for index := range ranges {
				ranges[index] = 0xff
			}
			return ranges
		},
	}
	if digests, isMatch := request.(*listing.DigestRequest); isMatch {
		answer := service.HandleDigests(c, digests)
		if c.getNodeTime != nil {
			answer.WallTime = uint64(c.getNodeTime(node).UnixMicro())
		}
		return codec.Decode(codec.Encode(answer), reply)
	}
	commits, err := service.HandleCommits(c, request.(*listing.CommitsRequest))
	require.NoError(c.t, err)
	return codec.Decode(codec.Encode(commits), reply)
}

func (c *mockCluster) getDirectory(name string) string { return filepath.Join(c.directory, name) }

// newExporter returns the exporter of a full backup if previousName is empty.
func (c *mockCluster) newExporter(previousName string) *DirectoryExporter {
	exporter := &DirectoryExporter{
		Limits: Limits{Concurrency: 8}, Store: c, ClusterID: "test", Recipients: []age.Recipient{c.key.Recipient()},
		RunLister: func(ctx context.Context, list func(context.Context, *listing.Lister) error) error {
			defer func() {
				c.callLock.Lock()
				defer c.callLock.Unlock()
			}()
			return list(ctx, &listing.Lister{
				Map: c.clusterMap, Call: c.callNode,
				GetPeerState: func(placement.NodeID) register.PeerState { return register.PeerState{IsAvailable: true} },
			})
		},
	}
	if previousName != "" {
		exporter.PreviousDirectory = c.getDirectory(previousName)
	}
	return exporter
}

// takeBackup applies changes first. It returns a time at which the backup had finished.
func (c *mockCluster) takeBackup(name, previousName string, changes ...string) time.Time {
	c.t.Helper()
	c.applyChanges(changes...)
	_, err := c.newExporter(previousName).WriteDirectory(c.t.Context(), c.getDirectory(name))
	require.NoError(c.t, err)
	defer time.Sleep(time.Millisecond)
	return time.Now()
}

// openChain opens the backups with names, or all.
func (c *mockCluster) openChain(options ChainOptions, names ...string) (*Chain, error) {
	directories := []string{c.directory}
	if len(names) > 0 {
		directories = nil
	}
	for _, name := range names {
		directories = append(directories, c.getDirectory(name))
	}
	options.Identities = []age.Identity{c.key}
	return OpenChain(c.t.Context(), directories, options)
}

// describeRestore returns the secrets that a restore leaves in an empty store.
func (c *mockCluster) describeRestore(options ChainOptions, names ...string) string {
	c.t.Helper()
	chain, err := c.openChain(options, names...)
	require.NoError(c.t, err)
	store := new(clienttest.MemoryStore)
	listResults(c.t, Importer{Store: store}, chain.ReadRecords)
	return describeStore(c.t, store)
}

func describeStore(t *testing.T, store Store) string {
	page, err := store.List(t.Context(), client.ListOptions{IsRecursive: true})
	require.NoError(t, err)
	var secrets []string
	for _, path := range page.Paths {
		secret, err := store.Get(t.Context(), path)
		require.NoError(t, err)
		secrets = append(secrets, fmt.Sprintf("%s=%s", path, secret.Value))
	}
	return strings.Join(secrets, " ")
}
