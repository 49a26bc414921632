// Package cputest divides the CPUs of a machine among the cluster tests of all test processes.
package cputest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wayward-custody/sharevault/internal/base/timing"
)

// ClusterCPUCount is the share of a cluster that runs on real time.
const ClusterCPUCount = 3

const pollInterval = 20 * time.Millisecond

// budget has one lock file for each CPU, so processes with disjoint affinities never wait for each other.
type budget struct {
	directory string
	cpus      []int
	// queue admits one waiter of this process to the lock files.
	queue sync.Mutex
}

var getMachineBudget = sync.OnceValues(func() (*budget, error) {
	var affinity unix.CPUSet
	if err := unix.SchedGetaffinity(0, &affinity); err != nil {
		return nil, os.NewSyscallError("sched_getaffinity", err)
	}
	b := &budget{directory: filepath.Join(os.TempDir(), fmt.Sprint("sharevault-test-cpus-", os.Getuid()))}
	// The default of GOMAXPROCS follows the CPU quota of the control group.
	for cpu := 0; len(b.cpus) < min(affinity.Count(), maxThreadCount); cpu++ {
		if affinity.IsSet(cpu) {
			b.cpus = append(b.cpus, cpu)
		}
	}
	return b, os.MkdirAll(b.directory, 0o700)
})

// ReserveCPUs waits until cpuCount CPUs, or all of a smaller machine, are free, and holds them until
// the end of t. GOMAXPROCS follows the sum of the reservations, because idle threads of the garbage
// collector would use all other CPUs. A test calls it once, outside any synctest bubble.
func ReserveCPUs(t testing.TB, clock Clock, cpuCount int) {
	t.Helper()
	DeclareClock(t, clock)
	release, err := AcquireCPUs(t.Context(), cpuCount)
	if err != nil {
		t.Fatalf("reserve %d CPUs: %v", cpuCount, err)
	}
	t.Cleanup(release)
	addThreads(cpuCount)
	t.Cleanup(func() { addThreads(-cpuCount) })
}

var (
	maxThreadCount = runtime.GOMAXPROCS(0)
	// threadMutex guards reservedThreadCount and the changes of GOMAXPROCS.
	threadMutex         sync.Mutex
	reservedThreadCount int
)

func addThreads(delta int) {
	threadMutex.Lock()
	defer threadMutex.Unlock()
	reservedThreadCount += delta
	runtime.GOMAXPROCS(min(cmp.Or(reservedThreadCount, maxThreadCount), maxThreadCount))
}

// AcquireCPUs is [ReserveCPUs] for a caller without a [testing.TB].
func AcquireCPUs(ctx context.Context, cpuCount int) (release func(), err error) {
	b, err := getMachineBudget()
	if err != nil {
		return nil, err
	}
	return b.acquireCPUs(ctx, cpuCount)
}

// acquireCPUs collects locks only while it holds the queue lock, so two waiters cannot deadlock.
func (b *budget) acquireCPUs(ctx context.Context, cpuCount int) (release func(), err error) {
	b.queue.Lock()
	defer b.queue.Unlock()
	queueLock, err := b.lockFile(fmt.Sprint("queue-", b.cpus[0]), unix.LOCK_EX)
	if err != nil {
		return nil, err
	}
	defer queueLock.Close()
	var locks []*os.File
	release = func() {
		for _, lock := range locks {
			_ = lock.Close() // Nothing was written.
		}
	}
	for index := 0; len(locks) < min(cpuCount, len(b.cpus)); index++ {
		lock, err := b.lockFile(fmt.Sprint("cpu-", b.cpus[index%len(b.cpus)]), unix.LOCK_EX|unix.LOCK_NB)
		switch {
		case err == nil:
			locks = append(locks, lock)
		case !errors.Is(err, unix.EWOULDBLOCK):
			release()
			return nil, err
		case index%len(b.cpus) == len(b.cpus)-1 && timing.SleepFor(ctx, pollInterval) != nil:
			release()
			return nil, ctx.Err()
		}
	}
	return release, nil
}

func (b *budget) lockFile(name string, operation int) (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(b.directory, name), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), operation); err != nil {
		return nil, errors.Join(os.NewSyscallError("flock", err), file.Close())
	}
	return file, nil
}
