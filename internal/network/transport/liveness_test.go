package transport

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

func waitUntilReachabilityIs(t *testing.T, pool *Pool, expected bool) {
	t.Helper()
	waitUntil(t, "IsReachable has the expected value", func() bool { return pool.GetPeerState(testNode).IsReachable == expected })
}

func TestClosedServerFailsCallsAndIsRedialed(t *testing.T) {
	f := newFixture(t)
	f.timeouts.silence = time.Hour
	server := f.startServer(handleTestRequest)
	disconnects := make(chan placement.NodeID, 10)
	pool := f.startPool(PoolOptions{OnDisconnect: func(node placement.NodeID) { disconnects <- node }})
	if state := pool.GetPeerState(testNode); state != (PeerState{IsReachable: true}) {
		t.Errorf("initial state is %+v", state)
	}
	outstanding := startCall(pool, typeIgnore, PriorityClient, nil)
	require.NoError(t, callEcho(t, pool))
	if state := pool.GetPeerState(testNode); state.RoundTripTime <= 0 {
		t.Errorf("state is %+v, expected a round trip time", state)
	}

	server.Close()
	require.ErrorIs(t, receiveValue(t, outstanding), ErrConnectionLost)
	if node := receiveValue(t, disconnects); node != testNode || pool.GetPeerState(testNode).IsReachable {
		t.Errorf("OnDisconnect got node %s, state is %+v", node, pool.GetPeerState(testNode))
	}
	for _, priority := range []Priority{PriorityClient, PriorityBackground} {
		call := startCall(pool, typeEcho, priority, nil)
		if len(call) == 0 {
			t.Fatalf("call with priority %d did not fail before Send returned", priority)
		}
		require.ErrorIs(t, <-call, ErrUnreachable)
	}

	f.startServer(handleTestRequest)
	waitUntilReachabilityIs(t, pool, true)
	require.NoError(t, callEcho(t, pool))
	pool.Close()
	if len(disconnects) != 0 {
		t.Errorf("OnDisconnect ran %d more times, expected 0", len(disconnects))
	}
}

func TestSilentServerIsSuspectedUntilItResponds(t *testing.T) {
	f := newFixture(t)
	f.timeouts.silence = time.Hour
	f.startServer(handleTestRequest)
	proxy := f.startProxy()
	pool := f.startPool(PoolOptions{})
	require.NoError(t, callEcho(t, pool))
	proxy.isSuspended.Store(true)
	first := startCall(pool, typeEcho, PriorityClient, nil)
	waitUntilReachabilityIs(t, pool, false)
	require.True(t, pool.GetPeerState(testNode).IsSuspected)
	second := startCall(pool, typeEcho, PriorityClient, nil)
	proxy.isSuspended.Store(false)
	require.NoError(t, receiveValue(t, first))
	require.NoError(t, receiveValue(t, second))
	waitUntilReachabilityIs(t, pool, true)
}

func TestSilenceClosesConnection(t *testing.T) {
	for name, sendMessage := range map[string]func(*Pool){
		"call":         func(pool *Pool) { startCall(pool, typeEcho, PriorityClient, nil) },
		"notification": func(pool *Pool) { pool.Notify(testNode, typeEcho, PriorityControl, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			f.startServer(handleTestRequest)
			proxy := f.startProxy()
			disconnects := make(chan placement.NodeID, 10)
			pool := f.startPool(PoolOptions{OnDisconnect: func(node placement.NodeID) { disconnects <- node }})
			require.NoError(t, callEcho(t, pool))
			// Without this, a probe would detect the silence.
			session := pool.findPeer(testNode).foreground.session.Load()
			waitUntil(t, "the probes are disabled", func() bool {
				session.mutex.Lock()
				defer session.mutex.Unlock()
				session.liveness.pongCount = probeCount
				return !session.liveness.isPingOutstanding && session.liveness.receivedByteCount == session.conn.socket.receivedByteCount.Load()
			})
			proxy.isSuspended.Store(true)
			sendMessage(pool)
			receiveValue(t, disconnects)
			require.ErrorIs(t, callEcho(t, pool), ErrUnreachable)
			require.False(t, pool.GetPeerState(testNode).IsSuspected)
			proxy.isSuspended.Store(false)
			waitUntilReachabilityIs(t, pool, true)
			require.NoError(t, callEcho(t, pool))
		})
	}
}

