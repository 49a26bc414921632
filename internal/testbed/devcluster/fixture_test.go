package devcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster/process"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster/sitenet"
	"github.com/wayward-custody/sharevault/internal/tests/cputest"
	"github.com/wayward-custody/sharevault/internal/tests/programtest"
)

const (
	// testTimeout only bounds a failing test.
	testTimeout = time.Minute
	// silenceDuration is the time for which an expected absence of replies is observed.
	silenceDuration = 300 * time.Millisecond
	markerFile      = "initialized"
)

// Message types of the echo node.
const (
	typeEcho uint8 = iota
	// typeRelay makes the node call the node whose identifier is in the body.
	typeRelay
	// typeSync makes the node sync a file before it replies.
	typeSync
)

// TestMain lets the test binary act as the processes of a cluster, with an echo
// server in place of each node.
func TestMain(m *testing.M) {
	if len(os.Args) < 4 {
		os.Exit(m.Run())
	}
	var err error
	switch argument := os.Args[len(os.Args)-1]; os.Args[1] {
	case "node":
		err = runEchoNode(argument)
	case "gateway":
		err = runHealthGateway(argument)
	case "map-service":
		err = runIdleMapServer(argument)
	case "collector":
		err = runIdleCollector(argument)
	case "dev":
		var c *Cluster
		if c, err = Open(argument); err == nil && os.Args[2] == throttlerName {
			ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
			err = c.RunThrottler(ctx)
		} else if err == nil {
			err = c.RunRouter(context.Background())
		}
	default:
		os.Exit(m.Run())
	}
	fmt.Fprintln(os.Stderr, err)
	os.Exit(1)
}

func runEchoNode(configFile string) error {
	node, err := config.LoadNode(configFile)
	if err != nil {
		return err
	}
	credentials, err := node.TLS.LoadCredentials()
	if err != nil {
		return err
	}
	asClient := &config.Client{MapFile: node.MapFile, TLS: node.TLS, SourceAddress: node.SourceAddress, PartitionFile: node.PartitionFile}
	_, err = transport.Listen(node.ListenAddress, credentials, func(request *transport.Request) {
		if request.Type == typeEcho {
			request.Reply(request.Body)
			return
		}
		if request.Type == typeSync {
			request.Reply(fmt.Append(nil, syncFile(configFile)))
			return
		}
		go func() {
			var relay relayRequest
			err := json.Unmarshal(request.Body, &relay)
			if err == nil {
				err = callEcho(asClient, relay.Destination, relay.Timeout)
			}
			request.Reply(fmt.Append(nil, err == nil))
		}()
	}, transport.ServerOptions{})
	if err != nil {
		return err
	}
	select {}
}

type relayRequest struct {
	Destination placement.NodeID
	Timeout     time.Duration
}

func runHealthGateway(configFile string) error {
	gateway, err := config.LoadGateway(configFile)
	if err != nil {
		return err
	}
	handler := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	return http.ListenAndServeTLS(gateway.ListenAddress, gateway.HTTPSCertificateFile, gateway.HTTPSKeyFile, handler)
}

func runIdleMapServer(configFile string) error {
	mapServer, err := config.LoadMapServer(configFile)
	if err != nil {
		return err
	}
	return http.ListenAndServe(mapServer.ListenAddress, http.NotFoundHandler())
}

func runIdleCollector(configFile string) error {
	collector, err := config.LoadCollector(configFile)
	if err != nil {
		return err
	}
	return http.ListenAndServe(collector.ListenAddress, http.NotFoundHandler())
}

func newPool(client *config.Client) (*transport.Pool, error) {
	clusterMap, err := config.LoadMap(client.MapFile)
	if err != nil {
		return nil, err
	}
	credentials, err := client.TLS.LoadCredentials()
	if err != nil {
		return nil, err
	}
	options := transport.PoolOptions{SourceAddress: client.SourceAddress, PartitionFile: client.PartitionFile}
	return transport.NewPool(credentials, clusterMap.GetAddress, options), nil
}

