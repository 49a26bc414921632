package repair

import (
	"context"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// The repair delay outlasts a restart, but the machine of a restarting process answers connection requests.
// Each owner probes for itself, so that no member's word can spend spares.
const (
	hostProbeTimeout = 300 * time.Millisecond
	// minSilentProbeCount keeps a lost packet from ending the delay.
	minSilentProbeCount = 4
)

func (s *Scheduler) isHostProbeDue(state *groupState) bool {
	return state.restarting != 0 && s.agent.IsHostSilent != nil
}

func (s *Scheduler) probeHosts(ctx context.Context, state *groupState) {
	members := slices.Collect(state.restarting.All())
	s.agent.RunAll(len(members), func(index int) {
		node := placement.NodeID{Group: s.agent.Self.Group, Member: members[index]}
		s.agent.members.recordHostProbe(node.Member, s.agent.IsHostSilent(ctx, node, hostProbeTimeout))
	})
}

// recordHostProbe shortens the repair delay of member once its machine counts as dead.
func (t *memberTable) recordHostProbe(member placement.MemberIndex, isSilent bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	times := &t.times[member]
	if times.silentProbeCount++; !isSilent {
		times.silentProbeCount = 0
	}
	if times.silentProbeCount >= minSilentProbeCount && times.deadBindAt.Before(times.bindAt) {
		times.bindAt = times.deadBindAt
	}
}
