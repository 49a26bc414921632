package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
)

func TestConcurrentCallsReceiveTheirOwnReplies(t *testing.T) {
	f := newFixture(t)
	f.startServer(handleTestRequest)
	pool := f.startOperatorPool(PoolOptions{})
	sizes := []int{0, 1, 100, 1400, 16384 - headerSize, 70000, maxInlineBatchSize + 1}
	var callers sync.WaitGroup
	for callerIndex := range 12 {
		callers.Go(func() {
			for index := range 50 {
				expected := make([]byte, sizes[(callerIndex+index)%len(sizes)])
				seedtest.FillBytes(t, expected)
				actual, err := pool.Call(t.Context(), testNode, uint8(index%2), Priority(callerIndex%3), expected)
				if err != nil || !bytes.Equal(actual, expected) {
					t.Errorf("echo of %d bytes returned %d bytes and error %v", len(expected), len(actual), err)
					return
				}
			}
		})
	}
	callers.Wait()
}

func TestRequestHasSenderIdentity(t *testing.T) {
	f := newFixture(t)
	requests := make(chan *Request, 1)
	server := f.startServer(func(request *Request) { requests <- request })
	credentials := f.issueNodeCredentials(testNode, 7)
	pool := NewPool(credentials, f.getAddress, PoolOptions{SourceAddress: "127.0.0.2"})
	defer pool.Close()
	pool.Notify(testNode, 200, PriorityBackground, []byte("body"))
	request := receiveValue(t, requests)
	if request.Peer != credentials.GetPeer() || !request.SigningKey.Equal(credentials.GetSigningKey().Public()) ||
		request.Type != 200 || request.Priority != PriorityBackground || string(request.Body) != "body" {
		t.Errorf("request is %+v", request)
	}
	server.mutex.Lock()
	defer server.mutex.Unlock()
	for conn := range server.conns {
		if address := conn.RemoteAddr().String(); !strings.HasPrefix(address, "127.0.0.2:") {
			t.Errorf("source address is %s, expected 127.0.0.2", address)
		}
	}
}

func TestCallErrors(t *testing.T) {
	f := newFixture(t)
	const typeOversizedReply = 9
	f.startServer(func(request *Request) {
		if request.Type == typeOversizedReply {
			request.Reply(make([]byte, MaxBodySize+1))
		}
		handleTestRequest(request)
	})
	pool := f.startOperatorPool(PoolOptions{})
	for messageType, expected := range map[uint8]string{typeFail: "reason", typeOversizedReply: ErrBodyTooLarge.Error()} {
		_, err := pool.Call(t.Context(), testNode, messageType, PriorityClient, []byte("reason"))
		if remoteErr, isRemote := errors.AsType[*RemoteError](err); !isRemote || !strings.HasSuffix(remoteErr.Message, expected) {
			t.Errorf("error is %v, expected a RemoteError with %q", err, expected)
		}
	}
	require.ErrorIs(t, receiveValue(t, startCall(pool, typeEcho, PriorityClient, make([]byte, MaxBodySize+1))), ErrBodyTooLarge)
	require.NoError(t, receiveValue(t, startCall(pool, typeEcho, PriorityClient, make([]byte, MaxBodySize))))

	ctx, cancel := context.WithTimeout(t.Context(), checkInterval)
	defer cancel()
	_, err := pool.Call(ctx, testNode, typeIgnore, PriorityClient, nil)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	outstanding := startCall(pool, typeIgnore, PriorityClient, nil)
	pool.Close()
	require.ErrorIs(t, receiveValue(t, outstanding), ErrClosed)
	require.ErrorIs(t, callEcho(t, pool), ErrClosed)
}

