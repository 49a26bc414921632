package store_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/storage/store"
	"github.com/wayward-custody/sharevault/internal/storage/store/storetest"
)

func TestReadEachEqualsGetAndCoalescesReads(t *testing.T) {
	const recordCount = 1000
	fs := storetest.NewFS()
	counter := &readCountingFS{FS: fs}
	options := store.Options{Directory: "/data", FS: counter}
	s := openStore(t, options)
	for number := range recordCount {
		require.NoError(t, s.Put(0, makeID(number), makeValue(number, number%400)))
	}
	require.NoError(t, s.Put(0, makeID(5), makeValue(5, 100<<10)))
	require.NoError(t, s.Close())
	fs.FlipBit(listPaths(fs, ".log")[0], headerSize) // The tag of record 0.
	s = openStore(t, options)
	putDurably(t, s, 1, []byte("in the active segment"))
	require.NoError(t, s.Put(0, makeID(2), []byte("queued")))
	require.NoError(t, s.Delete(0, makeID(3)))

	ids := []store.ID{makeID(4)} // Repeated.
	for number := range recordCount {
		ids = append(ids, makeID(number*7%recordCount))
	}
	values, readErrors := make([][]byte, len(ids)), map[int]error{}
	counter.readCount.Store(0)
	s.ReadEach(0, ids, func(index int, value []byte, readError error) {
		require.NotContains(t, readErrors, index)
		values[index], readErrors[index] = bytes.Clone(value), readError
	})
	require.Less(t, counter.readCount.Load(), int64(recordCount/50))
	require.Len(t, readErrors, len(ids))
	requireError(t, readErrors[1], store.ErrCorrupt)
	for index, id := range ids {
		expected, err := s.Get(0, id)
		require.Equal(t, err, readErrors[index], "index %d", index)
		require.Equal(t, string(expected), string(values[index]), "index %d", index)
	}
}
