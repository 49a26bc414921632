package repair

import (
	"context"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// formerRangeInterval separates the passes over the former ranges. Once the member has had its turn for every
// key, it skips all but one pass in formerRangeRetryFactor.
const (
	formerRangeInterval    = 3 * time.Second
	formerRangeRetryFactor = 10
	// formerRangeIdleFactor is the ratio of idle time to ballot time, which slows a pass in a busy cluster.
	formerRangeIdleFactor = 2
)

// checkFormerRanges updates the records that place a stripe in this group, in key ranges that the group no longer
// keeps. No other group synchronizes those records, so a rollback or a lost commit notice leaves their items obsolete.
func (s *Scheduler) checkFormerRanges(ctx context.Context, _ *groupState) {
	indexes := s.agent.Replica.ListFormerRanges()
	if len(indexes) == 0 || !s.agent.Replica.IsReady() {
		s.formerRangePassCount = 0
		return
	}
	// The members take turns, so that their ballots contend less and none relies on another.
	position := s.formerRangePassCount
	if s.formerRangePassCount++; position >= placement.GroupSize {
		if position%formerRangeRetryFactor != 0 {
			return
		}
		position = position / formerRangeRetryFactor % placement.GroupSize
	}
	for _, index := range indexes {
		for keys := range slices.Chunk(s.agent.listFormerKeys(index, position), emptyBallotBatchSize) {
			startedAt := s.runtime.GetTime()
			s.agent.learnStates(ctx, keys)
			if s.runtime.SleepFor(ctx, formerRangeIdleFactor*s.runtime.GetTimeSince(startedAt)) != nil {
				return
			}
		}
	}
}

func (a *Agent) listFormerKeys(index placement.RangeIndex, position int) (keys []placement.KeyID) {
	a.Gate.RunEach(replica.BucketsPerRange, func(offset int) {
		for _, key := range a.Replica.ListKeys(replica.Bucket(int(index)*replica.BucketsPerRange + offset)) {
			if placement.GetPositions(key, a.Self.Group)[position] == a.Self.Member && a.Replica.HasFormerStripe(key) {
				keys = append(keys, key)
			}
		}
	})
	return keys
}
