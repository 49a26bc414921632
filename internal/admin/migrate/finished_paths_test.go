package migrate

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFinishedPathsSurviveAPartialEntry(t *testing.T) {
	file := filepath.Join(t.TempDir(), "state")
	log := openTestState(t, file).finishedPaths
	require.NoError(t, log.addPath("first"))
	_, err := log.file.Write([]byte("partial"))
	require.NoError(t, err)
	require.NoError(t, openTestState(t, file).finishedPaths.addPath("second"))
	log = openTestState(t, file).finishedPaths
	require.True(t, log.containsPath("first"))
	require.True(t, log.containsPath("second"))
	require.False(t, log.containsPath("third"))
}

func TestRemovingTheStateFileDiscardsFinishedPaths(t *testing.T) {
	file := filepath.Join(t.TempDir(), "state")
	require.NoError(t, openTestState(t, file).finishedPaths.addPath("first"))
	require.NoError(t, os.Remove(file))
	require.False(t, openTestState(t, file).finishedPaths.containsPath("first"))
}

func TestStateFileWithoutFinishedPathsKeepsItsPosition(t *testing.T) {
	file := filepath.Join(t.TempDir(), "state")
	require.NoError(t, os.WriteFile(file, []byte(`{"format_version":1,"import":"source","record_count":8,"last_path":"a/00007"}`), 0o600))
	state := openTestState(t, file)
	require.Equal(t, savedPosition, state.GetPosition())
	require.NoError(t, state.RemoveFiles())
	require.NoFileExists(t, file)
	require.NoFileExists(t, file+finishedPathsSuffix)
}

func TestForeignFileIsNotUsedForFinishedPaths(t *testing.T) {
	file := filepath.Join(t.TempDir(), "state")
	require.NoError(t, os.WriteFile(file+finishedPathsSuffix, []byte("notes"), 0o600))
	_, err := OpenStateFile(file, "source")
	require.ErrorContains(t, err, "is not a list of finished paths")
	content, err := os.ReadFile(file + finishedPathsSuffix)
	require.NoError(t, err)
	require.Equal(t, "notes", string(content))
}

// faultyFile truncates one write if shouldFailWrite is set, and counts the bytes since the last sync.
type faultyFile struct {
	syncedFile
	shouldFailWrite   bool
	unsyncedByteCount int
}

func (f *faultyFile) Write(data []byte) (int, error) {
	f.unsyncedByteCount += len(data)
	if !f.shouldFailWrite {
		return f.syncedFile.Write(data)
	}
	f.shouldFailWrite = false
	byteCount, _ := f.syncedFile.Write(data[:4])
	return byteCount, syscall.ENOSPC
}

func (f *faultyFile) Sync() error {
	f.unsyncedByteCount = 0
	return f.syncedFile.Sync()
}

func TestNoFinishedPathFollowsAShortAppend(t *testing.T) {
	file := filepath.Join(t.TempDir(), "state")
	log := openTestState(t, file).finishedPaths
	log.file = &faultyFile{syncedFile: log.file, shouldFailWrite: true}
	require.ErrorIs(t, log.addPath("first"), syscall.ENOSPC)
	require.ErrorIs(t, log.addWrite("second", versionState{}), syscall.ENOSPC)
	require.Empty(t, openTestState(t, file).finishedPaths.earlierDigests)
}

func TestFinishedPathsAreSyncedBeforeAWrite(t *testing.T) {
	log := openTestState(t, filepath.Join(t.TempDir(), "state")).finishedPaths
	file := &faultyFile{syncedFile: log.file}
	log.file = file
	require.NoError(t, log.addWrite("first", versionState{}))
	require.Zero(t, file.unsyncedByteCount)
}

func TestEarlierFinishedPathsAreSyncedBeforeAWrite(t *testing.T) {
	stateFile := filepath.Join(t.TempDir(), "state")
	require.NoError(t, openTestState(t, stateFile).finishedPaths.addWrite("first", versionState{}))
	log := openTestState(t, stateFile).finishedPaths
	file := &faultyFile{syncedFile: log.file, unsyncedByteCount: pathDigestSize}
	log.file = file
	require.NoError(t, log.addWrite("first", versionState{}))
	require.Zero(t, file.unsyncedByteCount)
}
