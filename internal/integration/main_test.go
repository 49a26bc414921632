package integration

import (
	"flag"
	"log"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

// maxInProcessClusterCount bounds the clusters in the test process, which holds both
// ends of their connections. Twice as many can exceed 20,000 file descriptors.
const maxInProcessClusterCount = 3

var (
	// maxClusterCount gives each cluster, in the test process or of binaries, about 2 CPUs.
	maxClusterCount = int64(max(min(max(runtime.GOMAXPROCS(0)/2, 2), 8)/slowdownFactor, 1))
	clusterSlots    = semaphore.NewWeighted(maxClusterCount)
	inProcessSlots  = semaphore.NewWeighted(maxInProcessClusterCount)
	// buildDirectory holds the executable that all tests share.
	buildDirectory string
)

func TestMain(m *testing.M) {
	flag.Parse()
	if shardCount, arguments := planShards(); shardCount > 1 {
		if err := runShards(shardCount, arguments); err != nil {
			log.Fatal(err)
		}
		return
	}
	var err error
	if buildDirectory, err = os.MkdirTemp("", "sharevault-integration-"); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(buildDirectory)
	m.Run()
}

// acquireSlots waits for count of slots, and holds them until the end of t.
func acquireSlots(t *testing.T, slots *semaphore.Weighted, count int64) {
	require.NoError(t, slots.Acquire(t.Context(), count))
	registerCleanup(t, func() { slots.Release(count) })
}

// acquireInProcessSlots makes t parallel, and waits until it may use the file
// descriptors and CPUs of clusterCount clusters in the test process.
func acquireInProcessSlots(t *testing.T, clusterCount int64) {
	t.Parallel()
	acquireSlots(t, inProcessSlots, clusterCount)
	acquireSlots(t, clusterSlots, min(clusterCount, maxClusterCount))
}
