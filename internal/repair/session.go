package repair

import (
	"context"
	"sync/atomic"

	"sharevault/internal/placement"
	"sharevault/internal/register"
	"sharevault/internal/replica"
	"sharevault/internal/sharing"
	"sharevault/internal/store"
)

// session is the context of the exchanges of one step.
type session struct {
	*Agent
	view *View
	// survey, if set, limits the inventories to its suspects.
	survey *Survey
	// wireBytes, if set, accumulates the size of the exchanges with other members.
	wireBytes *atomic.Int64
	// waitForBudget, if set, is called before the orders of keyCount keys are sent.
	waitForBudget func(keyCount int)
	// contributions, if set, holds the data of the contributions that this member computes.
	contributions *batchBuffer
	// repairID is random, and is chosen by the target for each batch.
	repairID [16]byte
	// durations, if set, receives those of the next round of calls.
	durations *callDurations
	// isUrgent is true on the target of another member's orders. All owners wait for a replacement.
	isUrgent bool
}

// runEach calls task for each index below count, at background priority.
func (s session) runEach(count int, task func(index int)) {
	gate := s.Gate
	if s.isUrgent {
		gate = gate.GetUrgentGate()
	}
	gate.RunEach(count, task)
}

// readAhead loads the records that table has for the writes of getName into the page cache.
// One blocking read after another would leave both the disk and the processor idle.
func (s session) readAhead(
	ctx context.Context,
	table store.Table,
	count int,
	getName func(index int) sharing.WriteName,
) {
	if count == 0 {
		return
	}
	ids := make([]store.ID, count)
	for index := range ids {
		ids[index] = getStoreID(table, getName(index))
	}
	s.Replica.Storage.ReadAhead(ctx, table, ids)
}

// readChunkSize records are read in about one time slice of the gate.
const readChunkSize = 48

// runEachChunk calls task for consecutive ranges of the indexes below count.
func (s session) runEachChunk(count int, task func(start, end int)) {
	s.runEach((count+readChunkSize-1)/readChunkSize, func(chunk int) {
		task(chunk*readChunkSize, min((chunk+1)*readChunkSize, count))
	})
}

// readItems calls visit, in no defined order, with each item of names that this member has. The item is
// valid during the call.
func (s session) readItems(ctx context.Context, names []sharing.WriteName, visit func(index int, item *register.Item)) {
	s.readAhead(ctx, replica.TableItems, len(names), func(index int) sharing.WriteName { return names[index] })
	s.runEachChunk(len(names), func(start, end int) {
		s.Replica.ReadItems(names[start:end], func(index int, item *register.Item) { visit(start+index, item) })
	})
}

// readStripes returns the stripe of each of keys, or nil if this group holds none.
func (s session) readStripes(ctx context.Context, keys []placement.KeyID) []*replica.Stripe {
	s.readAhead(
		ctx,
		replica.TableRecords,
		len(keys),
		func(index int) sharing.WriteName { return sharing.WriteName{Key: keys[index]} },
	)
	stripes, memory := make([]*replica.Stripe, len(keys)), make([]replica.Stripe, len(keys))
	s.runEachChunk(len(keys), func(start, end int) {
		s.Replica.ReadStripes(keys[start:end], func(index int, stripe replica.Stripe) {
			memory[start+index], stripes[start+index] = stripe, &memory[start+index]
		})
	})
	return stripes
}

func getStoreID(table store.Table, name sharing.WriteName) store.ID {
	if table == replica.TableRecords {
		return store.ID(name.Key)
	}
	return store.ID(name.WriteID)
}

// runEachWrite is runEach for tasks that look up the write of getName in tables.
func (s session) runEachWrite(
	count int,
	getName func(index int) sharing.WriteName,
	tables []store.Table,
	task func(index int),
) {
	ids := make([]store.ID, min(count, store.PrefetchCount))
	s.runEach(count, func(index int) {
		if index%len(ids) == 0 {
			ids := ids[:min(len(ids), count-index)]
			for _, table := range tables {
				for offset := range ids {
					ids[offset] = getStoreID(table, getName(index+offset))
				}
				if table == replica.TableBindingLog {
					s.Replica.PrefetchBindings(ids)
				} else {
					s.Replica.Storage.Prefetch(table, ids)
				}
			}
		}
		task(index)
	})
}

// runEachChange is runEachWrite for tasks that bind a spare or add an item.
func (s session) runEachChange(
	count int,
	getName func(index int) sharing.WriteName,
	tables []store.Table,
	task func(index int),
) {
	names := make([]sharing.WriteName, min(count, store.PrefetchCount))
	s.runEachWrite(count, getName, tables, func(index int) {
		if index%len(names) == 0 {
			names := names[:min(len(names), count-index)]
			for offset := range names {
				names[offset] = getName(index + offset)
			}
			s.Replica.PrefetchRanges(names)
		}
		task(index)
	})
}

// The arguments of runEachWrite.
var (
	holdingTables = []store.Table{replica.TableItems, replica.TableBindingLog}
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

func (s session) isCurrent() bool {
	view := s.GetView()
	return view != nil && view.Epoch == s.view.Epoch
}
