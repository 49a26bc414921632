package integration

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/network/tcp/tcptest"
	"github.com/wayward-custody/sharevault/internal/redundancy/delegation"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
	"github.com/wayward-custody/sharevault/internal/server/node"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/storage/store/storetest"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster/sitenet"
	"github.com/wayward-custody/sharevault/internal/tests/cputest"
)

const (
	// waitTimeout bounds each wait. Only a failing test reaches it.
	waitTimeout  = 2 * time.Minute
	pollInterval = 100 * time.Millisecond
	// publicPort is in the cluster map. A node behind a proxy listens on backendPort.
	publicPort  = 17700
	backendPort = 17701
	// noRepair is a repair delay that exceeds the duration of every test.
	noRepair = time.Hour
	// socketClusterCPUCount also bounds the descriptors of the test process, which holds both ends
	// of each connection: 6 such clusters can exceed 20,000.
	socketClusterCPUCount = 3 * cputest.ClusterCPUCount
	// clientName is in every client and operator certificate.
	clientName        = "test"
	writerKeyFileName = "writer.keys"
)

type clusterOptions struct {
	// hasHandoffSite adds a fifth site. Without it, every group holds a stripe of every path.
	hasHandoffSite bool
	// regions, if set, has one letter for each site, which names its region.
	regions      string
	survivalGoal placement.SurvivalGoal
	// lacksWorker omits the client that runs the ballots of nodes, as a gateway does.
	lacksWorker bool
	// hasLiars puts liarMember of each group behind a proxy.
	hasLiars bool
	// hasProxies puts the nodes of site 0 behind proxies.
	hasProxies           bool
	repairDelay          time.Duration
	repairBytesPerSecond int64
	// itemFormat is that of the clients' puts; see [runClusterForEachFormat].
	itemFormat sharing.Format
	// capture, if set, puts every node behind a proxy and records what it receives.
	capture *capture
}

// cluster runs one group in each site, so a group's identifier is its site's index.
type cluster struct {
	t          *testing.T
	options    clusterOptions
	directory  string
	block      sitenet.Block
	authority  *identity.Authority
	clusterMap *placement.Map
	nodes      map[placement.NodeID]*testNode
	// credentials maps each identity.Peer to its latest *identity.Credentials.
	credentials sync.Map
	// client and collector are on no side of a partition, and reach every node.
	client       *client.Client
	collector    *status.Collector
	coordinator  *coordinator.Coordinator
	interception interception
	// network is nil outside a bubble.
	network *tcptest.Network
}

// testNode is one member index. Its fields belong to the test's goroutine.
type testNode struct {
	id          placement.NodeID
	incarnation placement.Incarnation
	settings    *config.Node
	// mapFile is empty unless the node's group was added later.
	mapFile string
	nodeKey identity.NodeKey
	disk    *storetest.FS
	log     lockedBuffer
	proxy   *proxy
	// shouldDrain applies from the next start, and gives cancel the effect of SIGTERM.
	shouldDrain bool
	// cancel is nil while the node is stopped. exitError is valid once exited is closed.
	cancel    context.CancelFunc
	exited    chan struct{}
	exitError error
}

type lockedBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(data)
}

func (b *lockedBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}

