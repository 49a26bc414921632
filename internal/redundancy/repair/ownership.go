package repair

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// digestRequest carries the requester's digest of the committed records in one key range.
type digestRequest struct {
	index  placement.RangeIndex
	digest replica.Digest
}

func (r *digestRequest) Code(c *codec.Codec) {
	codec.Index(c, &r.index, placement.RangeCount)
	r.digest.Code(c)
}

// digestReply holds the member's bucket digests, or nil if its range digest equals the requester's.
type digestReply struct{ buckets *replica.BucketDigests }

func (r *digestReply) Code(c *codec.Codec) {
	codec.Optional(c, &r.buckets, func(buckets *replica.BucketDigests, c *codec.Codec) {
		for index := range buckets {
			buckets[index].Code(c)
		}
	})
}

func (s session) serveDigests(requests []digestRequest) ([]digestReply, error) {
	if len(requests) > placement.RangeCount {
		return nil, newBatchSizeError(len(requests), placement.RangeCount)
	}
	replies := make([]digestReply, len(requests))
	s.runEach(len(requests), func(index int) {
		own := s.Replica.GetRangeSnapshot(requests[index].index, replica.ScopeCommitted, 0)
		if own.Digest != requests[index].digest {
			replies[index].buckets = &own.Buckets
		}
	})
	return replies, nil
}

// recordComparison holds the members whose committed records differed from this member's at the
// start of a scan. Such a member may lack a key, as after a full disk, and then can neither own
// it nor report its item as missing. In a nil recordComparison, no member differs.
type recordComparison struct {
	epoch      placement.Epoch
	unanswered placement.MemberSet
	// hasDifferences is true if unanswered or differing has a member.
	hasDifferences bool
	// differing is nil for a range without a difference.
	differing [placement.RangeCount]*[replica.BucketsPerRange]placement.MemberSet
}

// selectOwner returns the owner of key among the members of view that have this member's records.
// Each distinct set of records in a group therefore has an owner for each of its keys.
func (c *recordComparison) selectOwner(view *View, key placement.KeyID, positions *placement.Positions) placement.MemberIndex {
	members := view.Members
	if c != nil && c.epoch == view.Epoch {
		members &^= c.unanswered
		if buckets := c.differing[key.GetRange()]; buckets != nil {
			members &^= buckets[replica.GetBucket(key)%replica.BucketsPerRange]
		}
	}
	return GetOwner(positions, members)
}

// isOwner reports whether this member owns key in view, by the last comparison.
func (a *Agent) isOwner(view *View, key placement.KeyID, positions *placement.Positions) bool {
	return a.comparison.Load().selectOwner(view, key, positions) == a.Self.Member
}

// comparisonInterval separates the comparisons of [Scheduler.isComparisonDue].
const comparisonInterval = 5 * time.Second

// isComparisonDue reports whether this member may count lasting losses only because the records of their
// owner differed. Once those are equal again, both would count them.
func (s *Scheduler) isComparisonDue(state *groupState) bool {
	backlog, comparison := s.queue.getBacklog(), s.agent.comparison.Load()
	return backlog.UndecodableCount+backlog.UnplacedCount > 0 && comparison != nil && comparison.hasDifferences &&
		s.hasScanned(state.view)
}

func (s *Scheduler) repeatComparison(ctx context.Context, state *groupState) {
	s.updateComparison(ctx, state.view)
}

// compareRecords returns a new comparison, and the bytes that this moved. It replaces the agent's
// comparison unless view has ended.
func (a *Agent) compareRecords(ctx context.Context, view *View) (comparison *recordComparison, byteCount int) {
	s := session{Agent: a, view: view, wireBytes: new(atomic.Int64)}
	var requests []digestRequest
	var own []*replica.BucketDigests
	s.runEach(placement.RangeCount, func(offset int) {
		if index := placement.RangeIndex(offset); a.Replica.HasRecords(index) {
			snapshot := a.Replica.GetRangeSnapshot(index, replica.ScopeCommitted, 0)
			requests, own = append(requests, digestRequest{index, snapshot.Digest}), append(own, &snapshot.Buckets)
		}
	})
	others := view.Members.Remove(a.Self.Member)
	getRequests := func(placement.MemberIndex) []digestRequest { return requests }
	replies, answered := callMembers[digestReply](ctx, s, protocol.TypeCompareDigests, others, getRequests)
	comparison = &recordComparison{epoch: view.Epoch, unanswered: others &^ answered, hasDifferences: answered != others}
	for member := range answered.All() {
		for index, reply := range replies[member] {
			if reply.buckets != nil {
				comparison.addDifferences(requests[index].index, member, own[index], reply.buckets)
			}
		}
	}
	if s.isCurrent() {
		a.comparison.Store(comparison)
	}
	return comparison, int(s.wireBytes.Load())
}

func (c *recordComparison) addDifferences(index placement.RangeIndex, member placement.MemberIndex, own, other *replica.BucketDigests) {
	if c.hasDifferences = true; c.differing[index] == nil {
		c.differing[index] = new([replica.BucketsPerRange]placement.MemberSet)
	}
	for bucket, members := range c.differing[index] {
		if own[bucket] != other[bucket] {
			c.differing[index][bucket] = members.Add(member)
		}
	}
}

// addSuspects makes each member a suspect of the buckets in which its records differ.
func (c *recordComparison) addSuspects(survey *Survey) {
	for index, buckets := range c.differing {
		if suspects := survey.suspects[index]; buckets != nil && suspects != nil {
			for section := range suspects {
				suspects[section] |= buckets[section/replica.SectionsPerBucket]
			}
		}
	}
}
