package repair

import (
	"context"
	"slices"
	"time"

	"sharevault/internal/placement"
	"sharevault/internal/replica"
)

const (
	// formerRangeInterval separates the passes over the former ranges.
	formerRangeInterval = 3 * time.Second
	// formerRangeRetryInterval replaces it once the member has had its turn for every key.
	formerRangeRetryInterval = 30 * time.Second
)

// runFormerRangeChecks updates the records that place a stripe in this group, in key ranges that the
// group no longer keeps. No other group synchronizes those records, so after a rollback or a lost
// commit notice only a ballot shows that their items are obsolete.
func (s *Scheduler) runFormerRangeChecks(ctx context.Context) {
	passCount, interval := 0, formerRangeInterval
	for s.runtime.SleepFor(ctx, interval) == nil {
		indexes := s.agent.Replica.ListFormerRanges()
		if len(indexes) == 0 || !s.agent.Replica.IsReady() {
			passCount, interval = 0, formerRangeInterval
			continue
		}
		// The members take turns, so that their ballots contend less and none relies on another.
		s.checkFormerRanges(ctx, indexes, passCount%placement.GroupSize)
		if passCount++; passCount >= placement.GroupSize {
			interval = formerRangeRetryInterval
		}
	}
}

// checkFormerRanges runs an empty ballot for each former stripe in the ranges at indexes for whose key
// this member has position. It is paced like the returns.
func (s *Scheduler) checkFormerRanges(ctx context.Context, indexes []placement.RangeIndex, position int) {
	for _, index := range indexes {
		for keys := range slices.Chunk(s.agent.listFormerKeys(index, position), returnBatchSize) {
			startedAt := s.runtime.GetTime()
			s.agent.learnStates(ctx, keys)
			if s.runtime.SleepFor(ctx, returnIdleFactor*s.runtime.GetTimeSince(startedAt)) != nil {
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
