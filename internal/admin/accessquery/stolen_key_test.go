package accessquery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

func TestStolenKeyThatReadsBetweenRequestsLeavesAGap(t *testing.T) {
	const thiefDelay = 10 * time.Second
	runWithLogs(t, func(t *testing.T, f *fixture) {
		f.readThroughGateway("billing")
		time.Sleep(2 * thiefDelay)
		f.readThroughGateway("billing")
		require.Empty(t, f.runQuery(f.startedAt).Gaps)

		time.Sleep(thiefDelay)
		f.sendShares("gateway-0", testPath)
		time.Sleep(thiefDelay)
		f.readThroughGateway("billing")
		f.requireGap(f.startedAt, "gateway-0 has received shares without a record")
	})
}

func TestStolenKeyThatReadsShortlyBeforeARequestLeavesNoGap(t *testing.T) {
	runWithLogs(t, func(t *testing.T, f *fixture) {
		f.sendShares("gateway-0", testPath) // The thief reads.
		time.Sleep(maxClockSkew / 2)
		f.readThroughGateway("billing")
		time.Sleep(step)
		gaps := f.runQuery(f.startedAt).Gaps
		knownbugtest.ExpectSymptom(t, "access-query-misses-stolen-gateway-key", len(gaps) == 0, "the gaps are %v", gaps)

		f.sendShares("gateway-0", testPath)
		f.requireGap(f.startedAt, "gateway-0 has received shares without a record")
	})
}