func TestOversizedRequestOfAClientFailsOnlyItsOwnCall(t *testing.T) {
	f := newFixture(t)
	heldRequests := make(chan *Request, 1)
	f.startServer(func(request *Request) { heldRequests <- request })
	pool := f.startPool(PoolOptions{})
	largestCall := startCall(pool, typeEcho, PriorityClient, make([]byte, MaxClientBodySize))
	heldRequest := receiveValue(t, heldRequests)

	err := receiveValue(t, startCall(pool, typeEcho, PriorityClient, make([]byte, MaxClientBodySize+1)))
	require.ErrorIs(t, err, ErrBodyTooLarge)
	require.ErrorContains(t, err, "262145 bytes, and the role client may send 262144")
	heldRequest.Reply(heldRequest.Body)
	require.NoError(t, receiveValue(t, largestCall))
}

func TestCloseDeliversQueuedMessagesInOrder(t *testing.T) {
	f := newFixture(t)
	const messageCount = 1000
	indexes := make(chan uint32, messageCount)
	f.startServer(func(request *Request) {
		indexes <- binary.BigEndian.Uint32(request.Body)
		request.Reply(nil)
	})
	pool := f.startPool(PoolOptions{})
	for index := range uint32(messageCount) {
		switch body := binary.BigEndian.AppendUint32(nil, index); index % 3 {
		case 0:
			pool.NotifyWithin(10*time.Millisecond, testNode, 0, body)
		case 1:
			pool.Notify(testNode, 0, PriorityClient, body)
		default:
			startCall(pool, 0, PriorityClient, body)
		}
	}
	pool.Close()
	for expected := range uint32(messageCount) {
		if actual := receiveValue(t, indexes); actual != expected {
			t.Fatalf("received message %d, expected %d", actual, expected)
		}
	}
}

func TestDelayedNotificationLeavesWithoutOtherTraffic(t *testing.T) {
	flusher := newFlusher()
	defer flusher.stopWorkers()
	var s stream
	s.initializeStream(flusher, nil, nil)
	s.mutex.Lock()
	err := s.enqueueLocked(frame{kind: kindNotification, priority: PriorityClient}, 10*time.Millisecond)
	isImmediate := s.needsFlush
	s.mutex.Unlock()
	if err != nil || isImmediate {
		t.Fatalf("enqueueLocked = %v, needsFlush = %t, expected a deferred flush", err, isImmediate)
	}
	waitUntil(t, "the timer requests a flush", func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.needsFlush
	})
}

func TestRepliesToOneBatchLeaveInOneFlush(t *testing.T) {
	f := newFixture(t)
	var batchNumbers []uint64
	f.startServer(func(request *Request) {
		session := request.session
		request.Reply(nil)
		session.mutex.Lock()
		defer session.mutex.Unlock()
		batchNumbers = append(batchNumbers, session.batchNumber)
	})
	proxy := f.startProxy()
	proxy.isSuspended.Store(true)
	pool := f.startPool(PoolOptions{})
	var last <-chan error
	for range 100 {
		last = startCall(pool, 0, PriorityClient, nil)
	}
	proxy.isSuspended.Store(false)
	require.NoError(t, receiveValue(t, last))
	if len(batchNumbers) != 100 || batchNumbers[0] != batchNumbers[99] {
		t.Errorf("replies have batch numbers %v, expected 100 equal numbers", batchNumbers)
	}
}

// fillQueue sends until the queue refuses a call, and returns the accepted calls.
func fillQueue(t *testing.T, pool *Pool, priority Priority) (calls []<-chan error) {
	body := make([]byte, 1<<20)
	for range 200 {
		call := startCall(pool, typeIgnore, priority, body)
		select {
		case err := <-call:
			require.ErrorIs(t, err, ErrQueueFull)
			return calls
		default:
			calls = append(calls, call)
		}
	}
	t.Fatal("queue accepted 200 MiB")
	return nil
}

