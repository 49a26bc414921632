package transport

import (
	"slices"
	"sync"
	"time"
)

const (
	// A queue refuses frames once it holds this many bytes. It exceeds the
	// limit by less than one frame.
	maxDataQueueSize    = 16 << 20
	maxControlQueueSize = 4 << 20
	// maxInlineBatchSize bounds the work of a goroutine that must not block.
	// It is also the amount of plaintext encrypted for one system call.
	maxInlineBatchSize = 256 << 10
	// maxDelayedSize is the batch beyond which a delay saves nothing more.
	maxDelayedSize = 48 << 10
)

// A stream is the sending half of a connection: two queues of encoded frames.
// It accepts frames before it has a connection. It owns no goroutine; the one
// that sets isFlushing writes one batch or delegates that.
type stream struct {
	flusher *flusher
	// traffic and observe may be nil.
	traffic *trafficCounters
	observe func(MessageEvent)

	mutex sync.Mutex
	// queueShrunk is signaled when a flush takes the queues or the stream closes.
	queueShrunk sync.Cond
	// conn changes once, from nil.
	conn                    *secureConn
	controlQueue, dataQueue *buffer
	// batchNumber counts the times that a flush took the queues.
	batchNumber uint64
	// needsFlush is false if the queues are empty or hold only delayed frames.
	needsFlush bool
	// flushTick is the earliest deadline of the delayed frames, or 0 if there are none.
	flushTick  tick
	isFlushing bool
	// isCorked is true while the reader will flush before its next system call.
	isCorked bool
	// closeErr is not nil once the stream refuses frames.
	closeErr error
}

func (s *stream) initializeStream(flusher *flusher, traffic *trafficCounters, observe func(MessageEvent)) {
	s.flusher, s.traffic, s.observe, s.queueShrunk.L = flusher, traffic, observe, &s.mutex
}

func (s *stream) getQueuedSizeLocked() int {
	return len(s.controlQueue.getBytes()) + len(s.dataQueue.getBytes())
}

// enqueueLocked copies f into its queue. The frame leaves with the next
// flush, which it requests after at most maxDelay.
func (s *stream) enqueueLocked(f frame, maxDelay time.Duration) error {
	slot, limit := &s.dataQueue, maxDataQueueSize
	if f.priority == PriorityControl {
		slot, limit = &s.controlQueue, maxControlQueueSize
	}
	switch {
	case s.closeErr != nil:
		return s.closeErr
	case len(f.body) > MaxBodySize:
		return ErrBodyTooLarge
	case f.kind.hasMessage() && f.kind != kindFailure && len((*slot).getBytes()) >= limit:
		// Other frames are small, and backpressure on the server's reader bounds their number.
		return ErrQueueFull
	}
	queue := ensureBuffer(slot)
	if size := headerSize + len(f.body); cap(queue.data)-len(queue.data) < size {
		// Doubling copies a long queue less often than append's factor of 1.25.
		previous := queue.data
		queue.data = slices.Grow(previous, max(size, len(previous)))
		clear(previous)
	}
	queue.data = appendFrame(queue.data, f)
	s.recordFrame(f, true)
	if maxDelay < tickDuration || len(queue.data) >= maxDelayedSize {
		s.requestFlushLocked()
	} else if deadline := getDeadlineTick(maxDelay); !s.needsFlush && (s.flushTick == 0 || deadline < s.flushTick) {
		s.flushTick = deadline
		s.flusher.deadlines.addBatch(deadline, delayedBatch{s, s.batchNumber})
	}
	return nil
}

func (s *stream) requestFlushLocked() {
	s.needsFlush = true
	if !s.isFlushing && !s.isCorked && s.conn != nil {
		s.isFlushing = true
		s.flusher.scheduleFlush(s)
	}
}

// flushDelayedFrames requests a flush unless batch batchNumber has already left.
func (s *stream) flushDelayedFrames(batchNumber uint64) {
	s.mutex.Lock()
	if s.batchNumber == batchNumber {
		s.requestFlushLocked()
	}
	s.mutex.Unlock()
}

// flushBatch writes both queues. The caller has set isFlushing. If mayBlock is
// false, a new goroutine handles a large batch or a full kernel buffer.
func (s *stream) flushBatch(mayBlock bool) {
	s.mutex.Lock()
	if !mayBlock && s.getQueuedSizeLocked() > maxInlineBatchSize {
		s.mutex.Unlock()
		go s.flushBatch(true)
		return
	}
	queues := [...]*buffer{s.controlQueue, s.dataQueue}
	s.controlQueue, s.dataQueue, s.needsFlush, s.flushTick = nil, nil, false, 0
	s.batchNumber++
	s.queueShrunk.Broadcast()
	s.mutex.Unlock()

	var err error
	for _, queue := range queues {
		if err == nil {
			err = s.encryptBytes(queue.getBytes())
		}
		releaseBuffer(queue)
	}
	if err != nil {
		s.finishFlush(err)
		return
	}
	s.sendRecords(mayBlock)
}

// encryptBytes blocks only if plaintext is longer than maxInlineBatchSize.
func (s *stream) encryptBytes(plaintext []byte) (err error) {
	for len(plaintext) > 0 && err == nil {
		size := min(len(plaintext), maxInlineBatchSize)
		_, err = s.conn.tlsConn.Write(plaintext[:size])
		if plaintext = plaintext[size:]; len(plaintext) > 0 && err == nil {
			_, err = s.conn.socket.sendRecords(true)
		}
	}
	return err
}

func (s *stream) sendRecords(mayBlock bool) {
	if isComplete, err := s.conn.socket.sendRecords(mayBlock); isComplete || err != nil {
		s.finishFlush(err)
	} else {
		go s.sendRecords(true)
	}
}

func (s *stream) finishFlush(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFlushing = false
	if err != nil {
		// The reader delivers the frames that have arrived, then gets EOF and closes the socket.
		s.closeQueuesLocked(ErrConnectionLost)
		_ = s.conn.socket.CloseRead()
	} else if s.needsFlush {
		s.requestFlushLocked()
	}
}

// closeQueuesLocked discards the queued frames and refuses further ones with err.
func (s *stream) closeQueuesLocked(err error) {
	if s.closeErr == nil {
		s.closeErr = err
	}
	releaseBuffer(s.controlQueue)
	releaseBuffer(s.dataQueue)
	s.controlQueue, s.dataQueue, s.needsFlush = nil, nil, false
	s.queueShrunk.Broadcast()
}
