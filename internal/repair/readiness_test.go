package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/placement"
	"sharevault/internal/replica"
)

func TestScanDoesNotWaitForABlockedCatchUp(t *testing.T) {
	for isBlocked, expectedWait := range map[bool]time.Duration{false: fullGroupReadinessTimeout, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			g := newSurveyGroup(t)
			g.enableRepairs()
			positions := placement.GetPositions(g.names[0].Key, 0)
			restarted, owner := g.agents[positions[0]], g.agents[positions[7]]
			records, err := replica.Open(restarted.Replica.Options)
			require.NoError(t, err)
			restarted.Replica, restarted.IsCatchUpBlocked = records, func() bool { return isBlocked }
			startedAt := time.Now()
			owner.waitForMembers(t.Context(), g.view)
			require.Equal(t, expectedWait, time.Since(startedAt), "blocked: %t", isBlocked)
			findings, _ := owner.RepairStripes(t.Context(), g.view, []placement.KeyID{g.names[0].Key})
			require.True(t, findings[0].IsUnverified, "a member that has not caught up answered an inventory of a write")
		})
	}
}