// startCluster returns a healthy cluster that stops at the end of t. Outside a bubble it uses sockets
// and real time, which only a test with other processes needs; the others call [runCluster].
func startCluster(t *testing.T, options clusterOptions) *cluster {
	t.Helper()
	if _, isInBubble := bubbleTests.Load(t); !isInBubble {
		t.Parallel()
		cputest.ReserveCPUs(t, cputest.RealClock, socketClusterCPUCount)
	}
	c := &cluster{t: t, options: options, directory: t.TempDir(), nodes: map[placement.NodeID]*testNode{}}
	block, reservation, err := sitenet.AllocateBlock()
	require.NoError(t, err)
	registerCleanup(t, func() { _ = reservation.Close() })
	c.block = block
	if _, isInBubble := bubbleTests.Load(t); isInBubble {
		c.network = tcptest.StartNetwork(t, block.GetPrefix())
	}
	c.authority, err = identity.NewAuthority()
	require.NoError(t, err)
	require.NoError(t, c.authority.Save(c.getFile("ca.pem"), c.getFile("ca.key")))
	c.createMap()
	require.NoError(t, writerkey.CreateClusterRing(c.getFile(writerKeyFileName), writerkey.NewClusterID(c.clusterMap.Salt)))
	registerCleanup(t, func() {
		c.killNodes(slices.Collect(maps.Keys(c.nodes))...)
		if t.Failed() {
			c.printWarnings()
		}
	})
	for id := range c.clusterMap.AllNodes() {
		c.nodes[id] = &testNode{id: id, disk: storetest.NewFS()}
		c.renewIdentity(c.nodes[id])
		require.NoError(t, node.InitializeDataDirectory(c.nodes[id].settings.DataDirectory))
	}
	c.startNodes(c.listNodes()...)
	c.collector, err = status.OpenCollector(c.createClientConfig(identity.RoleOperator, ""))
	require.NoError(t, err)
	registerCleanup(t, c.collector.Close)
	c.waitUntilHealthy()
	c.client = c.openClient("")
	if !options.lacksWorker {
		c.startWorker()
	}
	return c
}

// startWorker returns once every running node has a worker, which is on no side of a partition.
func (c *cluster) startWorker() {
	registerCleanup(c.t, delegation.StartWorker(embedded.GetCoordinator(c.openClient(""))))
	waitUntil(c.t, "every node has a worker", func() error {
		report, err := c.collector.Collect(c.t.Context())
		if err == nil && report.NodeWithoutWorkerCount > 0 {
			return fmt.Errorf("%d nodes have none", report.NodeWithoutWorkerCount)
		}
		return err
	})
}

func (c *cluster) getFile(name string) string { return filepath.Join(c.directory, name) }

func (c *cluster) getNodeAddress(id placement.NodeID) netip.Addr {
	return c.block.GetNodeAddress(int(id.Group), 0, int(id.Member))
}

func (c *cluster) createMap() {
	siteCount := placement.StripeCount
	if c.options.hasHandoffSite {
		siteCount++
	}
	regions := cmp.Or(c.options.regions, "01234"[:siteCount])
	siteCount = len(regions)
	sites, groups := make([]placement.Site, siteCount), make([]placement.Group, siteCount)
	for site := range siteCount {
		sites[site] = placement.Site{Name: fmt.Sprintf("site%d", site), Region: fmt.Sprintf("region%c", regions[site])}
		groups[site].Site = site
		for _, id := range listSiteNodes(site) {
			groups[site].Addresses[id.Member] = netip.AddrPortFrom(c.getNodeAddress(id), publicPort).String()
		}
	}
	// A fixed salt gives each path the same layout in every run.
	var err error
	c.clusterMap, err = placement.NewMap(make([]byte, placement.SaltSize), sites, groups)
	require.NoError(c.t, err)
	require.NoError(c.t, c.clusterMap.SetSurvivalGoal(c.options.survivalGoal))
	require.NoError(c.t, config.SaveMap(c.getFile("cluster.json"), c.clusterMap))
}

func (c *cluster) createCertificate(peer identity.Peer) config.TLS {
	credentials, err := c.authority.Issue(peer)
	require.NoError(c.t, err)
	c.credentials.Store(peer, credentials)
	name := c.getFile(rand.Text())
	files := config.TLS{AuthorityFile: c.getFile("ca.pem"), CertificateFile: name + ".pem", KeyFile: name + ".key"}
	require.NoError(c.t, credentials.Save(files.CertificateFile, files.KeyFile))
	return files
}

// renewIdentity gives n the certificate and node key of its next incarnation.
func (c *cluster) renewIdentity(n *testNode) {
	n.incarnation++
	port := uint16(publicPort)
	if c.hasProxy(n.id) {
		port = backendPort
	}
	n.settings = &config.Node{
		MapFile:       cmp.Or(n.mapFile, c.getFile("cluster.json")),
		ListenAddress: netip.AddrPortFrom(c.getNodeAddress(n.id), port).String(),
		DataDirectory: c.getFile(fmt.Sprintf("data-%d-%d", n.id.Group, n.id.Member)),
		NodeKeyFile:   c.getFile(rand.Text() + ".nodekey"),
		SourceAddress: c.getNodeAddress(n.id).String(),
		PartitionFile: c.getFile(partitionFileName),
		RepairDelay:   c.options.repairDelay, RepairBytesPerSecond: c.options.repairBytesPerSecond,
		TLS: c.createCertificate(identity.Peer{Role: identity.RoleNode, Node: n.id, Incarnation: n.incarnation}),
	}
	var err error
	n.nodeKey, err = identity.CreateNodeKey(n.settings.NodeKeyFile)
	require.NoError(c.t, err)
}

