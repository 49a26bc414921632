package audit

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// testHelper sends the first contribution of [fixture.createRepair] in group 1.
var testHelper = placement.NodeID{Group: 1, Member: 1}

// checkDamagedLog audits the logs of an honest cluster, of which that of owner is damaged.
func (c *collector) checkDamagedLog(owner party, expected Status) {
	withState := c.options
	withState.StateDirectory, withState.IsPreview = c.t.TempDir(), true
	for _, options := range []Options{c.options, withState} {
		report, err := Run(c.t.Context(), options)
		require.NoError(c.t, err)
		checkReport(c.t, report, statuses{ClaimLogIntegrity: expected, ClaimMatching: StatusGap})
	}
	statement := c.declareLog(owner, true)
	checkReport(c.t, c.runAudit(), reconstructed)
	require.NoError(c.t, os.Remove(statement))
}

func TestDamageOfASendersLogViolatesOnlyLogIntegrity(t *testing.T) {
	t.Parallel()
	const offsetCount = 4
	flipBit := func(content []byte, offset int) []byte {
		content[offset] ^= 0x10
		return content
	}
	clearTail := func(content []byte, offset int) []byte {
		clear(content[offset:])
		return content
	}
	for name, test := range map[string]struct {
		owner         party
		damageContent func(content []byte, offset int) []byte
		expected      Status
	}{
		"a bit of a node":    {getNodeParty(testHelper, 1), flipBit, StatusViolated},
		"the tail of a node": {getNodeParty(testHelper, 1), clearTail, StatusGap},
		"a bit of a client":  {testClient, flipBit, StatusViolated},
	} {
		for step := range offsetCount {
			runWithCollector(t, fmt.Sprintf("%s, offset %d", name, step), func(t *testing.T, c *collector) {
				c.logRepair(c.createRepair(c.storeWrite(), c.getNode(1, spareMember)))
				c.advanceClock()
				c.logRepair(c.createRepair(c.storeWrite(), c.getNode(1, spareMember)))
				c.closeLogs()
				time.Sleep(time.Second)
				c.options.LogDirectories = []string{c.directory}
				file := c.listFiles(test.owner)[0]
				content, err := os.ReadFile(file)
				require.NoError(t, err)
				// The first half has the header, whose damage leaves the owner unknown.
				offset := len(content) * (offsetCount + step) / (2 * offsetCount)
				require.NoError(t, os.WriteFile(file, test.damageContent(slices.Clone(content), offset), 0o600))
				c.checkDamagedLog(test.owner, test.expected)
			})
		}
	}
	runWithCollector(t, "a receipt from an intact log is still a violation", func(t *testing.T, c *collector) {
		c.logReceipt(c.createRepair(c.storeWrite(), c.getNode(1, spareMember))[1])
		c.editLastFile(getNodeParty(testHelper, 1), func(content []byte) []byte { return flipBit(content, len(content)-1) })
		c.closeLogs()
		c.options.LogDirectories = []string{c.directory}
		// No checkpoint follows the last byte.
		checkReport(t, c.runAudit(), statuses{ClaimLogIntegrity: StatusGap, ClaimMatching: StatusViolated})
	})
}

func TestOutageIsAGapAndNoViolation(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "peers hold checkpoints that were not shipped", func(t *testing.T, c *collector) {
		c.runSteps(stepDuration)
		for member := range placement.MinActiveMemberCount {
			c.isDelayed[c.getNode(1, member).getSubject()] = true
		}
		c.advanceClock()
		c.replicateLastCheckpoint(c.getNode(1, 0))
		c.runSteps(testMargin)
		report, err := c.previewState()
		require.NoError(t, err)
		checkReport(t, report, statuses{ClaimLogIntegrity: StatusGap, ClaimSecrecy: StatusGap})
		clear(c.isDelayed)
		checkReport(t, c.runSteps(stepDuration), proved)
	})
}

func TestClientLogWithoutItsHeaderOrEndIsAGapInMatching(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		keptPercent int
		expected    statuses
	}{
		"header": {1, statuses{ClaimMatching: StatusGap, ClaimLogIntegrity: StatusViolated}},
		"end":    {66, statuses{ClaimMatching: StatusGap}},
	} {
		runWithCollector(t, name, func(t *testing.T, c *collector) {
			c.storeWrite()
			c.advanceClock()
			c.storeWrite()
			c.closeLogs()
			c.options.LogDirectories = []string{c.directory}
			checkReport(t, c.runAudit(), proved)
			c.editLastFile(testClient, func(content []byte) []byte { return content[:len(content)*test.keptPercent/100] })
			checkReport(t, c.runAudit(), test.expected)
		})
	}
}
