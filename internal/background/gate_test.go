package background

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestGateRunsEachIndexWithOneTaskPerProcessor(t *testing.T) {
	gate, err := NewGate()
	if err != nil {
		t.Fatal(err)
	}
	var runningCount atomic.Int64
	runTasks := func() {
		var indexes []int
		gate.RunEach(3, func(index int) {
			if count := runningCount.Add(1); count > int64(runtime.GOMAXPROCS(0)) {
				t.Errorf("%d tasks are running, expected at most GOMAXPROCS", count)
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
	for range 3 * runtime.GOMAXPROCS(0) {
		callers.Go(runTasks)
	}
	callers.Wait()
	if err := gate.Close(); err != nil {
		t.Fatal(err)
	}
	runTasks()
}
