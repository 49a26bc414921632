package accesslog

import (
	"os"
	"sync"
	"time"
)

// maxDeferral is the time for which a deferred record waits for another to share its sync.
const maxDeferral = 10 * time.Millisecond

// lineBatch holds the lines that share one write and one sync.
type lineBatch struct {
	lines []byte
	// deferral is nil once the batch is due.
	deferral *time.Timer
	// timer is nil without a timeout.
	timer *time.Timer
	// done is closed once err is the result.
	done       chan struct{}
	err        error
	isFinished bool
}

// Queue collects the records that arrive while earlier ones are written. It is safe for concurrent use.
type Queue struct {
	// WriteLines returns once lines are durable. Its calls do not overlap.
	WriteLines func(lines []byte) error
	// MaxBatchSize is exceeded only by a batch of a single line.
	MaxBatchSize int64
	// Timeout, unless 0, is the time after which a batch fails with [os.ErrDeadlineExceeded]. It is
	// still written. Until it is, further records fail at once, so that they do not accumulate.
	Timeout time.Duration

	mutex sync.Mutex
	// pending holds the batches whose writes have not started.
	pending []*lineBatch
	// latest is the last batch that was created.
	latest               *lineBatch
	isWriting, isStalled bool
}

// A Receipt is the future result of [Queue.StartAppend].
type Receipt interface {
	// WaitUntilDurable returns nil once the record is durable.
	WaitUntilDurable() error
}

// Result is a [Receipt] whose outcome is known.
type Result struct{ Err error }

// WaitUntilDurable returns Err.
func (r Result) WaitUntilDurable() error { return r.Err }

func (b *lineBatch) WaitUntilDurable() error {
	<-b.done
	return b.err
}

// Append returns once record is durable. Concurrent calls share one call of WriteLines.
func (q *Queue) Append(record *Record) error { return q.StartAppend(record).WaitUntilDurable() }

// StartAppend is [Queue.Append] without the wait. It retains no reference to record.
func (q *Queue) StartAppend(record *Record) Receipt { return q.addRecord(record, false) }

// DeferAppend adds record to the next write, which starts within maxDeferral or after the
// write in progress. If that fails, the record is lost.
func (q *Queue) DeferAppend(record *Record) { q.addRecord(record, true) }

func (q *Queue) addRecord(record *Record, isDeferred bool) Receipt {
	var buffer [usualLineSize]byte
	line := record.appendLine(buffer[:0])
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isStalled {
		return Result{os.ErrDeadlineExceeded}
	}
	if len(q.pending) == 0 || int64(len(q.latest.lines)+len(line)) > q.MaxBatchSize {
		q.releasePendingLocked()
		q.pending = append(q.pending, q.createBatch())
		if isDeferred {
			q.latest.deferral = time.AfterFunc(maxDeferral, func() { q.releasePending() })
		}
	}
	batch := q.latest
	if batch.lines = append(batch.lines, line...); !isDeferred {
		q.releasePendingLocked()
	}
	return batch
}

// releasePending returns the receipt of all records so far.
func (q *Queue) releasePending() Receipt {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.releasePendingLocked()
	if q.latest == nil {
		return Result{}
	}
	return q.latest
}

// releasePendingLocked makes all pending batches due. Only the last can be deferred.
func (q *Queue) releasePendingLocked() {
	if len(q.pending) == 0 {
		return
	}
	if q.latest.deferral != nil {
		q.latest.deferral.Stop()
		q.latest.deferral = nil
	}
	if !q.isWriting {
		q.isWriting = true
		go q.writeBatches()
	}
}

func (q *Queue) createBatch() *lineBatch {
	batch := &lineBatch{done: make(chan struct{})}
	q.latest = batch
	if q.Timeout > 0 {
		batch.timer = time.AfterFunc(q.Timeout, func() {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			q.isStalled = q.isStalled || !batch.isFinished
			batch.finishBatch(os.ErrDeadlineExceeded)
		})
	}
	return batch
}

func (q *Queue) writeBatches() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.pending) > 0 && q.pending[0].deferral == nil {
		batch := q.pending[0]
		q.pending[0], q.pending = nil, q.pending[1:]
		q.mutex.Unlock()
		err := q.WriteLines(batch.lines)
		q.mutex.Lock()
		batch.finishBatch(err)
	}
	q.isWriting, q.isStalled = false, false
}

// finishBatch keeps the first result. It needs the mutex of the queue.
func (b *lineBatch) finishBatch(err error) {
	if b.isFinished {
		return
	}
	if b.timer != nil {
		b.timer.Stop()
	}
	b.isFinished, b.err = true, err
	close(b.done)
}
