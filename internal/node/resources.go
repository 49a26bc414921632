package node

import (
	"runtime/metrics"
	"syscall"
	"time"

	"sharevault/internal/identity"
	"sharevault/internal/status"
)

// resourceReader reads the figures of the process when a status request arrives.
type resourceReader struct {
	startedAt     time.Time
	dataDirectory string
}

func (r resourceReader) readResources(credentials *identity.Credentials) status.Resources {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/sched/goroutines:goroutines"}}
	metrics.Read(samples)
	resources := status.Resources{
		StartUnixMicroseconds:        uint64(r.startedAt.UnixMicro()),
		CertificateExpiryUnixSeconds: uint64(credentials.GetSnapshot().Certificate.NotAfter.Unix()),
		MemoryBytes:                  samples[0].Value.Uint64() - samples[1].Value.Uint64(),
		GoroutineCount:               samples[2].Value.Uint64(),
	}
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		resources.CPUMicroseconds = uint64(time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Microseconds())
	}
	var fileSystem syscall.Statfs_t
	if syscall.Statfs(r.dataDirectory, &fileSystem) == nil {
		blockSize := uint64(fileSystem.Bsize)
		resources.FileSystemBytes, resources.FileSystemAvailableBytes = fileSystem.Blocks*blockSize, fileSystem.Bavail*blockSize
	}
	return resources
}
