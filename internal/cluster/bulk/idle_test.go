package bulk

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// recordedDelayMilliseconds are the measurements of a gateway in a cluster of virtual machines with steal time.
var recordedDelayMilliseconds = []int{
	12, 11, 2, 11, 5, 3, 17, 3, 2, 4, 7, 5, 5, 3, 6, 5, 6, 3, 35, 7, 7, 4, 4, 38, 12,
}

const idleTestConcurrency = 256

// measureMeanSlotCount saturates a throttle. Each item above capacity adds 1 ms to a random recorded delay.
func measureMeanSlotCount(ignoresJitter bool, capacity int) int {
	const roundCount = 5000
	throttle := NewThrottle(Limits{
		Concurrency: idleTestConcurrency, MaxQueueingDelay: DefaultMaxQueueingDelay,
		IgnoresJitter: ignoresJitter,
	})
	throttle.slotCount = throttle.getMinSlotCount()
	random, slotSum := rand.New(rand.NewPCG(1, 1)), 0
	for range roundCount {
		throttle.runningCount, throttle.wasFull = int(throttle.slotCount), true
		jitter := recordedDelayMilliseconds[random.IntN(len(recordedDelayMilliseconds))]
		throttle.applyQueueingDelay(time.Duration(jitter+max(throttle.runningCount-capacity, 0)) * time.Millisecond)
		slotSum += throttle.runningCount
	}
	return slotSum / roundCount
}

func TestOnlyAProcessWithClientsYieldsToJitter(t *testing.T) {
	require.Less(t, measureMeanSlotCount(false, idleTestConcurrency), idleTestConcurrency/8)
	require.Greater(t, measureMeanSlotCount(true, idleTestConcurrency), idleTestConcurrency/2)
}

func TestIdleProcessYieldsToAStandingQueue(t *testing.T) {
	const capacity = 50
	require.InEpsilon(t, capacity, measureMeanSlotCount(true, capacity), 0.2)
}
