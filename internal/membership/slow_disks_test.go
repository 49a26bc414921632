package membership

import (
	"fmt"
	"testing"
	"time"

	"sharevault/internal/placement"
)

func (s *simulator) setSlowSaveDuration(members placement.MemberSet, duration time.Duration) {
	for member := range members.All() {
		s.nodes[member].slowSaveDuration = duration
	}
}

// With 4 or more slow disks, every active epoch needs one of them.
func TestGroupWithSlowDisksInstallsAnEpoch(t *testing.T) {
	for _, slowCount := range []int{4, 7, placement.GroupSize} {
		for _, duration := range []time.Duration{600 * time.Millisecond, 750 * time.Millisecond, 1200 * time.Millisecond, 3 * time.Second} {
			t.Run(fmt.Sprintf("%d disks with %v", slowCount, duration), func(t *testing.T) {
				t.Parallel()
				var longest time.Duration
				for seed := range max(*seedCount/8, 1) {
					s := newStartedSimulator(t, seed)
					var slow placement.MemberSet
					for slow.Count() < slowCount {
						slow = slow.Add(s.drawMember())
					}
					s.setSlowSaveDuration(slow, duration)
					s.startMember(s.drawMember())
					longest = max(longest, s.waitForViews(20*duration, placement.AllMembers))
					s.requireNoNewEpoch(maxBackoff + time.Second)
				}
				t.Logf("maximum %v", longest)
			})
		}
	}
}

func TestStalledDiskAmongSlowDisksIsExcluded(t *testing.T) {
	t.Parallel()
	s := newStartedSimulator(t, 0)
	s.setSlowSaveDuration(placement.AllMembers, 750*time.Millisecond)
	s.nodes[0].diskBusyAt = s.now + time.Hour
	s.startMember(9)
	s.waitForViews(15*time.Second, placement.AllMembers.Remove(0))
	s.requireNoNewEpoch(time.Minute)
}

func TestSlowDisksOfThreeMembersRaiseNoSaveTimeout(t *testing.T) {
	t.Parallel()
	const slow placement.MemberSet = 0b111
	s := newStartedSimulator(t, 0)
	s.setSlowSaveDuration(slow, 3*time.Second)
	for range 4 {
		s.startMember(9)
		s.waitForViews(3*time.Second, placement.AllMembers&^slow)
		s.runFor(10 * time.Second)
	}
}

func TestSaveTimeoutDecaysAfterDisksRecover(t *testing.T) {
	t.Parallel()
	s := newStartedSimulator(t, 0)
	s.setSlowSaveDuration(placement.AllMembers, 3*time.Second)
	s.startMember(9)
	s.waitForViews(time.Minute, placement.AllMembers)
	s.setSlowSaveDuration(placement.AllMembers, 0)
	s.requireNoNewEpoch(3 * time.Minute)
	s.nodes[0].diskBusyAt = s.now + time.Hour
	s.startMember(9)
	s.waitForViews(2*time.Second, placement.AllMembers.Remove(0))
}

func TestRandomFaultsWithSlowDisks(t *testing.T) {
	for seed := range max(*seedCount/4, 1) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulator(t, seed)
			duration := 300*time.Millisecond + s.drawDuration(time.Second)
			s.setSlowSaveDuration(placement.AllMembers, duration)
			s.runRandomFaults()
			s.lossRate, s.replayRate = min(s.lossRate, 0.02), 0
			s.partitionMembers()
			s.runFor(8 * time.Second) // exceeds the delay of restarts and replays
			s.waitForViews(maxBackoff+20*duration, placement.AllMembers)
			s.requireNoNewEpoch(10 * time.Second)
		})
	}
}
