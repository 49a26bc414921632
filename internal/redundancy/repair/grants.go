package repair

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

const (
	// sufficientGrantCount grants include [replica.GrantQuorum] authentic ones although a liar has sent false tags, which
	// only the helpers can detect. A spare that has them waits for no further member. See model/bindings.pml.
	sufficientGrantCount = replica.GrantQuorum + 1
	// maxPendingClaimCount bounds the requests that one member has yet to answer. Beyond it a spare waits for its
	// other members, and asks that one only if their grants are too few.
	maxPendingClaimCount = 32
)

// claimReplies holds the answers to one [claimRequest].
type claimReplies struct {
	replies  [placement.GroupSize]claimReply
	answered placement.MemberSet
}

// getGrants returns the members that have granted the claim at index.
func (r *claimReplies) getGrants(index int) (grants placement.MemberSet) {
	for member := range r.answered.All() {
		if isGranted := r.replies[member].isGranted; index < len(isGranted) && isGranted[index] {
			grants = grants.Add(member)
		}
	}
	return grants
}

// isSufficient reports whether spare has stored its own bindings, and has sufficientGrantCount grants of each claim.
func (r *claimReplies) isSufficient(spare placement.MemberIndex, claimCount int) bool {
	for index := range claimCount {
		if r.getGrants(index).Count() < sufficientGrantCount {
			return false
		}
	}
	return r.answered.Contains(spare)
}

// grantCollector gathers the answers to request. It is safe for concurrent use.
type grantCollector struct {
	session
	request claimRequest

	mutex    sync.Mutex
	received claimReplies
}

// collectGrants sends request to all members, and returns once their answers are sufficient. The other calls continue,
// because dealers and rebuilds count the members that know a binding.
func (s session) collectGrants(ctx context.Context, request claimRequest) *claimReplies {
	collector := &grantCollector{session: s, request: request}
	backlogged := s.pendingClaims.findBackloggedMembers().Remove(s.Self.Member)
	received := collector.askMembers(ctx, s.view.Members&^backlogged)
	if backlogged != 0 && !received.isSufficient(s.Self.Member, len(request.claims)) {
		received = collector.askMembers(ctx, backlogged)
	}
	return received
}

// askMembers returns the answers so far, once they are sufficient, the calls of members have ended, or ctx has.
func (c *grantCollector) askMembers(ctx context.Context, members placement.MemberSet) *claimReplies {
	isDone := timing.NewSignal()
	sendRequests := func(ctx context.Context) {
		defer c.Runtime.SendSignal(isDone)
		ctx, cancel := c.Runtime.WithTimeout(ctx, claimTimeout)
		defer cancel()
		sendBatches(ctx, c.session, protocol.TypeClaim, members,
			func(member placement.MemberIndex) []claimRequest {
				c.pendingClaims[member].Add(1)
				return []claimRequest{c.request}
			},
			func(member placement.MemberIndex, replies []claimReply, isAnswered bool) {
				if c.pendingClaims[member].Add(-1); isAnswered && c.addReply(member, &replies[0]) {
					c.Runtime.SendSignal(isDone)
				}
			})
	}
	if c.StartDetachedTask == nil {
		sendRequests(ctx)
	} else {
		c.StartDetachedTask(sendRequests)
		c.Runtime.WaitForSignal(ctx, isDone, timing.NoTimeout)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return new(c.received)
}

func (c *grantCollector) addReply(member placement.MemberIndex, reply *claimReply) (isSufficient bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.received.replies[member], c.received.answered = *reply, c.received.answered.Add(member)
	return c.received.isSufficient(c.Self.Member, len(c.request.claims))
}

// pendingClaimCounts counts, for each member, the calls of [protocol.TypeClaim] in progress.
type pendingClaimCounts [placement.GroupSize]atomic.Int32

func (p *pendingClaimCounts) findBackloggedMembers() (members placement.MemberSet) {
	for member := range placement.AllMembers.All() {
		if p[member].Load() >= maxPendingClaimCount {
			members = members.Add(member)
		}
	}
	return members
}
