package register

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
)

// readUncommittedWrite has the first three groups accept the late write, and a read return it. The last three
// groups then lose its items. The result is the record that precedes the write.
func (w *lateWrite) readUncommittedWrite(t *testing.T) (snapshot Record) {
	t.Helper()
	snapshot = w.records[w.layout.GetNode(0, 0)]
	snapshot.Promises = nil
	w.deliverAccepts(placement.WriteGroupCount)
	w.isLost = func(node placement.NodeID, _ protocol.Request) bool { return node.Group == w.layout.Primaries[3] }
	require.Equal(t, "second", string(w.runRead().Secret))
	w.isLost = nil
	w.loseStripes(3)
	return snapshot
}

// replaceLostGroups removes the primary groups of stripes from the map, and gives each stripe a new, empty group.
func (w *lateWrite) replaceLostGroups(stripes ...int) {
	changed := *w.clusterMap
	changed.Sites, changed.Groups = slices.Clone(changed.Sites), slices.Clone(changed.Groups)
	changed.Ranges = slices.Clone(changed.Ranges)
	for _, stripe := range stripes {
		changed.Groups[w.layout.Primaries[stripe]].State = placement.GroupRemoved
		changed.Ranges[w.layout.Key.GetRange()][stripe] = placement.GroupID(len(changed.Groups))
		changed.Groups = append(changed.Groups, placement.Group{Site: len(changed.Sites)})
		changed.Sites = append(changed.Sites, placement.Site{})
	}
	w.clusterMap, w.layout = &changed, changed.GetLayout(w.layout.Key)
	w.isCutOff = func(node placement.NodeID) bool { return changed.IsRemoved(node.Group) }
}

// Only the first group has a vote, as if no other had accepted the put.
func TestPutThatWasReadIsNotOmittedAfterTheLossOfARegion(t *testing.T) {
	w := startLateWrite(t)
	w.readUncommittedWrite(t)
	w.replaceLostGroups(1, 2)
	w.restartGroups(1, 2)
	w.expectLostPut(t, 2)
}

// The final records are also those of a put that one group has accepted, after two groups have restarted.
func TestPutThatWasReadIsNotOmittedAfterTwoSimultaneousRollbacks(t *testing.T) {
	w := startLateWrite(t)
	snapshot := w.readUncommittedWrite(t)
	w.updateRecords(func(record *Record) { *record = snapshot }, 1, 2)
	w.restartGroups(1, 2)
	w.expectLostPut(t, 2)
}

// Three groups accept a put, and any groups a later one. Neither has items. Pairs of groups then return together
// from random snapshots.
func TestNoBallotRevertsAPutOfAWriteQuorumAfterSimultaneousRollbacks(t *testing.T) {
	const seedCount, rollbackCount = 300, 2
	for seed := range uint64(seedCount) {
		w, random := startLateWrite(t), rand.New(rand.NewPCG(seed, 0))
		w.updateRecords(func(record *Record) { record.Promises = nil }, 0, 1, 2, 3)
		var history [placement.StripeCount][]Record
		takeSnapshots := func() {
			for stripe := range history {
				history[stripe] = append(history[stripe], w.records[w.layout.GetNode(stripe, 0)])
			}
		}
		takeSnapshots()
		w.acceptEarlierPut(t, w.makeEarlierPut(), random.Perm(placement.StripeCount)[:placement.WriteGroupCount]...)
		takeSnapshots()
		w.accept.Proposal.State.Version++
		w.acceptEarlierPut(t, &w.accept.Proposal, random.Perm(placement.StripeCount)[:1+random.IntN(2)]...)
		w.loseStripes(placement.StripeCount)
		for range rollbackCount {
			takeSnapshots()
			stripes := random.Perm(placement.StripeCount)[:2]
			for _, stripe := range stripes {
				snapshot := history[stripe][random.IntN(len(history[stripe]))]
				w.updateRecords(func(record *Record) { *record = snapshot }, stripe)
			}
			w.restartGroups(stripes...)
		}
		state := w.commitState(t, Command{Kind: CommandFence})
		require.True(t, state.IsLost && state.HasWrite(makePut(1, 0).WriteID), "seed %d", seed)
	}
}
