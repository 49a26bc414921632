package retirement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// testWrite is one write, which the group of stripe 0 evaluates.
type testWrite struct {
	evaluator
	layout   placement.Layout
	value    register.Value
	bindings [placement.StripeCount]replica.Bindings
}

func newTestWrite(clusterMap *placement.Map) *testWrite {
	w := &testWrite{layout: clusterMap.GetLayout(clusterMap.HashPath("a"))}
	w.evaluator = evaluator{
		clusterMap: clusterMap,
		table:      make(Table, len(clusterMap.Groups)),
		group:      w.layout.Primaries[0],
	}
	w.value = createValue(clusterMap, w.layout.Key, 100)
	return w
}

func (w *testWrite) retireMember(group placement.GroupID, position int, at register.Timestamp) *MemberState {
	state := &w.table[group][placement.GetPositions(w.layout.Key, group)[position]]
	state.RetiredAt = at
	return state
}

func (w *testWrite) retirePositions(stripe int, positions ...int) {
	for _, position := range positions {
		w.retireMember(w.layout.Primaries[stripe], position, 101)
	}
}

func TestComputeExposure(t *testing.T) {
	getOtherGroup := func(w *testWrite) placement.GroupID { return w.clusterMap.ListHandoffGroups(w.layout.Key)[0] }
	addOtherSite := func(w *testWrite) *register.StripeLocation {
		w.value.Locations[1].OtherSites = placement.SiteSet(0).Add(int(getOtherGroup(w)))
		return &w.value.Locations[1]
	}
	testCases := []struct {
		name     string
		prepare  func(*testWrite)
		expected exposure
	}{
		{"two homes", func(w *testWrite) { w.retirePositions(1, 0, 6) }, exposure{2, false}},
		{
			"three homes in two groups",
			func(w *testWrite) { w.retirePositions(1, 0, 6); w.retirePositions(3, 2) },
			exposure{3, true},
		},
		{"whole stripe", func(w *testWrite) { w.retirePositions(2, 0, 1, 2, 3, 4, 5, 6) }, exposure{4, true}},
		{
			"homes before the refresh",
			func(w *testWrite) { w.retirePositions(1, 0, 1, 2); w.value.RefreshedAt = 101 },
			exposure{},
		},
		{"destroyed secret", func(w *testWrite) { w.retirePositions(1, 0, 1, 2); w.value.DeletedAt = 101 }, exposure{}},
		{"expired home", func(w *testWrite) { w.retireMember(w.group, 0, 101).ExpiredAt = 101 }, exposure{1, true}},
		{"expired home with a retired successor", func(w *testWrite) { w.retireMember(w.group, 0, 200).ExpiredAt = 101 }, exposure{1, true}},
		{"expiry before the deal", func(w *testWrite) { w.retireMember(w.group, 0, 200).ExpiredAt = 99 }, exposure{1, false}},
		{"unused spares", func(w *testWrite) { w.retirePositions(0, 7, 8, 9) }, exposure{}},
		{"writer's spare", func(w *testWrite) {
			w.value.Locations[2].PrimarySpares[1] = 1 << 3
			w.retirePositions(2, 8)
		}, exposure{1, false}},
		{"bound spare of a retired home", func(w *testWrite) {
			w.bindings[0][0].Slots = 1 << 3
			w.retirePositions(0, 3, 7)
		}, exposure{1, false}},
		{"bound spare of a live home", func(w *testWrite) {
			w.bindings[0][0].Slots = 1 << 3
			w.retirePositions(0, 7)
		}, exposure{1, true}},
		{"spare with all slots bound", func(w *testWrite) {
			w.bindings[0][0].Slots = sharing.AllSlots
			w.retirePositions(0, 7)
		}, exposure{1, true}},
		{"handoff group", func(w *testWrite) {
			location := addOtherSite(w)
			location.IsHandedOff, location.HandoffGroup, location.HandoffSpares[0] = true, getOtherGroup(w), 1
			for _, position := range []int{5, 7, 8} {
				w.retireMember(location.HandoffGroup, position, 101)
			}
			w.retirePositions(1, 5)
		}, exposure{2, false}},
		{"former handoff group", func(w *testWrite) {
			addOtherSite(w)
			w.retireMember(getOtherGroup(w), 9, 101)
		}, exposure{1, false}},
		{"removed former group", func(w *testWrite) {
			addOtherSite(w)
			w.clusterMap.Groups[getOtherGroup(w)].State = placement.GroupRemoved
		}, exposure{4, true}},
		{"handoff for a removed group", func(w *testWrite) {
			location := addOtherSite(w)
			location.IsHandedOff, location.HandoffGroup = true, getOtherGroup(w)
			w.clusterMap.Groups[location.PrimaryGroup].State = placement.GroupRemoved
		}, exposure{}},
		{"removed holder", func(w *testWrite) {
			w.clusterMap.Groups[w.layout.Primaries[1]].State = placement.GroupRemoved
		}, exposure{4, true}},
		{"group outside the map", func(w *testWrite) {
			w.value.Locations[1] = register.StripeLocation{
				PrimaryGroup: 900,
				IsHandedOff:  true,
				HandoffGroup: 901,
				OtherSites:   1 << 63,
			}
		}, exposure{}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			w := newTestWrite(createMap(t, 5))
			testCase.prepare(w)
			require.Equal(t, testCase.expected, w.computeExposure(w.layout.Key, &w.value, w.bindings[0]))
		})
	}
}

