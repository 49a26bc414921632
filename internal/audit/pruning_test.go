package audit

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRoundDoesNotPruneAnUploadInProgress(t *testing.T) {
	runWithCollector(t, "upload", func(t *testing.T, c *collector) {
		c.runSteps(stepDuration)
		file := filepath.Join(c.collectedDirectory, filepath.Base(c.listFiles(c.getNode(0, 0))[0]))
		isUploading := true
		c.continuous.IsUploading = func(candidate string) bool { return isUploading && candidate == file }
		require.Contains(t, c.settleAudit().PrunableFiles, file)
		require.FileExists(t, file)
		isUploading = false
		c.runRounds()
		require.NoFileExists(t, file)
	})
}

// enforceFileModes applies file modes to the calling goroutine, also if it runs as root.
func enforceFileModes(t *testing.T) (restoreCapabilities func()) {
	runtime.LockOSThread()
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var original [2]unix.CapUserData
	require.NoError(t, unix.Capget(&header, &original[0]))
	reduced := original
	reduced[0].Effective &^= 1<<unix.CAP_DAC_OVERRIDE | 1<<unix.CAP_DAC_READ_SEARCH
	require.NoError(t, unix.Capset(&header, &reduced[0]))
	return func() {
		require.NoError(t, unix.Capset(&header, &original[0]))
		runtime.UnlockOSThread()
	}
}

func TestFilesOfAnotherUsersPreviewFailNoRound(t *testing.T) {
	runWithCollector(t, "killed preview", func(t *testing.T, c *collector) {
		preview := filepath.Join(c.stateDirectory, previewPrefix+"1")
		lock := filepath.Join(c.stateDirectory, previewLockFile)
		require.NoError(t, os.MkdirAll(filepath.Join(preview, databaseDirectory), 0o700))
		require.NoError(t, os.WriteFile(lock, nil, 0o600))
		require.NoError(t, os.Chmod(preview, 0))
		require.NoError(t, os.Chmod(lock, 0))
		defer enforceFileModes(t)()
		c.reopenState()
		checkReport(t, c.runSteps(stepDuration), nil)

		require.NoError(t, os.Chmod(preview, 0o700))
		nextPreview, err := openState(c.stateDirectory, true)
		require.NoError(t, err)
		require.NoError(t, nextPreview.Close())
		require.NoDirExists(t, preview)
	})
}
