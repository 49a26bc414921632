package writerkey

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
)

// ReloadInterval is the period at which a running client reads its ring file.
const ReloadInterval = time.Second

// CreateRing writes a ring with one random key to file with mode 0600. It never
// replaces a ring: if file exists, the error matches [os.ErrExist]. Give the file
// to every client, gateway and operator, and to no node.
func CreateRing(file string) error { return CreateClusterRing(file, "") }

// CreateClusterRing is [CreateRing] for the ring of cluster. It replaces any ring that the cluster
// had: see [Ring.ReplacesKeysOf].
func CreateClusterRing(file string, cluster ClusterID) error { return createRing(file, cluster, false) }

// CreateFirstRing is [CreateClusterRing] for a cluster that has never run: see [Ring.IsFirstOf].
func CreateFirstRing(file string, cluster ClusterID) error { return createRing(file, cluster, true) }

func createRing(file string, cluster ClusterID, isFirst bool) error {
	ring := NewRing()
	ring.cluster, ring.isFirst = cluster, isFirst
	if err := atomicfile.Create(file, ring.encodeKeys()); err != nil {
		return fmt.Errorf("create writer key ring: %w", err)
	}
	return nil
}

// LoadRing reads the file written by [CreateRing] or [Ring.Save].
func LoadRing(file string) (*Ring, error) {
	content, err := os.ReadFile(file)
	if err != nil {
		return nil, fmt.Errorf("read writer key ring: %w", err)
	}
	defer clear(content)
	ring, err := decodeRing(content)
	if err != nil {
		return nil, fmt.Errorf("writer key ring %s: %w", file, err)
	}
	return ring, nil
}

// Save atomically replaces the ring in file by r. It keeps the owner of file.
func (r *Ring) Save(file string) error { return atomicfile.Replace(file, r.encodeKeys()) }

// SaveCopy writes r to file, which need not exist, with mode 0600.
func (r *Ring) SaveCopy(file string) error { return atomicfile.Write(file, r.encodeKeys()) }

// RingFile holds the last valid content of a ring file. It is safe for concurrent use.
type RingFile struct {
	file        string
	current     atomic.Pointer[Ring]
	reloadMutex sync.Mutex
}

// OpenRingFile loads file.
func OpenRingFile(file string) (*RingFile, error) {
	f := &RingFile{file: file}
	if err := f.ReloadRing(); err != nil {
		return nil, err
	}
	return f, nil
}

// GetRing returns the current ring. It takes no lock.
func (f *RingFile) GetRing() *Ring { return f.current.Load() }

// ReloadRing reads the file again. On error, the current ring stays.
func (f *RingFile) ReloadRing() error {
	f.reloadMutex.Lock()
	defer f.reloadMutex.Unlock()
	ring, err := LoadRing(f.file)
	if err == nil {
		f.current.Store(ring)
	}
	return err
}