// yearModel follows one secret that is never rewritten. Each of its 40 nodes dies once in 20 days. Repair
// copies a lost item to a spare, which keeps it, and the replacement gets it too.
type yearModel struct {
	*testWrite
	retiredItems []sharing.Term
	refreshCount int
	isDetermined bool
}

func (m *yearModel) retireNode(stripe, position int, now register.Timestamp) {
	m.retireMember(m.layout.Primaries[stripe], position, now)
	bindings, slots := &m.bindings[stripe], sharing.SlotSet(0).Add(sharing.Slot(position))
	if position >= placement.SlotsPerStripe {
		slots = bindings[position-placement.SlotsPerStripe].Slots
	} else if spare := slices.Index(bindings[:], replica.Binding{}); spare >= 0 {
		bindings[spare].Slots = slots
	}
	for slot := range slots.All() {
		m.retiredItems = append(m.retiredItems, sharing.Term{Stripe: stripe, Slot: slot, Coefficient: 1})
	}
}

func (m *yearModel) lacksSpare() bool {
	return slices.ContainsFunc(
		m.bindings[:],
		func(b replica.Bindings) bool { return !slices.Contains(b[:], replica.Binding{}) },
	)
}

func (m *yearModel) isOverexposed() (isDue bool) {
	for stripe, group := range m.layout.Primaries {
		m.group = group
		isDue = isDue || m.computeExposure(m.layout.Key, &m.value, m.bindings[stripe]).isDue
	}
	return isDue
}

// simulateYear refreshes the secret 20 minutes after isDue holds.
func (m *yearModel) simulateYear(random *rand.Rand, isDue func(*yearModel) bool) {
	const deathInterval, refreshDelay, year = 12 * time.Hour, 20 * time.Minute, 365 * 24 * time.Hour
	refreshAt := year
	for now := time.Duration(0); now < year; {
		now += time.Duration(random.ExpFloat64() * float64(deathInterval))
		if now >= refreshAt {
			m.isDetermined = m.isDetermined || sharing.ComputeSpan(m.retiredItems).HasSecret
			m.value.RefreshedAt, m.retiredItems = register.Timestamp(refreshAt.Microseconds()), nil
			clear(m.bindings[:])
			m.refreshCount, refreshAt = m.refreshCount+1, year
		}
		m.retireNode(
			random.IntN(placement.StripeCount),
			random.IntN(placement.GroupSize),
			register.Timestamp(now.Microseconds()),
		)
		if isDue(m) {
			refreshAt = min(refreshAt, now+refreshDelay)
		}
	}
}

func TestAYearOfDeathsDeterminesNoSecret(t *testing.T) {
	const secretCount, fullSecretCount, secondsPerYear = 200, 40e6, 365 * 86400
	testCases := []struct {
		name                    string
		isDue                   func(*yearModel) bool
		expectedDeterminedCount int
		expectedRate            float64
	}{
		{"renewal of spares alone", (*yearModel).lacksSpare, 199, 111},
		{"retired holders", func(m *yearModel) bool { return m.lacksSpare() || m.isOverexposed() }, 0, 216},
	}
	clusterMap := createMap(t, 4)
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			random, refreshCount, determinedCount := rand.New(rand.NewPCG(1, 1)), 0, 0
			for range secretCount {
				model := yearModel{testWrite: newTestWrite(clusterMap)}
				model.simulateYear(random, testCase.isDue)
				if refreshCount += model.refreshCount; model.isDetermined {
					determinedCount++
				}
			}
			refreshesPerSecond := float64(refreshCount) / secretCount * fullSecretCount / secondsPerYear
			t.Logf("%d of %d secrets determined, %.0f refreshes a second", determinedCount, secretCount, refreshesPerSecond)
			require.Equal(t, testCase.expectedDeterminedCount, determinedCount)
			require.InEpsilon(t, testCase.expectedRate, refreshesPerSecond, 0.05)
		})
	}
}
