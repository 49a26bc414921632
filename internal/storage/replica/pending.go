package replica

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// PendingWrite is a write that is neither committed nor obsolete on this node, and of which this
// group holds a stripe. It may have been acknowledged, or may be chosen later.
type PendingWrite struct {
	sharing.WriteName
	StripeIndex uint8
	// IsAccepted is true if the node's accepted proposal names the write, which therefore had all
	// its items. Otherwise the node only has an item, and the writer may never have sent the others.
	IsAccepted bool
	// IsInherited is true if that proposal came from a donor or from an earlier life.
	IsInherited bool
	// Since is the result of GetTime when the write became pending.
	Since time.Duration
}

// ListPendingWrites returns the writes that have been pending since limit or earlier, in the
// order of their names. isComplete is false until [Replica.ScanItems] has found the undecided items.
func (r *Replica) ListPendingWrites(limit time.Duration) (writes []PendingWrite, isComplete bool) {
	isComplete = r.hasScannedItems.Load()
	for index := range r.Map.Get().Ranges {
		if !r.needsSweep[index].Load() {
			continue
		}
		keys := &r.ranges[index]
		keys.mutex.Lock()
		for _, state := range keys.active {
			writes = r.appendPendingWrites(writes, state, limit)
		}
		keys.mutex.Unlock()
	}
	slices.SortStableFunc(writes, func(a, b PendingWrite) int {
		return cmp.Or(bytes.Compare(a.Key[:], b.Key[:]), bytes.Compare(a.WriteID[:], b.WriteID[:]))
	})
	return slices.CompactFunc(writes, func(a, b PendingWrite) bool { return a.WriteName == b.WriteName }), isComplete
}

// appendPendingWrites may append a write twice. Its first entry is then that of the accepted proposal.
func (r *Replica) appendPendingWrites(writes []PendingWrite, state *keyState, limit time.Duration) []PendingWrite {
	appendWrite := func(writeID sharing.WriteID, stripeIndex uint8, isAccepted bool, since time.Duration) {
		if since <= limit && !state.record.Committed.State.HasWrite(writeID) {
			name := sharing.WriteName{Key: state.key, WriteID: writeID}
			isInherited := isAccepted && (state.record.IsInherited || state.renewedBallot == state.record.Accepted.Ballot)
			writes = append(writes, PendingWrite{WriteName: name, StripeIndex: stripeIndex, IsAccepted: isAccepted, IsInherited: isInherited, Since: since})
		}
	}
	if accepted := state.record.Accepted; accepted != nil {
		for stripe := range r.allStripes(&accepted.State) {
			appendWrite(stripe.WriteID, stripe.Index, true, state.acceptedAt)
		}
	}
	for _, item := range state.undecided {
		appendWrite(item.header.WriteID, item.header.Stripe, false, item.storedAt)
	}
	return writes
}

// HandleVoteQuery reports the latest proposal of each key, if that has the write ID of the name.
// A write ID is random, so a node learns nothing about a key of which it holds no write.
func (r *Replica) HandleVoteQuery(request *register.VoteQuery) *register.VoteQueryReply {
	reply := &register.VoteQueryReply{Reports: make([]register.VoteReport, len(request.Names))}
	for index, name := range request.Names {
		if r.IsReady() && name.WriteID != (sharing.WriteID{}) {
			r.renewVote(name)
			reply.Reports[index] = r.reportVote(name)
		}
	}
	return reply
}

// renewVote makes an inherited proposal of name a vote, unless a higher ballot is promised. That equals
// a duplicate of its accept request.
func (r *Replica) renewVote(name sharing.WriteName) {
	var request *register.AcceptRequest
	keys := r.lockRange(name.Key)
	if state := keys.active[name.Key]; state != nil && state.record.IsInherited &&
		namesWrite(&state.record.Accepted.State, name.WriteID) {
		state.renewedBallot = state.record.Accepted.Ballot
		request = &register.AcceptRequest{Path: state.record.Path, Proposal: *state.record.Accepted}
	}
	keys.mutex.Unlock()
	if request != nil {
		r.HandleAccept(request, func(*register.Vote) {}) // A query reports the vote once it is durable.
	}
}

func (r *Replica) reportVote(name sharing.WriteName) (report register.VoteReport) {
	keys := r.lockRange(name.Key)
	defer keys.mutex.Unlock()
	state, err := r.loadKey(keys, name.Key)
	if err != nil {
		return report
	}
	switch record, clusterMap := &state.record, r.Map.Get(); {
	case namesWrite(&record.Committed.State, name.WriteID):
		report.Proposal, report.IsCommitted = new(record.Committed), true
	case namesWrite(&record.GetLatest().State, name.WriteID):
		if state.unsyncedCount.Load() == 0 && state.retraction.TakeVote(record) {
			report.Proposal = record.Accepted
			report.Voter, _ = r.getVoter(clusterMap, name.Key)
			report.Role, _ = r.getRole(clusterMap, name.Key.GetRange())
		}
	}
	return report
}

// namesWrite reports whether a version of state has writeID, or had it when it lost its items.
func namesWrite(state *register.State, writeID sharing.WriteID) bool {
	for value := range state.AllVersions() {
		if value.WriteID == writeID {
			return true
		}
	}
	return false
}

// HandleItemCheck reports whether the node has an item of a write that it has just read and verified.
//
// Invariant: a report without a slot follows a read that proves the absence, because a ballot erases a write whose
// holders report too few items. After a transient read error the report has no epoch, and so says nothing.
func (r *Replica) HandleItemCheck(request *register.ItemCheckRequest) *register.ItemReport {
	// An earlier epoch than that of the read can only make acceptors refuse the evidence.
	report := new(register.ItemReport)
	report.Epoch, _ = r.GetEpoch()
	scratch := acquireScratch()
	defer releaseScratch(scratch)
	defer clear(scratch.buffer[:])
	if item, isPresent := r.ReadItem(request.Key, request.WriteID, scratch.buffer[:]); isPresent {
		if item.MatchesDigest() {
			report.Slots = report.Slots.Add(item.Slot)
		}
		clear(item.Data)
	} else if !r.IsItemAbsent(request.WriteName) {
		report.Epoch = placement.Epoch{}
	}
	return report
}
