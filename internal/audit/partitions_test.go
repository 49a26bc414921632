package audit

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/core/writerange"
)

// partitionedCollector is one of several that audit the logs of a [collector].
type partitionedCollector struct {
	continuous                   *Continuous
	logDirectory, stateDirectory string
	partition                    writerange.Partition
	report                       *Report
	isDown                       bool
	// shippedSizes is described at [collector].
	shippedSizes map[string]int
}

type collectorSet struct {
	*collector
	members []*partitionedCollector
}

func parsePartition(t testing.TB, text string) writerange.Partition {
	partition, err := writerange.ParsePartition(text)
	require.NoError(t, err)
	return partition
}

func (c *collector) startPartitions(partitions ...string) *collectorSet {
	s := &collectorSet{collector: c}
	for _, text := range partitions {
		member := &partitionedCollector{
			logDirectory: c.t.TempDir(), stateDirectory: c.t.TempDir(), partition: parsePartition(c.t, text),
			shippedSizes: map[string]int{},
		}
		var err error
		member.continuous, err = OpenContinuous(member.stateDirectory)
		require.NoError(c.t, err)
		c.t.Cleanup(func() { require.NoError(c.t, member.continuous.Close()) })
		s.members = append(s.members, member)
	}
	return s
}

func (s *collectorSet) runRound(member *partitionedCollector) (err error) {
	options := s.options
	options.LogDirectories, options.Partition = []string{member.logDirectory}, member.partition
	options.Peers = map[string]*PartitionReport{}
	for index, peer := range s.members {
		var received *PartitionReport
		if !peer.isDown && peer.report != nil {
			encoding, err := json.Marshal(peer.report.Own)
			require.NoError(s.t, err)
			require.NoError(s.t, json.Unmarshal(encoding, &received))
		}
		if peer != member {
			options.Peers[fmt.Sprint("peer-", index)] = received
		}
	}
	for hasBacklog := true; hasBacklog && err == nil; hasBacklog = err == nil && member.report.HasBacklog {
		member.report, err = member.continuous.RunRound(s.t.Context(), options)
	}
	return err
}

// runSteps returns the report of the first member after duration. The senders keep their segments.
func (s *collectorSet) runSteps(duration time.Duration) *Report {
	for range duration / stepDuration {
		s.advanceClock()
		for _, member := range s.members {
			if !member.isDown {
				s.copySegments(member.logDirectory, member.shippedSizes)
				require.NoError(s.t, s.runRound(member))
			}
		}
	}
	return s.members[0].report
}

// generateCellID returns a write ID with firstByte.
func generateCellID(firstByte byte) sharing.WriteID {
	id := generateID()
	id[0] = firstByte
	return id
}

