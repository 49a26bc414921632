package sitenet

import (
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const countersFormatVersion = 1

// Traffic holds the IP bytes that the router forwarded between sites. Each
// matrix is indexed by source site, then destination site.
type Traffic struct {
	// NodeBytes counts packets between two nodes.
	NodeBytes [][]uint64 `json:"node_bytes"`
	// ClientBytes counts packets from or to a gateway or a site's client.
	ClientBytes [][]uint64 `json:"client_bytes"`
}

// counters is the layout of the counter file, which the router and its readers
// map into memory.
type counters struct {
	formatVersion atomic.Uint64
	nodeBytes     [subnetsPerBlock][subnetsPerBlock]atomic.Uint64
	clientBytes   [subnetsPerBlock][subnetsPerBlock]atomic.Uint64
}

// mapCounters maps file, which it creates if necessary, until unmap is called.
func mapCounters(file string) (mapped *counters, unmap func() error, err error) {
	const size = int(unsafe.Sizeof(counters{}))
	opened, err := os.OpenFile(file, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, nil, err
	}
	defer opened.Close()
	if err := opened.Truncate(int64(size)); err != nil {
		return nil, nil, err
	}
	memory, err := unix.Mmap(int(opened.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, nil, fmt.Errorf("map %s: %w", file, err)
	}
	mapped = (*counters)(unsafe.Pointer(&memory[0]))
	mapped.formatVersion.CompareAndSwap(0, countersFormatVersion)
	if version := mapped.formatVersion.Load(); version != countersFormatVersion {
		_ = unix.Munmap(memory)
		return nil, nil, fmt.Errorf("%s has format version %d, expected %d", file, version, countersFormatVersion)
	}
	return mapped, func() error { return unix.Munmap(memory) }, nil
}

// ReadTraffic returns the current values in the counter file of a router.
func ReadTraffic(file string, siteCount int) (*Traffic, error) {
	mapped, unmap, err := mapCounters(file)
	if err != nil {
		return nil, err
	}
	traffic := &Traffic{NodeBytes: loadMatrix(&mapped.nodeBytes, siteCount), ClientBytes: loadMatrix(&mapped.clientBytes, siteCount)}
	return traffic, unmap()
}

func loadMatrix(source *[subnetsPerBlock][subnetsPerBlock]atomic.Uint64, siteCount int) [][]uint64 {
	matrix := make([][]uint64, siteCount)
	for from := range matrix {
		for to := range siteCount {
			matrix[from] = append(matrix[from], source[from][to].Load())
		}
	}
	return matrix
}
