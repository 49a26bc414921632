package store_test

import (
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/storage/store"
	"github.com/wayward-custody/sharevault/internal/storage/store/storetest"
)

// interleavingFS runs a function inside the next read of a log file, which forces
// an interleaving that concurrent goroutines rarely produce.
type interleavingFS struct {
	store.FS
	disk           *storetest.FS
	beforeNextRead atomic.Pointer[func()]
}

type interleavingFile struct {
	store.File
	fs       *interleavingFS
	isClosed atomic.Bool
}

func (f *interleavingFS) CreateFile(path string) (store.File, error) {
	file, err := f.FS.CreateFile(path)
	if err != nil || !strings.HasSuffix(path, ".log") {
		return file, err
	}
	return &interleavingFile{File: file, fs: f}, nil
}

func (f *interleavingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if interleave := f.fs.beforeNextRead.Swap(nil); interleave != nil {
		(*interleave)()
	}
	if f.isClosed.Load() {
		return 0, os.ErrClosed
	}
	return f.File.ReadAt(buffer, offset)
}

func (f *interleavingFile) Close() error {
	f.isClosed.Store(true)
	return f.File.Close()
}

const compactionDelay = time.Second

// openInterleavingStore returns a store whose next compaction, due after
// compactionDelay, copies record 0 and nothing else.
func openInterleavingStore(t *testing.T) (*store.Store, *interleavingFS) {
	disk := storetest.NewFS()
	fs := &interleavingFS{FS: disk, disk: disk}
	s := openStore(t, makeOptions(fs))
	putDurably(t, s, 0, []byte("first"))
	putDurably(t, s, 1, []byte("garbage"))
	require.NoError(t, s.Delete(0, makeID(1)))
	require.NoError(t, s.Sync(t.Context()))
	store.ScheduleRewrites(s, compactionDelay)
	return s, fs
}

func TestGetFollowsARecordThatCompactionMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, fs := openInterleavingStore(t)
		fs.beforeNextRead.Store(new(func() { time.Sleep(2 * compactionDelay) }))
		requireValue(t, s, 0, []byte("first"))
		if s.GetStatistics().CompactedBytes == 0 {
			t.Error("compaction copied 0 bytes during the read")
		}
	})
}

func TestCompactionKeepsAConcurrentPut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, fs := openInterleavingStore(t)
		fs.beforeNextRead.Store(new(func() {
			if err := s.Put(0, makeID(0), []byte("second")); err != nil {
				t.Error(err)
			}
		}))
		time.Sleep(2 * compactionDelay)
		requireValue(t, s, 0, []byte("second"))
	})
}

func TestReplayAppliesACopyBeforeAConcurrentDelete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, fs := openInterleavingStore(t)
		fs.beforeNextRead.Store(new(func() {
			if err := s.Delete(0, makeID(0)); err != nil {
				t.Error(err)
			}
		}))
		time.Sleep(compactionDelay + time.Minute)
		require.NotZero(t, s.GetStatistics().CompactedBytes)
		requireGetError(t, openStore(t, makeOptions(fs.disk.LosePower(nil))), 0, store.ErrNotFound)
	})
}
