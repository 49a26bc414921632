package collector

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/logship"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
	"github.com/wayward-custody/sharevault/internal/tests/addresstest"
)

var (
	testNode     = identity.Peer{Role: identity.RoleNode, Node: placement.NodeID{Group: 1, Member: 2}, Incarnation: 1}
	testClient   = identity.Peer{Role: identity.RoleClient, Name: "../billing"}
	testOperator = identity.Peer{Role: identity.RoleOperator, Name: "operator"}
)

type fixture struct {
	t          *testing.T
	authority  *identity.Authority
	clusterMap *placement.Map
	collectors []*testCollector
	// revocations is the list of every sender.
	revocations *testRevocations
	// reportedCollectorCount applies to each collector that starts.
	reportedCollectorCount int
}

// testCollector receives logs, and runs no audit.
type testCollector struct {
	*server
	address, directory string
	stopServer         func()
	// getSpace applies from the next start.
	getSpace func(string) (availableBytes, totalBytes int64, err error)
	// hasCache does too.
	hasCache bool
	// networkBytes counts what the collector has read from its connections.
	networkBytes atomic.Int64
}

func newMap(t *testing.T, groupCount int) *placement.Map {
	var sites []placement.Site
	var groups []placement.Group
	for index := range groupCount {
		sites = append(sites, placement.Site{Name: fmt.Sprint(index)})
		groups = append(groups, placement.Group{Site: index})
	}
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), sites, groups)
	require.NoError(t, err)
	return clusterMap
}

func newFixture(t *testing.T, collectorCount int) *fixture {
	authority, err := identity.NewAuthority()
	require.NoError(t, err)
	f := &fixture{t: t, authority: authority, clusterMap: newMap(t, placement.StripeCount)}
	f.revocations = &testRevocations{Denylist: revocation.NewMemoryFollower(f.issueCredentials(testClient), nil).Denylist}
	for range collectorCount {
		c := &testCollector{address: addresstest.ReserveAddress(t), directory: t.TempDir()}
		f.collectors = append(f.collectors, c)
		f.startCollector(c, identity.RoleCollector)
		t.Cleanup(func() { c.stopServer() })
	}
	return f
}

func (f *fixture) issueCredentials(peer identity.Peer) *identity.Credentials {
	credentials, err := f.authority.Issue(peer)
	require.NoError(f.t, err)
	return credentials
}

func (f *fixture) startCollector(c *testCollector, role identity.Role) {
	s := &server{
		credentials: f.issueCredentials(identity.Peer{Role: role}), logger: slog.New(slog.DiscardHandler),
		storage: &storage{directory: c.directory, senders: map[string]*senderLog{}}, collectorCount: f.reportedCollectorCount,
	}
	s.auditedMap.Store(f.clusterMap)
	s.storage.space.getSpace, s.processID = c.getSpace, c.address
	if c.hasCache {
		s.storage.cache = newCopyCache()
	}
	listener, err := net.Listen("tcp", c.address)
	require.NoError(f.t, err)
	s.directoryID, err = loadDirectoryID(c.directory, "collector")
	require.NoError(f.t, err)
	s.denylist, err = revocation.OpenDenylist(s.credentials, "")
	require.NoError(f.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		_ = s.serveRequests(ctx, countingListener{listener, &c.networkBytes}) // It ends with ctx.
	}()
	c.server, c.address, c.stopServer = s, listener.Addr().String(), func() { cancel(); <-stopped }
}

// openLog starts a writer that rotates after a few records, and flushes each 20 ms.
func (f *fixture) openLog(owner identity.Peer, directory string) *logship.Log {
	return f.openLogWith(owner, directory, msglog.Options{SegmentSize: 2000, CheckpointInterval: 20 * time.Millisecond})
}

func (f *fixture) openLogWith(owner identity.Peer, directory string, writing msglog.Options) *logship.Log {
	options := logship.Options{Directory: directory, Map: placement.NewLiveMap(f.clusterMap)}
	options.Revocations = f.revocations
	options.Credentials, writing.LinksPredecessor = f.issueCredentials(owner), owner.Role == identity.RoleNode
	for _, c := range f.collectors {
		options.Addresses = append(options.Addresses, c.address)
	}
	log, err := logship.OpenLog(options, writing)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = log.Close() })
	return log
}

func (f *fixture) appendItems(log *logship.Log, count int) {
	for index := range count {
		item := &msglog.Material{Peer: testNode, WriteID: sharing.WriteID{byte(index), 1}}
		require.NoError(f.t, log.AppendMaterial(item))
		require.NoError(f.t, log.Sync(f.t.Context()))
	}
}

// countItems also requires that each segment continues the one before.
func (f *fixture) countItems(directory string) (itemCount int) {
	var end msglog.Position
	for _, segment := range f.listSegments(directory) {
		reader, err := msglog.OpenReader(segment)
		require.NoError(f.t, err)
		if start := reader.GetHeader().Start; segment.Index > 0 && start != end {
			_ = reader.Close()
			return -1
		}
		var record msglog.Record
		for err = reader.ReadRecord(&record); err == nil; err = reader.ReadRecord(&record) {
			if record.Kind == msglog.KindMaterial {
				itemCount++
			}
		}
		end = reader.GetSummary().End
		require.ErrorIs(f.t, err, io.EOF)
		require.NoError(f.t, reader.Close())
	}
	return itemCount
}

func (f *fixture) listSegments(directory string) []msglog.Segment {
	segments, err := msglog.ListSegments(directory)
	require.NoError(f.t, err)
	return segments
}

func (f *fixture) waitUntil(description string, isComplete func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); !isComplete(); time.Sleep(10 * time.Millisecond) {
		require.True(f.t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

func (f *fixture) waitForItems(c *testCollector, expectedCount int) {
	f.t.Helper()
	f.waitUntil("the collector has all items", func() bool { return f.countItems(c.directory) == expectedCount })
}

// createSegment returns the name and content of a closed segment of owner, which no collector has.
func (f *fixture) createSegment(owner identity.Peer, directory string) (name, content string) {
	collectors := f.collectors
	f.collectors = nil
	log := f.openLogWith(owner, directory, msglog.Options{})
	f.collectors = collectors
	f.appendItems(log, 3)
	require.NoError(f.t, log.Close())
	name = msglog.Segment{Chain: log.GetChain()}.GetName()
	data, err := os.ReadFile(filepath.Join(directory, name))
	require.NoError(f.t, err)
	return name, string(data)
}

// sendRequest returns the status code and body of the first collector's response.
func (f *fixture) sendRequest(sender *identity.Credentials, method, path, body string) (int, string) {
	address := f.collectors[0].address
	transport := &http.Transport{DisableKeepAlives: true}
	transport.DialTLSContext = (&tls.Dialer{
		Config: sender.GetSnapshot().NewDialConfig(address, identity.RoleCollector),
	}).DialContext
	request, err := http.NewRequestWithContext(f.t.Context(), method, "https://"+address+path, strings.NewReader(body))
	require.NoError(f.t, err)
	response, err := transport.RoundTrip(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return response.StatusCode, strings.TrimSpace(string(content))
}
