package store_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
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
	erasureRecordCount = 8
	erasureValueSize   = 462 // The ciphertext of record 1 has 6 bytes in the sector of record 2.
	erasedNumber       = 1
	erasureTimeout     = store.DefaultErasureDelay + time.Second
)

// erasureFixture is a store with one commit of records that share sectors.
type erasureFixture struct {
	*store.Store
	t    *testing.T
	disk *storetest.FS
	// ciphertext is that of record erasedNumber.
	ciphertext []byte
}

func newErasureFixture(t *testing.T) *erasureFixture {
	f := &erasureFixture{t: t}
	f.openOn(storetest.NewFS())
	for number := range erasureRecordCount {
		require.NoError(t, f.Put(0, makeID(number), makeValue(number, erasureValueSize)))
	}
	require.NoError(t, f.Sync(t.Context()))
	const recordSize = erasureValueSize + store.ReadOverhead
	f.ciphertext = f.disk.ReadFiles()[listPaths(f.disk, ".log")[0]][erasedNumber*recordSize:][headerSize:recordSize]
	return f
}

func (f *erasureFixture) openOn(disk *storetest.FS) {
	f.disk, f.Store = disk, openStore(f.t, makeOptions(disk))
}

// isOnDisk reports whether a power loss would leave 8 consecutive bytes of ciphertext in any file.
func isOnDisk(disk *storetest.FS, ciphertext []byte) bool {
	for _, content := range disk.CopyDurableState().ReadFiles() {
		for start := 0; start+8 <= len(ciphertext); start++ {
			if bytes.Contains(content, ciphertext[start:start+8]) {
				return true
			}
		}
	}
	return false
}

func (f *erasureFixture) requireErasure() {
	f.t.Helper()
	time.Sleep(erasureTimeout)
	require.False(f.t, isOnDisk(f.disk, f.ciphertext), "ciphertext of the obsolete value is on the disk")
	f.requireOtherValues()
}

func (f *erasureFixture) requireOtherValues() {
	f.t.Helper()
	for number := range erasureRecordCount {
		if number != erasedNumber {
			requireValue(f.t, f.Store, number, makeValue(number, erasureValueSize))
		}
	}
	require.Zero(f.t, f.GetStatistics().DamagedRecordCount)
	require.Empty(f.t, scrubStore(f.t, f.Store))
}

func TestObsoleteValuesAreErased(t *testing.T) {
	for name, makeObsolete := range map[string]func(*store.Store) error{
		"deleted":     func(s *store.Store) error { return s.Delete(0, makeID(erasedNumber)) },
		"overwritten": func(s *store.Store) error { return s.Put(0, makeID(erasedNumber), nil) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newErasureFixture(t)
				require.True(t, isOnDisk(f.disk, f.ciphertext))
				require.NoError(t, makeObsolete(f.Store))
				f.requireErasure()
				time.Sleep(24 * time.Hour)
				require.Zero(t, f.GetStatistics().CompactedBytes)
			})
		})
	}
}

func TestErasuresAreSpreadEvenlyUntilTheirDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount, valueSize = 4000, 4500 // No two values share a write.
		disk := storetest.NewFS()
		s := openStore(t, store.WithMinSegmentSize(makeOptions(disk), 2<<20))
		for number := range recordCount {
			require.NoError(t, s.Put(0, makeID(number), makeValue(number, valueSize)))
		}
		require.NoError(t, s.Sync(t.Context()))
		for number := 0; number < recordCount; number += 5 {
			require.NoError(t, s.Delete(0, makeID(number)))
		}
		require.NoError(t, s.Sync(t.Context()))
		time.Sleep(store.DefaultErasureDelay / 4)
		var writeCount atomic.Int64
		disk.SetHook(func(operation storetest.Operation, path string) error {
			if operation == storetest.OperationWrite && strings.HasSuffix(path, ".log") {
				writeCount.Add(1)
			}
			return nil
		})
		totalCount := 0
		for range store.DefaultErasureDelay * 3 / 4 / time.Second {
			time.Sleep(time.Second)
			count := int(writeCount.Swap(0))
			require.Less(t, count, recordCount/5/6, "writes in one second")
			totalCount += count
		}
		require.Equal(t, recordCount/5, totalCount)
	})
}

func TestRestartsDoNotPostponeErasure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newErasureFixture(t)
		require.NoError(t, f.Delete(0, makeID(erasedNumber)))
		require.NoError(t, f.Close())
		f.openOn(f.disk)
		synctest.Wait()
		require.False(t, isOnDisk(f.disk, f.ciphertext))

		require.NoError(t, f.Close())
		f.disk.SetHook(func(operation storetest.Operation, path string) error {
			require.NotEqual(t, storetest.OperationWrite, operation, "%s is written again", path)
			return nil
		})
		f.openOn(f.disk)
		f.requireErasure()
	})
}

func TestCrashDuringErasureDamagesNoOtherValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for callCount, isCrashed := int64(0), true; isCrashed; callCount++ {
			for seed := range uint64(60) {
				f := newErasureFixture(t)
				require.NoError(t, f.Close())
				// This is the state after a power loss that the summary has not survived.
				require.NoError(t, f.disk.RemoveFile(listPaths(f.disk, ".summary")[0]))
				f.openOn(f.disk)
				var remainingCount atomic.Int64
				var nextDisk atomic.Pointer[storetest.FS]
				remainingCount.Store(callCount)
				f.disk.SetHook(func(storetest.Operation, string) error {
					if remainingCount.Add(-1) == -1 && seed == 0 {
						nextDisk.Store(f.disk.KillProcess())
					} else if remainingCount.Load() == -1 {
						nextDisk.Store(f.disk.LosePower(rand.New(rand.NewPCG(seed, 0))))
					}
					return nil
				})
				require.NoError(t, f.Delete(0, makeID(erasedNumber)))
				time.Sleep(erasureTimeout)
				if isCrashed = nextDisk.Load() != nil; !isCrashed {
					require.Greater(t, callCount, int64(5))
					break
				}
				_ = f.Close() // It fails after the crash.
				f.openOn(nextDisk.Load())
				if f.Has(0, makeID(erasedNumber)) {
					requireValue(t, f.Store, erasedNumber, makeValue(erasedNumber, erasureValueSize))
					require.NoError(t, f.Delete(0, makeID(erasedNumber)))
				}
				f.requireErasure()
			}
		}
	})
}

