package store_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/base/diskio"
	"github.com/wayward-custody/sharevault/internal/storage/store"
	"github.com/wayward-custody/sharevault/internal/storage/store/storetest"
)

const (
	bulkTable         store.Table = 1
	faultRecordCount              = 6
	faultValueSize                = 1024 - recordOverhead
	faultPageSize                 = 4096
	recordCountInPage             = 4
)

// readFaultFixture has one segment, whose first page holds recordCountInPage of its records.
type readFaultFixture struct {
	*store.Store
	t       *testing.T
	disk    *storetest.FS
	faults  *storetest.ReadFaultFS
	table   store.Table
	logPath string
}

func newReadFaultFixture(t *testing.T, table store.Table, hasSummary bool) *readFaultFixture {
	disk := storetest.NewFS()
	s := openStore(t, makeOptions(disk))
	for number := range faultRecordCount {
		require.NoError(t, s.Put(table, makeID(number), makeValue(number, faultValueSize)))
		require.NoError(t, s.Sync(t.Context()))
	}
	if hasSummary {
		require.NoError(t, s.Close())
	}
	disk = disk.KillProcess()
	return &readFaultFixture{
		t: t, disk: disk, faults: &storetest.ReadFaultFS{FS: disk}, table: table, logPath: listPaths(disk, ".log")[0],
	}
}

func (f *readFaultFixture) openStore() { f.Store = openStore(f.t, makeOptions(f.faults)) }

func (f *readFaultFixture) failPage(index int64) {
	f.faults.FailReads(func(path string, start, end int64) bool {
		return path == f.logPath && start < (index+1)*faultPageSize && end > index*faultPageSize
	})
}

// checkSuspectsFor acts as the owner of the store, and counts the reports of each condition.
func (f *readFaultFixture) checkSuspectsFor(duration time.Duration) map[store.Condition]int {
	counts := map[store.Condition]int{}
	for range duration / time.Second {
		time.Sleep(time.Second)
		require.NoError(f.t, f.CheckSuspects(f.t.Context(), func(_ store.Table, _ store.ID, condition store.Condition) {
			counts[condition]++
		}))
	}
	return counts
}

func (f *readFaultFixture) requireValues(recordCount int) {
	f.t.Helper()
	for number := range recordCount {
		value, err := f.Get(f.table, makeID(number))
		require.NoError(f.t, err)
		require.Equal(f.t, makeValue(number, faultValueSize), value)
		require.True(f.t, f.HasIntact(f.table, makeID(number)))
	}
}

// openAfterBadSectorDelay repeats Open as a node does. It must run in a synctest bubble.
func openAfterBadSectorDelay(t *testing.T, options store.Options) *store.Store {
	t.Helper()
	for range diskio.BadSectorDelay / time.Second {
		_, err := store.Open(options)
		require.ErrorIs(t, err, store.ErrUnreadable)
		time.Sleep(time.Second)
	}
	return openStore(t, options)
}

func TestOpenChangesNoFileWhileTheDiskFailsReads(t *testing.T) {
	for _, hasSummary := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newReadFaultFixture(t, 0, hasSummary)
			expectedFiles := f.disk.ReadFiles()
			f.faults.FailAllReads()
			for range 300 {
				_, err := store.Open(makeOptions(f.faults))
				require.ErrorIs(t, err, store.ErrUnreadable)
				time.Sleep(time.Second)
			}
			require.Equal(t, expectedFiles, f.disk.ReadFiles())
			f.faults.FailReads(nil)
			f.openStore()
			f.requireValues(faultRecordCount)
		})
	}
}

func TestBadSectorAtTheEndOfASegmentIsNoTornTail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newReadFaultFixture(t, bulkTable, false)
		f.failPage(1)
		f.Store = openAfterBadSectorDelay(t, makeOptions(f.faults))
		require.Positive(t, f.GetStatistics().DamagedRecordCount)
		f.requireValues(recordCountInPage)
		time.Sleep(store.UnreadableRetention / 2)
		require.NoError(t, f.Close())
		f.faults.FailReads(nil)
		f.openStore()
		f.requireValues(faultRecordCount)
	})
}

func TestSummaryInABadSectorIsReplacedByAScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newReadFaultFixture(t, 0, true)
		summaryPath := listPaths(f.disk, ".summary")[0]
		f.faults.FailReads(func(path string, _, _ int64) bool { return path == summaryPath })
		f.Store = openAfterBadSectorDelay(t, makeOptions(f.faults))
		f.requireValues(faultRecordCount)
	})
}

