package collector

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// countingListener adds the bytes that its connections read to byteCount.
type countingListener struct {
	net.Listener
	byteCount *atomic.Int64
}

type countingConnection struct {
	net.Conn
	byteCount *atomic.Int64
}

func (l countingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return countingConnection{connection, l.byteCount}, nil
}

func (c countingConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.byteCount.Add(int64(size))
	return size, err
}

// appendFrame writes one frame of 1,000 records.
func appendFrame(t *testing.T, writer *msglog.Writer) {
	for index := range 1000 {
		writer.AppendErasure(sharing.WriteID{byte(index), 1})
	}
	require.NoError(t, writer.Sync(t.Context()))
}

func TestSenderOffersADeferringCollectorOneFrame(t *testing.T) {
	const frameCount, retryCount = 40, 2
	f := newFixture(t, 1)
	c := f.collectors[0]
	pacer := new(backlogPacer)
	c.storage.pacer = pacer
	c.storage.logBytes.Store(maxUnpacedLogBytes)
	options := msglog.Options{Directory: t.TempDir(), Credentials: f.issueCredentials(testClient)}
	synctest.Test(t, func(t *testing.T) {
		writer, err := msglog.Open(options)
		require.NoError(t, err)
		time.Sleep(pacingWindow + time.Second) // The first window has no record.
		for range frameCount {
			appendFrame(t, writer)
		}
		require.NoError(t, writer.Close())
	})
	segmentBytes := measureSegments(options.Directory)
	log := f.openLog(testClient, options.Directory)
	// waitForDeferral returns after a deferral that has followed the call.
	waitForDeferral := func() {
		pacer.mutex.Lock()
		pacer.earliestDeferral = time.Time{}
		pacer.mutex.Unlock()
		f.waitUntil("frames are deferred", func() bool {
			pacer.mutex.Lock()
			defer pacer.mutex.Unlock()
			return !pacer.earliestDeferral.IsZero()
		})
	}

	for _, offered := range []string{"the header", "a block"} {
		waitForDeferral()
		waitForDeferral() // The first can be that of a request whose prefix is stored.
		startBytes := c.networkBytes.Load()
		for range retryCount {
			waitForDeferral()
		}
		require.Less(t, c.networkBytes.Load()-startBytes, segmentBytes/2, "the retries must offer only %s", offered)
		storedBytes := measureSegments(c.directory)
		require.True(t, c.storage.advanceWindow())
		f.waitUntil("the copy grows", func() bool { return measureSegments(c.directory) > storedBytes })
	}
	f.waitUntil("the backlog is empty", func() bool { return log.GetBacklogBytes() == 0 })
	require.GreaterOrEqual(t, measureSegments(c.directory), segmentBytes)
}
