package sim

import (
	"flag"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	seedsFlag       = flag.String("seeds", "0:200", "the seed to run, or the half-open range FIRST:END")
	eventsFlag      = flag.Bool("events", false, "print the events of each run")
	classFlag       = flag.String("class", "", "report only the violations whose text starts with this")
	maxFailuresFlag = flag.Int("max-failures", 10, "the number of failed seeds after which no further seed starts")
)

func TestMain(m *testing.M) {
	// The live heap is a few megabytes, so the default would collect constantly.
	debug.SetGCPercent(800)
	os.Exit(m.Run())
}

func parseSeeds(t *testing.T) (first, end uint64) {
	t.Helper()
	firstText, endText, isRange := strings.Cut(*seedsFlag, ":")
	first, err := strconv.ParseUint(firstText, 10, 64)
	if end = first + 1; isRange && err == nil {
		end, err = strconv.ParseUint(endText, 10, 64)
	}
	if err != nil || end <= first {
		t.Fatalf("-seeds is %q, expected SEED or FIRST:END with FIRST below END", *seedsFlag)
	}
	return first, end
}

func TestSeeds(t *testing.T) {
	first, end := parseSeeds(t)
	var (
		nextSeed            atomic.Uint64
		failureCount        atomic.Int64
		workers             sync.WaitGroup
		mutex               sync.Mutex
		totals, seedCounter = map[counter]int{}, counter("seeds")
	)
	nextSeed.Store(first)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for seed := nextSeed.Add(1) - 1; seed < end && failureCount.Load() < int64(*maxFailuresFlag); seed = nextSeed.Add(1) - 1 {
				options := runOptions{seed: seed}
				if *eventsFlag {
					options.eventLog = os.Stdout
				}
				result := runSeed(options)
				if result.violation != nil && strings.HasPrefix(result.violation.Error(), *classFlag) {
					failureCount.Add(1)
					t.Errorf("seed %d: %v", seed, result.violation)
				}
				mutex.Lock()
				totals[seedCounter]++
				for name, count := range result.counters {
					totals[name] += count
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%s: %d", name, totals[name])
	}
	if t.Failed() {
		t.Log("replay one seed with: go test ./internal/tests/sim -run TestSeeds -seeds SEED -events")
	}
}

// checkSeeds runs at least seedCount seeds from firstSeed, and requires that each of expectedCounters advanced.
func checkSeeds(t *testing.T, firstSeed, seedCount uint64, expectedCounters ...counter) {
	t.Helper()
	totals := map[counter]int{}
	// Any change of a message's timing changes which seeds have a rare event, so the search for one continues.
	const maxSeedFactor = 5
	isMissing := func(name counter) bool { return totals[name] == 0 }
	for seed := firstSeed; seed < firstSeed+maxSeedFactor*seedCount; seed++ {
		if seed >= firstSeed+seedCount && !slices.ContainsFunc(expectedCounters, isMissing) {
			break
		}
		result := runSeed(runOptions{seed: seed})
		if result.violation != nil {
			t.Errorf("seed %d: %v", seed, result.violation)
		}
		for name, count := range result.counters {
			totals[name] += count
		}
	}
	for _, name := range expectedCounters {
		if isMissing(name) {
			t.Errorf("the seeds had no %s", name)
		}
	}
}

func TestSeedReplaysIdentically(t *testing.T) {
	t.Parallel()
	digests := map[uint64]bool{}
	for _, seed := range []uint64{1, 2, 3, firstLossSeed, firstLiarSeed + firstMoveSeed, membershipPeriod - 1} {
		var logs [2]strings.Builder
		first := runSeed(runOptions{seed: seed, hashesPayloads: true, eventLog: &logs[0]})
		second := runSeed(runOptions{seed: seed, hashesPayloads: true, eventLog: &logs[1]})
		if first.traceDigest != second.traceDigest || logs[0].String() != logs[1].String() {
			t.Errorf("two runs of seed %d differ; their trace digests are %x and %x", seed, first.traceDigest, second.traceDigest)
		}
		if digests[first.traceDigest] {
			t.Errorf("seed %d has the trace digest of another seed", seed)
		}
		digests[first.traceDigest] = true
	}
}