func TestReadScrubAndCompactionEraseNothingWhileTheDiskFailsReads(t *testing.T) {
	for _, table := range []store.Table{0, bulkTable} {
		synctest.Test(t, func(t *testing.T) {
			f := newReadFaultFixture(t, table, true)
			f.openStore()
			require.NoError(t, f.Delete(table, makeID(faultRecordCount-1)))
			store.ScheduleRewrites(f.Store, time.Minute)
			summaryPath := listPaths(f.disk, ".summary")[0]
			// The page cache holds the summary.
			f.faults.FailReads(func(path string, _, _ int64) bool { return path != summaryPath })
			_, err := f.Get(table, makeID(0))
			require.ErrorIs(t, err, store.ErrUnreadable)
			require.NotErrorIs(t, err, store.ErrCorrupt)
			require.ErrorIs(t, f.VisitValues(t.Context(), table, store.VisitOptions{}, nil), store.ErrUnreadable)
			require.Empty(t, scrubStore(t, f.Store))
			require.Equal(t, map[store.Condition]int{store.ConditionUnreadable: faultRecordCount - 1},
				f.checkSuspectsFor(store.UnreadableRetention+time.Minute))
			require.False(t, f.HasIntact(table, makeID(1)))

			f.faults.FailReads(nil)
			require.Equal(t, map[store.Condition]int{store.ConditionRecovered: faultRecordCount - 1},
				f.checkSuspectsFor(time.Minute))
			require.NotContains(t, listPaths(f.disk, ".log"), f.logPath)
			f.requireValues(faultRecordCount - 1)
		})
	}
}

func TestRepeatedShortFaultsOfOneFileProveNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newReadFaultFixture(t, 0, true)
		f.openStore()
		for range 5 {
			f.failPage(0)
			require.Empty(t, scrubStore(t, f.Store))
			f.checkSuspectsFor(diskio.BadSectorDelay * 2 / 3)
			f.faults.FailReads(nil)
			f.checkSuspectsFor(time.Second)
			f.requireValues(faultRecordCount)
		}
	})
}

func TestRecordsInABadSectorAreDeletedAfterTheirDelay(t *testing.T) {
	for table, delay := range map[store.Table]time.Duration{0: diskio.BadSectorDelay, bulkTable: store.UnreadableRetention} {
		synctest.Test(t, func(t *testing.T) {
			f := newReadFaultFixture(t, table, true)
			f.openStore()
			f.failPage(0)
			require.Empty(t, scrubStore(t, f.Store))
			require.Equal(t, map[store.Condition]int{store.ConditionUnreadable: recordCountInPage},
				f.checkSuspectsFor(delay-2*time.Second))
			// Repair replaces one record.
			require.NoError(t, f.Put(table, makeID(0), makeValue(0, faultValueSize)))
			require.Equal(t, map[store.Condition]int{store.ConditionDeleted: recordCountInPage - 1},
				f.checkSuspectsFor(time.Minute))
			time.Sleep(store.DefaultErasureDelay + 2*diskio.BadSectorDelay)
			require.NotContains(t, listPaths(f.disk, ".log"), f.logPath)
			f.requireValues(1)
			require.Equal(t, 1+faultRecordCount-recordCountInPage, f.Count(table))
			require.Zero(t, f.GetStatistics().UnreadableRecordCount)
		})
	}
}

func TestCorruptionThatCompactionFindsIsReportedWithoutAScrub(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newReadFaultFixture(t, bulkTable, true)
		f.openStore()
		f.disk.FlipBit(f.logPath, headerSize)
		require.NoError(t, f.Delete(bulkTable, makeID(1)))
		store.ScheduleRewrites(f.Store, 0)
		time.Sleep(time.Second)
		require.False(t, f.HasIntact(bulkTable, makeID(0)))
		require.Equal(t, map[store.Condition]int{store.ConditionDeleted: 1}, f.checkSuspectsFor(time.Second))
		require.False(t, f.Has(bulkTable, makeID(0)))
	})
}

func TestFullDiskDoesNotEndAScrub(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newReadFaultFixture(t, bulkTable, true)
		f.openStore()
		f.disk.FlipBit(f.logPath, headerSize)
		f.disk.FlipBit(f.logPath, faultPageSize+headerSize)
		f.disk.SetFull(true)
		require.NoError(t, f.Put(0, makeID(0), nil)) // Its commit finds the disk full.
		time.Sleep(time.Minute)
		require.Empty(t, scrubStore(t, f.Store))
		require.False(t, f.HasIntact(bulkTable, makeID(recordCountInPage)))
		f.disk.SetFull(false)
		require.Equal(t, map[store.Condition]int{store.ConditionDeleted: 2}, f.checkSuspectsFor(time.Second))
	})
}
