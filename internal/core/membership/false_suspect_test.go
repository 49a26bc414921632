package membership

import (
	"fmt"
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// restartInTurn restarts one of members every 5 s. It returns the suspects that member 5 names, and those
// without which an epoch has served.
func (s *simulator) restartInTurn(members placement.MemberSet, cycleCount int) (named, excluded placement.MemberSet) {
	for range cycleCount {
		for member := range members.All() {
			s.startMember(member)
			s.runUntil(5*time.Second, func() bool {
				observer := s.nodes[5].machine
				suspect := observer.attempt.getSuspect()
				if named |= suspect; suspect != 0 && observer.isEpochServing() {
					excluded |= suspect &^ observer.component
				}
				return false
			})
		}
	}
	return named, excluded
}

// Every round succeeds, but the durations of the rounds add up to the stall timeout.
func TestRestartsAmongSlowDisksMakeNoOtherMemberASuspect(t *testing.T) {
	for _, testCase := range []struct {
		restarted    placement.MemberSet
		saveDuration time.Duration
	}{
		{0b1110000000, 1400 * time.Millisecond},
		{0b0000010110, 700 * time.Millisecond},
		{0b0000001000, 700 * time.Millisecond},
	} {
		for seed := range max(*seedCount/10, 1) {
			t.Run(fmt.Sprintf("members %010b, saves of %v, seed %d", testCase.restarted, testCase.saveDuration, seed), func(t *testing.T) {
				t.Parallel()
				s := newStartedSimulator(t, seed)
				s.setSlowSaveDuration(placement.AllMembers&^testCase.restarted, testCase.saveDuration)
				named, excluded := s.restartInTurn(testCase.restarted, 24/testCase.restarted.Count())
				// While votes change, the group can briefly name a successor of its suspect.
				predecessors := testCase.restarted&-testCase.restarted - 1
				if named&predecessors != 0 || excluded&^testCase.restarted != 0 {
					t.Errorf("named %010b and excluded %010b, expected only members of %010b", named, excluded, testCase.restarted)
				}
				s.waitForViews(maxExclusionTime+time.Minute, placement.AllMembers)
			})
		}
	}
}

func TestLiarThatClaimsRestartsAmongSlowDisksIsTheFirstSuspect(t *testing.T) {
	const liar placement.MemberIndex = 8
	for _, interval := range []time.Duration{time.Second, 5 * time.Second} {
		t.Run(interval.String(), func(t *testing.T) {
			t.Parallel()
			s := newStartedSimulator(t, 0)
			s.setSlowSaveDuration(placement.AllMembers, 700*time.Millisecond)
			s.startLie(liar, lie{rewriteHeartbeat: func(s *simulator, _ placement.MemberIndex, h *heartbeat) {
				h.life += LifeID(s.now / interval)
			}})
			observer := s.nodes[5].machine
			s.runUntil(time.Minute, func() bool { return observer.attempt != 0 })
			if suspect := observer.attempt.getSuspect(); !suspect.Contains(liar) {
				t.Fatalf("suspect %010b, expected member %d", suspect, liar)
			}
			s.waitForViews(10*time.Second, placement.AllMembers.Remove(liar))
		})
	}
}

func TestRestartsAmongSlowDisksDoNotProtectALiar(t *testing.T) {
	t.Parallel()
	const liar, restarted placement.MemberIndex = 0, 9
	s := newStartedSimulator(t, 0)
	s.setSlowSaveDuration(placement.AllMembers, 700*time.Millisecond)
	s.startLie(liar, lies[0])
	for range 20 {
		s.startMember(restarted)
		if s.runUntil(8*time.Second, func() bool { return s.hasView(placement.AllMembers.Remove(liar)) }) {
			t.Logf("the liar is excluded at %v", s.now)
			return
		}
	}
	t.Fatalf("no epoch without member %d at %v", liar, s.now)
}
