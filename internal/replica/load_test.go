package replica_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/register"
	"sharevault/internal/replica"
	"sharevault/internal/store"
)

// recordCountingStorage counts the reads of single register records.
type recordCountingStorage struct {
	replica.Storage
	readCount atomic.Int64
}

func (s *recordCountingStorage) Read(table store.Table, id store.ID, options store.ReadOptions) ([]byte, error) {
	if table == replica.TableRecords {
		s.readCount.Add(1)
	}
	return s.Storage.Read(table, id, options)
}

func TestItemScanReadsOnlyTheRecordsOfItemsThatWereNotCurrent(t *testing.T) {
	f := newSummaryFixture(t)
	f.commitVersion("current", 1)
	f.addItem("current", 1, 2)
	f.addItem("undecided", 1, 2)
	// The state of one path names the write of another, whose item is still undecided.
	record, err := f.GetRecord(f.Map.HashPath("current"))
	require.NoError(t, err)
	record.Path, record.Committed.State.WriteID = "other", getTestWriteID("undecided", 1)
	require.NoError(t, f.MergeRecord(&record))

	options, storage := f.Options, &recordCountingStorage{Storage: f.Storage}
	options.Storage = storage
	restarted, err := replica.Open(options)
	require.NoError(t, err)
	_, err = restarted.ScanItems(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 1, storage.readCount.Load())
	require.Equal(t, register.Timestamp(2), restarted.GetUndecidedBirth(f.Map.HashPath("undecided")))
	require.Zero(t, restarted.GetUndecidedBirth(f.Map.HashPath("current")))
}
