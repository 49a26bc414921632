package audit

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type collectorFault func(s *collectorSet, faulty *partitionedCollector)

// wipeMember gives member an empty disk. The senders have deleted their sealed segments.
func (s *collectorSet) wipeMember(member *partitionedCollector) {
	require.NoError(s.t, member.continuous.Close())
	member.logDirectory, member.stateDirectory, member.report = s.t.TempDir(), s.t.TempDir(), nil
	var err error
	member.continuous, err = OpenContinuous(member.stateDirectory)
	require.NoError(s.t, err)
	clear(member.shippedSizes)
	s.deleteSealedSegments(s.members[0])
}

// deleteSealedSegments has the senders delete the sealed segments that member has.
func (s *collectorSet) deleteSealedSegments(member *partitionedCollector) {
	for _, file := range s.copySegments(member.logDirectory, member.shippedSizes) {
		require.NoError(s.t, os.Remove(file))
	}
}

// withholdSegments has the senders delete sealed segments while member is down.
func (s *collectorSet) withholdSegments(member *partitionedCollector) {
	member.isDown = true
	s.runSteps(settlingDuration)
	s.deleteSealedSegments(s.members[0])
	member.isDown = false
}

const settlingDuration = 2*testMargin + 3*stepDuration

func TestPartitionIsProvedByItsCollectorWithCompleteLogs(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]collectorFault{
		"two members of a group die during its outage": func(s *collectorSet, faulty *partitionedCollector) {
			faulty.isDown = true
			for member := range 2 {
				s.runSteps(settlingDuration)
				dead := s.getNode(2, 8+member)
				s.killNode(dead)
				s.runSteps(stepDuration)
				s.startReplacement(dead)
			}
			faulty.isDown = false
		},
		"full senders delete segments during its outage": (*collectorSet).withholdSegments,
		"empty data directory":                           (*collectorSet).wipeMember,
	} {
		runWithCollector(t, name, func(t *testing.T, c *collector) {
			s, id := c.startPartitions("1/2", "2/2", "2/2"), c.storeWriteWithID(generateCellID(0x80))
			complete, faulty := s.members[1], s.members[2]
			s.runSteps(4 * stepDuration)
			injectFault(s, faulty)
			c.logRepair(c.createRepair(id, c.getNode(1, spareMember)))
			report := s.runSteps(settlingDuration)
			require.False(t, faulty.report.IsProved, faulty.report.FormatText())
			checkReport(t, report, statuses{})
			require.LessOrEqual(t, time.Since(report.Until), 2*stepDuration)

			complete.isDown = true
			stoppedAt := time.Now()
			for range settlingDuration / stepDuration {
				report = s.runSteps(stepDuration)
				require.False(t, report.IsProved && report.Until.After(stoppedAt), report.FormatText())
			}
			require.False(t, report.IsProved, report.FormatText())
		})
	}
	runWithCollector(t, "its only collector is wiped", func(t *testing.T, c *collector) {
		s := c.startPartitions("1/2", "2/2")
		s.runSteps(4 * stepDuration)
		s.wipeMember(s.members[1])
		wipedAt := time.Now()
		for range settlingDuration / stepDuration {
			report := s.runSteps(stepDuration)
			require.False(t, report.IsProved && report.Until.After(wipedAt), report.FormatText())
		}
	})
	runWithCollector(t, "a leak that only one of them has read", func(t *testing.T, c *collector) {
		s, id := c.startPartitions("1/2", "2/2", "2/2"), c.storeWriteWithID(generateCellID(0x80))
		s.runSteps(3 * stepDuration)
		c.logSend(c.createItem(id, 1, 0, c.getNode(1, 1)))
		c.advanceClock()
		informed := s.members[2]
		s.copySegments(informed.logDirectory, informed.shippedSizes)
		c.isDelayed[testClient] = true
		checkReport(t, s.runSteps(settlingDuration), statuses{ClaimOneSlotPerNode: StatusViolated})
		require.Equal(t, StatusProved, s.members[1].report.GetClaim(ClaimOneSlotPerNode).Status)
	})
}

func TestStateGivesUpNoWriteToACollectorWithoutItsHistory(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]collectorFault{
		"empty data directory":                           (*collectorSet).wipeMember,
		"full senders delete segments during its outage": (*collectorSet).withholdSegments,
	} {
		runWithCollector(t, name, func(t *testing.T, c *collector) {
			s := c.startPartitions("1/1", "1/1")
			first, second := s.members[0], s.members[1]
			c.storeWriteWithID(generateCellID(0xff))
			s.runSteps(4 * stepDuration)
			injectFault(s, second)
			first.partition, second.partition = parsePartition(t, "1/2"), parsePartition(t, "2/2")
			report := s.runSteps(settlingDuration)
			require.EqualValues(t, 1, report.History.WriteCount, "the only record of the write is deleted")
			checkReport(t, report, proved)
		})
	}
}