func TestBlockedBackgroundConnectionDoesNotDelayOtherPriorities(t *testing.T) {
	f := newFixture(t)
	f.timeouts.silence = testTimeout
	release := make(chan struct{})
	f.startServer(func(request *Request) {
		if request.Priority == PriorityBackground {
			<-release
		}
		request.Reply(nil)
	})
	pool := f.startOperatorPool(PoolOptions{})
	calls := fillQueue(t, pool, PriorityBackground)
	for _, priority := range []Priority{PriorityControl, PriorityClient} {
		require.NoError(t, receiveValue(t, startCall(pool, typeEcho, priority, nil)))
	}
	close(release)
	for _, call := range calls {
		require.NoError(t, receiveValue(t, call))
	}
}

func TestControlMessagePrecedesFullClientQueue(t *testing.T) {
	f := newFixture(t)
	f.timeouts.silence = testTimeout
	priorities := make(chan Priority, 201)
	f.startServer(func(request *Request) { priorities <- request.Priority })
	proxy := f.startProxy()
	proxy.isSuspended.Store(true)
	pool := f.startOperatorPool(PoolOptions{})
	fillQueue(t, pool, PriorityClient)
	pool.Notify(testNode, 0, PriorityControl, nil)
	proxy.isSuspended.Store(false)
	if actual := receiveValue(t, priorities); actual != PriorityControl {
		t.Errorf("first message has priority %d, expected %d", actual, PriorityControl)
	}
}

func TestBackpressureDeliversRepliesBeyondQueueLimit(t *testing.T) {
	f := newFixture(t)
	reply := make([]byte, 1<<20)
	f.startServer(func(request *Request) { request.Reply(reply) })
	pool := f.startPool(PoolOptions{})
	var calls []<-chan error
	for range 3 * maxDataQueueSize / len(reply) {
		calls = append(calls, startCall(pool, 0, PriorityClient, nil))
	}
	for _, call := range calls {
		require.NoError(t, receiveValue(t, call))
	}
}

func TestOutstandingCallCountIsBounded(t *testing.T) {
	f := newFixture(t)
	f.startServer(handleTestRequest)
	pool := f.startPool(PoolOptions{})
	var callbackCount atomic.Int64
	for range maxOutstandingCallCount {
		pool.Send(testNode, typeIgnore, PriorityClient, nil, func([]byte, error) { callbackCount.Add(1) })
	}
	require.ErrorIs(t, callEcho(t, pool), ErrQueueFull)
	pool.Close()
	if actual := callbackCount.Load(); actual != maxOutstandingCallCount {
		t.Errorf("%d callbacks ran, expected %d", actual, maxOutstandingCallCount)
	}
}

func TestTrafficIsCountedByPeerAndType(t *testing.T) {
	f := newFixture(t)
	f.startServer(func(request *Request) { request.Reply(make([]byte, 7)) })
	pool := f.startPool(PoolOptions{CountsTraffic: true})
	pool.Notify(testNode, 1, PriorityBackground, make([]byte, 5))
	require.NoError(t, receiveValue(t, startCall(pool, 255, PriorityBackground, make([]byte, 100))))
	nodePeer := identity.Peer{Role: identity.RoleNode, Node: testNode}
	expected := []Traffic{{nodePeer, 1, headerSize + 5, 0}, {nodePeer, 255, headerSize + 100, headerSize + 7}}
	if actual := pool.ListTraffic(); !slices.Equal(actual, expected) {
		t.Errorf("pool traffic is %v, expected %v", actual, expected)
	}
}

func TestServerReceivesTheReplySlackWithinItsLimit(t *testing.T) {
	f := newFixture(t)
	slacks := make(chan time.Duration, 1)
	f.startServer(func(request *Request) { slacks <- request.GetReplySlack() })
	pool := f.startPool(PoolOptions{})
	for sent, expected := range map[time.Duration]time.Duration{
		-time.Second: 0, 0: 0, 2900 * time.Microsecond: 2 * time.Millisecond,
		time.Hour: MaxCallDelay.Truncate(time.Millisecond),
	} {
		pool.SendWithin(Slack{Reply: sent}, testNode, 0, nil, func([]byte, error) {})
		require.Equal(t, expected, receiveValue(t, slacks), "sent %v", sent)
	}
}
