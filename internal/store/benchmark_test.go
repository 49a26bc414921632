package store_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"sharevault/internal/store"
)

var benchmarkScale = flag.Float64("store.scale", 0.01, "size of BenchmarkFullSize as a fraction of a full node")

func BenchmarkPut(b *testing.B) {
	for _, recordsPerSync := range []int{1, 16, 256} {
		b.Run(fmt.Sprintf("records_per_sync=%d", recordsPerSync), func(b *testing.B) {
			s, value := openStore(b, store.Options{Directory: b.TempDir()}), makeValue(0, 1700)
			for number := 1; b.Loop(); number++ {
				requireNoError(b, s.Put(0, makeID(number), value))
				if number%recordsPerSync == 0 {
					requireNoError(b, s.Sync(b.Context()))
				}
			}
		})
	}
}

// BenchmarkManyStores measures the sync rate of 120 stores on one disk.
func BenchmarkManyStores(b *testing.B) {
	stores := make([]*store.Store, 120)
	for i := range stores {
		stores[i] = openStore(b, store.Options{Directory: b.TempDir()})
	}
	value := makeValue(0, 1700)
	var operationCount atomic.Int64
	var writers sync.WaitGroup
	b.ResetTimer()
	for _, s := range stores {
		writers.Go(func() {
			for number := int(operationCount.Add(1)); number <= b.N; number = int(operationCount.Add(1)) {
				if err := errors.Join(s.Put(0, makeID(number), value), s.Sync(b.Context())); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	writers.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "syncs/s")
}

// makeNodeID concentrates the IDs on 4,096 prefixes, as a node's key ranges do.
func makeNodeID(number int) store.ID {
	id := makeID(number)
	id[1] &= 0x0f
	return id
}

// loadFullSize writes each small record three times, and returns the largest
// ratio of disk to live bytes in the second half of the run.
func loadFullSize(b *testing.B, s *store.Store, smallCount, largeCount int) (maxDiskRatio float64) {
	small, large := makeValue(0, 200), makeValue(0, 1700)
	for number := range smallCount {
		for _, lag := range []int{0, 10, 20} {
			requireNoError(b, s.Put(0, makeNodeID(max(number-lag, 0)), small))
		}
		if number*largeCount/smallCount != (number+1)*largeCount/smallCount {
			requireNoError(b, s.Put(1, makeNodeID(number*largeCount/smallCount), large))
		}
		if number%256 == 0 {
			requireNoError(b, s.Sync(b.Context()))
			if statistics := s.GetStatistics(); number > smallCount/2 {
				maxDiskRatio = max(maxDiskRatio, float64(statistics.DiskBytes)/float64(statistics.LiveBytes))
			}
		}
	}
	return maxDiskRatio
}

func evictPageCache(b *testing.B, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	requireNoError(b, err)
	for _, path := range paths {
		file, err := os.Open(path)
		requireNoError(b, err)
		requireNoError(b, errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
	}
}

func reportMemory(b *testing.B, phase string) {
	var usage unix.Rusage
	requireNoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(usage.Maxrss)/1024, phase+"-peak-RSS-MiB")
	runtime.GC()
	runtime.GC() // empties sync.Pool
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), phase+"-heap-MiB")
}

// BenchmarkFullSize loads, reads, scrubs and reopens one node's data. Run it with
// -benchtime 1x. With -store.scale 1 it needs 6 GB of disk.
func BenchmarkFullSize(b *testing.B) {
	counts := []int{int(2_700_000 * *benchmarkScale), int(1_900_000 * *benchmarkScale)}
	options := store.Options{Directory: b.TempDir()}
	var s *store.Store
	measureSeconds := func(name string, action func()) {
		start := time.Now()
		action()
		b.ReportMetric(time.Since(start).Seconds(), name+"-s")
	}
	reopenStore := func() {
		var err error
		s, err = store.Open(options)
		requireNoError(b, err)
	}
	closeStore := func() {
		requireNoError(b, s.Close())
		s = nil
		debug.FreeOSMemory()
	}
	reopenStore()
	measureSeconds("load", func() { b.ReportMetric(loadFullSize(b, s, counts[0], counts[1]), "max-disk/live") })
	b.ReportMetric(float64(s.GetStatistics().LiveBytes)/1e9, "live-GB")
	b.ReportMetric(float64(s.GetStatistics().CompactedBytes)/1e9, "compacted-GB")
	reportMemory(b, "load")
	for table, count := range counts {
		const getCount = 200_000
		start := time.Now()
		for range getCount {
			if _, err := s.Get(store.Table(table), makeNodeID(rand.IntN(count))); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(time.Since(start).Seconds()*1e6/getCount, fmt.Sprintf("get-table%d-µs", table))
	}
	measureSeconds("scrub", func() { scrubStore(b, s) })
	closeStore()
	measureSeconds("warm-reopen", reopenStore)
	closeStore()
	evictPageCache(b, options.Directory)
	measureSeconds("cold-reopen", reopenStore)
	reportMemory(b, "reopen")
	if s.Count(0) != counts[0] || s.Count(1) != counts[1] {
		b.Errorf("record counts = %d, %d; expected %v", s.Count(0), s.Count(1), counts)
	}
	closeStore()
}
