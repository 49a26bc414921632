package repair

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
)

// delayFixture is the scheduler of one member, whose restart delay outlasts the test.
type delayFixture struct {
	*surveyGroup
	scheduler *Scheduler
	silent    placement.MemberSet
	declared  [placement.GroupSize]placement.Incarnation
}

func newDelayFixture(g *surveyGroup, self placement.MemberIndex) *delayFixture {
	f, agent := &delayFixture{surveyGroup: g}, g.agents[self]
	agent.IsHostSilent = func(_ context.Context, node placement.NodeID, _ time.Duration) bool {
		return f.silent.Contains(node.Member)
	}
	agent.GetDeclaredIncarnation = func(member placement.MemberIndex) placement.Incarnation { return f.declared[member] }
	getBudget := func() Budget { return Budget{Pace: 1e12, Limit: 1e12} }
	f.scheduler = NewScheduler(agent, getBudget, func(members placement.MemberSet) time.Duration {
		if members == 0 {
			return 0
		}
		return time.Hour
	})
	return f
}

func (f *delayFixture) installView(absent placement.MemberSet) {
	view := *f.view
	view.Epoch.Number++
	view.Members = placement.AllMembers &^ absent
	f.view = &view
	f.scheduler.updateDelay()
}

func TestDelayEndsEarlyOnlyIfNoAbsentMemberCanBeRestarting(t *testing.T) {
	const first, second, both placement.MemberSet = 0b10, 0b100, 0b110
	type incarnations = [placement.GroupSize]placement.Incarnation
	g, dead := newSurveyGroup(t), []placement.MemberSet{first, first, first}
	g.view.Incarnations = [placement.GroupSize]placement.Incarnation{1, 1, 2}
	for name, test := range map[string]struct {
		absent, drained placement.MemberSet
		// probes holds the silent machines at each probe.
		probes                []placement.MemberSet
		declared              [placement.GroupSize]placement.Incarnation
		isAfterStart, isEnded bool
	}{
		"dead machine":           {absent: first, probes: dead, isEnded: true},
		"refusal or a liar":      {absent: first, probes: []placement.MemberSet{0, 0, 0}},
		"lost packets":           {absent: first, probes: []placement.MemberSet{first, first, 0, first, first}},
		"machine answers again":  {absent: first, probes: []placement.MemberSet{first, first, first, 0}},
		"one of two is dead":     {absent: both, probes: dead},
		"reboot after a drain":   {absent: first, drained: first, probes: dead},
		"site is booting":        {absent: first, isAfterStart: true, probes: dead},
		"replaced after a drain": {absent: first, drained: first, declared: incarnations{1: 2}, isEnded: true},
		"restart of replacement": {absent: second, declared: incarnations{2: 2}},
		"dead and replaced":      {absent: both, declared: incarnations{2: 3}, probes: dead, isEnded: true},
	} {
		f := newDelayFixture(g, 0)
		if !test.isAfterStart {
			f.installView(0)
		}
		for member := range test.drained.All() {
			f.scheduler.HandleDrainNotice(member)
		}
		f.installView(test.absent)
		require.False(t, f.scheduler.maySpendSpares(), name)
		f.declared = test.declared
		for _, f.silent = range test.probes {
			f.scheduler.probeAbsentMembers(t.Context())
		}
		require.Equal(t, test.isEnded, f.scheduler.maySpendSpares(), name)

		// Nothing carries over to the next absence.
		f.declared = [placement.GroupSize]placement.Incarnation{}
		f.installView(0)
		f.installView(test.absent)
		require.False(t, f.scheduler.maySpendSpares(), name)
	}
}

func TestDelayDefersOnlyTheOrdersForSpares(t *testing.T) {
	g := newSurveyGroup(t)
	key := g.names[0].Key
	positions := placement.GetPositions(key, 0)
	home, owner, otherSpare := positions[0], positions[placement.SlotsPerStripe], positions[placement.GroupSize-1]
	require.NoError(t, g.agents[home].Replica.RemoveItem(key, g.names[0].WriteID))
	f := newDelayFixture(g, owner)
	var orderCount int
	call := f.scheduler.agent.Call
	f.scheduler.agent.Call = func(
		ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message,
	) error {
		if request.GetType() == protocol.TypeRebuild {
			orderCount++
			return ErrEpochMismatch
		}
		return call(ctx, node, request, reply)
	}
	f.installView(0)
	f.installView(placement.MemberSet(0).Add(home))
	f.scheduler.AddKey(key)
	f.scheduler.runStep(t.Context(), f.view)
	require.Zero(t, orderCount)
	require.Equal(t, 1, f.scheduler.queue.getBacklog().ItemCount)
	require.Empty(t, f.scheduler.queue.takeKeys(time.Now().Add(time.Hour), 1), "keys for another inventory")

	f.installView(placement.MemberSet(0).Add(otherSpare))
	f.scheduler.queue.releaseDeferredKeys()
	f.scheduler.runStep(t.Context(), f.view)
	require.False(t, f.scheduler.maySpendSpares())
	require.Equal(t, 1, orderCount)
}