func TestValueIsErasedOnlyAfterItsDeletionIsDurable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newErasureFixture(t)
		require.NoError(t, f.Close())
		f.openOn(f.disk)
		f.disk.SetFull(true)
		require.NoError(t, f.Delete(0, makeID(erasedNumber)))
		time.Sleep(2 * erasureTimeout)
		f.openOn(f.disk.LosePower(nil))
		requireValue(t, f.Store, erasedNumber, makeValue(erasedNumber, erasureValueSize))
	})
}

func TestScanTakesAnErasedValueForNoTornWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newErasureFixture(t)
		require.NoError(t, f.Close())
		f.openOn(f.disk)
		require.NoError(t, f.Delete(0, makeID(erasedNumber)))
		f.requireErasure()
		require.NoError(t, f.Close())
		f.disk.FlipBit(listPaths(f.disk, ".summary")[0], 20)
		f.openOn(f.disk)
		f.requireOtherValues()
	})
}

func TestCompactionRemovesAValueWhoseErasureFails(t *testing.T) {
	for _, failing := range []storetest.Operation{storetest.OperationWrite, storetest.OperationSync} {
		synctest.Test(t, func(t *testing.T) {
			f := newErasureFixture(t)
			require.NoError(t, f.Close())
			f.openOn(f.disk)
			logPath := listPaths(f.disk, ".log")[0]
			f.disk.SetHook(func(operation storetest.Operation, path string) error {
				if operation == failing && path == logPath {
					return syscall.EIO
				}
				return nil
			})
			require.NoError(t, f.Delete(0, makeID(erasedNumber)))
			f.requireErasure()
			require.NotContains(t, listPaths(f.disk, ".log"), logPath)
		})
	}
}

func TestErasureResumesAfterReadErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newErasureFixture(t)
		require.NoError(t, f.Close())
		faults := &storetest.ReadFaultFS{FS: f.disk}
		f.Store = openStore(t, makeOptions(faults))
		faults.FailAllReads()
		require.NoError(t, f.Delete(0, makeID(erasedNumber)))
		time.Sleep(time.Hour)
		faults.FailReads(nil)
		f.requireErasure()
	})
}

func TestValueWithADamagedHeaderIsErased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newErasureFixture(t)
		putDurably(t, f.Store, erasureRecordCount, nil)
		disk := f.disk.LosePower(nil)
		disk.FlipBit(listPaths(disk, ".log")[0], erasedNumber*(erasureValueSize+store.ReadOverhead))
		f.openOn(disk)
		time.Sleep(erasureTimeout)
		require.False(t, isOnDisk(f.disk, f.ciphertext))
	})
}

func TestCopyOfAConcurrentlyDeletedRecordIsErased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newErasureFixture(t)
		require.NoError(t, f.Close())
		f.openOn(f.disk)
		victimPath := listPaths(f.disk, ".log")[0]
		var isDeleted atomic.Bool
		f.disk.SetHook(func(operation storetest.Operation, path string) error {
			if operation == storetest.OperationSync && strings.HasSuffix(path, ".log") && !isDeleted.Swap(true) {
				// The output of compaction has the layout of its victim.
				const offset = erasedNumber*(erasureValueSize+store.ReadOverhead) + headerSize
				f.ciphertext = f.disk.ReadFiles()[path][offset:][:len(f.ciphertext)]
				return f.Delete(0, makeID(erasedNumber))
			}
			return nil
		})
		store.ScheduleRewrites(f.Store, 0)
		synctest.Wait()
		require.False(t, slices.Contains(listPaths(f.disk, ".log"), victimPath))
		require.True(t, isOnDisk(f.disk, f.ciphertext))
		f.requireErasure()
	})
}

func TestDeferredErasureDelaysNoOther(t *testing.T) {
	for _, deferredNumber := range []int{erasedNumber, erasureRecordCount} {
		synctest.Test(t, func(t *testing.T) {
			f := newErasureFixture(t)
			putDurably(t, f.Store, erasureRecordCount, nil)
			f.DeferErasure(0, makeID(deferredNumber), 1)
			require.NoError(t, f.Delete(0, makeID(deferredNumber)))
			require.NoError(t, f.Delete(0, makeID(erasedNumber+erasureRecordCount-deferredNumber)))
			if deferredNumber == erasedNumber {
				time.Sleep(erasureTimeout)
				require.True(t, isOnDisk(f.disk, f.ciphertext))
				time.Sleep(store.DeferredErasureDelay - 2*erasureTimeout)
			}
			f.requireErasure()
		})
	}
}

func TestExpeditedErasureHasThePromptDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tag, otherTagOfShard = 1, 1<<16 + 1
		f := newErasureFixture(t)
		f.DeferErasure(0, makeID(erasedNumber), tag)
		require.NoError(t, f.Delete(0, makeID(erasedNumber)))
		f.ExpediteErasures(otherTagOfShard)
		time.Sleep(erasureTimeout)
		require.True(t, isOnDisk(f.disk, f.ciphertext))
		f.ExpediteErasures(tag)
		f.requireErasure()
	})
}