// callOnce sends one request on a new connection.
func callOnce(client *config.Client, node placement.NodeID, messageType uint8, body []byte, timeout time.Duration) ([]byte, error) {
	pool, err := newPool(client)
	if err != nil {
		return nil, err
	}
	defer func() { go pool.Close() }() // Close waits for frames that a partition holds.
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return pool.Call(ctx, node, messageType, transport.PriorityClient, body)
}

func callEcho(client *config.Client, node placement.NodeID, timeout time.Duration) error {
	_, err := callOnce(client, node, typeEcho, nil, timeout)
	return err
}

var echoServices = services{
	initializeDataDirectory: func(directory string) error {
		return os.WriteFile(filepath.Join(directory, markerFile), []byte("initial"), 0o600)
	},
	checkServing: func(context.Context, *Cluster) error { return nil },
}

type testCluster struct {
	*Cluster
	t testing.TB
}

// startTestCluster starts 4 sites in a temporary directory unless options say otherwise.
func startTestCluster(t testing.TB, options Options) testCluster {
	t.Helper()
	if err := sitenet.CheckPrivileges(); options.UseNamespaces && err != nil {
		programtest.SkipOutsideCI(t, "%v", err)
	}
	if options.Directory == "" {
		cputest.ReserveCPUs(t, cputest.RealClock, cputest.ClusterCPUCount)
		options.Directory = t.TempDir()
	}
	if options.SiteCount == 0 {
		options.SiteCount = placement.StripeCount
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	c, err := startCluster(ctx, options, echoServices)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Down()) })
	return testCluster{c, t}
}

func (c testCluster) loadClient(file string) *config.Client {
	c.t.Helper()
	client, err := config.LoadClient(file)
	require.NoError(c.t, err)
	return client
}

func (c testCluster) openPool(file string) *transport.Pool {
	c.t.Helper()
	pool, err := newPool(c.loadClient(file))
	require.NoError(c.t, err)
	c.t.Cleanup(pool.Close)
	return pool
}

func getCallTimeout(isReplyExpected bool) time.Duration {
	if isReplyExpected {
		return testTimeout
	}
	return silenceDuration
}

// checkReachability checks whether the client in configFile can call node.
func (c testCluster) checkReachability(configFile string, node Node, isExpected bool) {
	c.t.Helper()
	if err := callEcho(c.loadClient(configFile), c.GetNodeID(node), getCallTimeout(isExpected)); (err == nil) != isExpected {
		c.t.Errorf("call from %s to %v returned %v, expected success: %t", filepath.Base(configFile), node, err, isExpected)
	}
}

// checkRelay checks whether source can call destination. The client in
// configFile must be able to reach source.
func (c testCluster) checkRelay(configFile string, source, destination Node, isExpected bool) {
	c.t.Helper()
	body, err := json.Marshal(relayRequest{c.GetNodeID(destination), getCallTimeout(isExpected)})
	require.NoError(c.t, err)
	reply, err := callOnce(c.loadClient(configFile), c.GetNodeID(source), typeRelay, body, testTimeout)
	require.NoError(c.t, err)
	if string(reply) != fmt.Sprint(isExpected) {
		c.t.Errorf("call from %v to %v succeeded: %s, expected %t", source, destination, reply, isExpected)
	}
}

// requireState returns the PID of s.
func (c testCluster) requireState(s server, expected process.State) int {
	c.t.Helper()
	state, pid, err := c.getProcess(s).GetState()
	require.NoError(c.t, err)
	if state != expected {
		c.t.Fatalf("%s has state %d, expected %d", s.getName(), state, expected)
	}
	return pid
}

// readMarker returns the content of the marker file of node, or "" if it is absent.
func (c testCluster) readMarker(node Node) string {
	content, _ := os.ReadFile(filepath.Join(c.GetDataDirectory(node), markerFile))
	return string(content)
}

func (c testCluster) writeMarker(node Node, content string) {
	c.t.Helper()
	require.NoError(c.t, os.WriteFile(filepath.Join(c.GetDataDirectory(node), markerFile), []byte(content), 0o600))
}
