package store_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/storage/store"
	"github.com/wayward-custody/sharevault/internal/storage/store/storetest"
)

const (
	modelTableCount  = 2
	modelRecordCount = 40
)

var errModelMismatch = errors.New("store differs from the model")

type recordKey struct {
	table  store.Table
	number int
}

type modelState map[recordKey]string

// model is the expected content of a store during one process lifetime.
type model struct {
	// states[i] is the content after i writes.
	states            []modelState
	acknowledgedCount atomic.Int64
}

func readState(s *store.Store) (modelState, error) {
	state := modelState{}
	indexedCount := 0
	for table := range store.Table(modelTableCount) {
		indexedCount += s.Count(table)
		for number := range modelRecordCount {
			value, err := s.Get(table, makeID(number))
			if err == nil {
				state[recordKey{table, number}] = string(value)
			} else if !errors.Is(err, store.ErrNotFound) {
				return nil, fmt.Errorf("%w: %w", errModelMismatch, err)
			}
		}
	}
	if indexedCount != len(state) {
		return nil, fmt.Errorf("%w: Count = %d, expected %d", errModelMismatch, indexedCount, len(state))
	}
	return state, nil
}

// checkRecovery requires recovered to be the result of a prefix of the writes
// that includes all acknowledged ones.
func (m *model) checkRecovery(recovered modelState) error {
	for _, state := range m.states[m.acknowledgedCount.Load():] {
		if maps.Equal(state, recovered) {
			return nil
		}
	}
	return fmt.Errorf("%w: recovered content is no prefix of %d to %d writes", errModelMismatch, m.acknowledgedCount.Load(), len(m.states)-1)
}

// runStep performs one random operation on s and the model.
func (m *model) runStep(s *store.Store, fs *storetest.FS, random *rand.Rand) error {
	// The skew leaves rarely written records in old segments.
	key := recordKey{store.Table(random.IntN(modelTableCount)), random.IntN(1 + random.IntN(modelRecordCount))}
	next := maps.Clone(m.states[len(m.states)-1])
	var err error
	switch choice := random.IntN(100); {
	case choice < 50:
		next[key] = string(makeValue(random.Int(), random.IntN(1500)))
		err = s.Put(key.table, makeID(key.number), []byte(next[key]))
	case choice < 65:
		delete(next, key)
		err = s.Delete(key.table, makeID(key.number))
	case choice < 78:
		writeCount := int64(len(m.states) - 1)
		s.OnDurable(func() { m.acknowledgedCount.Store(writeCount) })
		return nil
	case choice < 85:
		time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
		return nil
	case choice < 87:
		fs.SetFull(random.IntN(4) == 0)
		return nil
	default:
		value, err := s.Get(key.table, makeID(key.number))
		if expected, exists := next[key]; string(value) != expected || exists != (err == nil) {
			return errors.Join(fmt.Errorf("%w: Get(%v)", errModelMismatch, key), err)
		}
		return nil
	}
	if err == nil {
		m.states = append(m.states, next)
	} else if !errors.Is(err, store.ErrFull) {
		return err
	}
	return nil
}

// runLifetime runs random operations until a fault at a random file system call
// or a Close, and returns the file system of the next process.
func (m *model) runLifetime(s *store.Store, fs *storetest.FS, random *rand.Rand) (*storetest.FS, error) {
	var remainingCallCount atomic.Int64
	remainingCallCount.Store(random.Int64N(200))
	var hasCrashed atomic.Bool
	faultKind, faultRandom := random.IntN(5), rand.New(rand.NewPCG(random.Uint64(), 0))
	crash := sync.OnceValue(func() *storetest.FS {
		hasCrashed.Store(true)
		switch faultKind {
		case 0:
			return fs.LosePower(nil)
		case 1, 2:
			return fs.LosePower(faultRandom)
		}
		return fs.KillProcess()
	})
	fs.SetHook(func(operation storetest.Operation, _ string) error {
		switch remaining := remainingCallCount.Add(-1); {
		case remaining < 0 && faultKind != 4:
			crash()
		case remaining < 0 && operation == storetest.OperationSync:
			fs.SetHook(nil)
			return syscall.EIO
		}
		return nil
	})
	var err error
	for step := 0; step < 400 && err == nil; step++ {
		err = m.runStep(s, fs, random)
	}
	if hasCrashed.Load() || errors.Is(err, store.ErrFailed) {
		err = nil
	}
	if s.Close() == nil {
		m.acknowledgedCount.Store(int64(len(m.states) - 1))
	}
	return crash(), err
}

