package repair

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
)

func TestOnlyASilentMachineShortensTheRepairDelay(t *testing.T) {
	const fullRecordCount = 2_670_000
	restartDelay := GetDefaultDelay(placement.AllMembers, fullRecordCount)
	for _, testCase := range []struct {
		name string
		// answerPeriod is the number of probes of which the machine answers one.
		answerPeriod            int64
		isDrained, isAfterStart bool
		expectedDelay           time.Duration
	}{
		{name: "dead machine", answerPeriod: 1 << 30, expectedDelay: DefaultDelay},
		{name: "restarting process", answerPeriod: 1, expectedDelay: restartDelay},
		{name: "lost packets", answerPeriod: minSilentProbeCount, expectedDelay: restartDelay},
		{name: "booting site", answerPeriod: 1 << 30, isAfterStart: true, expectedDelay: restartDelay},
		{name: "planned reboot", answerPeriod: 1 << 30, isDrained: true, expectedDelay: maxPlannedAbsence},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := newSlowGroup(t, 0, func(protocol.Type) time.Duration { return time.Millisecond })
			agent, survivors := g.agents[1], placement.AllMembers.Remove(0)
			var probeCount atomic.Int64
			agent.IsHostSilent = func(ctx context.Context, _ placement.NodeID, timeout time.Duration) bool {
				return probeCount.Add(1)%testCase.answerPeriod != 0 && agent.Runtime.SleepFor(ctx, timeout) == nil
			}
			scheduler := NewScheduler(agent, func() Budget { return GetDefaultBudget(0, 0) },
				func(members placement.MemberSet) time.Duration { return GetDefaultDelay(members, fullRecordCount) })
			if testCase.isAfterStart {
				g.installEpoch(survivors)
			}
			go scheduler.Run(t.Context())
			if synctest.Wait(); testCase.isDrained {
				agent.members.addNotice(0, time.Now())
			}
			g.installEpoch(survivors)
			time.Sleep(testCase.expectedDelay - idleInterval)
			require.True(t, scheduler.isDelayed(), testCase.name)
			time.Sleep(4 * idleInterval)
			require.False(t, scheduler.isDelayed(), testCase.name)
		})
	}
}
