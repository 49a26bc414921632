package audit

import (
	"archive/zip"
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/security/identity"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

var proved = statuses{ClaimSecrecy: StatusProved, ClaimMatching: StatusProved, ClaimLogIntegrity: StatusProved}

// The segments of the write are pruned before the leak, whose records arrive in different rounds.
// The target of most leaks dies before it ships them, or else some other node does.
func TestContinuousAuditFindsEachSeededLeak(t *testing.T) {
	t.Parallel()
	// The remaining leaks are only in the log of that target, or are a difference between two logs.
	isInSendersLog := map[string]bool{
		"unmasked repair": true, "one unmasked helper": true, "mask reused in one write": true,
		"mask reused in two writes": true, "masks that do not depend on their transcript": true,
		"one mask for two pairs": true, "two payloads under the masks of one sum": true,
		"mask without a partner": true, "item of a second stripe without a receipt": true,
		"contribution in a superseded epoch": true,
		"repair in an epoch of 6":            true, "repair before the installation": true, "merge with 9 confirmations": true,
	}
	for _, test := range listSeededLeaks() {
		runWithCollector(t, test.name, func(t *testing.T, c *collector) {
			id := c.storeWrite()
			checkReport(t, c.runSteps(4*stepDuration), proved)
			c.reopenState()
			test.seedLeak(c.fixture, id)
			dead := c.getNode(3, 8)
			if isInSendersLog[test.name] {
				dead = c.getNode(1, spareMember)
			}
			c.killNode(dead)
			c.startReplacement(dead)
			for node := range c.options.Map.AllNodes() {
				c.isDelayed[getNodeParty(node, 0)] = node.Member%2 == 0
			}
			c.runSteps(stepDuration)
			clear(c.isDelayed)
			report, expected := c.settleAudit(), statuses{}
			for _, name := range test.violated {
				expected[name] = StatusViolated
			}
			if test.name == "receipt without a send" {
				// The send may be in the log of a process that has shipped nothing yet.
				expected[ClaimMatching] = StatusGap
			}
			checkReport(t, report, expected)
			checkIsCurrent(t, report)
		})
	}
}

func TestContinuousAudit(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "counts equal those of one run, in any order of arrival", func(t *testing.T, c *collector) {
		id := c.storeWrite()
		c.logPayloads(c.createRefresh(id)...)
		c.logRepair(c.createRepair(id, c.getNode(1, spareMember)))
		c.logPayloads(c.createRepair(id, c.getNode(1, 5))[:2]...)
		c.logPayloads(c.createRebuild(id, 0)...)
		c.logSend(c.createItem(id, 3, 0, c.getNode(3, spareMember)))
		for owner := range c.writers {
			c.isDelayed[owner.getSubject()] = true
		}
		c.advanceClock()
		expected, err := Run(t.Context(),
			Options{Map: c.options.Map, Authorities: c.options.Authorities, LogDirectories: []string{c.directory}})
		require.NoError(t, err)
		for subject := range c.isDelayed {
			delete(c.isDelayed, subject)
			c.shipLogs()
			checkReport(t, c.runRounds(), proved)
		}
		require.Equal(t, expected.History, c.settleAudit().History)
		require.Zero(t, c.countKeys(prefixAwaited))
	})
	runWithCollector(t, "a round reads only new records", func(t *testing.T, c *collector) {
		c.storeWrite()
		c.runSteps(stepDuration)
		require.Zero(t, c.runRounds().Read.RecordCount)
		c.reopenState()
		require.Zero(t, c.runRounds().Read.RecordCount)
	})
	runWithCollector(t, "a delayed node holds the proof, but not the pruning", func(t *testing.T, c *collector) {
		id, delayed := c.storeWrite(), c.getNode(1, 1).getSubject()
		heldAt := c.runSteps(stepDuration).Until
		c.isDelayed[delayed] = true
		c.logRepair(c.createRepair(id, c.getNode(1, spareMember)))
		report := c.runSteps(8 * stepDuration)
		checkReport(t, report, proved)
		require.Equal(t, heldAt, report.Until)
		require.Equal(t, []string{delayed.String()}, report.AwaitedLogs)
		require.Len(t, c.writers, c.countCollectedFiles())
		clear(c.isDelayed)
		report = c.runSteps(stepDuration)
		checkReport(t, report, proved)
		checkIsCurrent(t, report)
		require.Zero(t, report.History.UnsentCount)
	})
	runWithCollector(t, "a delayed client is a gap until its log arrives", func(t *testing.T, c *collector) {
		c.runSteps(stepDuration)
		c.isDelayed[testClient] = true
		for range 8 {
			c.storeWrite()
			c.runSteps(stepDuration)
		}
		checkReport(t, c.runRounds(), statuses{ClaimMatching: StatusGap})
		clear(c.isDelayed)
		report := c.runSteps(stepDuration)
		checkReport(t, report, proved)
		require.Empty(t, report.Gaps)
	})
	runWithCollector(t, "the segment of a client is pruned only after it has stopped growing",
		func(t *testing.T, c *collector) {
			c.options.TimeMargin = stepDuration / silentMarginCount
			c.isDelayed[testClient] = true
			c.advanceClock()
			source := c.listFiles(testClient)[0]
			c.closeLog(testClient)
			content, err := os.ReadFile(source)
			require.NoError(t, err)
			c.runSteps(2 * stepDuration)
			collected := filepath.Join(c.collectedDirectory, filepath.Base(source))
			require.NoError(t, os.WriteFile(collected, removeLastByte(content), 0o600))
			c.runRounds()
			require.FileExists(t, collected)
			checkReport(t, c.runSteps(stepDuration), proved)
			require.NoFileExists(t, collected)
		})
	runWithCollector(t, "a violation stays, with its evidence, and later periods are proved",
		func(t *testing.T, c *collector) {
			id := c.storeWrite()
			c.logPayloads(c.createItem(id, 1, 0, c.getNode(1, 1)))
			c.runSteps(stepDuration)
			c.eraseWrite(id)
			c.reopenState()
			report := c.runSteps(8 * stepDuration)
			checkReport(t, report, statuses{ClaimOneSlotPerNode: StatusViolated})
			checkIsCurrent(t, report)
			require.Equal(t, 1, report.GetClaim(ClaimOneSlotPerNode).FindingCount)
			require.Equal(t, 1, c.countKeys(prefixWrite))
			require.Equal(t, len(c.writers)+len(report.EvidenceFiles), c.countCollectedFiles())
			require.Contains(t, report.FormatText(), "all claims hold from")
			evidence, err := Run(t.Context(),
				Options{Map: c.options.Map, Authorities: c.options.Authorities, LogDirectories: report.EvidenceFiles})
			require.NoError(t, err)
			require.Equal(t, StatusViolated, evidence.GetClaim(ClaimOneSlotPerNode).Status)

			options := c.options
			options.StateDirectory = c.stateDirectory
			for since, expectedIsProved := range map[time.Time]bool{report.AffectedUntil: true,
				report.AffectedUntil.Add(-time.Second): false} {
				options.Since = since
				later, err := Run(t.Context(), options)
				require.NoError(t, err)
				require.Equal(t, expectedIsProved, later.IsProved)
				require.Contains(t, later.FormatText(), "can derive 2 independent forms")
			}
		})
	runWithCollector(t, "a run previews the state of the running audit", func(t *testing.T, c *collector) {
		id := c.storeWrite()
		c.logRepair(c.createRepair(id, c.getNode(1, spareMember)))
		c.runSteps(4 * stepDuration)
		c.logPayloads(c.createItem(id, 1, 1, c.getNode(1, spareMember)))
		c.advanceClock()
		options := c.options
		options.StateDirectory, options.Path = c.stateDirectory, testPath
		options.LogDirectories = []string{c.collectedDirectory, c.directory}
		report, err := Run(t.Context(), options)
		require.NoError(t, err)
		checkReport(t, report, statuses{ClaimOneSlotPerNode: StatusViolated})
		require.Contains(t, report.FormatText(), "sum      stripe 1 slot 0 stored by node 1/7")
		require.Contains(t, report.FormatText(), `store    stripe 3 slot 6 from client "test" to node 3/6`)
		checkReport(t, c.runRounds(), proved)

		options.LogDirectories, options.MaxWait = c.options.LogDirectories, time.Second
		report, err = Run(t.Context(), options)
		require.NoError(t, err)
		require.False(t, report.IsProved, "the collected logs end before Until")
	})
	runWithCollector(t, "pruning waits for a preview", func(t *testing.T, c *collector) {
		preview, err := openState(c.stateDirectory, true)
		require.NoError(t, err)
		c.runSteps(4 * stepDuration)
		require.Greater(t, c.countCollectedFiles(), len(c.writers))
		require.NoError(t, preview.Close())
		c.runRounds()
		require.Len(t, c.writers, c.countCollectedFiles())
	})
	runWithCollector(t, "a failed round leaves no trace", func(t *testing.T, c *collector) {
		c.storeWrite()
		c.advanceClock()
		c.shipLogs()
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := c.continuous.RunRound(canceled, c.options)
		require.ErrorIs(t, err, context.Canceled)
		// A crash loses the round that has not been flushed.
		_, err = c.continuous.runRound(t.Context(), c.options, nil, false)
		require.NoError(t, err)
		c.reopenState()
		report := c.runRounds()
		checkReport(t, report, proved)
		require.NotZero(t, report.Read.RecordCount)
		require.EqualValues(t, itemCount, report.History.ItemCount)
	})
	runWithCollector(t, "a missing segment is a violation until it is declared", func(t *testing.T, c *collector) {
		node := c.getNode(1, 1)
		c.runSteps(stepDuration)
		c.isDelayed[node.getSubject()] = true
		c.runSteps(6 * stepDuration)
		require.NoError(t, os.Remove(c.listFiles(node)[1]))
		clear(c.isDelayed)
		checkReport(t, c.runSteps(stepDuration), proved)
		report := c.settleAudit()
		checkReport(t, report, statuses{ClaimLogIntegrity: StatusViolated})
		checkIsCurrent(t, report)
		c.declareLoss(node)
		checkReport(t, c.runRounds(), reconstructed)
	})
}

