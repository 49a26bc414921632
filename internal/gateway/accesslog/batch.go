package accesslog

import (
	"os"
	"sync"
	"time"
)

// lineBatch holds the lines that share one write and one sync.
type lineBatch struct {
	lines []byte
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
	pending              []*lineBatch
	isWriting, isStalled bool
}

// Append returns once record is durable. Concurrent calls share one call of WriteLines.
func (q *Queue) Append(record *Record) error {
	var buffer [usualLineSize]byte
	batch := q.addLine(record.appendLine(buffer[:0]))
	if batch == nil {
		return os.ErrDeadlineExceeded
	}
	<-batch.done
	return batch.err
}

// addLine returns the batch of line, or nil during a stall.
func (q *Queue) addLine(line []byte) *lineBatch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isStalled {
		return nil
	}
	if count := len(q.pending); count == 0 || int64(len(q.pending[count-1].lines)+len(line)) > q.MaxBatchSize {
		q.pending = append(q.pending, q.createBatch())
	}
	batch := q.pending[len(q.pending)-1]
	batch.lines = append(batch.lines, line...)
	if !q.isWriting {
		q.isWriting = true
		go q.writeBatches()
	}
	return batch
}

func (q *Queue) createBatch() *lineBatch {
	batch := &lineBatch{done: make(chan struct{})}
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
	for len(q.pending) > 0 {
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
