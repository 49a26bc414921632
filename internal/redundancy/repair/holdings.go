package repair

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// Invariant: each holder periodically compares what it holds with the voters, so a commit notice only saves time.
// Catch-up does so for the key ranges that the group keeps, and this file for the handoffs and abandoned items of
// the others. Former ranges and departures use [Agent.learnStates]. A digest only selects the keys to ask for.

const (
	// holdingCheckInterval separates the comparisons.
	holdingCheckInterval = 10 * time.Second
	// maxHoldingCheckDelay, in comparisons, is the longest delay between two queries for a bucket that keeps differing.
	maxHoldingCheckDelay = 8
	// confirmingGroupCount groups include one of each write quorum, unless two sites are suspended.
	confirmingGroupCount = 2
	// concurrentQueryCount bounds the calls of [Agent.learnLaterCommits] in progress.
	concurrentQueryCount = 4
)

// HandoffDigest is the requester's digest of the stripes of one range that are handed off to its group.
type HandoffDigest struct {
	Index  placement.RangeIndex
	Digest uint64
}

// HandoffComparison asks a voter which of Ranges differ by its committed states.
type HandoffComparison struct{ Ranges []HandoffDigest }

// GetType implements [protocol.Request].
func (*HandoffComparison) GetType() protocol.Type { return protocol.TypeCompareHandoffs }

// Code implements [codec.Message].
func (m *HandoffComparison) Code(c *codec.Codec) {
	codec.List(c, &m.Ranges, func(known *HandoffDigest, c *codec.Codec) {
		codec.Index(c, &known.Index, placement.RangeCount)
		codec.Uint(c, &known.Digest)
	})
	c.Require(len(m.Ranges) <= placement.RangeCount)
}

// HandoffComparisonReply has an element for each range of the request, which is nil if the digests are equal.
type HandoffComparisonReply struct{ Ranges []*replica.HandoffDigests }

// Code implements [codec.Message].
func (m *HandoffComparisonReply) Code(c *codec.Codec) {
	codec.List(c, &m.Ranges, func(element **replica.HandoffDigests, c *codec.Codec) {
		codec.Optional(c, element, func(digests *replica.HandoffDigests, c *codec.Codec) {
			for index := range digests {
				codec.Uint(c, &digests[index])
			}
		})
	})
	c.Require(len(m.Ranges) <= placement.RangeCount)
}

// HandleHandoffComparison answers request, which is from a member of holder. It reads no disk.
func (a *Agent) HandleHandoffComparison(holder placement.GroupID, request *HandoffComparison) (*HandoffComparisonReply, error) {
	if !a.Replica.IsReady() {
		return nil, errNotReady
	}
	reply := &HandoffComparisonReply{Ranges: make([]*replica.HandoffDigests, len(request.Ranges))}
	for offset, known := range request.Ranges {
		if digests := a.Replica.GetHandoffDigests(known.Index, holder); digests.GetRangeDigest() != known.Digest {
			reply.Ranges[offset] = new(digests)
		}
	}
	return reply, nil
}

// bucketSet has a bit for each bucket of one range.
type bucketSet uint64

const _ bucketSet = 1 << (replica.BucketsPerRange - 1)

// rangeComparison holds the voters' answers for one range. Each array is indexed by stripe.
type rangeComparison struct {
	index   placement.RangeIndex
	digests replica.HandoffDigests
	// differing and equal hold the buckets that one member has reported as such, and the others those that two have.
	differing, equal, witnessedDiffering, witnessedEqual [placement.StripeCount]bucketSet
}

// addReport records the digests of one member of stripe, which are nil if they equal c.digests.
func (c *rangeComparison) addReport(stripe int, digests *replica.HandoffDigests) {
	var differing bucketSet
	for offset := range c.digests {
		if digests != nil && digests[offset] != c.digests[offset] {
			differing |= 1 << offset
		}
	}
	c.witnessedDiffering[stripe] |= c.differing[stripe] & differing
	c.witnessedEqual[stripe] |= c.equal[stripe] &^ differing
	c.differing[stripe] |= differing
	c.equal[stripe] |= ^differing
}

// countGroups returns the number of sets that contain the bucket at offset.
func countGroups(sets *[placement.StripeCount]bucketSet, offset int) (groupCount int) {
	for _, set := range sets {
		groupCount += int(set >> offset & 1)
	}
	return groupCount
}

