package store_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/storage/store"
	"github.com/wayward-custody/sharevault/internal/storage/store/storetest"
)

const testSegmentSize = 8 << 10

func makeOptions(fs store.FS) store.Options {
	return store.WithMinSegmentSize(store.Options{
		Directory: "/data", NodeKey: [32]byte{1}, FS: fs, BulkTables: []store.Table{1}, ErasedTables: []store.Table{0, 1},
	}, testSegmentSize)
}

// openStore ignores the result of the final Close, which fails after a simulated crash.
func openStore(t testing.TB, options store.Options) *store.Store {
	t.Helper()
	opened, err := store.Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = opened.Close() })
	return opened
}

func makeID(number int) store.ID {
	digest := sha256.Sum256(binary.LittleEndian.AppendUint64(nil, uint64(number)))
	return store.ID(digest[:])
}

func makeValue(number, size int) []byte {
	id := makeID(^number)
	return bytes.Repeat(id[:], size/len(id)+1)[:size]
}

func requireError(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error = %v, expected %v", actual, expected)
	}
}

func requireValue(t testing.TB, s *store.Store, number int, expected []byte) {
	t.Helper()
	if actual, err := s.Get(0, makeID(number)); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("Get(record %d) = %d bytes, %v; expected another value of %d bytes", number, len(actual), err, len(expected))
	}
}

func requireGetError(t testing.TB, s *store.Store, number int, expected error) {
	t.Helper()
	_, err := s.Get(0, makeID(number))
	requireError(t, err, expected)
}

func putDurably(t testing.TB, s *store.Store, number int, value []byte) {
	t.Helper()
	require.NoError(t, s.Put(0, makeID(number), value))
	require.NoError(t, s.Sync(t.Context()))
}

// listPaths returns the paths that end with suffix, in log order.
func listPaths(fs *storetest.FS, suffix string) []string {
	paths := slices.Sorted(maps.Keys(fs.ReadFiles()))
	return slices.DeleteFunc(paths, func(path string) bool { return !strings.HasSuffix(path, suffix) })
}

func scrubStore(t testing.TB, s *store.Store) (corrupt []store.ID) {
	t.Helper()
	require.NoError(t, s.Scrub(t.Context(), 0, func(_ store.Table, id store.ID) { corrupt = append(corrupt, id) }))
	return corrupt
}
