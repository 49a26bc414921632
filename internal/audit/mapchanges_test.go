package audit

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// addGroup starts the nodes of a new group in site 1, and adds it to a copy of the map.
func (c *collector) addGroup() (nodes []party) {
	next, group := *c.options.Map, placement.GroupID(len(c.options.Map.Groups))
	next.Groups = append(slices.Clone(next.Groups), placement.Group{Site: 1})
	c.options.Map = &next
	for member := range placement.AllMembers.All() {
		node := getNodeParty(placement.NodeID{Group: group, Member: member}, 1)
		c.incarnations[node.Node], nodes = 1, append(nodes, node)
		c.openLog(node)
	}
	c.startEpoch(group)
	return nodes
}

func TestAddedGroup(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "makes an audit refuse the earlier map", func(t *testing.T, c *collector) {
		options := c.options
		c.logPayloads(c.createItem(c.storeWrite(), 1, 0, c.addGroup()[0]))
		checkReport(t, c.runSteps(stepDuration), proved)
		_, err := Run(t.Context(), options)
		require.ErrorContains(t, err, "pass the latest map")
		options.Until = time.Now()
		_, err = Extract(t.Context(), options, 1, filepath.Join(t.TempDir(), "extract"))
		require.ErrorContains(t, err, "pass the latest map")
		c.options.Map = options.Map
		_, err = c.previewState()
		require.ErrorContains(t, err, "pass the latest map")
	})
	runWithCollector(t, "holds the proof until its first logs arrive", func(t *testing.T, c *collector) {
		heldAt := c.runSteps(stepDuration).Until
		for _, node := range c.addGroup() {
			c.isDelayed[node.getSubject()] = true
		}
		report := c.runSteps(testMargin)
		checkReport(t, report, proved)
		require.Equal(t, heldAt, report.Until)
		clear(c.isDelayed)
		report = c.runSteps(stepDuration)
		checkReport(t, report, proved)
		checkIsCurrent(t, report)
	})
}

func TestGapOfARemovedGroupEnds(t *testing.T) {
	t.Parallel()
	for name, isDeclared := range map[string]bool{"with statements": true, "without statements": false} {
		runWithCollector(t, name, func(t *testing.T, c *collector) {
			id := c.storeWrite()
			c.logRepair(c.createRepair(id, c.getNode(3, spareMember)))
			c.runSteps(stepDuration)
			c.advanceClock()
			for member := range placement.GroupSize {
				if c.destroyDisk(c.getNode(3, member)); isDeclared {
					c.declareLoss(c.getNode(3, member))
				}
			}
			c.runSteps(stepDuration)
			c.options.Map.Groups[3].State = placement.GroupRemoved
			report := c.settleAudit()
			checkReport(t, report, statuses{ClaimSecrecy: StatusReconstructed, ClaimOneSlotPerNode: StatusGap})
			require.True(t, report.hasLaterProof(), report.FormatText())

			c.logSend(c.createItem(id, 3, 1, c.getNode(3, 0)))
			checkReport(t, c.settleAudit(), statuses{ClaimOneSlotPerNode: StatusViolated})
		})
	}
}

func TestGapOfANodeWithoutALogStartsAtTheAdditionOfItsGroup(t *testing.T) {
	t.Parallel()
	for name, isSimultaneous := range map[string]bool{"an earlier loss of a client": false, "a simultaneous one": true} {
		runWithCollector(t, name, func(t *testing.T, c *collector) {
			expected := statuses{ClaimSecrecy: StatusGap}
			c.runSteps(stepDuration)
			c.storeWrite()
			if c.destroyDisk(testClient); !isSimultaneous {
				checkReport(t, c.settleAudit(), reconstructed)
				expected = reconstructed
			}
			absent := c.addGroup()[3]
			c.killNode(absent)
			c.declareLoss(absent)
			checkReport(t, c.settleAudit(), expected)
		})
	}
}

func TestAdditionOfAGroupIsNotDatedAfterTheEndOfTheLogs(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "after an audit of a stopped cluster", func(t *testing.T, c *collector) {
		restartedAt := c.restartWithoutShipping()
		c.runWithDeadline()
		absent := c.addGroup()[3]
		c.killNode(absent)
		c.declareLoss(absent)
		clear(c.isDelayed)
		gaps := c.runSteps(stepDuration).Gaps
		require.NotEmpty(t, gaps)
		require.LessOrEqual(t, gaps[0].From, restartedAt)
	})
}
