// Package background runs CPU-bound maintenance below the priority of requests.
//
// The Go scheduler has no priorities, and polls the network only when a processor
// has nothing to run or after 10 ms. A busy goroutine therefore delays every
// request unless a processor is left, even if it calls [runtime.Gosched].
package background

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	"time"
)

// A task on the only processor lets requests run after each slice. A slice lasts for a third of the time
// that the requests took in the previous yield, within these bounds. Background tasks therefore get a quarter
// of an overloaded processor, and add at most a third to a delay that the requests cause each other.
const (
	minTimeSlice           = 200 * time.Microsecond
	maxTimeSlice           = 10 * time.Millisecond
	requestTimePerTaskTime = 3
)

// Gate keeps one processor free of background tasks, or shares the only one in
// short slices. It is safe for concurrent use. A nil Gate runs each task at once.
type Gate struct {
	// slots has an element for each running task.
	slots chan struct{}
	// yielder is nil with several processors. It belongs to the running task.
	yielder *yielder
}

// yielder passes its caller through the network poller, by means of an eventfd.
type yielder struct {
	event  *os.File
	poller syscall.RawConn
	// runTime is the time that tasks have run since the last yield.
	runTime time.Duration
	// yieldDuration is the duration of the last yield.
	yieldDuration time.Duration
}

// NewGate returns a gate for a process with processorCount as its GOMAXPROCS.
func NewGate(processorCount int) (g *Gate, err error) {
	if g = (&Gate{slots: make(chan struct{}, max(processorCount-1, 1))}); processorCount > 1 {
		return g, nil
	}
	event, err := openEvent()
	if err != nil {
		return nil, err
	}
	g.yielder = &yielder{event: event}
	if g.yielder.poller, err = g.yielder.event.SyscallConn(); err != nil {
		return nil, errors.Join(err, g.Close())
	}
	return g, nil
}

// Close releases the eventfd. Later tasks still run, without polling the network.
func (g *Gate) Close() error {
	if g.yielder == nil {
		return nil
	}
	return g.yielder.event.Close()
}

// RunEach calls task for each index below count, in order, and lets requests run
// in between. task must not wait for a peer or a sync, or call RunEach.
func (g *Gate) RunEach(count int, task func(index int)) {
	if g != nil && count > 0 {
		g.slots <- struct{}{}
		defer func() { <-g.slots }()
		if g.yielder != nil {
			g.yielder.runInSlices(count, task)
			return
		}
	}
	for index := range count {
		task(index)
	}
}

func (y *yielder) getTimeSlice() time.Duration {
	return min(max(y.yieldDuration/requestTimePerTaskTime, minTimeSlice), maxTimeSlice)
}

func (y *yielder) runInSlices(count int, task func(index int)) {
	resumedAt := time.Now().Add(-y.runTime)
	for index := range count {
		if time.Since(resumedAt) >= y.getTimeSlice() {
			yieldedAt := time.Now()
			y.yieldProcessor()
			resumedAt = time.Now()
			y.yieldDuration = resumedAt.Sub(yieldedAt)
		}
		task(index)
	}
	y.runTime = time.Since(resumedAt)
}

// yieldProcessor parks until the poller has run, and then queues behind the other
// goroutines that it woke. A timer would idle the processor for a millisecond.
func (y *yielder) yieldProcessor() {
	isWritten := false
	// An error means that the gate is closed.
	_ = y.poller.Read(func(descriptor uintptr) (isDone bool) {
		if isWritten {
			return true
		}
		isWritten = true
		return !signalEvent(descriptor)
	})
	runtime.Gosched()
}
