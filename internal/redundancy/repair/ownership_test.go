package repair

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
)

// addWrite gives each home of slots its item of a new write, and each member the record that
// getRecord returns for its position.
func (g *surveyGroup) addWrite(
	t *testing.T, version byte, slots sharing.SlotSet, getRecord func(position int, proposal register.Proposal) register.Record,
) (sharing.WriteName, placement.Positions) {
	t.Helper()
	const path = "added"
	clusterMap := g.agents[0].Map.Get()
	layout := clusterMap.GetLayout(clusterMap.HashPath(path))
	stripe, _ := layout.FindStripe(0)
	name := sharing.WriteName{Key: layout.Key, WriteID: sharing.WriteID{2, version}}
	split, err := sharing.SplitSecret(seedtest.GetStream(t), path, name.WriteID, []byte("secret"))
	require.NoError(t, err)
	proposal := register.Proposal{Ballot: register.Ballot{Time: register.Timestamp(version)}}
	proposal.State.Value = register.Value{Version: uint64(version), WriteID: name.WriteID, Locations: register.GetHomeLocations(layout.Primaries)}
	for position, member := range layout.Positions[stripe] {
		records, record := g.agents[member].Replica, getRecord(position, proposal)
		if slot := sharing.Slot(position); position < placement.SlotsPerStripe && slots.Contains(slot) {
			header := register.ItemHeader{Key: name.Key, WriteID: name.WriteID, Birth: 1, Stripe: uint8(stripe), Slot: slot}
			require.NoError(t, records.AddRebuiltItem(&register.Item{ItemHeader: header, Digests: split.Digests[stripe], Data: split.Items[stripe][slot]}))
		}
		record.Path = path
		require.NoError(t, records.MergeRecord(&record))
	}
	return name, layout.Positions[stripe]
}

func (g *surveyGroup) repairPendingWrites(
	ctx context.Context, holder *Agent, writes []replica.PendingWrite, backlog *Backlog,
) {
	scheduler := NewScheduler(holder, func() Budget { return GetDefaultBudget(0, 0) }, nil)
	scheduler.repairPendingWrites(ctx, session{Agent: holder, view: g.view, wireBytes: new(atomic.Int64)}, writes, backlog)
}

func inspectStripe(ctx context.Context, agent *Agent, key placement.KeyID) *Finding {
	findings, _ := session{Agent: agent, view: agent.GetView()}.planStripes(ctx, []stripeID{{Key: key}})
	return &findings[0]
}

func TestKeyHasAnOwnerWhenItsFirstSpareLacksTheRecord(t *testing.T) {
	g := newSurveyGroup(t)
	name, positions := g.addWrite(t, 1, sharing.AllSlots.Remove(0), func(position int, proposal register.Proposal) register.Record {
		if position == placement.SlotsPerStripe {
			return register.Record{}
		}
		return register.Record{Committed: proposal}
	})
	g.names = append(g.names, name)
	for _, agent := range g.agents {
		agent.compareRecords(t.Context(), g.view)
	}
	_, tasks := g.planAll(t.Context())
	require.Len(t, tasks, 1)
	require.Equal(t, Holder{Member: positions[0], Slot: 0}, tasks[0].plan.Orders[0].Target)
	require.True(t, tasks[0].finding.IsOwned)
}

func TestPendingWriteIsCountedByWhatItsHoldersHave(t *testing.T) {
	const twoPieces = sharing.SlotSet(0b0110000)
	for name, testCase := range map[string]struct {
		isAccepted bool
		slots      sharing.SlotSet
		expected   Backlog
	}{
		"accepted, with an absent home": {true, sharing.AllSlots, Backlog{StripeCount: 1, CountsByMissingShares: [5]int{1: 1}}},
		"stored, with an absent home":   {false, sharing.AllSlots, Backlog{CountsByMissingShares: [5]int{1: 1}}},
		"partly stored":                 {false, twoPieces, Backlog{}},
		"accepted, beyond local repair": {
			true, twoPieces, Backlog{StripeCount: 1, ItemCount: 5, UndecodableCount: 1, CountsByMissingShares: [5]int{4: 1}},
		},
	} {
		g := newSurveyGroup(t)
		_, positions := g.addWrite(t, 1, testCase.slots, func(_ int, proposal register.Proposal) (record register.Record) {
			if testCase.isAccepted {
				record.Accepted = &proposal
			}
			return record
		})
		g.view.Members = placement.AllMembers.Remove(positions[0])
		holder := g.agents[positions[5]]
		writes, _ := holder.Replica.ListPendingWrites(0)
		var inspected, reported Backlog
		g.repairPendingWrites(t.Context(), holder, writes, &inspected)
		reported.addBacklog(&inspected)
		require.Equal(t, testCase.expected, reported, name)
	}
}

func TestSupersededWriteIsNotBeyondLocalRepair(t *testing.T) {
	for witnessCount, expectsLoss := range []bool{true, true, false} {
		g := newSurveyGroup(t)
		g.addWrite(t, 1, 0, func(_ int, proposal register.Proposal) register.Record { return register.Record{Committed: proposal} })
		name, positions := g.addWrite(t, 2, sharing.AllSlots, func(position int, proposal register.Proposal) (record register.Record) {
			if position < witnessCount {
				record.Committed = proposal
			}
			return record
		})
		finding := inspectStripe(t.Context(), g.agents[positions[placement.SlotsPerStripe]], name.Key)
		require.Equal(t, expectsLoss, finding.IsUndecodable, "%d members have the successor", witnessCount)
	}
}

func TestStripeWhoseOnlyRestorableItemHasNoTargetIsBeyondLocalRepair(t *testing.T) {
	status := &StripeStatus{Positions: placement.GetPositions(placement.KeyID{}, 0)}
	status.Answered = placement.AllMembers.Remove(status.Positions[0])
	status.Stripe.WriterSpares = register.SpareSlots{sharing.AllSlots, sharing.AllSlots, sharing.AllSlots}
	helpers, _ := sharing.ChooseHelpers(0, 0, sharing.AllSlots.Remove(0), 0)
	for slot := range helpers.All() {
		status.Holdings[status.Positions[slot]] = Holding{HasItem: true, Slot: slot}
	}
	require.True(t, PlanRepair(status, 0).IsUndecodable)
}

func TestOneMemberCountsALossOnceTheRecordsAreEqualAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newSlowGroup(t, 0, func(protocol.Type) time.Duration { return time.Millisecond })
		var record register.Record
		_, positions := g.addWrite(t, 1, 0, func(position int, proposal register.Proposal) register.Record {
			if record.Committed = proposal; position == placement.SlotsPerStripe {
				record.Committed.Ballot.Time++
			}
			return record
		})
		first, second := startScheduler(t, g.agents[positions[7]]), startScheduler(t, g.agents[positions[8]])
		countLosses := func() []int {
			time.Sleep(2 * comparisonInterval)
			return []int{first.GetStatistics().UndecodableCount, second.GetStatistics().UndecodableCount}
		}
		require.Equal(t, []int{1, 1}, countLosses())
		record.Path, record.Committed.Ballot.Time = "added", 2
		require.NoError(t, second.agent.Replica.MergeRecord(&record))
		require.Equal(t, []int{1, 0}, countLosses())
	})
}
