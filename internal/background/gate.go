// Package background runs CPU-bound maintenance below the priority of requests.
//
// The Go scheduler has no priorities, and polls the network only when a processor
// has nothing to run or after 10 ms. A busy goroutine therefore delays every
// request of a process with few processors, even if it calls [runtime.Gosched].
package background

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	"time"
)

// timeSlice is the run time after which a task lets requests run.
const timeSlice = 200 * time.Microsecond

// Gate admits one background task per processor. It is safe for concurrent use.
// A nil Gate runs each task at once.
type Gate struct {
	idleSlots chan *slot
	slots     []*slot
}

// slot is the right to run. Its pipe passes the holder through the network poller.
type slot struct {
	reader, writer *os.File
	poller         syscall.RawConn
	// runTime is the time that holders have run since the last yield.
	runTime time.Duration
}

// NewGate returns a gate for the current GOMAXPROCS.
func NewGate() (*Gate, error) {
	g := &Gate{idleSlots: make(chan *slot, runtime.GOMAXPROCS(0))}
	for range cap(g.idleSlots) {
		s := new(slot)
		var err error
		if s.reader, s.writer, err = os.Pipe(); err == nil {
			g.slots = append(g.slots, s)
			s.poller, err = s.reader.SyscallConn()
		}
		if err != nil {
			return nil, errors.Join(err, g.Close())
		}
		g.idleSlots <- s
	}
	return g, nil
}

// Close releases the pipes. Later tasks still run, without polling the network.
func (g *Gate) Close() (err error) {
	for _, s := range g.slots {
		err = errors.Join(err, s.reader.Close(), s.writer.Close())
	}
	return err
}

// RunEach calls task for each index below count, in order, and lets requests run
// in between. task must not wait for a peer or a sync, or call RunEach.
func (g *Gate) RunEach(count int, task func(index int)) {
	if g == nil || count == 0 {
		for index := range count {
			task(index)
		}
		return
	}
	s := <-g.idleSlots
	defer func() { g.idleSlots <- s }()
	resumedAt := time.Now().Add(-s.runTime)
	for index := range count {
		if time.Since(resumedAt) >= timeSlice {
			// An idle processor polls the network. A quarter may be collecting garbage.
			if len(g.idleSlots) <= cap(g.idleSlots)/4 {
				s.yieldProcessor()
			}
			resumedAt = time.Now()
		}
		task(index)
	}
	s.runTime = time.Since(resumedAt)
}

// yieldProcessor parks until the poller has run, and then queues behind the other
// goroutines that it woke. A timer would idle the processor for a millisecond.
func (s *slot) yieldProcessor() {
	var buffer [1]byte
	isWritten := false
	// An error means that the gate is closed.
	_ = s.poller.Read(func(descriptor uintptr) (isDone bool) {
		if isWritten {
			_, _ = syscall.Read(int(descriptor), buffer[:])
			return true
		}
		_, err := s.writer.Write(buffer[:])
		isWritten = true
		return err != nil
	})
	runtime.Gosched()
}
