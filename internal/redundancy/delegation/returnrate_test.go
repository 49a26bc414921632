package delegation

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// measureReturnRate returns the handoffs that gateways with clients end in a second, for the owners of two groups. An
// owner repeats its largest step: it copies the stripes, passes them to the gateway that its broker selects, and waits.
func measureReturnRate(t *testing.T, gatewayCount int) float64 {
	const ownerCount, stepSize = 2 * placement.GroupSize, 64
	const copyTime, duration = 110 * time.Millisecond, 30 * time.Second
	var returnedCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		var queues []*testReturnQueue
		for range gatewayCount {
			q := newTestReturnQueue(t, &yieldingAdmission{Throttle: bulk.NewThrottle(newReturnLimits()), load: constantLoad{}})
			q.worker.Notify = func(_ placement.NodeID, notice protocol.Request) {
				if result, isResult := notice.(*ResultNotice); isResult && result.Reply.Status == register.StatusApplied && time.Since(startTime) < duration {
					returnedCount.Add(1)
				}
			}
			queues = append(queues, q)
		}
		var owners sync.WaitGroup
		for owner := range ownerCount {
			b, request := newTestBroker(t), newReturnRequest(owner, 0)
			b.firstTicket = Ticket(owner)
			for id := range WorkerID(gatewayCount) {
				b.startLiveWorker(id, "", 0)
			}
			owners.Go(func() {
				// No two owners start a step at the same instant.
				for time.Sleep(time.Duration(owner) * time.Microsecond); time.Since(startTime) < duration; {
					time.Sleep(copyTime)
					b.now = time.Since(startTime)
					q := queues[b.selectWorker(&request, Decider.MayDecide).id]
					var step sync.WaitGroup
					step.Add(stepSize)
					for range stepSize {
						q.addTask(context.Background(), returnTask{Task: &Task{Request: request}, onDone: step.Done})
					}
					step.Wait()
				}
			})
		}
		owners.Wait()
	})
	return float64(returnedCount.Load()) / duration.Seconds()
}

// No call queues, and no work takes time. The rates of 12 gateways add up to more than an outage creates, but the steps
// of some owners wait at one gateway while another is idle.
func TestTwelveGatewaysReturnFewerHandoffsThanAnOutageCreates(t *testing.T) {
	const gatewayCount, createdPerSecond = 12, 1333.0
	require.Greater(t, float64(gatewayCount*busyReturnsPerSecond), createdPerSecond)
	rate, doubledRate := measureReturnRate(t, gatewayCount), measureReturnRate(t, 2*gatewayCount)
	knownbugtest.ExpectSymptom(t, "handoffs-return-slowly", rate < createdPerSecond,
		"%.0f handoffs ended in a second, and %.0f with twice the gateways", rate, doubledRate)
	require.Greater(t, doubledRate, createdPerSecond, "the owners limit the rate")
}
