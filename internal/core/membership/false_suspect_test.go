package membership

import (
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// Every round succeeds, but the durations of the rounds add up to the stall timeout.
func TestRestartsAmongSlowDisksMakeAnHonestMemberASuspect(t *testing.T) {
	t.Parallel()
	s := newStartedSimulator(t, 0)
	s.setSlowSaveDuration(0b1111111, 1400*time.Millisecond)
	var suspects placement.MemberSet
	for index := range placement.MemberIndex(24) {
		s.startMember(7 + index%3)
		s.runUntil(5*time.Second, func() bool {
			suspects |= s.nodes[5].machine.attempt.getSuspect()
			return false
		})
	}
	knownbugtest.ExpectSymptom(t, "restarts-on-slow-disks-exclude-honest-member", suspects.Contains(0), "suspects %010b", suspects)
	s.waitForViews(maxExclusionTime+time.Minute, placement.AllMembers)
}