// checkErasure frees the disk, waits for two erasure delays, and then requires the disk to hold no obsolete value.
func checkErasure(fs *storetest.FS, delay time.Duration) error {
	fs.SetFull(false)
	time.Sleep(2 * delay)
	s, err := store.OpenReadOnly(makeOptions(fs.CopyDurableState()))
	if err != nil {
		return err
	}
	valueCount, err := store.CountUnerasedValues(s)
	if valueCount > 0 {
		err = fmt.Errorf("%d obsolete values are on the disk, expected 0", valueCount)
	}
	return errors.Join(err, s.Close())
}

// checkModel runs one seed. It must run in a synctest bubble.
func checkModel(ctx context.Context, seed uint64, wrapFS func(store.FS) store.FS) error {
	random := rand.New(rand.NewPCG(seed, 0))
	fs := storetest.NewFS()
	expected := &model{states: []modelState{{}}}
	for lifetime := range 12 {
		options := makeOptions(wrapFS(fs))
		options.ErasureDelay = []time.Duration{2 * time.Second, time.Hour}[seed%2]
		s, err := store.Open(options)
		if err != nil {
			return err
		}
		recovered, err := readState(s)
		if err == nil {
			err = errors.Join(expected.checkRecovery(recovered), s.Scrub(ctx, 0, nil))
		}
		if damagedCount := s.GetStatistics().DamagedRecordCount; damagedCount > 0 {
			err = fmt.Errorf("%w: DamagedRecordCount = %d, expected 0", errModelMismatch, damagedCount)
		}
		if err == nil && lifetime%4 == 3 {
			err = checkErasure(fs, options.ErasureDelay)
		}
		if err == nil {
			expected = &model{states: []modelState{recovered}}
			fs, err = expected.runLifetime(s, fs, random)
		}
		if err != nil {
			return errors.Join(fmt.Errorf("seed %d, lifetime %d: %w", seed, lifetime, err), s.Close())
		}
	}
	return nil
}

func TestModelWithCrashes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for seed := range uint64(100) {
			require.NoError(t, checkModel(t.Context(), seed, func(fs store.FS) store.FS { return fs }))
		}
	})
}

// lateSyncFS seeds the bug "acknowledge before fsync": a file's Sync returns at
// once and takes effect only before the next write.
type lateSyncFS struct{ store.FS }

type lateSyncFile struct{ store.File }

func (f lateSyncFS) CreateFile(path string) (store.File, error) {
	file, err := f.FS.CreateFile(path)
	return lateSyncFile{file}, err
}

func (lateSyncFile) Sync() error { return nil }

func (f lateSyncFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.File.Sync(); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

type noDirectorySyncFS struct{ store.FS }

func (noDirectorySyncFS) SyncDirectory(string) error { return nil }

// staleCacheFS seeds the bug "trust the page cache after a failed fsync".
type staleCacheFS struct{ store.FS }

type staleCacheFile struct{ store.File }

func (f staleCacheFS) OpenFile(path string, isReadOnly bool) (store.File, error) {
	file, err := f.FS.OpenFile(path, isReadOnly)
	return staleCacheFile{file}, err
}

func (staleCacheFile) DropCache() error { return nil }

func TestModelDetectsSeededBugs(t *testing.T) {
	for name, wrapFS := range map[string]func(store.FS) store.FS{
		"acknowledge before fsync": func(fs store.FS) store.FS { return lateSyncFS{fs} },
		"no directory sync":        func(fs store.FS) store.FS { return noDirectorySyncFS{fs} },
		"stale page cache":         func(fs store.FS) store.FS { return staleCacheFS{fs} },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var err error
				for seed := uint64(0); seed < 100 && err == nil; seed++ {
					err = checkModel(t.Context(), seed, wrapFS)
				}
				requireError(t, err, errModelMismatch)
			})
		})
	}
}
