package repair

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// newWholeStatus returns a whole stripe in which member p has position p.
func newWholeStatus() *StripeStatus {
	status := &StripeStatus{Answered: placement.AllMembers}
	for member := range placement.AllMembers.All() {
		status.Positions[member], status.Incarnations[member] = member, 2
		if member < placement.SlotsPerStripe {
			status.Holdings[member] = Holding{HasItem: true, Slot: sharing.Slot(member)}
		}
	}
	return status
}

func TestPlanRepair(t *testing.T) {
	const withoutHome = placement.AllMembers &^ (1 << 2)
	bindFirstSpare := func(s *StripeStatus, incarnation placement.Incarnation, slots sharing.SlotSet) {
		s.Answered, s.Holdings[0].Bindings[0] = withoutHome, replica.Binding{Incarnation: incarnation, Slots: slots}
	}
	testCases := []struct {
		name                              string
		change                            func(*StripeStatus)
		expectedTargets, expectedReleases []Holder
		expectedBind, expectedFinal       bool
	}{
		{"whole stripe", func(*StripeStatus) {}, nil, nil, false, true},
		{"wiped home", func(s *StripeStatus) { s.Holdings[2] = Holding{} }, []Holder{{2, 2}}, nil, false, true},
		{"absent home", func(s *StripeStatus) { s.Answered = withoutHome }, []Holder{{7, 2}}, nil, false, true},
		{"awaited home", func(s *StripeStatus) { s.Answered, s.Awaited = withoutHome, 1<<2 }, nil, nil, false, false},
		{"awaited spare that was bound to the slot", func(s *StripeStatus) {
			for member := range s.Holdings {
				s.Holdings[member].Bindings[0] = replica.Binding{Incarnation: 2, Slots: 1 << 2}
			}
			s.Answered, s.Awaited = withoutHome.Remove(7), 1<<7
		}, nil, nil, false, false},
		{"two absent homes", func(s *StripeStatus) { s.Answered = withoutHome.Remove(5) }, []Holder{{7, 2}, {8, 5}}, nil, false, true},
		{"spare that the writer used for another slot", func(s *StripeStatus) {
			s.Answered, s.Stripe.WriterSpares = withoutHome, register.SpareSlots{1 << 3}
		}, []Holder{{8, 2}}, nil, false, true},
		{"spare that had the slot before", func(s *StripeStatus) {
			s.Answered, s.Stripe.WriterSpares = withoutHome, register.SpareSlots{2: 1 << 2}
		}, []Holder{{9, 2}}, nil, false, true},
		{"no unused spare", func(s *StripeStatus) {
			s.Answered, s.Stripe.WriterSpares = withoutHome, register.SpareSlots{1, 1, 1}
		}, nil, nil, false, false},
		{"spare bound to another slot", func(s *StripeStatus) { bindFirstSpare(s, 2, 1<<3) }, []Holder{{8, 2}}, nil, true, true},
		{"spare with conflicting bindings", func(s *StripeStatus) { bindFirstSpare(s, 2, 1<<2|1<<3) }, []Holder{{8, 2}}, nil, true, true},
		{"binding of a replaced spare", func(s *StripeStatus) { bindFirstSpare(s, 1, 1<<3) }, []Holder{{7, 2}}, nil, true, true},
		{"spare holds the slot of an absent home", func(s *StripeStatus) {
			s.Answered, s.Holdings[7] = withoutHome, s.Holdings[2]
		}, nil, nil, false, true},
		{"spare holds the slot of a returned home", func(s *StripeStatus) {
			s.Holdings[7], s.Holdings[2] = s.Holdings[2], Holding{}
		}, []Holder{{2, 2}}, nil, false, false},
		{"spare and home hold the slot", func(s *StripeStatus) { s.Holdings[8] = s.Holdings[2] }, nil, []Holder{{8, 2}}, false, true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			status := newWholeStatus()
			testCase.change(status)
			plan := PlanRepair(status, 0)
			var targets []Holder
			for _, order := range plan.Orders {
				targets = append(targets, order.Target)
			}
			if !slices.Equal(targets, testCase.expectedTargets) || !slices.Equal(plan.Releases, testCase.expectedReleases) ||
				plan.NeedsBind != testCase.expectedBind || plan.IsFinal != testCase.expectedFinal || plan.IsUndecodable {
				t.Errorf("plan is %+v, expected %+v", plan, testCase)
			}
		})
	}
}

func TestPlanRepairReportsUndecodableStripe(t *testing.T) {
	status := newWholeStatus()
	clear(status.Holdings[:5])
	if plan := PlanRepair(status, 0); !plan.IsUndecodable || plan.IsFinal || len(plan.Orders) > 0 || plan.GetMissingCount() != 5 {
		t.Errorf("plan for 2 surviving items is %+v, expected an undecodable stripe without orders", plan)
	}
}

