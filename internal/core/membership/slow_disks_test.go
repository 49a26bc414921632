package membership

import (
	"fmt"
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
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

// diskMix is the number of members with each fault. The other members have fast disks.
type diskMix struct{ slowCount, stalledCount, deadCount int }

// injectDiskMix assigns the faults of mix to random members, and returns those that can save, in random order.
func (s *simulator) injectDiskMix(mix diskMix, slowDuration time.Duration) (saving []placement.MemberIndex) {
	for position, index := range s.random.Perm(placement.GroupSize) {
		switch member := placement.MemberIndex(index); {
		case position < mix.deadCount:
			s.crashMember(member, true)
		case position < mix.deadCount+mix.stalledCount:
			s.nodes[member].diskBusyAt = s.now + time.Hour
		default:
			if len(saving) < mix.slowCount {
				s.nodes[member].slowSaveDuration = slowDuration
			}
			saving = append(saving, member)
		}
	}
	return saving
}

// hasActiveView reports whether all members of an active epoch have published it.
func (s *simulator) hasActiveView() bool {
	for member := range s.nodes {
		if view := s.nodes[member].view; view != nil && view.IsActive() && s.hasView(view.Members) {
			return true
		}
	}
	return false
}

// measureAvailability returns the fraction of samples in the next minute that find an active view.
func (s *simulator) measureAvailability() float64 {
	const sampleCount = 120
	activeCount := 0
	for range sampleCount {
		s.runFor(time.Minute / sampleCount)
		if s.hasActiveView() {
			activeCount++
		}
	}
	if s.checker.violation != nil {
		s.t.Fatal(s.checker.violation)
	}
	return float64(activeCount) / sampleCount
}

// mixSaveDuration exceeds what a list of fast disks tolerates.
const mixSaveDuration = 1200 * time.Millisecond

// measureDiskMix returns the availability of a group with mix after the restart of a member that can save.
func measureDiskMix(t *testing.T, mix diskMix) float64 {
	t.Helper()
	s := newStartedSimulator(t, 1)
	saving := s.injectDiskMix(mix, mixSaveDuration)
	s.startMember(saving[s.random.IntN(len(saving))])
	s.runFor(20 * mixSaveDuration)
	return s.measureAvailability()
}

func TestEveryDiskMixWithSevenSavingMembersKeepsAnEpoch(t *testing.T) {
	const maxFailedCount = placement.GroupSize - placement.MinActiveMemberCount
	for deadCount := range maxFailedCount + 1 {
		for stalledCount := range maxFailedCount - deadCount + 1 {
			for slowCount := range placement.GroupSize - deadCount - stalledCount + 1 {
				mix := diskMix{slowCount, stalledCount, deadCount}
				t.Run(fmt.Sprintf("%+v", mix), func(t *testing.T) {
					t.Parallel()
					if availability := measureDiskMix(t, mix); availability < 1 {
						t.Errorf("availability %.2f, expected 1", availability)
					}
				})
			}
		}
	}
}

func TestSlowDisksStayExcludedUntilTheyRecover(t *testing.T) {
	t.Parallel()
	const slow placement.MemberSet = 0b10101
	s := newStartedSimulator(t, 1)
	s.setSlowSaveDuration(slow, mixSaveDuration)
	s.startMember(9)
	s.waitForViews(2*time.Second, placement.AllMembers&^slow)
	view := s.nodes[9].view
	if s.runUntil(5*time.Minute, func() bool { return s.nodes[9].view != view }) {
		t.Fatalf("the epoch of the 7 fast disks ended at %v", s.now)
	}
	s.setSlowSaveDuration(slow, 0)
	s.waitForViews(2*mixSaveDuration+time.Second, placement.AllMembers)
}

func TestFailedLinksAmongSlowDisksKeepAnEpoch(t *testing.T) {
	t.Parallel()
	s := newStartedSimulator(t, 0)
	s.setSlowSaveDuration(0b111000, mixSaveDuration)
	// Member 8 and members 0 and 1 do not hear each other. All members except 8 form a clique.
	s.blocked[0], s.blocked[1], s.blocked[8] = 1<<8, 1<<8, 0b11
	s.startMember(9)
	s.runFor(20 * mixSaveDuration)
	if availability := s.measureAvailability(); availability < 1 {
		t.Errorf("availability %.2f with 9 connected members that can save, expected 1", availability)
	}
}

func TestSavesOfAnyDurationLeadToAnEpoch(t *testing.T) {
	for _, saveDuration := range []time.Duration{31 * time.Second, 2 * time.Minute} {
		t.Run(saveDuration.String(), func(t *testing.T) {
			t.Parallel()
			s := newStartedSimulator(t, 0)
			s.setSlowSaveDuration(0b1111, saveDuration)
			s.startMember(9)
			// A round needs two saves of each member, and a save takes at most twice saveDuration.
			s.runFor(8 * saveDuration)
			if availability := s.measureAvailability(); availability < 1 {
				t.Errorf("availability %.2f with 10 members that can save, expected 1", availability)
			}
		})
	}
}

// Seven random members can save and hear each other. All other disks and links fail at random.
func TestEveryCliqueOfSevenSavingMembersLeadsToAnEpoch(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := newStartedSimulator(t, seed)
			const maxSaveDuration = 4 * time.Second
			order, slowFraction, cutFraction := s.random.Perm(placement.GroupSize), s.random.Float64(), s.random.Float64()/3
			for position, member := range order {
				if s.random.Float64() < slowFraction {
					s.nodes[member].slowSaveDuration = maxSaveDuration >> s.random.IntN(6)
				}
				if position < placement.MinActiveMemberCount {
					continue
				}
				if s.random.IntN(4) == 0 {
					s.nodes[member].diskBusyAt = s.now + time.Hour
				}
				for _, other := range order[:position] {
					if s.random.Float64() < cutFraction {
						s.blocked[member] = s.blocked[member].Add(placement.MemberIndex(other))
					}
				}
			}
			s.startMember(placement.MemberIndex(order[0]))
			s.runFor(20 * maxSaveDuration)
			availability := s.measureAvailability()
			if t.Logf("availability %.2f", availability); availability < 0.9 {
				t.Errorf("availability %.2f, expected at least 0.9", availability)
			}
		})
	}
}

func TestIdleGroupWithFastDisksSavesNothing(t *testing.T) {
	t.Parallel()
	s := newStartedSimulator(t, 0)
	s.nodes[0].diskBusyAt = s.now + 2*time.Second
	s.startMember(9)
	s.runFor(5 * time.Second)
	s.waitForViews(0, placement.AllMembers)
	saveCount := len(s.nodes[0].disk)
	s.requireNoNewEpoch(time.Minute)
	if count := len(s.nodes[0].disk) - saveCount; count != 0 {
		t.Errorf("%d saves after the recovery of the disk, expected none", count)
	}
}