func TestStateFollowsLiveWrites(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "an erased write is dropped, and later material of it is flagged",
		func(t *testing.T, c *collector) {
			live, erased, unfinished := c.storeWrite(), c.storeWrite(), c.storeWrite()
			c.runSteps(stepDuration)
			c.eraseWrite(erased, c.getNode(0, 0), c.getNode(0, 1))
			c.eraseWrite(unfinished, c.getNode(2, 1), c.getNode(2, 2), c.getNode(2, 4))
			require.EqualValues(t, 1, c.settleAudit().History.DroppedWriteCount)
			require.Equal(t, 2, c.countKeys(prefixWrite))

			c.logRepair(c.createRepair(live, c.getNode(1, spareMember)))
			c.logRepair(c.createRepair(unfinished, c.getNode(2, spareMember)))
			c.eraseWrite(erased)
			recovered := c.createItem(erased, 0, 0, c.getNode(0, 0))
			recovered.IsRecovered = true
			c.logReceipt(recovered)
			checkReport(t, c.settleAudit(), proved)

			c.logRepair(c.createRepair(erased, c.getNode(1, 5)))
			report := c.settleAudit()
			checkReport(t, report, statuses{ClaimMatching: StatusViolated})
			require.Contains(t, report.FormatText(), "that write was erased")
		})
	runWithCollector(t, "a write stays while a holder's log is overdue", func(t *testing.T, c *collector) {
		c.runSteps(stepDuration)
		id, isolated := c.storeWrite(), c.getNode(1, 1)
		c.isDelayed[isolated.getSubject()] = true
		c.promiseEpoch(1, placement.AllMembers.Remove(1))
		c.installEpoch(1, placement.AllMembers.Remove(1))
		c.eraseWrite(id)
		checkIsCurrent(t, c.settleAudit())
		require.Equal(t, 1, c.countKeys(prefixWrite))
		clear(c.isDelayed)
		c.startEpoch(1)
		report := c.settleAudit()
		checkReport(t, report, proved)
		require.Zero(t, report.History.UnreceivedCount)
		require.Zero(t, c.countKeys(prefixWrite))
	})
	runWithCollector(t, "a reused mask is found after its write was dropped", func(t *testing.T, c *collector) {
		id := c.storeWrite()
		repair := c.createRepair(id, c.getNode(1, spareMember))
		c.logRepair(repair)
		c.runSteps(stepDuration)
		c.logReceipt(repair[0]) // A retransmission.
		c.eraseWrite(id)
		c.startEpoch(1)
		checkReport(t, c.settleAudit(), proved)
		require.Zero(t, c.countKeys(prefixWrite))
		reused := c.createRepair(c.storeWrite(), c.getNode(1, spareMember))[0]
		reused.copyMasks(repair[0])
		c.logPayloads(reused)
		checkReport(t, c.runSteps(stepDuration), statuses{ClaimUniqueMasks: StatusViolated})
	})
	runWithCollector(t, "nothing grows with the number of deaths", func(t *testing.T, c *collector) {
		c.runSteps(stepDuration)
		c.continuous.maxGapCount = 8
		ids := make([]sharing.WriteID, 4)
		measureState := func(deathCount int) []int {
			for index := range deathCount {
				c.eraseWrite(ids[index%len(ids)])
				ids[index%len(ids)] = c.storeWrite()
				var dead []party
				for group := range placement.StripeCount {
					c.logRepair(c.createRepair(ids[index%len(ids)], c.getNode(group, spareMember)))
					dead = append(dead, c.getNode(group, []int{0, 5, spareMember}[index%3]))
					c.killNode(dead[group])
				}
				c.openLog(testClient)
				for _, node := range dead {
					c.startReplacement(node)
				}
				checkReport(t, c.runSteps(stepDuration), statuses{})
			}
			checkIsCurrent(t, c.settleAudit())
			var saved progress
			_, err := loadProgress(c.continuous.database, &saved)
			require.NoError(t, err)
			return []int{
				c.countKeys(prefixWrite), c.countKeys(prefixAwaited), c.countCollectedFiles(),
				len(saved.Chains),
				len(saved.History.Gaps), len(saved.History.Incarnations),
				len(saved.History.Groups[0].Epochs),
				len(slices.Collect(splitFacts(saved.CarriedFacts))),
			}
		}
		require.Equal(t, measureState(12), measureState(12))
	})
}

