package store_test

import (
	"bytes"
	"encoding/binary"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/storage/store"
	"github.com/wayward-custody/sharevault/internal/storage/store/storetest"
)

func TestOperatingSystemFiles(t *testing.T) {
	options := store.Options{Directory: filepath.Join(t.TempDir(), "node", "data")}
	s := openStore(t, options)
	foreignPath := filepath.Join(options.Directory, "epoch.log")
	require.NoError(t, os.WriteFile(foreignPath, []byte("other package"), 0o600))
	sizes := []int{0, 1, 66 << 10, store.MaxValueSize, store.MaxValueSize, 200}
	for number, size := range sizes {
		require.NoError(t, s.Put(0, makeID(number), makeValue(number, size)))
		requireValue(t, s, number, makeValue(number, size))
	}
	_, err := store.Open(options)
	requireError(t, err, store.ErrLocked)
	_, err = store.OpenReadOnly(options)
	requireError(t, err, store.ErrLocked)
	require.NoError(t, s.Close())
	requireError(t, s.Put(0, makeID(0), nil), store.ErrClosed)
	requireGetError(t, s, 0, store.ErrClosed)

	s = openStore(t, options)
	for number, size := range sizes {
		requireValue(t, s, number, makeValue(number, size))
	}
	foreign, err := os.ReadFile(foreignPath)
	if err != nil || string(foreign) != "other package" {
		t.Errorf("foreign file = %q, %v; expected it unchanged", foreign, err)
	}
	entries, err := os.ReadDir(options.Directory)
	require.NoError(t, err)
	diskBytes := -int64(len(foreign))
	for _, entry := range entries {
		info, err := entry.Info()
		require.NoError(t, err)
		diskBytes += info.Size()
		if info.Mode().Perm() != 0o600 {
			t.Errorf("%s has mode %v, expected 0600", entry.Name(), info.Mode())
		}
	}
	if actual := s.GetStatistics().DiskBytes; actual != diskBytes {
		t.Errorf("DiskBytes = %d, expected %d", actual, diskBytes)
	}
}

func TestInvalidInputIsRejected(t *testing.T) {
	fs := storetest.NewFS()
	s := openStore(t, makeOptions(fs))
	if s.Put(store.TableCount, store.ID{}, nil) == nil || s.Put(0, store.ID{}, make([]byte, store.MaxValueSize+1)) == nil {
		t.Error("Put accepted an invalid table or an oversized value")
	}
	require.NoError(t, s.Close())
	_, err := fs.CreateFile("/data/segment-v2-00000001.log")
	require.NoError(t, err)
	if _, err := store.Open(makeOptions(fs)); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Errorf("Open = %v, expected a format version error", err)
	}
}

func TestListIDs(t *testing.T) {
	s := openStore(t, makeOptions(storetest.NewFS()))
	for _, id := range []store.ID{{1, 2, 3}, {1, 2, 4}, {1, 2, 5}, {2, 1, 3}} {
		require.NoError(t, s.Put(3, id, nil))
	}
	require.NoError(t, s.Delete(3, store.ID{1, 2, 4}))
	actual := s.ListIDs(3, 0x0102)
	slices.SortFunc(actual, func(a, b store.ID) int { return bytes.Compare(a[:], b[:]) })
	if expected := []store.ID{{1, 2, 3}, {1, 2, 5}}; !slices.Equal(actual, expected) {
		t.Errorf("ListIDs = %x, expected %x", actual, expected)
	}
	if len(s.ListIDs(3, 0x0103))+len(s.ListIDs(2, 0x0102)) != 0 || s.Has(2, store.ID{1, 2, 3}) || !s.Has(3, store.ID{1, 2, 3}) {
		t.Error("a record is visible under the wrong prefix or table")
	}
}

func TestWrongKeyAndReadOnlyChangeNoFile(t *testing.T) {
	fs := storetest.NewFS()
	putDurably(t, openStore(t, makeOptions(fs)), 1, []byte("value"))
	fs = fs.LosePower(nil)
	fs.SetHook(func(operation storetest.Operation, path string) error {
		t.Errorf("unexpected %s of %s", operation, path)
		return nil
	})
	options := makeOptions(fs)
	options.NodeKey[0]++
	_, err := store.Open(options)
	requireError(t, err, store.ErrWrongKey)

	s, err := store.OpenReadOnly(makeOptions(fs))
	require.NoError(t, err)
	requireValue(t, s, 1, []byte("value"))
	requireError(t, s.Delete(0, makeID(1)), store.ErrReadOnly)
	require.NoError(t, s.Close())
}

func TestNoPlaintextOrIDOnDisk(t *testing.T) {
	const recordCount = 100
	containsRecord := func(content []byte) bool {
		for number := range recordCount {
			if id := makeID(number); bytes.Contains(content, id[4:12]) || bytes.Contains(content, makeValue(number, 8)) {
				return true
			}
		}
		return false
	}
	if id := makeID(5); !containsRecord(id[:]) || !containsRecord(makeValue(5, 300)) {
		t.Fatal("containsRecord does not detect plaintext")
	}
	fs := storetest.NewFS()
	s := openStore(t, makeOptions(fs))
	for number := range recordCount {
		putDurably(t, s, number, makeValue(number, 300))
	}
	require.NoError(t, s.Delete(0, makeID(0)))
	require.NoError(t, s.Close())
	for path, content := range fs.ReadFiles() {
		if containsRecord(content) {
			t.Errorf("%s contains an ID or plaintext", path)
		}
	}
}

