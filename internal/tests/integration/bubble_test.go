package integration

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/tests/cputest"
)

const (
	// bubbleCPUCount gives a cluster one thread, because two that fire timers of one bubble
	// crash the race detector of Go 1.26 (https://go.dev/issue/78156).
	bubbleCPUCount = 1
	// taskExitTimeout exceeds every wait of a task whose process has stopped. A bubble fails if one remains.
	taskExitTimeout = 5 * time.Minute
)

// bubbleTests holds each *testing.T that runs in a bubble.
var bubbleTests sync.Map

// runCluster runs test with a healthy cluster on an in-memory network, under virtual time.
func runCluster(t *testing.T, options clusterOptions, test func(*testing.T, *cluster)) {
	t.Helper()
	runInBubble(t, func(t *testing.T) { test(t, startCluster(t, options)) })
}

// runClusterForEachFormat runs test once for each item format. A compact item has an eighth of its secret, so
// secretFactor times as many secrets as in [sharing.FormatShamir] give the nodes the same number of bytes.
func runClusterForEachFormat(t *testing.T, options clusterOptions, test func(t *testing.T, c *cluster, secretFactor int)) {
	t.Helper()
	t.Parallel()
	for format, secretFactor := range map[sharing.Format]int{sharing.FormatShamir: 1, sharing.FormatCompact: placement.ShareThreshold} {
		formatOptions := options
		formatOptions.itemFormat = format
		t.Run(string(format), func(t *testing.T) {
			runCluster(t, formatOptions, func(t *testing.T, c *cluster) { test(t, c, secretFactor) })
		})
	}
}

// runInBubble makes t parallel, and runs test under a virtual clock that starts at the real time.
// The clock advances only while every goroutine of test waits, so no timeout depends on the CPU.
// test cannot call t.Run, and no goroutine may hold a mutex while it waits for the network or a timer.
func runInBubble(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Parallel()
	cputest.ReserveCPUs(t, cputest.VirtualClock, bubbleCPUCount)
	realTime := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(realTime))
		bubbleTests.Store(t, true)
		t.Cleanup(func() {
			bubbleTests.Delete(t)
			time.Sleep(taskExitTimeout)
		})
		test(t)
	})
}
