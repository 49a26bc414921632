package transport

import (
	"sync"
	"time"
)

const (
	// tickDuration is the resolution of flush deadlines.
	tickDuration = time.Millisecond
	// wheelSize is the number of ticks that a deadline can lie ahead.
	wheelSize = 256
)

// A tick is a time from readClock, in units of tickDuration.
type tick int64

func getCurrentTick() tick { return tick(readClock() / tickDuration) }

// getDeadlineTick rounds down, the more the longer maxDelay is, so that deadlines
// share wake-ups of the timer.
func getDeadlineTick(maxDelay time.Duration) tick {
	tickCount := min(tick(maxDelay/tickDuration), wheelSize-1)
	granularity := tick(1)
	for granularity*8 <= tickCount {
		granularity *= 2
	}
	return (getCurrentTick() + tickCount) / granularity * granularity
}

// A delayedBatch names the frames that a stream holds at one time.
type delayedBatch struct {
	stream      *stream
	batchNumber uint64
}

// A deadlineWheel flushes the delayed frames of many streams with one timer. A
// stream's mutex is acquired before the wheel's. Two deadlines that share a
// bucket are flushed together, which is early for one and therefore harmless.
type deadlineWheel struct {
	mutex   sync.Mutex
	timer   *time.Timer
	buckets [wheelSize][]delayedBatch
	// nextTick is the earliest deadline, or 0 if the wheel is empty.
	nextTick tick
}

func (w *deadlineWheel) addBatch(deadline tick, batch delayedBatch) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.buckets[deadline%wheelSize] = append(w.buckets[deadline%wheelSize], batch)
	if w.nextTick == 0 || deadline < w.nextTick {
		w.setTimerLocked(deadline)
	}
}

func (w *deadlineWheel) setTimerLocked(deadline tick) {
	w.nextTick = deadline
	if delay := time.Duration(deadline)*tickDuration - readClock(); w.timer == nil {
		w.timer = time.AfterFunc(delay, w.flushDueBatches)
	} else {
		w.timer.Reset(delay)
	}
}

func (w *deadlineWheel) flushDueBatches() {
	var storage [64]delayedBatch
	for _, batch := range w.takeDueBatches(storage[:0]) {
		batch.stream.flushDelayedFrames(batch.batchNumber)
	}
}

func (w *deadlineWheel) takeDueBatches(dueBatches []delayedBatch) []delayedBatch {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now, first := getCurrentTick(), w.nextTick
	w.nextTick = 0
	for deadline := first; first != 0 && deadline < first+wheelSize; deadline++ {
		bucket := &w.buckets[deadline%wheelSize]
		if len(*bucket) > 0 && deadline > now {
			w.setTimerLocked(deadline)
			break
		}
		dueBatches = append(dueBatches, *bucket...)
		clear(*bucket)
		*bucket = (*bucket)[:0]
	}
	return dueBatches
}
