package background

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestGateRunsEachIndexAndLeavesOneProcessor(t *testing.T) {
	checkGate(t, 1, 1)
	checkGate(t, 4, 3)
}

func checkGate(t *testing.T, processorCount int, maxRunningCount int64) {
	gate, err := NewGate(processorCount)
	if err != nil {
		t.Fatal(err)
	}
	var runningCount atomic.Int64
	runTasks := func() {
		var indexes []int
		gate.RunEach(3, func(index int) {
			if count := runningCount.Add(1); count > maxRunningCount {
				t.Errorf("%d tasks are running, expected at most %d", count, maxRunningCount)
			}
			time.Sleep(timeSlice)
			indexes = append(indexes, index)
			runningCount.Add(-1)
		})
		if !slices.Equal(indexes, []int{0, 1, 2}) {
			t.Errorf("indexes are %v, expected 0 to 2", indexes)
		}
	}
	var callers sync.WaitGroup
	for range 3 * processorCount {
		callers.Go(runTasks)
	}
	callers.Wait()
	if err := gate.Close(); err != nil {
		t.Fatal(err)
	}
	runTasks()
}

func TestUrgentGateAddsTheLastProcessor(t *testing.T) {
	for _, processorCount := range []int{1, 4} {
		gate, err := NewGate(processorCount)
		if err != nil {
			t.Fatal(err)
		}
		var started, callers sync.WaitGroup
		released := make(chan struct{})
		started.Add(processorCount)
		for range processorCount {
			callers.Go(func() {
				gate.GetUrgentGate().RunEach(1, func(int) {
					started.Done()
					<-released
				})
			})
		}
		started.Wait()
		for _, full := range []*Gate{gate, gate.GetUrgentGate()} {
			callers.Go(func() {
				full.RunEach(1, func(int) {
					select {
					case <-released:
					default:
						t.Errorf("a further task runs while %d tasks use all processors", processorCount)
					}
				})
			})
		}
		time.Sleep(50 * timeSlice)
		close(released)
		callers.Wait()
		if err := gate.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
