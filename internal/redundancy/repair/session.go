package repair

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// session is the context of the exchanges of one step.
type session struct {
	*Agent
	view *View
	// survey, if set, limits the inventories to its suspects.
	survey *Survey
	// deferred becomes [StripeStatus.Deferred].
	deferred placement.MemberSet
	// unready holds the members that no inventory asks, because they are catching up.
	unready placement.MemberSet
	// wireBytes, if set, accumulates the size of the exchanges with other members.
	wireBytes *atomic.Int64
	// isOverdue, if set, returns [StripeStatus.IsOverdue].
	isOverdue func(stripeID) bool
	// slow becomes [StripeStatus.Slow] unless hasFailed, which it requires, is true for the stripe.
	slow      []placement.MemberIndex
	hasFailed func(stripeID) bool
	// excludesSlow is true if the step omits the stripes that need a member of slow.
	excludesSlow bool
	// pacer, if set, makes the orders wait for the budget.
	pacer *orderPacer
	// contributions, if set, holds the data of the contributions that this member computes.
	contributions *batchBuffer
	// repairID is that of the batch of which this member is the target or a helper.
	repairID repairID
}

// runEach calls task for each index below count, at background priority.
func (s session) runEach(count int, task func(index int)) { s.Gate.RunEach(count, task) }

// readAhead loads the records that table has for the writes of getName into the page cache.
// One blocking read after another would leave both the disk and the processor idle.
func (s session) readAhead(ctx context.Context, table store.Table, count int, getName func(index int) sharing.WriteName) {
	if count == 0 {
		return
	}
	ids := make([]store.ID, count)
	for index := range ids {
		ids[index] = getStoreID(table, getName(index))
	}
	s.Replica.Storage.ReadAhead(ctx, table, ids)
}

// readChunkSize records are read and processed in about one time slice of the gate.
const readChunkSize = 32

// runEachChunk calls task for consecutive ranges of the indexes below count.
func (s session) runEachChunk(count int, task func(start, end int)) {
	s.runEach((count+readChunkSize-1)/readChunkSize, func(chunk int) {
		task(chunk*readChunkSize, min((chunk+1)*readChunkSize, count))
	})
}

// readItems calls visit, in no defined order, with each item of the writes of getName that this member has.
// The item is valid during the call.
func (s session) readItems(
	ctx context.Context, count int, getName func(index int) sharing.WriteName,
	visit func(index int, item *register.Item),
) {
	s.readAhead(ctx, replica.TableItems, count, getName)
	names := make([]sharing.WriteName, min(count, readChunkSize))
	s.runEachChunk(count, func(start, end int) {
		for index := range end - start {
			names[index] = getName(start + index)
		}
		s.Replica.ReadItems(names[:end-start], func(index int, item *register.Item) { visit(start+index, item) })
	})
}

func getStoreID(table store.Table, name sharing.WriteName) store.ID {
	if table == replica.TableRecords {
		return store.ID(name.Key)
	}
	return store.ID(name.WriteID)
}

// runEachWrite is runEach for tasks that look up the write of getName in tables.
func (s session) runEachWrite(count int, getName func(index int) sharing.WriteName, tables []store.Table, task func(index int)) {
	ids := make([]store.ID, min(count, store.PrefetchCount))
	s.runEach(count, func(index int) {
		if index%len(ids) == 0 {
			ids := ids[:min(len(ids), count-index)]
			for _, table := range tables {
				if table == replica.TableBindings {
					getLaterName := func(offset int) sharing.WriteName { return getName(index + offset) }
					s.Replica.PrefetchWrites(len(ids), getLaterName)
					continue
				}
				for offset := range ids {
					ids[offset] = getStoreID(table, getName(index+offset))
				}
				s.Replica.Storage.Prefetch(table, ids)
			}
		}
		task(index)
	})
}

// The arguments of runEachWrite.
var (
	recordTables  = []store.Table{replica.TableRecords}
	holdingTables = []store.Table{replica.TableItems, replica.TableBindings}
	itemTables    = []store.Table{replica.TableItems}
)

// processBytes calls process, whose cost is proportional to byteCount. A small
// message does not queue behind whole batches.
func (s session) processBytes(byteCount int, process func()) {
	const maxUngatedBytes = 32 << 10
	if byteCount <= maxUngatedBytes {
		process()
	} else {
		s.runEach(1, func(int) { process() })
	}
}

func (s session) getReachableMembers() (members placement.MemberSet) {
	for member := range s.view.Members.All() {
		if s.IsReachable(placement.NodeID{Group: s.Self.Group, Member: member}) {
			members = members.Add(member)
		}
	}
	return members
}

// excludesAny reports whether the step must not wait for one of members.
func (s session) excludesAny(members placement.MemberSet) bool {
	return s.excludesSlow && slices.ContainsFunc(s.slow, members.Contains)
}

func (s session) isCurrent() bool {
	view := s.GetView()
	return view != nil && view.Epoch == s.view.Epoch
}
