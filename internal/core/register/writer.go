package register

import (
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// Writer performs one put or delete. It stores the items with a prepare
// attached, then sends the accept. If another proposer interferes, it passes the
// command to the key's delegate.
type Writer struct {
	environment Environment
	path        string
	command     Command
	floor       Timestamp
	split       *sharing.Split
	layout      *placement.Layout
	proposer    *Proposer
	// dispersal is nil for a delete and once all items are durable.
	dispersal  *dispersal
	submission *submission
	// failedBallots holds the writer's own ballot, once that has failed.
	failedBallots failedBallots
	mapCheck      MapCheck
	// lowestVersion is at most the version at which a delegate can apply the command.
	lowestVersion uint64
	// isNewCommand is true if no earlier writer has had the command.
	isNewCommand bool
	// isContended skips the writer's own ballot.
	isContended bool
	caller      callerEvidence
	result      WriterResult
	isDone      bool
}

// WriterResult is the result of a finished [Writer]. StatusFenced means that the
// command did not take effect, and that a new one born after Fence may.
type WriterResult struct {
	Outcome
	Fence Timestamp
	// HasMapChanged is set by the writer's caller if a map change may have caused a
	// refusal, so that a new attempt may succeed.
	HasMapChanged bool
	// HasAvoidedNode is true if a later attempt may succeed, because late homes took the spares that
	// a failure then needed. The caller also sets it if a node was between epochs or catching up.
	HasAvoidedNode bool
	// IsContended is true if other writers were at work on the key.
	IsContended bool
	// Command includes the locations of the items, so that it can be submitted again.
	Command Command
	// Decision is set if a chosen proposal decided the command.
	Decision *SubmitReply
}

// NewWriter returns the first writer of command. split holds the items of a put, and is nil for any
// other command. isContended is a hint that other writers are at work.
func NewWriter(environment Environment, clusterMap *placement.Map, path string, command Command, split *sharing.Split, isContended bool) *Writer {
	w := NewCommandWriter(environment, clusterMap, path, command, 0)
	w.isNewCommand, w.command.WaitsForLateHomes = true, false
	if split != nil {
		w.dispersal = &dispersal{
			environment: environment, clusterMap: clusterMap, layout: w.layout, sendItem: w.sendItem,
			waitsForLateHomes: command.WaitsForLateHomes,
		}
		w.split, w.isContended = split, isContended
		w.proposer.isHeld, w.proposer.promises.isAttached = true, true
	}
	return w
}

// NewCommandWriter returns a writer of a command that has no items left to store. Its ballots
// are above floor.
func NewCommandWriter(environment Environment, clusterMap *placement.Map, path string, command Command, floor Timestamp) *Writer {
	w := &Writer{environment: environment, path: path, command: command, floor: floor}
	w.proposer = NewProposer(environment, clusterMap, path, floor, func() []Command { return []Command{w.command} })
	w.proposer.prepare.IsLowPriority = true
	w.layout = w.proposer.layout
	w.mapCheck = MapCheck{MapVersion: clusterMap.Version, Layout: w.layout}
	return w
}

// GetResult returns the result once IsDone is true.
func (w *Writer) GetResult() WriterResult {
	result := w.result
	result.Command = w.command
	if w.isNewCommand && w.command.VersionLimit == 0 {
		result.Command.VersionLimit = w.getConfirmedVersion() + 1
	}
	result.HasAvoidedNode = w.dispersal != nil && w.dispersal.hasReplacedLateHome
	return result
}

// IsDone implements [Operation].
func (w *Writer) IsDone() bool { return w.isDone }

// Start implements [Operation].
func (w *Writer) Start() {
	if !w.layout.IsWriteQuorum(getAvailableVoters(w.environment, w.layout)) {
		w.isDone = true
		return
	}
	w.environment.SetTimer(tickInterval)
	if w.isContended {
		w.proposer.Abort()
	}
	if w.dispersal != nil {
		w.dispersal.startStores()
	} else if !w.proposer.isDone {
		w.proposer.Start()
	}
	w.advanceWrite()
}

func (w *Writer) sendItem(node placement.NodeID, stripe int, slot sharing.Slot) {
	request := &StoreRequest{PrepareRequest: PrepareRequest{Path: w.path}, Item: Item{
		ItemHeader: ItemHeader{Key: w.layout.Key, WriteID: w.command.WriteID, Birth: w.command.Birth, Stripe: uint8(stripe), Slot: slot},
		Digests:    w.split.Digests[stripe], Data: w.split.Items[stripe][slot],
	}}
	if node.Group == w.layout.Primaries[stripe] && !w.proposer.isDone {
		request.PrepareRequest = w.proposer.prepare
		w.proposer.promises.markAsked(stripe, node.Member)
	}
	w.environment.Send(node, request)
}

// HandleReply implements [Operation].
func (w *Writer) HandleReply(node placement.NodeID, call Call, reply codec.Message) {
	if isSubmission(call) {
		if w.submission != nil && w.submission.hasSent(call) {
			w.submission.handleReply(node, call, reply)
			w.advanceWrite()
		}
		return
	}
	store, isStore := call.(*StoreRequest)
	if !w.proposer.isDone && (!isStore || store.Ballot != Ballot{}) {
		w.proposer.HandleReply(node, call, reply)
	} else {
		w.proposer.observeVote(node, reply)
	}
	if isStore && w.dispersal != nil {
		vote, _ := reply.(*Vote)
		if vote != nil {
			w.mapCheck.AddRole(node.Group, vote.Role)
		}
		if w.mapCheck.HasRangeMoved() {
			w.Abort()
			return
		}
		w.dispersal.handleStoreReply(node, store.Item.Slot, vote)
	}
	w.advanceWrite()
}

// HandleTimer implements [Operation].
func (w *Writer) HandleTimer() {
	w.environment.SetTimer(tickInterval)
	if !w.proposer.isDone {
		w.proposer.HandleTimer()
	}
	if w.dispersal != nil {
		w.dispersal.handleTick()
	}
	if w.submission != nil && w.submission.decision == nil {
		w.submission.handleTick()
	}
	w.advanceWrite()
}

// Abort implements [Operation].
func (w *Writer) Abort() {
	if !w.proposer.isDone {
		w.proposer.Abort()
	}
	w.failedBallots.addResult(&w.proposer.result, 0)
	w.isDone, w.result.Status = true, StatusUnavailable
	if w.mayHaveApplied() {
		w.result.Status = StatusIndeterminate
	}
}

func (w *Writer) mayHaveApplied() bool {
	return w.failedBallots.mayHaveApplied || w.submission != nil && w.submission.mayHaveApplied()
}

func (w *Writer) advanceWrite() {
	if w.dispersal != nil {
		if !w.dispersal.isComplete() {
			if hasFailed := w.dispersal.hasFailed(); !w.dispersal.handOffFailedStripes() && hasFailed {
				w.Abort()
			}
			return
		}
		w.command.Locations = w.dispersal.getLocations()
		if w.mapCheck.IsOutdated(&w.command.Locations) {
			w.Abort()
			return
		}
		w.proposer.checks = []*itemCheck{w.dispersal.createItemCheck(&w.command)}
		w.dispersal, w.proposer.isHeld = nil, false
		if !w.proposer.isDone {
			w.proposer.advanceBallot(true)
		}
	}
	switch {
	case !w.proposer.isDone, w.caller.isPending:
	case w.proposer.result.IsChosen:
		w.finishWrite(w.proposer.result.GetReply(0, w.command.Kind))
	case w.submission == nil:
		w.startSubmission()
	case w.submission.decision != nil && w.submission.decision.Status == StatusSuperseded && w.isNewCommand:
		// If the caller still waits, the check-and-set was concurrent. No earlier attempt can apply.
		decision := w.submission.decision
		w.failedBallots, w.submission = failedBallots{}, nil
		w.submitCommand(decision.Value.Version, decision.Fence, decision.Ballot.Time)
	case w.submission.decision != nil:
		decision := w.submission.decision
		if w.submission.mayHaveApplied() {
			w.failedBallots.addAttempt(w.lowestVersion)
		}
		// A pending delegate can still turn a fence into a definite result.
		if decision.Status != StatusFenced || w.failedBallots.isExcludedBy(decision) || w.submission.pendingCount == 0 {
			w.finishWrite(decision)
		}
	case w.submission.isRefused() && !w.mayHaveApplied():
		w.Abort()
	}
}

func (w *Writer) startSubmission() {
	w.failedBallots.addResult(&w.proposer.result, 0)
	w.result.IsContended = w.proposer.result.IsPreempted
	progress := &w.proposer.progress
	w.submitCommand(progress.version.getWitnessed(), progress.fence.getWitnessed(), progress.floor.getWitnessed())
}

// submitCommand passes the command to a delegate, unless it is known to be fenced. After that
// step, a fence on a busy key could not show that the command never applied. version and fence
// are from chosen states.
//
// The ballot of the first writer needs no VersionLimit: a ballot that begins after its accept
// either adopts that proposal or prevents it from being chosen.
func (w *Writer) submitCommand(version uint64, fence, floor Timestamp) {
	if w.command.Birth <= fence && w.isNewCommand && !w.failedBallots.mayHaveApplied {
		w.isDone, w.result.Status, w.result.Fence = true, StatusFenced, fence
		return
	}
	if w.split != nil {
		w.lowestVersion = version + 1
	} else if w.isNewCommand {
		w.lowestVersion = version
	}
	w.confirmCaller(version, func() {
		if w.isNewCommand {
			w.command.VersionLimit = version + 1
		}
		w.submission = newSubmission(w.environment, w.proposer.clusterMap, w.layout, w.path, &w.command, max(w.floor, floor))
		w.submission.sendToNextDelegate()
	})
}

func (w *Writer) finishWrite(decision *SubmitReply) {
	w.isDone, w.result.Decision = true, w.failedBallots.resolveReply(decision)
	w.result.Outcome, w.result.Fence = decision.Outcome, decision.Fence
	if decision.Status == StatusUnverified {
		w.result.Status = StatusIndeterminate // The write has taken effect, but is not saved.
	}
}
