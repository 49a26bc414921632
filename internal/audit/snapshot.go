package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// The entries of a state directory. Its owner locks the directory itself.
const (
	databaseDirectory = "database"
	// A snapshot consists of hard links to the files of the database. Only pruned segments
	// are older than the latest one, whose name is the highest.
	snapshotPrefix = "snapshot-"
	// Each preview holds a shared lock on previewLockFile. The owner prunes under an exclusive one.
	previewLockFile = "preview.lock"
	previewPrefix   = "preview-"
)

// errLocked reports that another process holds a lock.
var errLocked = errors.New("another audit holds the lock")

// lockFile returns a file whose Close releases the lock.
func lockFile(name string, flags, operation int) (*os.File, error) {
	file, err := os.OpenFile(name, flags, 0o600)
	if err != nil {
		return nil, err
	}
	for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
		err = syscall.Flock(int(file.Fd()), operation)
	}
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = errLocked
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func lockPreviews(directory string, operation int) (*os.File, error) {
	return lockFile(filepath.Join(directory, previewLockFile), os.O_RDONLY|os.O_CREATE, operation)
}

// createPreviewLock gives the owner of directory a lock file that it can open. A preview
// by root would otherwise create the file, or has already done so.
func createPreviewLock(directory string) error {
	name := filepath.Join(directory, previewLockFile)
	err := os.WriteFile(name, nil, 0o600)
	if errors.Is(err, fs.ErrPermission) {
		return atomicfile.Write(name, nil)
	}
	return err
}

// removeEntries removes the directories with prefix that killed processes have left. The caller holds their
// exclusive lock. That of another user affects no result, and stays until that user's next preview.
func removeEntries(directory, prefix string) {
	paths, _ := listEntries(directory, prefix)
	for _, path := range paths {
		_ = os.RemoveAll(path)
	}
}

// listEntries returns the sorted paths of the entries of directory that have one of prefixes.
func listEntries(directory string, prefixes ...string) (paths []string, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		for _, prefix := range prefixes {
			if strings.HasPrefix(entry.Name(), prefix) {
				paths = append(paths, filepath.Join(directory, entry.Name()))
			}
		}
	}
	return paths, err
}

// publishSnapshot replaces the snapshot by one of the flushed database, and then deletes
// prunableFiles and calls afterPrune. While a preview runs, it does nothing.
func publishSnapshot(database *pebble.DB, directory string, prunableFiles []string, afterPrune func()) error {
	lock, err := lockPreviews(directory, syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, errLocked) {
		return nil
	} else if err != nil {
		return err
	}
	defer lock.Close()
	removeEntries(directory, previewPrefix)
	obsolete, err := listEntries(directory, snapshotPrefix, spillPrefix, format1StateFile, format1ShardPrefix)
	if err != nil {
		return err
	}
	temporary := filepath.Join(directory, spillPrefix+"snapshot")
	if err := errors.Join(os.RemoveAll(temporary), database.Checkpoint(temporary)); err != nil {
		return fmt.Errorf("create a snapshot of the audit state: %w", err)
	}
	var latestNumber uint64
	for _, path := range obsolete {
		number, _ := strconv.ParseUint(strings.TrimPrefix(filepath.Base(path), snapshotPrefix), 10, 64)
		latestNumber = max(latestNumber, number)
	}
	snapshot := filepath.Join(directory, fmt.Sprintf("%s%020d", snapshotPrefix, latestNumber+1))
	if err := os.Rename(temporary, snapshot); err != nil {
		return err
	}
	if err := atomicfile.SyncDirectory(directory); err != nil {
		return err
	}
	for _, path := range append(obsolete, prunableFiles...) {
		err = errors.Join(err, os.RemoveAll(path), os.RemoveAll(msglog.GetCursorFile(path)))
	}
	afterPrune()
	return err
}

// RenewSnapshot frees the tables that compactions have replaced since the last round, and that only its snapshot
// keeps. It may be called during a round, whose flush can be waiting for that space.
func (c *Continuous) RenewSnapshot() error {
	c.inputMutex.Lock()
	defer c.inputMutex.Unlock()
	if snapshots, err := listEntries(c.directory, snapshotPrefix); err != nil || len(snapshots) == 0 {
		return err
	}
	// The snapshot is the way back from a lost or corrupt database.
	if isSaved, err := loadProgress(c.database, new(progress)); err != nil || !isSaved || c.corruptFile.Load() != nil {
		return err
	}
	return publishSnapshot(c.database, c.directory, nil, func() {})
}

func hasFormat1State(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, format1StateFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// copySnapshot creates the directory target with the content of the latest snapshot, if there is one.
func copySnapshot(directory, target string) error {
	snapshots, err := listEntries(directory, snapshotPrefix)
	if err != nil || len(snapshots) == 0 {
		return err
	}
	latest := snapshots[len(snapshots)-1]
	entries, err := os.ReadDir(latest)
	err = errors.Join(err, os.Mkdir(target, 0o700))
	for _, entry := range entries {
		// The database never modifies a file that it did not create.
		err = errors.Join(err, os.Link(filepath.Join(latest, entry.Name()), filepath.Join(target, entry.Name())))
	}
	return err
}

// HasState reports whether directory holds the saved state of an audit.
func HasState(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, databaseDirectory))
	return !errors.Is(err, fs.ErrNotExist) || hasFormat1State(directory)
}
