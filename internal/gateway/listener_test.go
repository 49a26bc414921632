package gateway

import (
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/network/tcp"
	"github.com/wayward-custody/sharevault/internal/tests/addresstest"
)

type fakeLoad struct{ hasCallerBacklog, areCallersTimingOut atomic.Bool }

func (l *fakeLoad) RecordCallerBacklog(int)   { l.hasCallerBacklog.Store(true) }
func (l *fakeLoad) AreCallersTimingOut() bool { return l.areCallersTimingOut.Load() }
func (*fakeLoad) CountOperations() int        { return 0 }

// newStandingListener returns a listener whose accept queue is standing, and the callers' ends of that queue.
func newStandingListener(t *testing.T, load *fakeLoad) (*pacedListener, []net.Conn) {
	t.Helper()
	tcpListener, err := tcp.Listen(addresstest.ReserveAddress(t))
	require.NoError(t, err)
	t.Cleanup(func() { _ = tcpListener.Close() })
	listener, waiting := PaceListener(tcpListener, load).(*pacedListener), make([]net.Conn, 2*standingQueueLength)
	for index := range waiting {
		waiting[index] = dialListener(t, listener)
	}
	require.Eventually(t, func() bool { return listener.GetQueueLength() == len(waiting) }, time.Minute, time.Millisecond)
	requireAccept(t, listener, waiting[0])
	require.False(t, load.hasCallerBacklog.Load(), "a burst is no backlog")
	time.Sleep(standingTime)
	requireAccept(t, listener, waiting[1])
	require.True(t, load.hasCallerBacklog.Load())
	require.Zero(t, listener.openCount.Load())
	return listener, waiting[2:]
}

func dialListener(t *testing.T, listener net.Listener) net.Conn {
	t.Helper()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func requireAccept(t *testing.T, listener net.Listener, dialed net.Conn) {
	t.Helper()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	require.Equal(t, dialed.LocalAddr().String(), accepted.RemoteAddr().String())
	require.NoError(t, accepted.Close())
}

func TestStandingQueueIgnoresFurtherDialsUntilItIsServed(t *testing.T) {
	listener, waiting := newStandingListener(t, new(fakeLoad))
	_, err := net.DialTimeout("tcp", listener.Addr().String(), 100*time.Millisecond)
	var timeout net.Error
	require.ErrorAs(t, err, &timeout)
	require.True(t, timeout.Timeout())
	for _, dialed := range waiting {
		requireAccept(t, listener, dialed)
	}
	time.Sleep(recoveryTime)
	late := dialListener(t, listener)
	requireAccept(t, listener, late)
	for index := range waiting {
		waiting[index] = dialListener(t, listener)
	}
	for _, dialed := range waiting {
		requireAccept(t, listener, dialed)
	}
}

func TestExcessDialsAreRefusedOnlyWhileCallersTimeOut(t *testing.T) {
	for _, areCallersTimingOut := range []bool{false, true} {
		load := new(fakeLoad)
		listener, waiting := newStandingListener(t, load)
		load.areCallersTimingOut.Store(areCallersTimingOut)
		// This count of handshakes has no timeout.
		listener.handshakes.weight.Add(listener.handshakes.maxWeight)
		accepted := make(chan net.Conn, 1)
		go func() {
			conn, _ := listener.Accept()
			accepted <- conn
		}()
		if areCallersTimingOut {
			for _, dialed := range waiting {
				_, err := io.ReadAll(dialed)
				require.ErrorIs(t, err, syscall.ECONNRESET)
			}
			_, err := net.Dial("tcp", listener.Addr().String())
			require.ErrorIs(t, err, syscall.ECONNREFUSED)
		}
		listener.handshakes.weight.Add(-listener.handshakes.maxWeight)
		listener.handshakes.trackHandshake(0, 0).stopCounting()
		expected := waiting[0]
		if areCallersTimingOut {
			require.Eventually(t, func() bool {
				var err error
				expected, err = net.Dial("tcp", listener.Addr().String())
				return err == nil
			}, time.Minute, time.Millisecond)
			defer expected.Close()
		}
		conn := <-accepted
		require.Equal(t, expected.LocalAddr().String(), conn.RemoteAddr().String())
		require.NoError(t, conn.Close())
	}
}

func TestAcceptQueueStandsOnlyIfItStaysLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue acceptQueue
		for _, step := range []struct {
			length             int
			isStandingExpected bool
		}{
			{1000, false}, {shortQueueLength - 1, false}, {1000, false}, {standingQueueLength - 1, false},
			{standingQueueLength, true}, {shortQueueLength, true}, {shortQueueLength - 1, true},
		} {
			queue.recordLength(step.length)
			require.Equal(t, step.isStandingExpected, queue.isStanding, "%+v", step)
			time.Sleep(standingTime)
		}
		time.Sleep(recoveryTime)
		queue.recordLength(0)
		require.False(t, queue.isStanding)
	})
}
