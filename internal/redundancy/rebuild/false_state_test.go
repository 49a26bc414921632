package rebuild

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
)

// commitHandoff makes every node believe that group holds stripe of w.
func (c *memoryCluster) commitHandoff(w *write, stripe int, group placement.GroupID) {
	value := register.Value{Version: 1, WriteID: w.WriteID, Locations: register.GetHomeLocations(w.layout.Primaries)}
	value.Locations[stripe].IsHandedOff, value.Locations[stripe].HandoffGroup = true, group
	c.commitValue(w.Key, value)
}

func (c *memoryCluster) getHandoffHome(w *write, slot int) placement.NodeID {
	group := c.clusterMap.ListHandoffGroups(w.Key)[0]
	return placement.NodeID{Group: group, Member: placement.GetPositions(w.Key, group)[slot]}
}

// countTerms returns the number of terms that each group has sent and received since the call.
func (c *memoryCluster) countTerms() (sentCounts, receivedCounts map[placement.GroupID]int) {
	sentCounts, receivedCounts = map[placement.GroupID]int{}, map[placement.GroupID]int{}
	c.intercept = func(call exchange) error {
		if reply, isTerms := call.reply.(*Contributions); isTerms {
			for _, term := range reply.Terms {
				sentCounts[call.receiver.Group] += min(len(term), 1)
				receivedCounts[call.sender.Node.Group] += min(len(term), 1)
			}
		}
		return nil
	}
	return sentCounts, receivedCounts
}

func TestFalseHolderReceivesNoTerm(t *testing.T) {
	c := newMemoryCluster(t)
	w := c.writeSecret("path", 1)
	group := c.getHandoffHome(w, 0).Group
	_, receivedCounts := c.countTerms()
	for stripe := range placement.StripeCount {
		c.commitHandoff(w, stripe, group)
		c.runPass(defaultOptions)

		value := register.Value{Version: 1, WriteID: w.WriteID, Locations: register.GetHomeLocations(w.layout.Primaries)}
		value.Locations[stripe].PrimaryGroup = group
		c.commitValue(w.Key, value)
		c.runPass(defaultOptions)
		for slot := range placement.SlotsPerStripe {
			delete(c.replicas[c.getHandoffHome(w, slot)].items, w.WriteID)
		}
	}
	require.Zero(t, receivedCounts[group], "terms for a group that the cluster map gives no stripe")
}

func TestHelperRefusesTargetOutsideTheMap(t *testing.T) {
	c := newMemoryCluster(t)
	w := c.writeSecret("path", 1)
	group := c.getHandoffHome(w, 0).Group
	task := Task{WriteName: w.WriteName, Birth: 7, Slots: 1, Digests: &w.split.Digests[0]}
	for share := range placement.ShareThreshold {
		task.Sources = append(task.Sources, Source{Node: w.layout.GetNode(1+share/4, share%4), Stripe: uint8(1 + share/4), Slot: sharing.Slot(share % 4)})
	}
	for _, target := range []placement.GroupID{group, w.layout.Primaries[3], w.layout.Primaries[0]} {
		value := register.Value{Version: 1, WriteID: w.WriteID, Locations: register.GetHomeLocations(w.layout.Primaries)}
		value.Locations[0].PrimaryGroup = target
		c.commitValue(w.Key, value)
		_, receivedCounts := c.countTerms()
		r := c.newRunner(defaultOptions)
		r.runBatch(t.Context(), new(newBatch([]*plannedTask{{Task: task, group: target}})))
		require.Equal(t, target == w.layout.Primaries[0], receivedCounts[target] > 0, "terms for group %d", target)
	}
}

// A target and a helper that lacks the share for which it is named derive that share
// from the other 7 terms.
func TestFalseHolderIsNoHelper(t *testing.T) {
	for name, getLiar := range map[string]func(*memoryCluster, *write) placement.NodeID{
		"group without a stripe":  func(c *memoryCluster, w *write) placement.NodeID { return c.getHandoffHome(w, 2) },
		"group of the target":     func(_ *memoryCluster, w *write) placement.NodeID { return w.layout.GetNode(0, 2) },
		"group of another stripe": func(_ *memoryCluster, w *write) placement.NodeID { return w.layout.GetNode(3, 2) },
	} {
		c := newMemoryCluster(t)
		w := c.writeSecret("path", 1)
		c.removeItems(w, 0, sharing.AllSlots)
		liar := getLiar(c, w)
		c.commitHandoff(w, 1, liar.Group)
		c.intercept = func(call exchange) error {
			if reply, isInventory := call.reply.(*Inventory); isInventory && call.receiver == liar && len(reply.Entries) > 0 && reply.Entries[0].SpareSlots != nil {
				item := w.getItem(1, 2)
				reply.Entries[0].Slots, reply.Entries[0].Item = 1<<2, &ItemSummary{Birth: item.Birth, Size: uint32(len(item.Data)), Digests: item.Digests}
			}
			return nil
		}
		r := c.newRunner(Options{BytesPerSecond: DefaultBytesPerSecond, AllowsUnverified: true})
		lists := map[placement.NodeID]*Inventory{}
		for node := range c.clusterMap.AllNodes() {
			span := keyscan.SelectRanges([]placement.RangeIndex{w.Key.GetRange()})
			entries, _, err := r.fetchPage(t.Context(), nil, node, span)
			require.NoError(t, err)
			lists[node] = &Inventory{Entries: entries}
		}
		require.Len(t, groupEntries(lists), 1)
		for _, task := range r.planPage(t.Context(), lists) {
			require.NotContains(t, task.Sources, Source{Node: liar, Stripe: 1, Slot: 2}, name)
		}
	}
}

func TestHandoffGroupHelpsWithItsStripe(t *testing.T) {
	c := newMemoryCluster(t)
	w := c.writeSecret("path", 1)
	c.removeItems(w, 0, sharing.AllSlots)
	c.removeItems(w, 1, sharing.AllSlots)
	for slot := range placement.SlotsPerStripe {
		require.NoError(t, c.replicas[c.getHandoffHome(w, slot)].AddRebuiltItem(w.getItem(1, slot)))
	}
	group := c.getHandoffHome(w, 0).Group
	c.commitHandoff(w, 1, group)
	sentCounts, _ := c.countTerms()
	c.runPass(defaultOptions)
	require.Equal(t, sharing.AllSlots, c.getStoredSlots(w, 0))
	require.Positive(t, sentCounts[group])
}

func TestLostHandoffIsRebuiltInThePrimaryGroup(t *testing.T) {
	for survivorCount := range 3 {
		c := newMemoryCluster(t)
		w := c.writeSecret("path", 1)
		c.removeItems(w, 0, sharing.AllSlots)
		for slot := range survivorCount {
			require.NoError(t, c.replicas[c.getHandoffHome(w, slot)].AddRebuiltItem(w.getItem(0, slot)))
		}
		c.commitHandoff(w, 0, c.getHandoffHome(w, 0).Group)
		isHandedOff := func() bool {
			return c.replicas[w.layout.GetNode(0, 0)].records[w.Key].Committed.State.Locations[0].IsHandedOff
		}
		c.runPass(defaultOptions)
		require.True(t, sharing.IsDecodable(0, c.getStoredSlots(w, 0)))
		require.True(t, isHandedOff(), "the handoff ended before a pass confirmed the items")
		c.runPass(defaultOptions)
		require.False(t, isHandedOff())
	}
}