func TestPlanRepairDoesNotCountTheSlotsOfAwaitedMembersAsMissing(t *testing.T) {
	status := newWholeStatus()
	status.Awaited = 1<<0 | 1<<1 | 1<<3
	status.Answered &^= status.Awaited
	plan := PlanRepair(status, 0)
	if plan.AwaitingCount != 0 || plan.GetMissingCount() != 0 || plan.GetMissingShareCount() != 0 || plan.IsUndecodable || plan.IsFinal {
		t.Errorf("plan with 3 awaited homes is %+v, expected no missing item and another step", plan)
	}
}

// TestPlanRepairOverManyOutages executes the plans of a stripe whose members leave,
// return and lose their items at random.
func TestPlanRepairOverManyOutages(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		status, received := newWholeStatus(), map[placement.MemberIndex]sharing.Slot{}
		status.Stripe.Index = rapid.Uint8Range(0, placement.StripeCount-1).Draw(t, "stripe")
		drawMembers := rapid.SliceOfN(rapid.Uint8Range(0, placement.GroupSize-1), 0, 3)
		for range 12 {
			status.Answered = placement.AllMembers
			for _, member := range drawMembers.Draw(t, "absent members") {
				status.Answered = status.Answered.Remove(placement.MemberIndex(member))
			}
			status.Holdings[rapid.IntRange(0, placement.GroupSize-1).Draw(t, "member that loses its item")].HasItem = false
			plan := PlanRepair(status, rapid.Uint32().Draw(t, "preference"))
			for _, order := range plan.Orders {
				checkPlannedOrder(t, status, &order)
				if slot, hasSlot := received[order.Target.Member]; hasSlot && slot != order.Target.Slot {
					t.Fatalf("member %d receives slots %d and %d", order.Target.Member, slot, order.Target.Slot)
				}
				received[order.Target.Member] = order.Target.Slot
			}
			for _, spare := range plan.Releases {
				if home := placement.MemberIndex(spare.Slot); !status.Answered.Contains(home) || !status.Holdings[home].HasItem {
					t.Fatalf("spare %+v is released although its home lacks the item", spare)
				}
				status.Holdings[spare.Member].HasItem = false
			}
			for _, order := range plan.Orders {
				status.Holdings[order.Target.Member] = Holding{HasItem: true, Slot: order.Target.Slot}
			}
			for member := range status.Answered.All() {
				status.Holdings[member].Bindings = plan.Bindings
			}
		}
	})
}

func checkPlannedOrder(t *rapid.T, status *StripeStatus, order *Order) {
	spec := session{view: &View{Epoch: placement.Epoch{Number: 1}, Incarnations: status.Incarnations}}.setSpec(new(sharing.RepairSpec), order)
	if err := spec.Validate(); err != nil || !status.Answered.Contains(order.Target.Member) {
		t.Fatalf("order %+v for members %010b: error %v", order, status.Answered, err)
	}
	for _, helper := range order.Helpers {
		if holding := status.Holdings[helper.Member]; !status.Answered.Contains(helper.Member) || !holding.HasItem || holding.Slot != helper.Slot {
			t.Fatalf("helper %+v did not report its slot", helper)
		}
	}
}

// getMaxHelperCount plans and applies the repairs of lostSlots until none is left.
func getMaxHelperCount(stripe uint8, lostSlots sharing.SlotSet, preference uint32) (maxHelperCount int) {
	status := newWholeStatus()
	status.Stripe.Index = stripe
	for slot := range lostSlots.All() {
		status.Holdings[slot].HasItem = false
	}
	for range lostSlots.Count() {
		for _, order := range PlanRepair(status, preference).Orders {
			status.Holdings[order.Target.Member] = Holding{HasItem: true, Slot: order.Target.Slot}
			maxHelperCount = max(maxHelperCount, len(order.Helpers))
		}
	}
	return maxHelperCount
}

func TestOnlySevenTripleLossesUseFourHelpers(t *testing.T) {
	for stripe := range uint8(placement.StripeCount) {
		for preference := range uint32(12) {
			var lossCounts []int
			for lostSlots := range sharing.AllSlots {
				if getMaxHelperCount(stripe, lostSlots, preference) > 3 {
					lossCounts = append(lossCounts, lostSlots.Count())
				}
			}
			if !slices.Equal(lossCounts, slices.Repeat([]int{3}, 7)) {
				t.Errorf("stripe %d, preference %d: 4 helpers repair losses of %v slots, expected 7 losses of 3", stripe, preference, lossCounts)
			}
		}
	}
}

func TestSomeDecodableLossesNeedAFourthHelper(t *testing.T) {
	var losses []sharing.SlotSet
	for lostSlots := range sharing.AllSlots {
		if getMaxHelperCount(0, lostSlots, 0) > 3 {
			losses = append(losses, lostSlots)
		}
	}
	knownbugtest.ExpectSymptom(t, "repair-exceeds-three-neighbours", len(losses) > 0, "the plans for the lost slots %07b have 4 helpers", losses)
}
