package keyadmin

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
)

const savedRingInfix = ".before-"

// UpdateWriterKeys replaces the ring in file by the result of change. It locks the
// directory, so that no command overwrites a key that another has just added.
func UpdateWriterKeys(file string, change func(*writerkey.Ring) (*writerkey.Ring, error)) error {
	return provision.RunLocked(filepath.Dir(file), func() error {
		ring, err := writerkey.LoadRing(file)
		if err == nil {
			ring, err = change(ring)
		}
		if err != nil {
			return err
		}
		return ring.Save(file)
	})
}

// GetSavedRingFile returns the name of the copy of ringFile from before the removal of id.
func GetSavedRingFile(ringFile string, id writerkey.KeyID) string {
	return ringFile + savedRingInfix + id.String()
}

// CheckRewriteRing refuses ring if its file is a saved copy whose active key the original has lost since.
func CheckRewriteRing(file string, ring *writerkey.Ring) error {
	name, _, isSavedCopy := strings.Cut(filepath.Base(file), savedRingInfix)
	if !isSavedCopy {
		return nil
	}
	currentFile := filepath.Join(filepath.Dir(file), name)
	if current, err := writerkey.LoadRing(currentFile); err == nil && slices.Contains(current.ListIDs(), ring.GetActiveID()) {
		return nil
	}
	return fmt.Errorf("%s is a saved ring, and its active key %v is not in %s; with the current ring, "+
		"run `keys writer add --from %s` and then `keys writer rewrite`", file, ring.GetActiveID(), currentFile, file)
}
