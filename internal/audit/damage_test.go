package audit

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/placement"
)

// testHelper sends the first contribution of [fixture.createRepair] in group 1.
var testHelper = placement.NodeID{Group: 1, Member: 1}

// checkDamagedLog audits the logs of an honest cluster, of which that of owner is damaged.
func (c *collector) checkDamagedLog(owner party) {
	withState := c.options
	withState.StateDirectory, withState.IsPreview = c.t.TempDir(), true
	for _, options := range []Options{c.options, withState} {
		report, err := Run(c.t.Context(), options)
		require.NoError(c.t, err)
		checkReport(c.t, report, statuses{ClaimLogIntegrity: StatusViolated, ClaimMatching: StatusGap})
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
	}{
		"a bit of a node":    {getNodeParty(testHelper, 1), flipBit},
		"the tail of a node": {getNodeParty(testHelper, 1), clearTail},
		"a bit of a client":  {testClient, flipBit},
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
				c.checkDamagedLog(test.owner)
			})
		}
	}
	runWithCollector(t, "a receipt from an intact log is still a violation", func(t *testing.T, c *collector) {
		c.logReceipt(c.createRepair(c.storeWrite(), c.getNode(1, spareMember))[1])
		c.editLastFile(getNodeParty(testHelper, 1), func(content []byte) []byte { return flipBit(content, len(content)-1) })
		c.closeLogs()
		c.options.LogDirectories = []string{c.directory}
		checkReport(t, c.runAudit(), statuses{ClaimLogIntegrity: StatusViolated, ClaimMatching: StatusViolated})
	})
}