func TestLostTail(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "nodes of two sites and of one rack", func(t *testing.T, c *collector) {
		c.runSteps(stepDuration)
		id, dead := c.storeWrite(), []party{c.getNode(0, 1), c.getNode(4, 1), c.getNode(1, spareMember)}
		c.logRepair(c.createRepair(id, c.getNode(0, spareMember)))
		c.logRepair(c.createRepair(id, c.getNode(1, spareMember)))
		for _, node := range dead {
			c.killNode(node)
		}
		report := c.settleAudit()
		checkReport(t, report, reconstructed)
		checkIsCurrent(t, report)
		require.Len(t, report.Gaps, len(dead))
		require.True(t, report.Gaps[0].IsOverdue)
		for _, node := range dead {
			c.startReplacement(node)
		}
		report = c.settleAudit()
		checkReport(t, report, reconstructed)
		require.Len(t, report.Gaps, len(dead))
		require.False(t, report.Gaps[0].IsOverdue)
		require.EqualValues(t, 1, report.History.UnsentCount)
		require.Zero(t, c.countKeys(prefixAwaited))
	})
	runWithCollector(t, "a leak between two sites that only its witness logged", func(t *testing.T, c *collector) {
		id, sender, receiver := c.storeWrite(), c.getNode(1, 1), c.getNode(2, 1)
		c.runSteps(stepDuration)
		leak := c.createItem(id, 1, 1, receiver)
		leak.Purpose, leak.IsSent, leak.Peer = msglog.PurposeReturn, true, receiver.getSubject().getPeer()
		request := &msglog.WitnessRequest{Sends: []msglog.Material{leak.Material}}
		require.NoError(t, c.writers[c.getNode(1, 2)].AppendWitnessedSends(sender.getPeer(), request))
		c.killNode(sender)
		c.killNode(receiver)
		checkReport(t, c.settleAudit(), statuses{ClaimOneSlotPerNode: StatusViolated, ClaimOneStripe: StatusViolated})
	})
	runWithCollector(t, "members of one group in different epochs", func(t *testing.T, c *collector) {
		for member := range 3 {
			c.runSteps(stepDuration)
			c.killNode(c.getNode(1, member))
		}
		checkReport(t, c.settleAudit(), reconstructed)
		for member := range 3 {
			c.startReplacement(c.getNode(1, member))
		}
		checkReport(t, c.settleAudit(), reconstructed)
	})
	for name, memberCount := range map[string]int{"two members of one epoch": 2, "a whole site": placement.GroupSize} {
		runWithCollector(t, name, func(t *testing.T, c *collector) {
			c.runSteps(stepDuration)
			for member := range memberCount {
				c.destroyDisk(c.getNode(1, member))
			}
			c.runSteps(stepDuration)
			for member := range memberCount {
				c.incarnations[c.getNode(1, member).Node]++
				c.openLog(c.getNode(1, member))
			}
			for range retainedEpochCount + 1 {
				c.startEpoch(1)
			}
			report := c.runSteps(8 * stepDuration)
			checkReport(t, report, statuses{ClaimSecrecy: StatusReconstructed, ClaimOneSlotPerNode: StatusGap})
			require.True(t, report.hasLaterProof())
			require.Len(t, c.writers, c.countCollectedFiles())
		})
	}
	runWithCollector(t, "an epoch that only lost logs name", func(t *testing.T, c *collector) {
		c.promiseEpoch(1, placement.AllMembers)
		c.runSteps(stepDuration)
		for member := range placement.MinActiveMemberCount {
			c.destroyDisk(c.getNode(1, member))
		}
		c.runSteps(stepDuration)
		for member := range placement.MinActiveMemberCount {
			c.incarnations[c.getNode(1, member).Node]++
			c.openLog(c.getNode(1, member))
		}
		c.startEpoch(1)
		checkReport(t, c.settleAudit(), statuses{ClaimSecrecy: StatusReconstructed, ClaimOneSlotPerNode: StatusGap})
	})
	runWithCollector(t, "a node cannot excuse its own log", func(t *testing.T, c *collector) {
		node := c.getNode(1, 1)
		heldAt := c.runSteps(stepDuration).Until
		c.destroyDisk(node)
		require.Equal(t, heldAt, c.settleAudit().Until)
		c.openLog(node)
		c.startEpoch(1)
		checkReport(t, c.settleAudit(), statuses{ClaimLogIntegrity: StatusViolated})
		c.declareLoss(node)
		checkReport(t, c.runRounds(), reconstructed)
	})
	runWithCollector(t, "a leak in a tail that arrives late", func(t *testing.T, c *collector) {
		id, isolated := c.storeWrite(), c.getNode(1, spareMember)
		c.runSteps(stepDuration)
		c.isDelayed[isolated.getSubject()] = true
		c.logCommit(c.createRepair(id, isolated)[0], placement.AllMembers)
		c.promiseEpoch(1, placement.AllMembers.Remove(spareMember))
		c.installEpoch(1, placement.AllMembers.Remove(spareMember))
		checkReport(t, c.settleAudit(), reconstructed)
		clear(c.isDelayed)
		checkReport(t, c.settleAudit(), statuses{ClaimMatching: StatusViolated})
	})
	for name, isDeclaredLate := range map[string]bool{"a finding outlasts its gaps": false, "a late declaration": true} {
		runWithCollector(t, name, func(t *testing.T, c *collector) {
			c.continuous.maxGapCount = 0
			c.runSteps(stepDuration)
			c.destroyDisk(testClient)
			if isDeclaredLate {
				c.runSteps(2 * testMargin)
			}
			node := c.getNode(1, 9)
			c.logReceipt(c.createItem(generateID(), 0, 0, c.getNode(0, 0)))
			c.killNode(node)
			c.runSteps(stepDuration)
			c.startReplacement(node)
			c.settleAudit()
			c.declareLoss(testClient)
			report := c.runSteps(3 * stepDuration)
			checkReport(t, report, statuses{ClaimSecrecy: StatusGap})
			require.Empty(t, report.Gaps)
		})
	}
	for name, test := range map[string]struct {
		// The node dies nodeDelay before the gateway.
		nodeDelay time.Duration
		expected  statuses
	}{
		"a gateway, long after a node that is not replaced": {4 * stepDuration, reconstructed},
		"a gateway together with a node":                    {0, statuses{ClaimSecrecy: StatusGap}},
	} {
		runWithCollector(t, name, func(t *testing.T, c *collector) {
			c.runSteps(stepDuration)
			c.killNode(c.getNode(1, 9))
			c.runSteps(test.nodeDelay)
			c.storeWrite()
			c.destroyDisk(testClient)
			c.openLog(testClient)
			report := c.settleAudit()
			checkReport(t, report, test.expected)
			checkIsCurrent(t, report)
			require.EqualValues(t, itemCount, report.History.UnsentCount)
		})
	}
}