func TestPartitionsGiveOneVerdict(t *testing.T) {
	t.Parallel()
	runWithCollector(t, "proved only while each partition has a collector", func(t *testing.T, c *collector) {
		s := c.startPartitions("1/2", "2/2", "2/2")
		for _, firstByte := range []byte{0x7f, 0x80, 0xff} {
			c.logRepair(c.createRepair(c.storeWriteWithID(generateCellID(firstByte)), c.getNode(1, spareMember)))
		}
		require.ErrorIs(t, s.runSteps(stepDuration).GetFailure(), ErrUncovered)
		checkReport(t, s.runSteps(2*stepDuration), proved)
		require.EqualValues(t, 1, s.members[0].report.History.WriteCount)
		require.EqualValues(t, 2, s.members[1].report.History.RepairCount)

		s.members[1].isDown = true
		report := s.runSteps(testMargin + stepDuration)
		checkReport(t, report, proved)
		require.LessOrEqual(t, time.Since(report.Until), 2*stepDuration)

		s.members[2].isDown = true
		stoppedAt := time.Now()
		report = s.runSteps(testMargin + stepDuration)
		require.False(t, report.IsProved || report.Until.After(stoppedAt), report.FormatText())
		require.Equal(t, []writerange.Partition{s.members[1].partition}, report.UncoveredPartitions)
		options := c.options
		options.LogDirectories, options.StateDirectory = []string{s.members[0].logDirectory}, s.members[0].stateDirectory
		preview, err := Run(t.Context(), options)
		require.NoError(t, err)
		require.ErrorIs(t, preview.GetFailure(), ErrUncovered)
		require.Contains(t, preview.FormatText(), "NOT PROVED")

		s.members[1].isDown = false
		report = s.runSteps(2 * stepDuration)
		checkReport(t, report, proved)
		require.True(t, report.Until.After(stoppedAt))
	})
	runWithCollector(t, "a leak in another partition", func(t *testing.T, c *collector) {
		s, id := c.startPartitions("1/2", "2/2"), c.storeWriteWithID(generateCellID(0x80))
		checkReport(t, s.runSteps(3*stepDuration), proved)
		leakedAt := time.Now()
		c.logPayloads(c.createItem(id, 1, 0, c.getNode(1, 1)))
		report := s.runSteps(stepDuration)
		require.False(t, report.IsProved && report.Until.After(leakedAt), report.FormatText())
		report = s.runSteps(stepDuration)
		checkReport(t, report, statuses{ClaimOneSlotPerNode: StatusViolated})
		require.Contains(t, report.FormatText(), "(collector peer-1)")
		require.Equal(t, StatusProved, report.Own.Claims[1].Status, "a collector passes on only its own findings")
	})
	runWithCollector(t, "a stray delta and its new item in two partitions", func(t *testing.T, c *collector) {
		s, id := c.startPartitions("1/2", "2/2"), c.storeWriteWithID(generateCellID(0))
		former := c.getNode(1, spareMember)
		c.logPayloads(c.createItem(id, 1, 3, former))
		s.runSteps(stepDuration)
		c.killNode(former)
		spare, deltas, nextID := c.startReplacement(former), c.createRefresh(id), generateCellID(0x80)
		deltas[placement.SlotsPerStripe+3].receiver = spare
		for _, delta := range deltas {
			delta.WriteID = nextID
			c.logPayloads(delta)
		}
		c.logRepair(c.createRepair(id, spare))
		checkReport(t, s.runSteps(2*testMargin+2*stepDuration), statuses{})
		require.Len(t, s.members[0].report.Own.Suspects, 1)
		c.logPayloads(c.createItem(nextID, 1, 3, spare))
		checkReport(t, s.runSteps(2*stepDuration), statuses{ClaimOneSlotPerNode: StatusViolated})
		require.Equal(t, 1, s.runSteps(stepDuration).GetClaim(ClaimOneSlotPerNode).FindingCount)
	})
	runWithCollector(t, "a state gives up only writes that another collector has", func(t *testing.T, c *collector) {
		s := c.startPartitions("1/1", "1/1")
		c.storeWriteWithID(generateCellID(0))
		c.logReceipt(c.createItem(c.storeWriteWithID(generateCellID(0xff)), 1, 0, c.getNode(1, spareMember)))
		s.runSteps(stepDuration)
		first, second := s.members[0], s.members[1]
		countKeys := func(prefix keyPrefix) int {
			return (&collector{fixture: c.fixture, continuous: first.continuous}).countKeys(prefix)
		}
		first.partition, second.isDown = parsePartition(t, "1/2"), true
		s.runSteps(stepDuration)
		require.Equal(t, []int{2, 1}, []int{countKeys(prefixWrite), countKeys(prefixAwaited)})

		second.partition, second.isDown = parsePartition(t, "2/2"), false
		// The unmatched receipt delays the proof of the second collector, and with it the transfer.
		require.EqualValues(t, 1, s.runSteps(2*testMargin+2*stepDuration).History.WriteCount)
		require.Equal(t, []int{1, 0}, []int{countKeys(prefixWrite), countKeys(prefixAwaited)})
		checkReport(t, s.runSteps(2*testMargin+2*stepDuration), statuses{ClaimMatching: StatusGap})

		first.partition = writerange.Partition{}
		require.ErrorContains(t, s.runRound(first), "only the partition 1/2")
		require.ErrorContains(t, first.continuous.CheckPartition(first.partition), "only the partition 1/2")
		require.NoError(t, first.continuous.CheckPartition(parsePartition(t, "2/4")))
	})
}
