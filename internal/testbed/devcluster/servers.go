package devcluster

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wayward-custody/sharevault/internal/base/disklimit"
	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster/process"
)

const (
	// maxParallelism bounds the servers on which one operation works at a time.
	maxParallelism = 64
	// minGatewayProcessorCount is the lower bound of a gateway's GOMAXPROCS, which
	// is otherwise the machine's processor count divided by the site count.
	minGatewayProcessorCount = 2
	// collectorProcessorCount bounds what the audit takes from the other processes.
	collectorProcessorCount = 4
	// serverTimerSlack lengthens the 20 µs sleeps of each Go runtime's monitor
	// thread, and lets timers share wake-ups. See journal/read-tail.md.
	serverTimerSlack = 2 * time.Millisecond
	// terminationTimeout is the time from SIGTERM to SIGKILL.
	terminationTimeout = 5 * time.Second
	// shutdownTimeout replaces it when all processes stop at once, and compete for processors and the disk.
	shutdownTimeout = 30 * time.Second
	listenTimeout   = 2 * time.Minute
	pollInterval    = 50 * time.Millisecond
)

// runInParallel calls operation for every server, also after an error, and
// returns the first error.
func runInParallel(servers []server, operation func(server) error) error {
	var group errgroup.Group
	group.SetLimit(maxParallelism)
	for _, s := range servers {
		group.Go(func() error {
			if err := operation(s); err != nil {
				return fmt.Errorf("%s: %w", s.getName(), err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (c *Cluster) getHandle(name string) process.Handle {
	return process.Handle{PIDFile: c.getPath(runDirectory, name+".pid"), LogFile: c.getPath(logDirectory, name+".log")}
}

func (c *Cluster) getProcess(s server) process.Handle { return c.getHandle(s.getName()) }

func (c *Cluster) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(c.settings.Executable, arguments...)
	command.Dir = c.directory
	command.Env = os.Environ()
	return command
}

// startServer starts s if it has exited, and resumes it if it is paused.
func (c *Cluster) startServer(s server) error {
	handle := c.getProcess(s)
	state, _, err := handle.GetState()
	if err != nil {
		return err
	}
	if state != process.Exited {
		return handle.Resume()
	}
	role, processorCount, scheduling := c.getLaunchSettings(s)
	command := c.newCommand(role, "--config", c.getConfigFile(s))
	command.Env = append(command.Env, fmt.Sprintf("GOMAXPROCS=%d", processorCount),
		disklimit.FileVariable+"="+c.getDiskLimitFile(s.getName()))
	result := make(chan error)
	go func() {
		result <- c.runInNetwork(s, func() error {
			scheduling.ApplyToThread()
			return handle.Start(command)
		})
	}()
	return <-result
}

// getLaunchSettings fits hundreds of mostly idle processes on one machine. Each
// further processor of a Go runtime adds threads, spinning and sched_yield calls.
// See journal/local-scheduling.md.
func (c *Cluster) getLaunchSettings(s server) (role string, processorCount int, scheduling process.Scheduling) {
	scheduling.TimerSlack = serverTimerSlack
	switch {
	case s.isMapServer:
		return "map-service", 1, scheduling
	case s.isCollector:
		return collectorName, min(collectorProcessorCount, runtime.GOMAXPROCS(0)), scheduling
	case s.isNode():
		node := c.GetNodeID(s.Node)
		if c.settings.UseNamespaces {
			scheduling.CPUIndex, scheduling.CPUCount = int(node.Group)*placement.GroupSize+int(node.Member), 1
		}
		return "node", 1, scheduling
	}
	processorCount = max(minGatewayProcessorCount, runtime.GOMAXPROCS(0)/c.settings.SiteCount)
	// Otherwise the threads of one gateway wait for whole time slices of another's. See journal/read-tail.md.
	if c.settings.UseNamespaces && processorCount*c.settings.SiteCount <= runtime.GOMAXPROCS(0) {
		scheduling.CPUIndex, scheduling.CPUCount = s.Site*processorCount, processorCount
	}
	return "gateway", processorCount, scheduling
}

// checkProcess returns an error with the end of the log if handle has exited.
func checkProcess(handle process.Handle) error {
	state, _, err := handle.GetState()
	if err == nil && state == process.Exited {
		return fmt.Errorf("process exited; %s ends with %q", handle.LogFile, handle.ReadLastLogLine())
	}
	return err
}

// waitUntilListening waits until each of servers accepts connections.
func (c *Cluster) waitUntilListening(ctx context.Context, servers []server) error {
	ctx, cancel := context.WithTimeout(ctx, listenTimeout)
	defer cancel()
	return runInParallel(servers, func(s server) error {
		// A connection from the server's own address crosses no partition.
		address := c.getListenAddress(s)
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: address.Addr().AsSlice()}}
		probe := func() error {
			connection, err := dialer.DialContext(ctx, "tcp", address.String())
			if err != nil {
				return err
			}
			return connection.Close()
		}
		return waitUntilReady(ctx, pollInterval,
			func() error { return checkProcess(c.getProcess(s)) },
			func() error { return c.runInNetwork(s, probe) })
	})
}

// waitUntilReady calls probe until it succeeds, checkFailure returns an error,
// or ctx ends.
func waitUntilReady(ctx context.Context, interval time.Duration, checkFailure, probe func() error) error {
	for {
		probeErr := probe()
		if err := checkFailure(); err != nil || probeErr == nil {
			return err
		}
		if timing.SleepFor(ctx, interval) != nil {
			return fmt.Errorf("%w: %w", ctx.Err(), probeErr)
		}
	}
}
