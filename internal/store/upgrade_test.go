package store_test

import (
	"archive/zip"
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/store"
	"sharevault/internal/store/storetest"
)

// loadFormat1Store returns the files that a store of format 1 left at a crash: outputs of
// compaction, sealed segments, and an active one without a summary. Never regenerate the archive.
func loadFormat1Store(t *testing.T) *storetest.FS {
	archive, err := zip.OpenReader("testdata/format1.zip")
	require.NoError(t, err)
	files := map[string][]byte{}
	for _, file := range archive.File {
		content, readError := fs.ReadFile(archive, file.Name)
		files[filepath.Join("/data", file.Name)], err = content, errors.Join(err, readError)
	}
	require.NoError(t, errors.Join(err, archive.Close()))
	return createFS(t, files)
}

func requireFormat1Values(t *testing.T, s *store.Store) {
	t.Helper()
	for number := range 90 {
		value, err := s.Get(store.Table(number%2), makeID(number))
		if number%3 == 2 {
			requireError(t, err, store.ErrNotFound)
		} else {
			require.NoError(t, err)
			require.Equal(t, makeValue(number, 3*number), value)
		}
	}
	for number := 100; number < 300; number += 2 {
		requireValue(t, s, number, makeValue(number, 20))
	}
}

func TestFormat1OpensAndIsCompactedIntoFormat2(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := loadFormat1Store(t)
		s := openStore(t, makeOptions(disk))
		requireFormat1Values(t, s)
		putDurably(t, s, 1000, []byte("format 2"))
		require.NoError(t, s.Close())

		s = openStore(t, makeOptions(disk))
		requireFormat1Values(t, s)
		requireCorruptIDs(t, s)
		require.Zero(t, s.GetStatistics().DamagedRecordCount)
		require.NoError(t, s.Close())

		// A new node key makes every segment due.
		options := makeOptions(disk)
		options.NodeKey, options.PreviousNodeKeys = [32]byte{2}, [][32]byte{options.NodeKey}
		openStore(t, options)
		time.Sleep(time.Minute)
		disk = disk.LosePower(nil)
		require.NotContains(t, strings.Join(listPaths(disk, ".log"), " "), "segment-v1-")
		options.FS = disk
		s = openStore(t, options)
		requireFormat1Values(t, s)
		requireValue(t, s, 1000, []byte("format 2"))
	})
}

func TestFormat1OpensWithoutSummaries(t *testing.T) {
	disk := loadFormat1Store(t)
	for _, path := range listPaths(disk, ".summary") {
		require.NoError(t, disk.RemoveFile(path))
	}
	for range 2 { // The second Open reads the summaries that the first wrote.
		s := openStore(t, makeOptions(disk))
		requireFormat1Values(t, s)
		require.NoError(t, s.Close())
	}
}
