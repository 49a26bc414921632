package store_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/storage/store"
	"github.com/wayward-custody/sharevault/internal/storage/store/storetest"
)

// Sizes from docs/reference/storage.md.
const (
	headerSize     = 37
	recordOverhead = 53
)

func TestFailedSyncStopsStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := storetest.NewFS()
		options := makeOptions(fs)
		var fatalCount atomic.Int64
		options.OnFatal = func(error) { fatalCount.Add(1) }
		s := openStore(t, options)
		putDurably(t, s, 1, []byte("acknowledged"))
		fs.FailNextSync()
		require.NoError(t, s.Put(0, makeID(1), []byte("unacknowledged")))
		for range 2 {
			s.OnDurable(func() { t.Error("callback ran after a failed sync") })
			requireError(t, s.Sync(t.Context()), syscall.EIO)
			time.Sleep(time.Minute)
		}
		requireError(t, s.Put(0, makeID(2), nil), store.ErrFailed)
		requireError(t, s.Close(), store.ErrFailed)
		if count := fatalCount.Load(); count != 1 {
			t.Errorf("OnFatal ran %d times, expected 1", count)
		}
		requireValue(t, openStore(t, makeOptions(fs.KillProcess())), 1, []byte("acknowledged"))
	})
}

func TestFullDisk(t *testing.T) {
	for name, valueSize := range map[string]int{"write within preallocated space": 100, "write beyond preallocated space": 600 << 10} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fs := storetest.NewFS()
				s := openStore(t, store.Options{Directory: "/data", FS: fs, OnFatal: func(err error) { t.Error(err) }})
				putDurably(t, s, 0, makeValue(0, valueSize))
				fs.SetFull(true)
				var acknowledgedCount atomic.Int64
				putCount := 1
				for ; ; putCount++ {
					if err := s.Put(0, makeID(putCount), makeValue(putCount, valueSize)); err != nil {
						requireError(t, err, store.ErrFull)
						break
					}
					s.OnDurable(func() { acknowledgedCount.Add(1) })
					synctest.Wait()
				}
				time.Sleep(time.Minute)
				requireError(t, s.Put(0, makeID(putCount), nil), store.ErrFull)
				require.True(t, s.GetStatistics().IsOutOfSpace)
				requireValue(t, s, putCount-1, makeValue(putCount-1, valueSize))
				if valueSize == 100 {
					require.NoError(t, s.Delete(0, makeID(0)))
					require.NoError(t, s.Sync(t.Context()))
				} else if count := acknowledgedCount.Load(); count != 0 {
					t.Errorf("%d writes were acknowledged without disk space", count)
				}

				fs.SetFull(false)
				time.Sleep(time.Second)
				putDurably(t, s, putCount, makeValue(putCount, valueSize))
				s = openStore(t, store.Options{Directory: "/data", FS: fs.LosePower(nil)})
				for number := 1; number <= putCount; number++ {
					requireValue(t, s, number, makeValue(number, valueSize))
				}
			})
		})
	}
}

func TestWriteQueueIsBounded(t *testing.T) {
	fs := storetest.NewFS()
	s := openStore(t, makeOptions(fs))
	resume := make(chan struct{})
	fs.SetHook(func(storetest.Operation, string) error { <-resume; return nil })
	value := make([]byte, store.MaxValueSize)
	var err error
	for number := 0; number < 40 && err == nil; number++ {
		err = s.Put(0, makeID(number), value)
	}
	close(resume)
	requireError(t, err, store.ErrFull)
	require.NoError(t, s.Sync(t.Context()))
	putDurably(t, s, 0, nil)
}

func TestTornTailRestoresPreviousValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := storetest.NewFS()
		s := openStore(t, makeOptions(fs))
		putDurably(t, s, 1, []byte("old"))
		require.NoError(t, s.Put(0, makeID(1), []byte("new")))
		putDurably(t, s, 2, []byte("after the torn record"))
		fs = fs.LosePower(nil)
		fs.FlipBit(listPaths(fs, ".log")[0], recordOverhead+len("old")+headerSize)
		s = openStore(t, makeOptions(fs))
		requireValue(t, s, 1, []byte("old"))
		requireGetError(t, s, 2, store.ErrNotFound)
	})
}

// TestBitRotAtEveryOffset damages each byte of a one-batch log in turn.
func TestBitRotAtEveryOffset(t *testing.T) {
	const recordCount, valueSize = 3, 10
	for name, isClosed := range map[string]bool{"with summary": true, "without summary": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				original := storetest.NewFS()
				s := openStore(t, makeOptions(original))
				for number := range recordCount {
					require.NoError(t, s.Put(0, makeID(number), makeValue(number, valueSize)))
				}
				time.Sleep(3 * time.Second)
				if isClosed {
					require.NoError(t, s.Close())
				}
				original = original.KillProcess()
				path := listPaths(original, ".log")[0]
				for offset := range recordCount * (recordOverhead + valueSize) {
					fs := cloneFS(t, original)
					fs.FlipBit(path, offset)
					damaged, isHeader := offset/(recordOverhead+valueSize), offset%(recordOverhead+valueSize) < headerSize
					s := openStore(t, makeOptions(fs))
					if count := s.GetStatistics().DamagedRecordCount; (count == 1) == isClosed {
						t.Errorf("offset %d: DamagedRecordCount = %d", offset, count)
					}
					if !isHeader {
						requireGetError(t, s, damaged, store.ErrCorrupt)
						requireCorruptIDs(t, s, makeID(damaged))
					}
					for number := range recordCount {
						if number != damaged || isHeader && isClosed {
							requireValue(t, s, number, makeValue(number, valueSize))
						} else {
							requireGetError(t, s, number, store.ErrNotFound)
						}
					}
				}
			})
		})
	}
}

