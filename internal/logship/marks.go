package logship

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// A mark is an empty file that tells later processes of one holder that one collector has a
// finished file. A lost mark costs only a second upload, so no operation on it is synced or checked.

func (t *copyTable) getMarkFile(file, address string) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q", t.holder, address))
	return fmt.Sprintf("%s.shipped-%x", file, digest[:8])
}

func (t *copyTable) hasMark(file, address string) bool {
	_, err := os.Lstat(t.getMarkFile(file, address))
	return err == nil
}

// saveMarks marks the new copies of file. The caller holds mutex.
func (t *copyTable) saveMarks(file string, copies *fileCopies) {
	// A later process must find the damage again, so that it keeps the file.
	if copies.isDamaged || copies.markedCount == len(copies.addresses) {
		return
	}
	for _, address := range copies.addresses[copies.markedCount:] {
		if mark, err := os.OpenFile(t.getMarkFile(file, address), os.O_CREATE|os.O_EXCL, 0o600); err == nil {
			_ = mark.Close()
		}
	}
	copies.markedCount = len(copies.addresses)
	if _, err := os.Lstat(file); errors.Is(err, fs.ErrNotExist) {
		t.removeMarks(file, copies) // Another process has deleted the file meanwhile.
	}
}

func (t *copyTable) removeMarks(file string, copies *fileCopies) {
	for _, address := range copies.addresses {
		_ = os.Remove(t.getMarkFile(file, address))
	}
}
