package repair

import (
	"context"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// departureTask is one item that this member keeps until the group that now holds its stripe confirms a copy.
type departureTask struct {
	replica.Departure
	item   ItemDescription
	stripe uint8
	holder placement.GroupID
	copy   stripeCopy
	// current names the committed write, which differs from that of the item if it has replaced it.
	current sharing.WriteName
	// pendingCount counts the unconfirmed tasks of the departure, which has one for each successor.
	pendingCount *int
	// mayBeRestored is the result of [register.State.MayRestoreWrite] for the item.
	mayBeRestored bool
}

// isRedundant reports whether the answers so far let this member erase its item.
func (t *departureTask) isRedundant() bool {
	if t.current == t.WriteName {
		return t.copy.replacesItem(t.stripe, t.item)
	}
	if t.copy[t.item.Slot].IsPresent {
		return true
	}
	fingerprint, isFound := t.copy.findFingerprint()
	return isFound && sharing.IsDecodable(int(t.stripe), t.copy.getSlots(fingerprint, noPosition))
}

// ConfirmDepartures erases the items of the stripes that have left this group, each after its
// new holder has confirmed the copy to this member. Calls must not be concurrent.
func (a *Agent) ConfirmDepartures(ctx context.Context) {
	for departures := range slices.Chunk(a.Replica.TakeDepartures(), maxBatchSize) {
		tasks := a.createDepartureTasks(departures)
		tasks = a.confirmCopies(
			ctx,
			tasks,
			func(task *departureTask, position int) bool { return position == int(task.item.Slot) },
		)
		tasks = a.confirmCopies(
			ctx,
			tasks,
			func(task *departureTask, position int) bool { return position != int(task.item.Slot) },
		)
		var keys, unprovenKeys []placement.KeyID
		for _, task := range tasks {
			if *task.pendingCount--; *task.pendingCount > 0 {
				continue
			}
			a.Replica.FinishDeparture(task.Departure, false)
			switch {
			case task.Age <= int(task.item.Slot):
				// The holders of a stripe start at different ages, so that their ballots contend less.
			case task.current == task.WriteName || !a.Replica.IsVoter(task.Key.GetRange()):
				// The write may be superseded, of which no commit notice tells a former holder.
				keys = append(keys, task.Key)
			case task.mayBeRestored:
				// A ballot proves the successor, or restores the write if that is lost.
				unprovenKeys = append(unprovenKeys, task.Key)
			}
		}
		for batch := range slices.Chunk(keys, emptyBallotBatchSize) {
			a.learnStates(ctx, batch)
		}
		for batch := range slices.Chunk(unprovenKeys, emptyBallotBatchSize) {
			a.runEmptyBallots(ctx, batch)
		}
	}
}

// createDepartureTasks finishes the departures that need no confirmation any more.
func (a *Agent) createDepartureTasks(departures []replica.Departure) (tasks []*departureTask) {
	itemBuffer := make([]byte, replica.ItemBufferSize)
	a.Gate.RunEach(len(departures), func(index int) {
		departure := departures[index]
		if a.Replica.CancelRestoredDeparture(departure) {
			return
		}
		item, stripe := a.describeItem(departure.WriteName, itemBuffer)
		record, err := a.Replica.GetRecord(departure.Key)
		committed := &record.Committed.State
		values := []*register.Value{committed.FindWrite(departure.WriteID)}
		if values[0] == nil {
			values = slices.DeleteFunc(
				slices.Collect(committed.AllSuccessors(departure.WriteID, departure.Version)),
				func(value *register.Value) bool { return !a.Replica.MustVerifySuccessor(departure.Key, value) },
			)
		}
		switch {
		case err != nil || len(values) == 0:
			a.Replica.FinishDeparture(departure, err == nil)
		case !item.IsPresent:
			a.Replica.FinishDeparture(departure, a.Replica.IsItemAbsent(departure.WriteName))
		default:
			pendingCount := len(values)
			for _, value := range values {
				tasks = append(tasks, &departureTask{
					Departure: departure, item: item, stripe: stripe, holder: value.Locations[stripe].GetHolder(),
					current: sharing.WriteName{Key: departure.Key, WriteID: value.WriteID}, pendingCount: &pendingCount,
					mayBeRestored: committed.MayRestoreWrite(departure.WriteID),
				})
			}
		}
	})
	return tasks
}

// confirmCopies asks the members at the positions that isAsked selects. It finishes the tasks
// whose item is then redundant, and returns the others.
func (a *Agent) confirmCopies(
	ctx context.Context,
	tasks []*departureTask,
	isAsked func(*departureTask, int) bool,
) []*departureTask {
	var batch describeBatch
	for _, task := range tasks {
		for position, member := range placement.GetPositions(task.Key, task.holder) {
			node := placement.NodeID{Group: task.holder, Member: member}
			isOwnCopy := node == a.Self || node.Group == a.Self.Group && task.current == task.WriteName
			if isAsked(task, position) && !isOwnCopy && a.Map.HasGroup(node.Group) && a.IsReachable(node) {
				batch.addName(node, task.current, &task.copy[position])
			}
		}
	}
	a.runDescribeBatch(ctx, &batch)
	return slices.DeleteFunc(tasks, func(task *departureTask) bool {
		if !task.isRedundant() {
			return false
		}
		if *task.pendingCount--; *task.pendingCount == 0 {
			a.Replica.FinishDeparture(task.Departure, true)
		}
		return true
	})
}

// emptyBallotBatchSize bounds the keys of one call of [Agent.learnStates] in a long series.
const emptyBallotBatchSize = 16

// learnStates updates the records of keys, of which this member may have missed commits. It runs an empty ballot
// for each key of which the voters report no later commit, because they may have lost that notice too.
func (a *Agent) learnStates(ctx context.Context, keys []placement.KeyID) {
	var unchanged []placement.KeyID
	for batch := range slices.Chunk(keys, register.MaxVoteQuerySize) {
		unchanged = append(unchanged, a.learnLaterCommits(ctx, batch)...)
	}
	a.runEmptyBallots(ctx, unchanged)
}

func (a *Agent) runEmptyBallots(ctx context.Context, keys []placement.KeyID) {
	ctx, cancel := a.Runtime.WithTimeout(ctx, stepTimeout)
	defer cancel()
	a.RunAll(len(keys), func(index int) {
		if record, err := a.Replica.GetRecord(keys[index]); err == nil {
			a.Submit(ctx, record.Path, register.Command{Kind: register.CommandFence})
		}
	})
}
