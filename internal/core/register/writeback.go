package register

import (
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// startWriteBacks sends the unsent write-backs of c. If they would replace the items of the
// chosen version, it first checks that the new write is readable.
func (r *Reader) startWriteBacks(c *candidate) {
	if c.writtenBackCount == len(c.writeBacks) {
		return
	}
	isWriteChosen := slices.ContainsFunc(r.evidence.candidates, func(other *candidate) bool {
		return other.isReplicated && other.value.IsCurrent(c.value.WriteID)
	})
	if !c.value.HasSecret() || isWriteChosen {
		r.sendWriteBacks(c, ItemEpochs{})
		return
	}
	if c.check == nil {
		name := sharing.WriteName{Key: r.layout.Key, WriteID: c.value.WriteID}
		c.check = newItemCheck(r.environment, r.sources.clusterMap, name, &c.value.Locations)
	}
	c.check.askHolders()
}

func (r *Reader) handleItemReport(node placement.NodeID, request *ItemCheckRequest, reply codec.Message) {
	for _, c := range r.evidence.candidates {
		if c.check.handleReply(node, request, reply) && c.check.isRecoverable() && !c.isReplicated {
			r.sendWriteBacks(c, c.check.getEpochs(&r.layout))
		}
	}
}

func (r *Reader) sendWriteBacks(c *candidate, epochs ItemEpochs) {
	for _, writeBack := range c.writeBacks[c.writtenBackCount:] {
		request := *writeBack
		request.ItemEpochs = epochs
		newRound(r.environment, &r.layout, &request).askVoters(placement.GroupSize)
	}
	c.writtenBackCount, c.check = len(c.writeBacks), nil
}

// handleWriteBackVote has the next poll repeat a write-back whose evidence was outdated.
func (r *Reader) handleWriteBackVote(node placement.NodeID, request *AcceptRequest, vote *Vote) {
	if vote == nil || !vote.IsReady || !vote.Role.CanVoteIn(&r.layout) {
		return
	}
	c := r.evidence.addCandidate(request.Proposal.Ballot, &request.Proposal.State.Value, &request.Proposal.State.History)
	if stripe, _ := r.layout.FindStripe(node.Group); vote.IsGranted {
		r.evidence.addVote(c, node, &vote.Voter)
	} else if request.ItemEpochs.IsOutdated(stripe, vote.Epoch) {
		c.writtenBackCount = 0
	}
}

// findUnrecoverableCandidate returns the highest proposal that witnesses hold, if it is unfinished and
// the reports of its holders rule out 8 shares. Otherwise it returns nil.
func (e *evidence) findUnrecoverableCandidate() *candidate {
	for _, c := range e.candidates {
		if !c.isReplicated && !isWitnessed(c.acceptors) {
			continue
		}
		if c.check == nil || !c.check.isUnrecoverable() || c.selected != &c.value {
			break
		}
		return c
	}
	return nil
}
