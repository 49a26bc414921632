package delegation

import (
	"strings"
	"testing"
	"time"

	"sharevault/internal/knownbugtest"
)

// Each dead predecessor of a restarted worker would otherwise cost one command its timeout.
func TestPollsOfDeadWorkersTakeNoTaskAfterARestart(t *testing.T) {
	const lastWorker = 4
	b := newTestBroker(t)
	for id := range WorkerID(lastWorker + 1) {
		b.startPoll(id, "", 0)
		b.advanceTime(time.Second)
	}
	for index := range lastWorker + 1 {
		b.submitPath(strings.Repeat("a", index+1))
		b.startPoll(lastWorker, "", 0)
	}
	knownbugtest.ExpectSymptom(t, "dead-workers-take-tasks", len(b.tasks[0]) > 0, "the first dead worker has %d tasks", len(b.tasks[0]))
}
