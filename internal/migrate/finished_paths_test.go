package migrate

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFinishedPathsSurviveAPartialEntry(t *testing.T) {
	file := filepath.Join(t.TempDir(), "state")
	log := openTestState(t, file).finishedPaths
	require.NoError(t, log.addPath("first"))
	_, err := log.file.WriteString("partial")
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