func cloneFS(t *testing.T, original *storetest.FS) *storetest.FS {
	t.Helper()
	clone := storetest.NewFS()
	for path, content := range original.ReadFiles() {
		file, err := clone.CreateFile(path)
		require.NoError(t, err)
		_, err = file.WriteAt(content, 0)
		require.NoError(t, errors.Join(err, file.Sync(), file.Close(), clone.SyncDirectory("/data")))
	}
	return clone
}

func requireCorruptIDs(t *testing.T, s *store.Store, expected ...store.ID) {
	t.Helper()
	if actual := scrubStore(t, s); !slices.Equal(actual, expected) {
		t.Fatalf("Scrub reported %x, expected %x", actual, expected)
	}
}

func TestBitRotExposesNoOlderValue(t *testing.T) {
	fs := storetest.NewFS()
	s := openStore(t, makeOptions(fs))
	for number := range 3 {
		putDurably(t, s, number, []byte("old"))
	}
	require.NoError(t, s.Close())
	s = openStore(t, makeOptions(fs))
	require.NoError(t, s.Delete(0, makeID(0)))
	putDurably(t, s, 1, []byte("new"))
	require.NoError(t, s.Close())
	path := listPaths(fs, ".log")[1]
	for offset := range fs.ReadFiles()[path] {
		fs.FlipBit(path, offset)
	}
	s = openStore(t, makeOptions(fs))
	requireGetError(t, s, 1, store.ErrCorrupt)
	requireCorruptIDs(t, s, makeID(1))
	require.NoError(t, s.Close())
	s = openStore(t, makeOptions(fs))
	requireGetError(t, s, 0, store.ErrNotFound)
	requireGetError(t, s, 1, store.ErrNotFound)
}

func TestCompactionOfDamagedSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := storetest.NewFS()
		s := openStore(t, makeOptions(fs))
		for number := range 3 {
			putDurably(t, s, number, []byte("value"))
		}
		require.NoError(t, s.Close())
		s = openStore(t, makeOptions(fs))
		path := listPaths(fs, ".log")[0]
		fs.FlipBit(listPaths(fs, ".summary")[0], 20)
		fs.FlipBit(path, headerSize)       // value of record 0
		fs.FlipBit(path, recordOverhead+5) // header of record 1
		require.NoError(t, s.Delete(0, makeID(2)))
		store.ScheduleRewrites(s, 0)
		time.Sleep(time.Millisecond)
		if slices.Contains(listPaths(fs, ".log"), path) {
			t.Fatal("the damaged segment was not compacted")
		}
		// The last batch holds the corrupt record, which must not count as a torn write.
		s = openStore(t, makeOptions(fs.LosePower(nil)))
		requireValue(t, s, 1, []byte("value"))
		requireGetError(t, s, 0, store.ErrCorrupt)
		requireCorruptIDs(t, s, makeID(0))
		requireGetError(t, s, 2, store.ErrNotFound)
	})
}

// badSectorFS fails reads of the second 4 KiB page of each segment with EIO.
type badSectorFS struct{ store.FS }

type badSectorFile struct{ store.File }

func (f badSectorFS) OpenFile(path string, isReadOnly bool) (store.File, error) {
	file, err := f.FS.OpenFile(path, isReadOnly)
	return badSectorFile{file}, err
}

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset >= 8192 || offset+int64(len(buffer)) <= 4096 {
		return f.File.ReadAt(buffer, offset)
	}
	count, err := f.File.ReadAt(buffer[:max(4096-offset, 0)], offset)
	return count, errors.Join(err, syscall.EIO)
}

func TestUnreadablePageLosesOnlyItsRecords(t *testing.T) {
	synctest.Test(t, testUnreadablePageLosesOnlyItsRecords)
}

func testUnreadablePageLosesOnlyItsRecords(t *testing.T) {
	const valueSize = 1024 - recordOverhead
	fs := storetest.NewFS()
	s := openStore(t, store.Options{Directory: "/data", FS: fs})
	for number := range 12 {
		putDurably(t, s, number, makeValue(number, valueSize))
	}
	s = openAfterBadSectorDelay(t, store.Options{Directory: "/data", FS: badSectorFS{fs.LosePower(nil)}})
	for number := range 12 {
		if number/4 == 1 {
			requireGetError(t, s, number, store.ErrNotFound)
		} else {
			requireValue(t, s, number, makeValue(number, valueSize))
		}
	}
}

func TestScrubRateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStore(t, store.Options{Directory: "/data", FS: storetest.NewFS()})
		for number := range 100 {
			putDurably(t, s, number, makeValue(number, 64<<10))
		}
		start := time.Now()
		require.NoError(t, s.Scrub(t.Context(), 1<<20, nil))
		if elapsed := time.Since(start); elapsed < 4*time.Second || elapsed > 10*time.Second {
			t.Errorf("scrubbing 6.25 MiB at 1 MiB/s took %v of virtual time", elapsed)
		}
	})
}

// A read does not use the header, so only Scrub can find its damage before a
// crash makes the record disappear.
func TestScrubFindsDamagedHeader(t *testing.T) {
	for offset := range headerSize {
		fs := storetest.NewFS()
		s := openStore(t, makeOptions(fs))
		putDurably(t, s, 0, []byte("value"))
		fs.FlipBit(listPaths(fs, ".log")[0], offset)
		requireCorruptIDs(t, s, makeID(0))
	}
}
