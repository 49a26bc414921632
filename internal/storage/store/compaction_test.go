package store_test

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/storage/store"
	"github.com/wayward-custody/sharevault/internal/storage/store/storetest"
)

func TestDiskUseIsBounded(t *testing.T) {
	const recordCount, valueSize = 2000, 200
	workloads := map[string]func(s *store.Store, step int) error{
		"uniform overwrites": func(s *store.Store, step int) error {
			return s.Put(0, makeID(rand.New(rand.NewPCG(uint64(step), 0)).IntN(recordCount)), makeValue(step, valueSize))
		},
		// Old segments have one obsolete value each, which retains the tombstones.
		"short-lived records": func(s *store.Store, step int) error {
			id := makeID(recordCount + step)
			if step < 20 {
				id = makeID(step * 100)
			} else if err := s.Put(0, id, nil); err != nil {
				return err
			}
			return s.Delete(0, id)
		},
	}
	for name, runStep := range workloads {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := openStore(t, makeOptions(storetest.NewFS()))
				for number := range recordCount {
					require.NoError(t, s.Put(0, makeID(number), makeValue(number, valueSize)))
				}
				for step := range 20_000 {
					require.NoError(t, runStep(s, step))
					if step%100 != 0 {
						continue
					}
					require.NoError(t, s.Sync(t.Context()))
					time.Sleep(time.Second)
					synctest.Wait()
					if statistics := s.GetStatistics(); statistics.DiskBytes > statistics.LiveBytes*3/2+4*testSegmentSize {
						t.Fatalf("step %d: %+v exceeds 1.5 times the live bytes", step, statistics)
					}
				}
			})
		})
	}
}

func TestStoreAtItsGarbageLimitCreatesFewFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount, writeCount, valueSize = 4000, 8000, 200
		fs, random := storetest.NewFS(), rand.New(rand.NewPCG(1, 1))
		s := openStore(t, makeOptions(fs))
		for number := range recordCount {
			require.NoError(t, s.Put(2, makeID(number), makeValue(number, valueSize)))
		}
		var fileCount atomic.Int64
		fs.SetHook(func(operation storetest.Operation, _ string) error {
			if operation == storetest.OperationCreate {
				fileCount.Add(1)
			}
			return nil
		})
		for range writeCount {
			id := makeID(random.IntN(recordCount))
			for round := range 3 { // As the rounds of a ballot do.
				require.NoError(t, s.Put(2, id, makeValue(round, valueSize)))
			}
			time.Sleep(10 * time.Millisecond)
		}
		require.Less(t, fileCount.Load(), int64(writeCount/10))
	})
}

// sizedFS is an empty file system of totalBytes.
type sizedFS struct {
	store.FS
	totalBytes int64
}

func (f sizedFS) GetSpace(string) (availableBytes, totalBytes int64, err error) {
	return f.totalBytes, f.totalBytes, nil
}

func TestSmallStoreCopiesLessOnALargeDisk(t *testing.T) {
	const recordCount, valueSize = 1000, 200
	copiedBytes := map[int64]int64{}
	for totalBytes, maxDiskPercent := range map[int64]int64{1 << 20: 150, 1 << 40: 320} {
		synctest.Test(t, func(t *testing.T) {
			s, random := openStore(t, makeOptions(sizedFS{storetest.NewFS(), totalBytes})), rand.New(rand.NewPCG(1, 1))
			for step := range 10 * recordCount {
				require.NoError(t, s.Put(2, makeID(random.IntN(recordCount)), makeValue(step, valueSize)))
				if step%100 == 0 {
					time.Sleep(2 * time.Second)
					statistics := s.GetStatistics()
					require.Less(t, statistics.DiskBytes, statistics.LiveBytes*maxDiskPercent/100+4*testSegmentSize)
				}
			}
			copiedBytes[totalBytes] = s.GetStatistics().CompactedBytes
		})
	}
	require.Less(t, copiedBytes[1<<40], copiedBytes[1<<20]/5)
}

// openStoreWithTombstone writes a segment with the deleted record 0 and the live record 1,
// and then one with the tombstone and record 2.
func openStoreWithTombstone(t *testing.T, fs *storetest.FS) (s *store.Store, segmentPaths []string) {
	s = openStore(t, makeOptions(fs))
	putDurably(t, s, 0, []byte("deleted"))
	putDurably(t, s, 1, makeValue(1, 10*testSegmentSize))
	require.NoError(t, s.Delete(0, makeID(0)))
	putDurably(t, s, 2, makeValue(2, 10*testSegmentSize))
	return s, listPaths(fs, ".log")
}

func TestTombstoneOutlivesOlderValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := storetest.NewFS()
		s, paths := openStoreWithTombstone(t, fs)
		putDurably(t, s, 2, nil)
		time.Sleep(time.Minute)
		if remaining := listPaths(fs, ".log"); !slices.Contains(remaining, paths[0]) || slices.Contains(remaining, paths[1]) {
			t.Fatal("expected compaction of the tombstone's segment and not of the value's")
		}
		requireGetError(t, openStore(t, makeOptions(fs.LosePower(nil))), 0, store.ErrNotFound)
	})
}

func TestRestartsLeaveFewSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := storetest.NewFS()
		for number := range 60 {
			s := openStore(t, makeOptions(fs))
			putDurably(t, s, number, []byte("value"))
			time.Sleep(time.Second)
			requireValue(t, s, number/2, []byte("value"))
			require.NoError(t, s.Close())
		}
		if count := len(listPaths(fs, ".log")); count > 17 {
			t.Errorf("%d segments after 60 restarts, expected at most 17", count)
		}
	})
}

func TestCompactionSeparatesBulkTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount, smallSize, bulkSize = 200, 10, 2000
		fs := storetest.NewFS()
		s := openStore(t, makeOptions(fs))
		for number := range recordCount {
			require.NoError(t, s.Put(0, makeID(number), nil))
			require.NoError(t, s.Put(1, makeID(number), makeValue(number, bulkSize)))
			putDurably(t, s, number, makeValue(number, smallSize))
		}
		store.ScheduleRewrites(s, 0)
		time.Sleep(time.Minute)
		require.NoError(t, s.Close())
		counter := &readCountingFS{FS: fs}
		s = openStore(t, makeOptions(counter))
		visitCount := 0
		require.NoError(t, s.VisitValues(t.Context(), 0, store.VisitOptions{}, func(_ store.ID, _ []byte, readError error) error {
			visitCount++
			return readError
		}))
		require.Equal(t, recordCount, visitCount)
		require.Less(t, counter.readBytes.Load(), int64(recordCount*bulkSize/5))
	})
}

type readCountingFS struct {
	store.FS
	readBytes, readCount atomic.Int64
}

type readCountingFile struct {
	store.File
	fs *readCountingFS
}

func (f *readCountingFS) OpenFile(path string, isReadOnly bool) (store.File, error) {
	file, err := f.FS.OpenFile(path, isReadOnly)
	return readCountingFile{file, f}, err
}

func (f readCountingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fs.readCount.Add(1)
	f.fs.readBytes.Add(int64(len(buffer)))
	return f.File.ReadAt(buffer, offset)
}
