package audit

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/knownbugtest"
)

// restartWithoutShipping restarts all processes except runningNodes, and has node 3/9 send a message.
// The collector receives none of the new chains. It returns a time between the stop and the restart.
func (c *collector) restartWithoutShipping(runningNodes ...party) time.Time {
	c.runSteps(stepDuration)
	restarted := slices.DeleteFunc(slices.Collect(maps.Keys(c.writers)), func(owner party) bool {
		return slices.Contains(runningNodes, owner)
	})
	for _, owner := range restarted {
		c.stopNode(owner)
	}
	c.runSteps(stepDuration)
	restartedAt := time.Now()
	for _, owner := range restarted {
		c.isDelayed[owner.getSubject()] = true
		c.openLog(owner)
	}
	c.logMessageReceipt(c.getNode(3, 9), c.getNode(1, 0))
	c.runSteps(3 * stepDuration)
	return restartedAt
}

func TestProofEndsWithTheLastNodeLog(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "with a saved state", func(t *testing.T, c *collector) {
		restartedAt := c.restartWithoutShipping()
		c.storeWrite()
		c.runSteps(3 * stepDuration)
		report := c.runWithDeadline()
		checkReport(t, report, proved)
		require.Zero(t, report.History.WriteCount)
		require.WithinDuration(t, restartedAt.Add(-stepDuration), report.Until, time.Second)
	})
	t.Run("without a saved state", func(t *testing.T) {
		t.Parallel()
		f := newFixture(t)
		f.storeWrite()
		storedAt := time.Now().Truncate(time.Microsecond)
		f.closeLogs()
		closedAt := time.Now()
		f.declareLog(f.getNode(0, 0), false)
		f.options.Until = closedAt.Add(time.Hour)
		report := f.runAudit()
		checkReport(t, report, proved)
		require.WithinRange(t, report.Until, storedAt, closedAt)
	})
}

// checkLateEvidence saves a proof, and then ships all delayed logs but that of node 3/9. It requires a gap.
func checkLateEvidence(t *testing.T, c *collector) {
	checkReport(t, c.runWithDeadline(), proved)

	clear(c.isDelayed)
	c.isDelayed[c.getNode(3, 9).getSubject()] = true
	c.shipLogs()
	checkReport(t, c.runWithDeadline(), statuses{ClaimSecrecy: StatusGap})
}

func TestSavedProofDoesNotCoverALaterRestart(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "no node ships its log", func(t *testing.T, c *collector) {
		restartedAt := c.restartWithoutShipping()
		checkLateEvidence(t, c)
		require.LessOrEqual(t, c.runSteps(stepDuration).Until, restartedAt)

		clear(c.isDelayed)
		c.shipLogs()
		checkReport(t, c.runWithDeadline(), proved)
	})
}

func TestLateEvidenceOfARestartRevokesASavedProof(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "one node ships its log", func(t *testing.T, c *collector) {
		c.restartWithoutShipping(c.getNode(0, 0))
		checkLateEvidence(t, c)

		clear(c.isDelayed)
		c.shipLogs()
		checkReport(t, c.runWithDeadline(), proved)
	})
}

func TestActivityAfterTheDeadlineHidesNoRestart(t *testing.T) {
	t.Parallel()
	for name, hasState := range map[string]bool{"with a saved state": true, "without a saved state": false} {
		runWithCollector(t, name, func(t *testing.T, c *collector) {
			// No round runs, so that no segment is pruned.
			advanceLogs := func() {
				for range 3 {
					c.advanceClock()
				}
				c.shipLogs()
			}
			absent := c.getNode(3, 9)
			c.stopNode(absent)
			c.isDelayed[absent.getSubject()] = true
			c.openLog(absent)
			options := c.options
			if options.Until = time.Now().Add(stepDuration); hasState {
				options.StateDirectory = t.TempDir()
			}
			checkAudit := func(expected statuses) {
				advanceLogs()
				report, err := Run(t.Context(), options)
				require.NoError(t, err)
				checkReport(t, report, expected)
			}
			checkAudit(proved)
			c.openLog(absent)
			c.announceLife(absent, c.getNode(1, 0))
			checkAudit(statuses{ClaimSecrecy: StatusGap})
			clear(c.isDelayed)
			checkAudit(proved)
		})
	}
}

func TestEmptyPeriodExcusesNoFinding(t *testing.T) {
	t.Parallel()
	report := Report{
		Claims:        []Claim{{Name: ClaimSecrecy, Status: StatusGap}},
		AffectedUntil: time.Unix(1, 0), Since: time.Unix(2, 0), Until: time.Unix(3, 0),
	}
	require.NoError(t, report.GetFailure())
	report.Since = time.Unix(4, 0)
	require.Error(t, report.GetFailure())
}

func TestRestartThatNoShippedLogShowsIsProved(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "one node ships its log", func(t *testing.T, c *collector) {
		restartedAt := c.restartWithoutShipping(c.getNode(0, 0))
		report := c.runWithDeadline()
		knownbugtest.ExpectSymptom(t, "restarted-cluster-is-proved-without-logs",
			report.IsProved && report.Until.After(restartedAt),
			"IsProved is %v until %v after the restart", report.IsProved, report.Until.Sub(restartedAt))
	})
}

func TestLaterRestartShortensAnOverdueGap(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "two unshipped lives", func(t *testing.T, c *collector) {
		c.runSteps(stepDuration)
		node := c.getNode(3, 9)
		c.stopNode(node)
		c.startEpoch(3)
		c.isDelayed[node.getSubject()] = true
		restartNode := func() (gapStart time.Time) {
			c.runSteps(stepDuration)
			c.openLog(node)
			c.announceLife(node, c.getNode(1, 0))
			gaps := c.settleAudit().Gaps
			require.Len(t, gaps, 1)
			return gaps[0].From
		}
		firstStart, secondStart := restartNode(), restartNode()
		knownbugtest.ExpectSymptom(t, "later-restart-shortens-an-overdue-gap", secondStart.After(firstStart),
			"the start of the gap moved by %v", secondStart.Sub(firstStart))
	})
}
