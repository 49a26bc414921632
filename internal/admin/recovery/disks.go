// Package recovery combines secrets from the data directories of stopped nodes.
// It uses no network and changes no data directory.
//
// The disks cannot prove that no other disk holds a later version, so the
// freshness of every result is unverified.
package recovery

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/wayward-custody/sharevault/internal/base/diskio"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// maxKeyFileSize excludes large files from the search for keys in a directory.
const maxKeyFileSize = 1024

// ErrMissingKey reports a data directory that none of the node keys decrypts.
var ErrMissingKey = errors.New("needs the node key of its node, which is none of the given keys")

var errNoSegment = errors.New("contains no log segment")

// Key is a node key file with its content.
type Key struct {
	File     string
	NodeKeys identity.NodeKeys
}

// LoadKeys reads the node key in each file of paths, and all node keys directly
// in each directory of paths.
func LoadKeys(paths []string) ([]Key, error) {
	var keys []Key
	for _, path := range paths {
		entries, err := os.ReadDir(path)
		if err != nil {
			nodeKeys, err := identity.LoadNodeKeys(path)
			if err != nil {
				return nil, err
			}
			keys = append(keys, Key{File: path, NodeKeys: nodeKeys})
			continue
		}
		previousCount := len(keys)
		for _, entry := range entries {
			file := filepath.Join(path, entry.Name())
			if info, err := os.Stat(file); err != nil || !info.Mode().IsRegular() || info.Size() > maxKeyFileSize {
				continue
			}
			if nodeKeys, err := identity.LoadNodeKeys(file); err == nil {
				keys = append(keys, Key{File: file, NodeKeys: nodeKeys})
			} else if isResourceError(err) {
				return nil, err
			}
		}
		if len(keys) == previousCount {
			return nil, fmt.Errorf("directory %s contains no readable node key file", path)
		}
	}
	return keys, nil
}

// Disk is one data directory.
type Disk struct {
	Directory string
	// Err is the reason why the directory is not used, or nil.
	Err error
	// KeyFile holds the node key that decrypts the directory.
	KeyFile string
	// Owner is nil if the directory does not name its node.
	Owner *placement.NodeID
	// DamagedRecordCount is a lower bound on the records lost from the log.
	DamagedRecordCount int64

	store *store.Store
}

// DiskSet is a set of data directories, open for reading.
type DiskSet struct {
	// WriterKeys, if set, must authenticate each recovered secret.
	WriterKeys *writerkey.Ring
	// IncludesHistory makes [DiskSet.RecoverAll] recover the retained versions too.
	IncludesHistory bool
	// Disks has one entry for each directory, usable or not.
	Disks []*Disk

	usable []*Disk
	// clusterMap is nil if the caller has none.
	clusterMap *placement.Map
}

// OpenDisks opens each of directories with the key that matches it. A directory
// that cannot be opened has [Disk.Err] set. clusterMap may be nil; with it, errors
// name the nodes that hold missing shares. A limit of this process is no fault of a disk, and fails the call.
func OpenDisks(directories []string, keys []Key, clusterMap *placement.Map) (*DiskSet, error) {
	set := &DiskSet{clusterMap: clusterMap}
	for _, directory := range directories {
		disk := &Disk{Directory: directory}
		set.Disks = append(set.Disks, disk)
		if disk.Err = disk.openStore(keys); disk.Err == nil {
			set.usable = append(set.usable, disk)
		} else if isResourceError(disk.Err) {
			return nil, errors.Join(fmt.Errorf("%w; %d of %d directories are open, and each segment needs a descriptor, "+
				"so raise the limit (`ulimit -n`) or free memory", disk.Err, len(set.usable), len(directories)), set.Close())
		}
	}
	return set, nil
}

func isResourceError(err error) bool {
	return diskio.IsDescriptorError(err) || errors.Is(err, syscall.ENOMEM)
}

// CountSkipped returns the number of directories that may hold a node's records, but were not opened.
func (s *DiskSet) CountSkipped() (count int) {
	for _, disk := range s.Disks {
		if disk.Err != nil && !errors.Is(disk.Err, errNoSegment) && !errors.Is(disk.Err, os.ErrNotExist) {
			count++
		}
	}
	return count
}

func (d *Disk) openStore(keys []Key) error {
	for _, key := range keys {
		opened, err := store.OpenReadOnly(store.Options{Directory: d.Directory, NodeKey: key.NodeKeys.Current, PreviousNodeKeys: key.NodeKeys.Previous})
		switch {
		case errors.Is(err, store.ErrWrongKey):
			continue
		case errors.Is(err, store.ErrLocked):
			return errors.New("is in use; stop its node or use a copy")
		case err != nil:
			return err
		}
		if err := d.inspectStore(opened); err != nil {
			return errors.Join(err, opened.Close())
		}
		d.store, d.KeyFile = opened, key.File
		return nil
	}
	return ErrMissingKey
}

func (d *Disk) inspectStore(opened *store.Store) error {
	statistics := opened.GetStatistics()
	if statistics.DiskBytes == 0 {
		return errNoSegment
	}
	d.DamagedRecordCount = statistics.DamagedRecordCount
	owner, err := replica.ReadOwner(opened)
	if err == nil {
		d.Owner = &owner
	} else if !errors.Is(err, store.ErrNotFound) && !errors.Is(err, store.ErrCorrupt) {
		return err
	}
	return nil
}

// CountUsable returns the number of directories that were opened.
func (s *DiskSet) CountUsable() int { return len(s.usable) }

// Close releases the directories.
func (s *DiskSet) Close() error {
	var err error
	for _, disk := range s.usable {
		err = errors.Join(err, disk.store.Close())
	}
	return err
}
