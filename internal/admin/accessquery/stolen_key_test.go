package accessquery

import (
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

func TestStolenKeyThatReadsShortlyBeforeARequestLeavesNoGap(t *testing.T) {
	runWithLogs(t, func(t *testing.T, f *fixture) {
		f.sendShares("gateway-0", testPath) // The thief reads.
		time.Sleep(20 * time.Second)
		f.readThroughGateway("billing")
		time.Sleep(step)
		gaps := f.runQuery(f.startedAt).Gaps
		knownbugtest.ExpectSymptom(t, "access-query-misses-stolen-gateway-key", len(gaps) == 0, "the gaps are %v", gaps)

		f.sendShares("gateway-0", testPath)
		f.requireGap(f.startedAt, "gateway-0 has received shares without a record")
	})
}
