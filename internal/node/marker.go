package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// newClusterMarker is the name of a file that exists from the creation of a
// cluster until the node's first start.
const newClusterMarker = "new-cluster"

// InitializeDataDirectory prepares directory for the first start of a new
// cluster, at which there is nothing to catch up from. It must not be used for a
// replacement or a wiped node, which start with an empty directory.
func InitializeDataDirectory(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, newClusterMarker), nil, 0o600)
}

// takeNewClusterMarker durably removes the marker and reports whether it existed.
func takeNewClusterMarker(directory string) (bool, error) {
	err := os.Remove(filepath.Join(directory, newClusterMarker))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	handle, err := os.Open(directory)
	if err != nil {
		return false, err
	}
	return true, errors.Join(handle.Sync(), handle.Close())
}