// handoffExchange is the [HandoffComparison] with one voter. comparisons has an element for each range of request.
type handoffExchange struct {
	node        placement.NodeID
	request     HandoffComparison
	reply       HandoffComparisonReply
	comparisons []*rangeComparison
}

// compareHandoffs sends one request to each of the asked voters of indexes.
func (a *Agent) compareHandoffs(ctx context.Context, indexes []placement.RangeIndex) []rangeComparison {
	clusterMap, comparisons := a.Map.Get(), make([]rangeComparison, len(indexes))
	var exchanges []*handoffExchange
	exchangesByNode := map[placement.NodeID]*handoffExchange{}
	for offset, index := range indexes {
		c := &comparisons[offset]
		c.index, c.digests = index, a.Replica.GetHandoffDigests(index, a.Self.Group)
		for _, node := range a.listAskedVoters(clusterMap, index) {
			e := exchangesByNode[node]
			if e == nil {
				e = &handoffExchange{node: node}
				exchangesByNode[node], exchanges = e, append(exchanges, e)
			}
			e.request.Ranges = append(e.request.Ranges, HandoffDigest{Index: index, Digest: c.digests.GetRangeDigest()})
			e.comparisons = append(e.comparisons, c)
		}
	}
	ctx, cancel := a.Runtime.WithTimeout(ctx, voteQueryTimeout)
	defer cancel()
	a.RunAll(len(exchanges), func(index int) {
		if e := exchanges[index]; a.Call(ctx, e.node, &e.request, &e.reply) != nil || len(e.reply.Ranges) != len(e.comparisons) {
			e.reply.Ranges = nil
		}
	})
	for _, e := range exchanges {
		for offset, digests := range e.reply.Ranges {
			c := e.comparisons[offset]
			c.addReport(slices.Index(clusterMap.Ranges[c.index][:], e.node.Group), digests)
		}
	}
	return comparisons
}

// selectDueBuckets returns the buckets whose keys are worth a query, and for each differing bucket the number of
// consecutive comparisons in which it has differed. previousAges is that of the previous comparison.
//
// A bucket differs once while a notice is in flight. If enough groups confirm it, the others have probably missed
// commits themselves, as after a partition, when they differ in all buckets.
func selectDueBuckets(
	comparisons []rangeComparison, previousAges map[replica.Bucket]uint,
) (due []replica.Bucket, ages map[replica.Bucket]uint) {
	ages = map[replica.Bucket]uint{}
	for index := range comparisons {
		c := &comparisons[index]
		for offset := range replica.BucketsPerRange {
			if c.digests[offset] == 0 || countGroups(&c.witnessedDiffering, offset) == 0 {
				continue
			}
			bucket := replica.Bucket(int(c.index)*replica.BucketsPerRange + offset)
			age, isConfirmed := previousAges[bucket]+1, countGroups(&c.witnessedEqual, offset) >= confirmingGroupCount
			if ages[bucket] = age; age%maxHoldingCheckDelay == 0 || !isConfirmed && age > 1 && bits.OnesCount(age) == 1 {
				due = append(due, bucket)
			}
		}
	}
	return due, ages
}

// checkHoldings learns the commits that this member has missed for the items of key ranges that its group does not keep.
// It does not wait for the catch-up, which may last as long as the outage: like a notice, a witnessed commit is no vote.
func (s *Scheduler) checkHoldings(ctx context.Context, _ *groupState) {
	a := s.agent
	indexes, keys := a.Replica.ListForeignHoldings()
	var due []replica.Bucket
	due, s.differenceAges = selectDueBuckets(a.compareHandoffs(ctx, indexes), s.differenceAges)
	for _, bucket := range due {
		listed := a.Replica.ListKeys(bucket)
		a.Gate.RunEach(len(listed), func(index int) {
			if a.Replica.HasHandedOffStripe(listed[index]) {
				keys = append(keys, listed[index])
			}
		})
	}
	for batch := range slices.Chunk(keys, concurrentQueryCount*register.MaxVoteQuerySize) {
		startedAt, queries := s.runtime.GetTime(), slices.Collect(slices.Chunk(batch, register.MaxVoteQuerySize))
		a.RunAll(len(queries), func(index int) { a.learnLaterCommits(ctx, queries[index]) })
		// The pause slows a long series in a busy cluster.
		if s.runtime.SleepFor(ctx, s.runtime.GetTimeSince(startedAt)) != nil {
			return
		}
	}
}