func TestRollbackDoesNotReuseKeystream(t *testing.T) {
	original := storetest.NewFS()
	putDurably(t, openStore(t, makeOptions(original)), 0, nil)
	seenBlocks := map[[16]byte]bool{}
	for range 2 {
		// Both processes start from the same disk and write the same record.
		fs := original.LosePower(nil)
		s := openStore(t, makeOptions(fs))
		putDurably(t, s, 1, make([]byte, 256))
		require.NoError(t, s.Close())
		paths := listPaths(fs, ".log")
		content := fs.ReadFiles()[paths[len(paths)-1]]
		for offset := range len(content) - 16 {
			block := [16]byte(content[offset:])
			if seenBlocks[block] {
				t.Fatalf("ciphertext at offset %d repeats", offset)
			}
			seenBlocks[block] = true
		}
	}
}

func TestGroupCommitDoesNotBlockCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := storetest.NewFS()
		s := openStore(t, store.Options{Directory: "/data", FS: fs})
		putDurably(t, s, 0, []byte("durable"))
		resumeSync := make(chan struct{})
		fs.SetHook(func(operation storetest.Operation, _ string) error {
			if operation == storetest.OperationSync {
				<-resumeSync
			}
			return nil
		})
		var acknowledgedCount atomic.Int64
		for number := 1; number <= 50; number++ {
			require.NoError(t, s.Put(0, makeID(number), makeValue(number, 100)))
			s.OnDurable(func() { acknowledgedCount.Add(1) })
			synctest.Wait()
			requireValue(t, s, number, makeValue(number, 100))
			requireValue(t, s, 0, []byte("durable"))
		}
		if count := acknowledgedCount.Load(); count != 0 {
			t.Errorf("%d writes were acknowledged before the sync returned", count)
		}
		close(resumeSync)
		synctest.Wait()
		if count, syncCount := acknowledgedCount.Load(), s.GetStatistics().SyncCount; count != 50 || syncCount != 3 {
			t.Errorf("%d acknowledgements after %d syncs, expected 50 after 3", count, syncCount)
		}
	})
}

func TestLazySyncThenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := storetest.NewFS()
		s := openStore(t, makeOptions(fs))
		if files := fs.ReadFiles(); len(files) != 0 {
			t.Errorf("empty store has files %v", slices.Collect(maps.Keys(files)))
		}
		require.NoError(t, s.Put(0, store.ID{}, []byte("value")))
		for _, expected := range []struct {
			delay     time.Duration
			syncCount int64
		}{{time.Second, 1}, {time.Second, 2}, {24 * time.Hour, 2}} {
			time.Sleep(expected.delay)
			synctest.Wait()
			if actual := s.GetStatistics().SyncCount; actual != expected.syncCount {
				t.Errorf("SyncCount = %d after a further %v, expected %d", actual, expected.delay, expected.syncCount)
			}
		}
		if !openStore(t, makeOptions(fs.LosePower(nil))).Has(0, store.ID{}) {
			t.Error("the lazily synced record is lost")
		}
	})
}

func TestConcurrentUseDuringCompaction(t *testing.T) {
	s := openStore(t, store.WithMinSegmentSize(store.Options{Directory: t.TempDir()}, 64<<10))
	const workerCount, recordsPerWorker, maxStepCount = 4, 50, 14_000
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for step := 0; step < 2000 || step < maxStepCount && s.GetStatistics().CompactedBytes == 0; step++ {
				if step%200 == 100 {
					store.ScheduleRewrites(s, 0) // Segments without live records would keep the garbage below its limit.
				}
				// Compaction prefers such segments. It copies one only after it
				// has caught up, which unthrottled writers can prevent on a slow disk.
				if step >= 2000 {
					time.Sleep(5 * time.Millisecond)
				}
				// Record 0 of each worker is written once, so compaction moves it.
				id := makeID(worker*recordsPerWorker + min(step, 1+step%(recordsPerWorker-1)))
				expected := binary.AppendUvarint(makeValue(worker, 500), uint64(step))
				err := s.Put(0, id, expected)
				if err == nil && step%100 == 0 {
					err = s.Sync(t.Context())
				}
				if err == nil && step%500 == 0 {
					err = s.Scrub(t.Context(), 0, func(store.Table, store.ID) { t.Error("Scrub reported an intact record") })
				}
				actual, getError := s.Get(0, id)
				_, movedError := s.Get(0, makeID(worker*recordsPerWorker))
				if err != nil || movedError != nil || !bytes.Equal(actual, expected) {
					t.Errorf("worker %d, step %d: errors %v, %v, %v", worker, step, err, getError, movedError)
					return
				}
			}
		})
	}
	workers.Wait()
	require.Positive(t, s.GetStatistics().CompactedBytes)
}

func TestSpaceAfterALargeBatchIsAllocatedAndRecoverable(t *testing.T) {
	const largeSize, minRemainingBytes = 200 << 10, 128 << 10
	directory, snapshot := t.TempDir(), t.TempDir()
	s := openStore(t, store.Options{Directory: directory})
	putDurably(t, s, 0, makeValue(0, largeSize))
	putDurably(t, s, 1, []byte("small"))
	require.Greater(t, s.GetStatistics().DiskBytes, int64(largeSize+minRemainingBytes))
	require.NoError(t, os.CopyFS(snapshot, os.DirFS(directory)))
	recovered := openStore(t, store.Options{Directory: snapshot})
	requireValue(t, recovered, 0, makeValue(0, largeSize))
	requireValue(t, recovered, 1, []byte("small"))
	require.Zero(t, recovered.GetStatistics().DamagedRecordCount)
}
