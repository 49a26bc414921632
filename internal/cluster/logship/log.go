package logship

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

const (
	// closeTimeout bounds the shipping of the seal. A later process ships what remains.
	closeTimeout = time.Second
	// warningDelay keeps the restart of a collector out of the senders' output.
	warningDelay = 30 * time.Second
)

// Log is a message log that is shipped in the background. No method of its writer waits for a collector.
// A nil Log has no backlog, and can be closed.
type Log struct {
	*msglog.Writer
	shipper *shipper
	// hasFlushed is true once the writer has synced on request, or has run for a second.
	hasFlushed atomic.Bool
	// closing requests the last round, and cancel ends it.
	closing    chan struct{}
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	closeOnce  func() error
}

// OpenLog starts a chain with writing, whose directory, credentials and logger are those of options.
func OpenLog(options Options, writing msglog.Options) (*Log, error) {
	l := &Log{shipper: newShipper(options), closing: make(chan struct{})}
	l.closeOnce = sync.OnceValue(l.closeLog)
	writing.Directory, writing.Credentials, writing.Logger = options.Directory, options.Credentials, options.Logger
	writing.OnFlush = l.requestRounds
	var err error
	if l.Writer, err = msglog.Open(writing); err != nil {
		return nil, err
	}
	l.shipper.chain = l.GetChain()
	var ctx context.Context
	ctx, l.cancel = context.WithCancel(context.Background())
	for _, d := range l.shipper.destinations {
		l.goroutines.Go(func() { l.runRounds(ctx, d) })
	}
	return l, nil
}

func (l *Log) requestRounds() {
	l.hasFlushed.Store(true)
	for _, d := range l.shipper.destinations {
		select {
		case d.wakeups <- struct{}{}:
		default:
		}
	}
}

func (l *Log) runRounds(ctx context.Context, d *destination) {
	defer d.closeConnections()
	succeededAt, hasWarned := time.Now(), false
	for isLast := false; !isLast; {
		select {
		case <-d.wakeups:
		case <-l.closing:
			isLast = true
		case <-ctx.Done():
			return
		}
		// A client may have no later process.
		d.willRetry = !isLast || l.shipper.self.Role == identity.RoleNode
		d.isRetaining = !isLast
		switch err := d.runRound(ctx); {
		case err == nil:
			if hasWarned {
				l.shipper.Logger.Info("shipping the message log again", "collector", d.address)
			}
			succeededAt, hasWarned = time.Now(), false
		case !hasWarned && time.Since(succeededAt) > warningDelay:
			l.shipper.Logger.Warn("the message log is not being shipped", "collector", d.address, "error", err)
			hasWarned = true
		}
	}
}

// GetBacklogBytes returns the most bytes that a collector lacked after a failed round.
func (l *Log) GetBacklogBytes() (backlogBytes int64) {
	if l == nil {
		return 0
	}
	for _, d := range l.shipper.destinations {
		backlogBytes = max(backlogBytes, d.backlogBytes.Load())
	}
	return backlogBytes
}

// IsAuditLagging reports whether l has collectors, and each refused its last request or reported a lag.
func (l *Log) IsAuditLagging() bool {
	return l != nil && len(l.shipper.destinations) > 0 &&
		!slices.ContainsFunc(l.shipper.destinations, func(d *destination) bool { return !d.isAuditLagging.Load() })
}

// PrepareClose waits up to closeTimeout for the revocations that the last round needs. Call it
// before closing the pool that pulls them.
func (l *Log) PrepareClose() {
	if l == nil || len(l.shipper.destinations) == 0 || !l.hasFlushed.Load() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	_ = l.shipper.Revocations.AwaitOrders(ctx) // A later process ships what remains.
}

// Close seals the chain, and ships it for up to closeTimeout. A collector's failure is no error.
func (l *Log) Close() error {
	if l == nil {
		return nil
	}
	return l.closeOnce()
}

func (l *Log) closeLog() error {
	defer l.cancel()
	err := l.Writer.Close()
	if len(l.shipper.destinations) > 0 && l.shipper.self.Role != identity.RoleNode && !l.hasFlushed.Load() {
		// A client syncs before it sends material, so no claim rests on this chain.
		l.cancel()
		err = errors.Join(err, l.deleteChain())
	} else {
		close(l.closing)
		defer time.AfterFunc(closeTimeout, l.cancel).Stop()
	}
	l.goroutines.Wait()
	return err
}

func (l *Log) deleteChain() error {
	segments, err := msglog.ListDirectorySegments(l.shipper.Directory)
	for _, segment := range segments {
		if segment.Chain == l.shipper.chain {
			err = errors.Join(err, ignoreAbsence(os.Remove(segment.File)))
		}
	}
	return err
}
