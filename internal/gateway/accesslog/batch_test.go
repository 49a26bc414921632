package accesslog

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeferredRecordSharesTheNextSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lineCounts, startedAt := make(chan int, 1), time.Now()
		queue := Queue{MaxBatchSize: 1 << 20, WriteLines: func(lines []byte) error {
			lineCounts <- bytes.Count(lines, []byte("\n"))
			return nil
		}}
		queue.DeferAppend(&Record{})
		time.Sleep(maxDeferral / 2)
		require.NoError(t, queue.Append(&Record{}))
		require.Equal(t, 2, <-lineCounts)
		require.Equal(t, maxDeferral/2, time.Since(startedAt))

		queue.DeferAppend(&Record{})
		require.Equal(t, 1, <-lineCounts)
		require.Equal(t, maxDeferral/2+maxDeferral, time.Since(startedAt))
	})
}

func TestCloseWritesDeferredRecordsInOrder(t *testing.T) {
	directory := t.TempDir()
	log := openLog(t, directory, 64<<10)
	var expected []Record
	for version := range uint64(100) {
		expected = append(expected, Record{Version: version})
		log.DeferAppend(&expected[version])
	}
	require.NoError(t, log.Close())
	records, _ := readRecords(t, directory)
	require.Equal(t, expected, records)
}
