package audit

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// startRealClockRunner returns a function that calls its argument outside the synctest bubble, where the clock is
// decades ahead of the simulated one.
func startRealClockRunner(t *testing.T) func(func() error) error {
	calls, results := make(chan func() error), make(chan error)
	go func() {
		for call := range calls {
			results <- call()
		}
	}()
	t.Cleanup(func() { close(calls) })
	return func(call func() error) error {
		calls <- call
		return <-results
	}
}

// replaceTwoMembers destroys the disks of two members of group, and returns the report after the correction of all clocks.
func (c *collector) replaceTwoMembers(group int) *Report {
	lost := []party{c.getNode(group, 0), c.getNode(group, 1)}
	for _, node := range lost {
		c.destroyDisk(node)
	}
	c.startEpoch(placement.GroupID(group))
	c.runSteps(stepDuration)
	for _, node := range lost {
		c.startReplacement(node)
	}
	c.clockOffsets.Clear()
	c.settleAudit()
	report := c.settleAudit()
	checkIsCurrent(c.t, report)
	require.Equal(c.t, StatusGap, report.GetClaim(ClaimMatching).Status, report.FormatText())
	return report
}

func TestBrieflyFastCollectorBlocksNoLaterProof(t *testing.T) {
	for name, isNodeStillFast := range map[string]bool{"node corrected first": false, "collector corrected first": true} {
		runOnRealClock := startRealClockRunner(t)
		runWithCollector(t, name, func(t *testing.T, c *collector) {
			c.runSteps(stepDuration)
			c.clockOffsets.Store(c.getNode(1, 3), year)
			c.runSteps(2 * stepDuration)
			c.advanceClock()
			c.shipLogs()
			require.NoError(t, c.continuous.Close())
			require.NoError(t, runOnRealClock(func() error {
				continuous, err := OpenContinuous(c.stateDirectory)
				if err != nil {
					return err
				}
				for hasBacklog := true; hasBacklog && err == nil; {
					var report *Report
					report, err = continuous.RunRound(context.Background(), c.options)
					hasBacklog = err == nil && report.HasBacklog
				}
				return errors.Join(err, continuous.Close())
			}))
			c.continuous = nil
			if c.reopenState(); isNodeStillFast {
				c.runSteps(2 * stepDuration)
			}
			c.clockOffsets.Clear()
			c.settleAudit()

			lostAt := time.Now()
			report := c.replaceTwoMembers(2)
			require.WithinRange(t, report.AffectedUntil, lostAt, lostAt.Add(2*stepDuration), report.FormatText())
			require.True(t, report.hasLaterProof(), report.FormatText())
		})
	}
}

// The round reads only the blocks of a node whose clock is as slow as the collector's.
func TestSlowCollectorShortensNoUndatedPeriod(t *testing.T) {
	now := getMicroseconds(time.Now())
	until := getMicroseconds(time.Now().Add(year))
	expected := undatedPeriod{From: until - 1000, Until: until}
	a := &auditor{round: &round{dates: blockDates{latestPossible: now}}, lives: map[party][]*chain{}}
	a.round.UndatedPeriods = []undatedPeriod{expected}
	for member, endedAt := range []uint64{now, until, until} {
		node := getNodeParty(placement.NodeID{Member: placement.MemberIndex(member)}, 0)
		a.lives[node] = []*chain{{chainState: chainState{EndedAt: endedAt}}}
	}
	a.updateUndatedPeriods()
	require.Equal(t, []undatedPeriod{expected}, a.round.UndatedPeriods)
}

// To the collector, fast clocks in group 1 are the same as slow clocks of its own and of all other groups.
func TestSilenceOfUndatedLogsEndsNoUndatedPeriod(t *testing.T) {
	runWithCollector(t, "delayed group", func(t *testing.T, c *collector) {
		c.runSteps(stepDuration)
		for member := range placement.GroupSize {
			c.clockOffsets.Store(c.getNode(1, member), year)
		}
		c.runSteps(stepDuration)
		c.destroyDisk(c.getNode(1, 0))
		c.killNode(c.getNode(1, 1))
		c.runSteps(stepDuration)
		for member := range placement.GroupSize {
			c.isDelayed[c.getNode(1, member).getSubject()] = true
		}
		c.clockOffsets.Clear()
		c.settleAudit()
		c.reopenState()
		resumedAt := time.Now()
		clear(c.isDelayed)
		// The two dead members stay undated, and must not keep the period open.
		report := c.settleAudit()
		require.WithinRange(t, report.AffectedUntil, resumedAt, resumedAt.Add(2*stepDuration), report.FormatText())
		require.True(t, report.hasLaterProof(), report.FormatText())
	})
}

// slowDownClocks sets the clocks of members of group 1 back by 3 margins.
func (c *collector) slowDownClocks(members placement.MemberSet) {
	c.runSteps(6 * testMargin)
	for member := range members.All() {
		c.clockOffsets.Store(c.getNode(1, int(member)), -3*testMargin)
	}
	c.runSteps(3 * stepDuration)
}

func TestMinorityOfSlowClocksDoesNotBackdateAFinding(t *testing.T) {
	for name, slowMembers := range map[string]placement.MemberSet{"one survivor": 0b100, "half of the survivors": 0b111100} {
		runWithCollector(t, name, func(t *testing.T, c *collector) {
			c.slowDownClocks(slowMembers)
			lostAt := time.Now()
			report := c.replaceTwoMembers(1)
			require.WithinRange(t, report.AffectedUntil, lostAt, lostAt.Add(2*stepDuration), report.FormatText())
			require.True(t, report.hasLaterProof(), report.FormatText())
		})
	}
}

func TestSlowClocksOfAGroupBackdateAFinding(t *testing.T) {
	runWithCollector(t, "all members", func(t *testing.T, c *collector) {
		c.slowDownClocks(placement.AllMembers)
		lostAt := time.Now()
		report := c.replaceTwoMembers(1)
		knownbugtest.ExpectSymptom(t, "slow-clock-backdates-audit-gap", report.AffectedUntil.Before(lostAt.Add(-testMargin)),
			"the findings end %v before the loss", lostAt.Sub(report.AffectedUntil))
	})
}
