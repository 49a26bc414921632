package repair

import (
	"context"

	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/register"
	"sharevault/internal/sharing"
)

// serveRelease erases this spare's item of each of names, once the home of its slot has told
// this member that it holds the item durably. A lying home can thus lose only its own slot.
func (s session) serveRelease(ctx context.Context, names []sharing.WriteName) []result {
	results := make([]result, len(names))
	var requests memberBatches[sharing.WriteName]
	var indexes memberBatches[int]
	s.readItems(ctx, names, func(index int, item *register.Item) {
		positions := placement.GetPositions(item.Key, s.Self.Group)
		if positions.FindPosition(s.Self.Member) >= placement.SlotsPerStripe {
			requests.addElement(positions[item.Slot], names[index])
			indexes.addElement(positions[item.Slot], index)
		}
	})
	replies, answered := callMembers[result](ctx, s, protocol.TypeConfirmCopies, requests.members, requests.getBatch)
	for home := range answered.All() {
		s.runEach(len(replies[home]), func(batchIndex int) {
			index := indexes.batches[home][batchIndex]
			if replies[home][batchIndex].isSuccess {
				_ = s.Replica.RemoveItem(names[index].Key, names[index].WriteID) // The result shows a failure.
			}
		})
	}
	s.runEach(len(names), func(index int) { results[index].isSuccess = !s.Replica.HasItem(names[index].WriteID) })
	return results
}

// serveConfirmCopies succeeds for each write of which this member durably holds an item.
func (s session) serveConfirmCopies(ctx context.Context, names []sharing.WriteName) ([]result, error) {
	results := make([]result, len(names))
	s.runEachWrite(len(names), func(index int) sharing.WriteName { return names[index] }, itemTables, func(index int) {
		results[index].isSuccess = s.Replica.HasItem(names[index].WriteID)
	})
	return results, s.Sync(ctx)
}
