package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/testbed/history"
)

const (
	counterRestoredVersions counter = "chosen restorations of a version that a lost commit had evicted"
	counterRestoredSources  counter = "chosen reversions of a committed refresh"
)

func TestLostCommits(t *testing.T) {
	t.Parallel()
	checkSeeds(t, firstLostCommitSeed, 8, counterRestoredVersions, counterRestoredSources)
	checkSeeds(t, firstHistoryLiarSeed+firstLostCommitSeed, 8, counterRestoredSources)
}

// lostCommit describes a lost write that one group had committed.
type lostCommit struct {
	// rolledBack holds the groups that have lost their stripe of the write. Any other may erase that of each of replaced.
	rolledBack []placement.GroupID
	// replaced holds the writes that the commit has ended and that its state names.
	replaced []sharing.WriteID
	// restoredAt holds, by version, the time at which a chosen state has retained an evicted one again.
	restoredAt map[uint64]time.Duration
}

func (p *pathRecord) getLostCommit() *lostCommit {
	if p.lostWrite == nil {
		return nil
	}
	return p.lostWrite.commit
}

func (p *pathRecord) isRestorable(writeID sharing.WriteID) bool {
	return p.getLostCommit() != nil && slices.Contains(p.lostWrite.commit.replaced, writeID)
}

// interruptCommitRound lets the commit of a put or refresh reach one group. The three others return to snapshots,
// together or one at a time.
func (w *world) interruptCommitRound(path *pathRecord) {
	snapshotSizes, previous := w.takeSnapshots(), path.chosen.State
	writer := &client{endpoint: w.newClientEndpoint(hostIndex(len(w.machines)))}
	var chosen *register.Proposal
	writer.beforeRequest = func(x *exchange) {
		if x.messageType != protocol.TypeAccept {
			return
		}
		if request := decodeRequest[register.AcceptRequest](x); request.IsChosen {
			chosen, writer.isDead = &request.Proposal, true
		}
	}
	lost, name := w.runWriterUntilDeath(path, writer)
	if chosen == nil {
		return
	}
	lost.id = findAddedWrite(&chosen.State, &previous)
	value, stripes := chosen.State.FindWrite(lost.id), w.random.Perm(placement.StripeCount)
	if value == nil {
		return
	}
	w.checker.checkChosenState(path, chosen.Ballot, &chosen.State)
	lost.commit = &lostCommit{restoredAt: map[uint64]time.Duration{}}
	for _, stripe := range stripes[1:] {
		lost.commit.rolledBack = append(lost.commit.rolledBack, value.Locations[stripe].GetHolder())
	}
	for replaced := range previous.AllWrites() {
		if chosen.State.MayRestoreWrite(replaced.WriteID) {
			lost.commit.replaced = append(lost.commit.replaced, replaced.WriteID)
		}
	}
	path.lostWrite = lost
	w.counters[name]++
	for _, m := range w.listMachines(w.clusterMap.GetLayout(path.key).Primaries[stripes[0]], placement.AllMembers) {
		requireNoError(m.life.replica.HandleCommit(register.NewCommitNotice(path.name, chosen)))
	}
	w.runFor(w.drawDuration(time.Second))
	w.rollBackOtherHolders(path, snapshotSizes)
}

// rollBackOtherHolders returns three holders of the lost write of path to snapshotSizes.
func (w *world) rollBackOtherHolders(path *pathRecord, snapshotSizes map[*machine]int) {
	lost, isSequential := path.lostWrite, w.drawEvent(0.5)
	for _, group := range lost.commit.rolledBack {
		w.rollBackMachines(w.listMachines(group, placement.AllMembers), snapshotSizes)
		for _, writeID := range lost.commit.replaced {
			w.checker.writes[writeID].groups[group].erasedBy = nil // The snapshot has the item.
		}
		if isSequential {
			w.runFor(groupRecoveryTime)
		}
	}
	for _, writeID := range lost.commit.replaced {
		for group := range placement.GroupID(maxSiteCount) {
			if record := &w.checker.writes[writeID].groups[group]; record.hasReceived && !slices.Contains(lost.commit.rolledBack, group) {
				record.destroyed, record.isBeyondRepair = sharing.AllSlots, true
			}
		}
	}
	w.runFor(groupRecoveryTime)
}

// checkLostCommit inspects the chosen state that follows path.chosen.
func (c *checker) checkLostCommit(path *pathRecord, state *register.State) {
	lost, previous := path.lostWrite, &path.chosen.State
	for value := range state.AllVersions() {
		if value.WriteID == lost.id && value.IsLost {
			c.reportViolation(errErasedCurrent, "the committed version %d of %s is marked as lost", value.Version, path.name)
		}
		switch {
		case !path.isRestorable(value.WriteID) || !value.HasSecret() || previous.HasWrite(value.WriteID):
		case previous.FindVersion(value.Version) == nil:
			lost.commit.restoredAt[value.Version] = c.world.now
			c.world.counters[counterRestoredVersions]++
		default:
			c.world.counters[counterRestoredSources]++
		}
	}
}

// findUnrestoredWrite returns an error while the lost commit of p hides the acknowledged write.
func (p *pathRecord) findUnrestoredWrite(writes map[sharing.WriteID]*writeRecord) error {
	lost, state := p.lostWrite, &p.chosen.State
	if writes[lost.id].previous != nil && state.HasWrite(lost.id) {
		return errors.New("the lost refresh is not reverted")
	}
	predecessor := state.FindVersion(writes[lost.predecessor].version)
	if state.IsCurrent(lost.id) && !p.mayBeErased && (predecessor == nil || !predecessor.HasSecret()) {
		return errors.New("the predecessor of the lost put is not retained")
	}
	return nil
}

// omitReadsBeforeRestoration omits the reads that found a version evicted before a ballot restored it.
func (p *pathRecord) omitReadsBeforeRestoration(operations []history.Operation) []history.Operation {
	commit := p.getLostCommit()
	return slices.DeleteFunc(slices.Clone(operations), func(o history.Operation) bool {
		return commit != nil && o.Kind == history.Get && o.Outcome == history.Absent && o.CalledAt < commit.restoredAt[o.TargetVersion]
	})
}
