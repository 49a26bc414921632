package logship

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"sharevault/internal/msglog"
)

const (
	// maxRetention is how long a file that one collector has waits for the others.
	maxRetention = 48 * time.Hour
	// damagedSuffix is appended to the name of a segment whose end could not be shipped.
	damagedSuffix = ".damaged"
)

type fileCopies struct {
	addresses []string
	// markedCount is the length of the prefix of addresses that has marks.
	markedCount int
	isDamaged   bool
	modifiedAt  time.Time
}

// copyTable records which collectors have each finished file, and deletes the local file.
type copyTable struct {
	// holder names the sender, because several may share a directory.
	holder         string
	collectorCount int
	getFileSystem  func(path string, result *syscall.Statfs_t) error

	mutex sync.Mutex
	files map[string]*fileCopies
}

func (t *copyTable) addCopy(file, address string, isDamaged bool) {
	information, err := os.Stat(file)
	if err != nil {
		return // Another process has deleted the file.
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.files[file] == nil {
		t.files[file] = &fileCopies{modifiedAt: information.ModTime()}
	}
	copies := t.files[file]
	copies.addresses, copies.isDamaged = append(copies.addresses, address), copies.isDamaged || isDamaged
}

// hasCopy reports whether address has confirmed file to this process, or to an earlier one.
func (t *copyTable) hasCopy(file, address string) bool {
	t.mutex.Lock()
	isKnown := t.files[file] != nil && slices.Contains(t.files[file].addresses, address)
	t.mutex.Unlock()
	if !isKnown && t.hasMark(file, address) {
		t.addCopy(file, address, false)
		return true
	}
	return isKnown
}

// deleteShippedFiles deletes the files that every collector has, except keptFile. One copy
// suffices after maxRetention, and on a nearly full disk.
func (t *copyTable) deleteShippedFiles(keptFile string) (err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for file, copies := range t.files {
		isAwaited := len(copies.addresses) < t.collectorCount && time.Since(copies.modifiedAt) < maxRetention
		// Names sort in the order of segments, and keptFile may be from an earlier listing.
		if keptFile != "" && file >= keptFile || isAwaited && !t.isSpaceLow(file) {
			if isAwaited {
				t.saveMarks(file, copies)
			}
			continue
		}
		var removeErr error
		if copies.isDamaged {
			removeErr = os.Rename(file, file+damagedSuffix)
		} else {
			removeErr = os.Remove(file)
		}
		if removeErr = ignoreAbsence(removeErr); removeErr == nil {
			t.removeMarks(file, copies)
			delete(t.files, file)
		}
		err = errors.Join(err, removeErr)
	}
	return err
}

func (t *copyTable) isSpaceLow(file string) bool {
	var fileSystem syscall.Statfs_t
	return t.getFileSystem(filepath.Dir(file), &fileSystem) == nil && msglog.IsSpaceLow(&fileSystem)
}
