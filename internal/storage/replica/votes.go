package replica

import (
	"errors"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

var errNotReady = errors.New("node is catching up or has no usable epoch")

// voteFunc changes record and fills vote, which it grants only if isVoter is true.
// It runs with the key's range locked. record is reused afterwards, so vote must not point into it.
type voteFunc func(state *keyState, record *register.Record, vote *register.Vote, isVoter bool) (isChanged bool, err error)

// castVote applies apply and passes the vote to reply once it is durable. Its sync may start after syncSlack.
func (r *Replica) castVote(
	path string, syncSlack time.Duration, needsActiveEpoch bool, apply voteFunc, reply func(*register.Vote),
) {
	key := r.Map.HashPath(path)
	keys := r.lockRange(key)
	clusterMap := r.Map.Get()
	role, isVoter := r.getRole(clusterMap, key.GetRange())
	voter, isActive := r.getVoter(clusterMap, key)
	vote, err := &register.Vote{Voter: voter, Role: role, IsReady: true}, errNotReady
	var unsynced *keyState
	if r.IsReady() && !voter.Epoch.IsZero() && (isActive || !needsActiveEpoch) {
		unsynced, err = r.applyVote(keys, key, path, vote, isVoter, apply)
	}
	keys.mutex.Unlock()
	if err != nil {
		reply(&register.Vote{Role: role})
		return
	}
	r.replyAfterSync(vote, unsynced, syncSlack, reply)
}

// replyAfterSync takes the results of [Replica.applyVote].
func (r *Replica) replyAfterSync(vote *register.Vote, unsynced *keyState, syncSlack time.Duration, reply func(*register.Vote)) {
	onDurable := func() {
		if unsynced != nil {
			unsynced.unsyncedCount.Add(-1)
		}
		reply(vote)
	}
	if syncSlack > 0 {
		r.Storage.OnDurableWithin(syncSlack, onDurable)
	} else {
		r.Storage.OnDurable(onDurable)
	}
}

// applyVote returns the state of key if the vote accepts a new proposal, which it has counted in unsyncedCount.
func (r *Replica) applyVote(
	keys *keyRange, key placement.KeyID, path string, vote *register.Vote, isVoter bool, apply voteFunc,
) (unsynced *keyState, err error) {
	state, err := r.loadKey(keys, key)
	if err != nil {
		return nil, err
	}
	r.activateKey(keys, state)
	scratch := acquireScratch()
	defer releaseScratch(scratch)
	record, previous := scratch.copyRecord(&state.record, path), state.record.Accepted
	isChanged, err := apply(state, record, vote, isVoter)
	if err == nil && (isChanged || state.record.Path == "") {
		err = r.saveRecord(keys, state, record)
	}
	if err != nil {
		return nil, err
	}
	if record.Accepted != previous {
		unsynced = state
		state.unsyncedCount.Add(1)
	}
	committed := &record.Committed.State
	vote.Floor = record.GetFloor()
	vote.Progress = register.Progress{Version: committed.Version, Fence: committed.Fence, AbandonedBirth: state.getAbandonedBirth(r.GetTime())}
	return unsynced, nil
}

func (r *Replica) applyPrepare(request *register.PrepareRequest, state *keyState, record *register.Record, vote *register.Vote, isVoter bool) (bool, error) {
	if !isVoter || !state.reservation.AdmitPrepare(record, request, r.GetTime()) {
		return false, nil
	}
	isRepeated := record.GetFloor() == request.Ballot
	if vote.IsGranted = record.Prepare(request.Ballot); vote.IsGranted {
		new(*record).ReportProposals(vote, r.HasItem) // The vote is encoded after the sync.
		if record.Accepted != nil {
			vote.Certificate, vote.Origin = r.GetCertificate(record.Accepted), r.getOrigin(record)
		}
		if r.GetWallTime != nil {
			vote.WallTime = r.GetWallTime()
		}
	}
	return vote.IsGranted && !isRepeated, nil
}

// HandlePrepare answers request through reply.
func (r *Replica) HandlePrepare(request *register.PrepareRequest, reply func(*register.Vote)) {
	r.castVote(request.Path, request.SyncSlack, true, func(state *keyState, record *register.Record, vote *register.Vote, isVoter bool) (bool, error) {
		return r.applyPrepare(request, state, record, vote, isVoter)
	}, reply)
}

// HandleStore stores the item of request, and answers through reply once it is durable.
func (r *Replica) HandleStore(request *register.StoreRequest, reply func(*register.Vote)) {
	r.castVote(request.Path, request.SyncSlack, true, func(state *keyState, record *register.Record, vote *register.Vote, isVoter bool) (bool, error) {
		var isChanged bool
		var err error
		if request.Ballot != (register.Ballot{}) {
			isChanged, err = r.applyPrepare(&request.PrepareRequest, state, record, vote, isVoter)
		}
		// The record precedes the item on disk. An item that survived a crash without
		// its record would have no path, and so could never be resolved and erased.
		if err == nil && (isChanged || state.record.Path == "") {
			err = r.saveRecord(&r.ranges[state.key.GetRange()], state, record)
		}
		if err != nil {
			return false, err
		}
		if err := r.addItem(state, &request.Item); err != nil {
			return false, err
		}
		// A store that arrives after its commit may have missed the owner's inspection.
		if stripe, isHeld := r.findStripeOfWrite(&record.Committed.State, request.Item.WriteID); isHeld {
			r.OnCommit(state.key, stripe, false)
		}
		return false, nil
	}, reply)
}

// HandleAccept answers request through reply. It needs no active epoch, so that
// a home outside the epoch can confirm a commit.
func (r *Replica) HandleAccept(request *register.AcceptRequest, reply func(*register.Vote)) {
	if request.IsChosen && r.HandleCommit(register.NewCommitNotice(request.Path, &request.Proposal)) != nil {
		role, _ := r.getRole(r.Map.Get(), r.Map.HashPath(request.Path).GetRange())
		reply(&register.Vote{Role: role})
		return
	}
	r.castVote(request.Path, request.SyncSlack, false, func(state *keyState, record *register.Record, vote *register.Vote, isVoter bool) (bool, error) {
		if stripe, isPrimary := r.Map.FindStripe(state.key, r.Self.Group); !isVoter || !isPrimary || request.ItemEpochs.IsOutdated(stripe, vote.Epoch) {
			return false, nil
		}
		previous := record.Accepted
		vote.RevokesWrite = record.RevokesWriteOf(request)
		vote.IsGranted = state.retraction.AcceptProposal(record, request)
		return record.Accepted != previous, nil
	}, reply)
}

// HandleCommit learns a chosen proposal. The record becomes durable later: a lost
// commit is recovered from peers or by a new ballot.
func (r *Replica) HandleCommit(notice *register.CommitNotice) error {
	return r.updateRecord(notice.Path, true, func(record *register.Record) bool {
		if notice.Proposal != nil {
			return record.Learn(notice.Proposal)
		}
		return record.GetLatest().Ballot == notice.Ballot && record.Learn(record.GetLatest())
	})
}

// HandleWithdraw removes a promise that its proposer will never use, or retracts its accept.
func (r *Replica) HandleWithdraw(notice *register.WithdrawNotice) error {
	key := r.Map.HashPath(notice.Path)
	keys := r.lockRange(key)
	if state := keys.active[key]; state != nil {
		if state.reservation.HandleWithdrawal(notice); notice.IsRetraction {
			state.retraction.RetractBallot(notice.Ballot)
		}
	}
	keys.mutex.Unlock()
	if notice.IsRetraction {
		return nil
	}
	return r.updateRecord(notice.Path, true, func(record *register.Record) bool { return record.Withdraw(notice.Ballot) })
}

// updateRecord applies a change that needs no reply. update must not retain its argument.
func (r *Replica) updateRecord(path string, isNotice bool, update func(*register.Record) (isChanged bool)) error {
	key := r.Map.HashPath(path)
	keys := r.lockRange(key)
	defer keys.mutex.Unlock()
	state, err := r.loadKey(keys, key)
	if err != nil {
		return err
	}
	scratch := acquireScratch()
	defer releaseScratch(scratch)
	record := scratch.copyRecord(&state.record, path)
	if !update(record) {
		return nil
	}
	scratch.previous = state.record.Committed
	if err := r.saveRecord(keys, state, record); err != nil {
		return err
	}
	if !isNotice && !r.IsReady() {
		return nil
	}
	for value := range allChangedWrites(&record.Committed.State, &scratch.previous.State) {
		if stripe, isHeld := r.findStripeOfWrite(&record.Committed.State, value.WriteID); isHeld {
			r.OnCommit(key, stripe, isNotice)
		}
	}
	return nil
}