// testdata/format1.zip has the state and the remaining logs of a pruning audit by the first release.
func TestStateOfFormat1IsImported(t *testing.T) {
	t.Parallel()
	archive, err := zip.OpenReader(filepath.Join("testdata", "format1.zip"))
	require.NoError(t, err)
	defer archive.Close()
	f, directory := newFixture(t), t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	f.options.Authorities, err = identity.LoadAuthorities(filepath.Join(directory, "ca.pem"))
	require.NoError(t, err)
	f.options.StateDirectory, f.options.LogDirectories =
		filepath.Join(directory, "state"), []string{filepath.Join(directory, "logs")}
	f.options.IsClusterStopped = true
	expected := HistoryCounts{WriteCount: 2, ItemCount: 56, ContributionCount: 6, RepairCount: 2, EpochCount: 6}
	for _, f.options.IsPreview = range []bool{true, false, false} {
		report := f.runAudit()
		checkReport(t, report, proved)
		require.Equal(t, expected, report.History)
	}
	require.NoFileExists(t, filepath.Join(f.options.StateDirectory, format1StateFile))
	f.options.LogDirectories = append(f.options.LogDirectories, filepath.Join(directory, "leak"))
	checkReport(t, f.runAudit(), statuses{ClaimOneSlotPerNode: StatusViolated})
}