// getTestPeer returns the identity of a client with full rights, or of an operator.
func getTestPeer(role identity.Role) identity.Peer {
	peer := identity.Peer{Role: role, Name: clientName}
	if role == identity.RoleClient {
		peer.Rights = access.GetFullRights()
	}
	return peer
}

// createClientConfig returns a configuration that ignores partitions if sourceAddress is empty.
func (c *cluster) createClientConfig(role identity.Role, sourceAddress string) *config.Client {
	settings := c.createPeerConfig(getTestPeer(role))
	settings.ItemFormat = c.options.itemFormat
	if sourceAddress != "" {
		settings.SourceAddress, settings.PartitionFile = sourceAddress, c.getFile(partitionFileName)
	}
	return settings
}

func (c *cluster) loadWriterKeys() *writerkey.Ring {
	ring, err := writerkey.LoadRing(c.getFile(writerKeyFileName))
	require.NoError(c.t, err)
	return ring
}

func (c *cluster) openClient(sourceAddress string) *client.Client {
	vault, err := embedded.OpenConfig(c.createClientConfig(identity.RoleClient, sourceAddress))
	require.NoError(c.t, err)
	registerCleanup(c.t, func() { _ = vault.Close() })
	return vault
}

// openSiteClient returns a client that is on the side of site in a partition.
func (c *cluster) openSiteClient(site int) *client.Client {
	return c.openClient(c.block.GetSiteClientAddress(site).String())
}

func (c *cluster) listNodes() []placement.NodeID { return slices.Collect(c.clusterMap.AllNodes()) }

func (c *cluster) listRunningNodes() []placement.NodeID {
	return slices.DeleteFunc(c.listNodes(), func(id placement.NodeID) bool { return c.nodes[id].cancel == nil })
}

func listSiteNodes(site int) []placement.NodeID {
	var ids []placement.NodeID
	for member := range placement.AllMembers.All() {
		ids = append(ids, placement.NodeID{Group: placement.GroupID(site), Member: member})
	}
	return ids
}

func (c *cluster) getLayout(path string) *placement.Layout {
	return new(c.clusterMap.GetLayout(c.clusterMap.HashPath(path)))
}

func (c *cluster) startNodes(ids ...placement.NodeID) {
	for _, id := range ids {
		n := c.nodes[id]
		require.NoError(c.t, os.MkdirAll(n.settings.DataDirectory, 0o700))
		ctx, cancel := context.WithCancel(context.Background())
		n.cancel, n.exited = cancel, make(chan struct{})
		logger := slog.New(slog.NewTextHandler(&n.log, &slog.HandlerOptions{Level: slog.LevelDebug}))
		settings, disk, shouldDrain := n.settings, n.disk, n.shouldDrain
		go func() {
			defer close(n.exited)
			n.exitError = node.Run(ctx, settings, node.Options{FS: disk, ShouldDrain: shouldDrain, OnRepairView: c.options.capture.getViewObserver(id)}, logger)
		}()
		if c.hasProxy(id) {
			n.proxy = c.startProxy(n)
		}
	}
}

func (c *cluster) printWarnings() {
	const maxLineCount = 5
	for _, id := range c.listNodes() {
		// Every killed node reports EIO, because its disk is detached.
		lines := slices.DeleteFunc(slices.Collect(strings.Lines(c.nodes[id].log.String())), func(line string) bool {
			return !strings.Contains(line, "level=WARN") && !strings.Contains(line, "level=ERROR") || strings.Contains(line, syscall.EIO.Error())
		})
		if exitError := c.nodes[id].exitError; len(lines) > 0 || exitError != nil {
			c.t.Logf("node %v: exit error %v\n%s", id, exitError, strings.Join(lines[max(0, len(lines)-maxLineCount):], ""))
		}
	}
}
