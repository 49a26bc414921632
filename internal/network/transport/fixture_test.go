package transport

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/tests/addresstest"
)

// testTimeout only bounds a failing test.
const testTimeout = 20 * time.Second

var (
	testNode   = placement.NodeID{Group: 3, Member: 4}
	clientPeer = identity.Peer{Role: identity.RoleClient, Name: "test"}
)

// Message types of handleTestRequest.
const (
	typeEcho uint8 = iota
	typeEchoAsynchronously
	typeFail
	typeIgnore
)

func handleTestRequest(request *Request) {
	switch request.Type {
	case typeEcho:
		request.Reply(request.Body)
	case typeEchoAsynchronously:
		go request.Reply(request.Body)
	case typeFail:
		request.Fail(string(request.Body))
	}
}

// A fixture is an authority and the address at which its pools find every node.
type fixture struct {
	testing.TB
	authority *identity.Authority
	address   atomic.Pointer[string]
	timeouts  timeouts
}

func newFixture(t testing.TB) *fixture {
	authority, err := identity.NewAuthority()
	require.NoError(t, err)
	return &fixture{TB: t, authority: authority, timeouts: defaultTimeouts}
}

func (f *fixture) issueCredentials(peer identity.Peer) *identity.Credentials {
	credentials, err := f.authority.Issue(peer)
	require.NoError(f, err)
	return credentials
}

func (f *fixture) issueNodeCredentials(node placement.NodeID, incarnation placement.Incarnation) *identity.Credentials {
	return f.issueCredentials(identity.Peer{Role: identity.RoleNode, Node: node, Incarnation: incarnation})
}

func (f *fixture) startServerAs(credentials *identity.Credentials, handler func(*Request)) *Server {
	server, err := Listen(addresstest.ReserveAddress(f), credentials, handler, ServerOptions{})
	require.NoError(f, err)
	f.Cleanup(server.Close)
	f.address.Store(new(server.GetAddress()))
	return server
}

func (f *fixture) startServer(handler func(*Request)) *Server {
	return f.startServerAs(f.issueNodeCredentials(testNode, 1), handler)
}

func (f *fixture) getAddress(placement.NodeID) string { return *f.address.Load() }

func (f *fixture) startPool(options PoolOptions) *Pool { return f.startPoolAs(clientPeer, options) }

// startOperatorPool returns a pool that may send requests of MaxBodySize.
func (f *fixture) startOperatorPool(options PoolOptions) *Pool {
	return f.startPoolAs(identity.Peer{Role: identity.RoleOperator}, options)
}

func (f *fixture) startPoolAs(peer identity.Peer, options PoolOptions) *Pool {
	pool := newPoolWithTimeouts(f.issueCredentials(peer), f.getAddress, options, f.timeouts)
	f.Cleanup(pool.Close)
	return pool
}

// A proxy forwards connections to a server and can suspend or slow the forwarding.
type proxy struct {
	isSuspended atomic.Bool
	// chunkDelay is the time in nanoseconds before each chunk of at most 32 KiB.
	chunkDelay atomic.Int64
}

// startProxy inserts a proxy before the current server.
func (f *fixture) startProxy() *proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f, err)
	serverAddress := *f.address.Swap(new(listener.Addr().String()))
	p := &proxy{}
	var goroutines sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	f.Cleanup(func() {
		cancel()
		_ = listener.Close()
		goroutines.Wait()
	})
	goroutines.Go(func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", serverAddress)
			if err != nil {
				_ = client.Close()
				continue
			}
			goroutines.Go(func() { p.forwardBytes(ctx, client, server) })
			goroutines.Go(func() { p.forwardBytes(ctx, server, client) })
		}
	})
	return p
}

func (p *proxy) forwardBytes(ctx context.Context, source, destination net.Conn) {
	defer func() { _ = destination.Close() }()
	defer context.AfterFunc(ctx, func() { _ = source.Close() })()
	chunk := make([]byte, 32<<10)
	for {
		size, err := source.Read(chunk)
		time.Sleep(time.Duration(p.chunkDelay.Load()))
		for p.isSuspended.Load() && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		if _, writeErr := destination.Write(chunk[:size]); err != nil || writeErr != nil {
			return
		}
	}
}

func waitUntil(t testing.TB, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !isSatisfied(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func receiveValue[T any](t testing.TB, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		t.Fatal("timeout while receiving from a channel")
	}
	return value
}

// startCall returns a channel that receives the error of one call to testNode.
func startCall(pool *Pool, messageType uint8, priority Priority, body []byte) <-chan error {
	errs := make(chan error, 1)
	pool.Send(testNode, messageType, priority, body, func(_ []byte, err error) { errs <- err })
	return errs
}

func callEcho(t testing.TB, pool *Pool) error {
	t.Helper()
	return receiveValue(t, startCall(pool, typeEcho, PriorityClient, nil))
}

func countConnections(server *Server) int {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	return len(server.conns)
}