func TestStalledHandshakeFailsCallsAndLaterCompletes(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startServer(handleTestRequest)
	proxy := f.startProxy()
	proxy.isSuspended.Store(true)
	pool := f.startPool(PoolOptions{})
	require.ErrorIs(t, callEcho(t, pool), ErrUnreachable)
	proxy.isSuspended.Store(false)
	waitUntilReachabilityIs(t, pool, true)
	require.NoError(t, callEcho(t, pool))
}

func TestSlowTransferIsNotSilence(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.timeouts.silence = time.Second
	f.startServer(func(request *Request) { request.Reply(nil) })
	proxy := f.startProxy()
	pool := f.startOperatorPool(PoolOptions{})
	require.NoError(t, receiveValue(t, startCall(pool, 0, PriorityBackground, nil)))
	proxy.chunkDelay.Store(int64(20 * time.Millisecond)) // 4 MiB take at least 2.5 s.
	require.NoError(t, receiveValue(t, startCall(pool, 0, PriorityBackground, make([]byte, 4<<20))))
}

func TestUnansweredCallExpiresOnLiveConnection(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.timeouts.silence, f.timeouts.call = time.Second, 2*time.Second
	requests := make(chan *Request, 1)
	f.startServer(func(request *Request) {
		if request.Type == typeIgnore {
			requests <- request
		}
		handleTestRequest(request)
	})
	pool := f.startPool(PoolOptions{})
	call := startCall(pool, typeIgnore, PriorityClient, nil)
	require.ErrorIs(t, receiveValue(t, call), ErrCallExpired)
	receiveValue(t, requests).Reply(nil)
	require.NoError(t, callEcho(t, pool))
	if len(call) != 0 {
		t.Error("a reply after the expiry ran the callback again")
	}
}

func TestIdleBackgroundConnectionClosesAndReopens(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.timeouts.backgroundIdle = checkInterval
	server := f.startServer(handleTestRequest)
	pool := f.startPool(PoolOptions{OnDisconnect: func(placement.NodeID) { t.Error("OnDisconnect ran") }})
	require.NoError(t, callEcho(t, pool))
	for range 2 {
		require.NoError(t, receiveValue(t, startCall(pool, typeEcho, PriorityBackground, nil)))
		waitUntil(t, "only the foreground connection remains", func() bool { return countConnections(server) == 1 })
	}
}

func TestRedialStopsWithoutQueries(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.timeouts.redialIdle = 2 * checkInterval
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	f.address.Store(new(listener.Addr().String()))
	var dialCount atomic.Int64
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			dialCount.Add(1)
			_ = conn.Close()
		}
	}()
	pool := f.startPool(PoolOptions{})
	require.ErrorIs(t, callEcho(t, pool), ErrUnreachable)
	waitUntil(t, "the link is inactive", func() bool { return pool.findPeer(testNode).foreground.session.Load() == nil })
	finalDialCount := dialCount.Load()
	time.Sleep(2 * maxRedialDelay)
	if actual := dialCount.Load(); actual != finalDialCount {
		t.Errorf("dial count rose from %d to %d on an inactive link", finalDialCount, actual)
	}
	// The stale failure must not fail the first call to a node that has recovered.
	f.startServer(handleTestRequest)
	require.NoError(t, callEcho(t, pool))
}

func TestEachCallbackRunsOnceAcrossRestarts(t *testing.T) {
	f := newFixture(t)
	server := f.startServer(handleTestRequest)
	pool := f.startPool(PoolOptions{})
	var successCount, outstandingCount atomic.Int64
	var isStopped atomic.Bool
	var senders sync.WaitGroup
	for priority := range PriorityBackground + 1 {
		senders.Go(func() {
			for index := 0; !isStopped.Load(); index++ {
				outstandingCount.Add(1)
				var hasRun atomic.Bool
				pool.Send(testNode, uint8(index%2), priority, nil, func(_ []byte, err error) {
					if hasRun.Swap(true) {
						t.Error("callback ran twice")
					}
					if outstandingCount.Add(-1); err == nil {
						successCount.Add(1)
					}
				})
				time.Sleep(10 * time.Microsecond)
			}
		})
	}
	for range 10 {
		expectedCount := successCount.Load() + 50
		waitUntil(t, "calls succeed", func() bool { return successCount.Load() >= expectedCount })
		previous := server
		server = f.startServer(handleTestRequest)
		previous.Close()
	}
	pool.Close()
	isStopped.Store(true)
	senders.Wait()
	if actual := outstandingCount.Load(); actual != 0 {
		t.Errorf("%d callbacks did not run", actual)
	}
}
