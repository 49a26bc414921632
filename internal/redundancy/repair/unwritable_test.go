package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

func TestPlanAvoidsAMemberThatCannotHelp(t *testing.T) {
	for stripe := range uint8(placement.StripeCount) {
		for lost := range sharing.AllSlots.All() {
			for unwritable := range sharing.AllSlots.Remove(lost).All() {
				status := newWholeStatus()
				status.Stripe.Index, status.Holdings[lost] = stripe, Holding{}
				status.Holdings[unwritable].CannotHelp, status.Holdings[unwritable].CannotStore = true, true
				plan := PlanRepair(status, 0)
				require.Len(t, plan.Orders, 1)
				require.NotContains(t, plan.Orders[0].Helpers, Holder{Member: placement.MemberIndex(unwritable), Slot: unwritable})
				require.Equal(t, 1, plan.GetMissingCount())
			}
		}
	}
}

// fullStorage reports a full disk.
type fullStorage struct{ replica.Storage }

func (fullStorage) GetStatistics() store.Statistics { return store.Statistics{IsDiskFull: true} }

func TestPlanSelectsNoTargetWithAFullDisk(t *testing.T) {
	g := newSurveyGroup(t)
	name := g.names[0]
	positions := placement.GetPositions(name.Key, 0)
	planStripe := func() Plan {
		_, tasks := session{Agent: g.agents[positions[0]], view: g.view}.planStripes(t.Context(), []stripeID{{Key: name.Key}})
		require.Len(t, tasks, 1)
		require.Len(t, tasks[0].plan.Orders, 1)
		return tasks[0].plan
	}
	for _, position := range []int{2, 7} {
		records := g.agents[positions[position]].Replica
		records.Storage = fullStorage{records.Storage}
	}
	expected := Holder{Member: positions[8], Slot: 2}

	g.view.Members = placement.AllMembers.Remove(positions[2])
	require.Equal(t, expected, planStripe().Orders[0].Target, "absent home")

	g.view.Members = placement.AllMembers
	require.NoError(t, g.agents[positions[2]].Replica.RemoveItem(name.Key, name.WriteID))
	plan := planStripe()
	require.Equal(t, expected, plan.Orders[0].Target, "full home")
	require.False(t, plan.IsFinal, "the item must move to its home later")
}
