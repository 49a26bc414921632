package signedset

import (
	"math"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// maxSiteSkew is the difference between the clocks of two sites up to which they agree.
const maxSiteSkew = time.Second

// Clock compares the local clock with those that the nodes have reported in one read. The zero value has only the
// local clock.
type Clock struct {
	// QuorumTime is a wall time that the clocks of every answering site have reached.
	QuorumTime time.Time
	// The time of the median site was between earliestSiteTime and latestSiteTime at the local time measuredAt.
	earliestSiteTime, latestSiteTime, measuredAt time.Time
	readDuration                                 time.Duration
}

// TimeRange holds the present unless both the local clock and the median of the sites' clocks are wrong.
// Its ends are equal while those agree.
//
// Invariant: a credential is dated by Earliest and is accepted only if it is valid at Latest, so no single clock
// extends it. It is reported as expired only if it has expired at Earliest.
type TimeRange struct {
	Earliest, Latest time.Time
	// SiteTime is the time that the sites' clocks support. It orders the changes of different hosts.
	SiteTime time.Time
}

// listSiteTimes returns the median time of each site with a read quorum of answers, in ascending order.
func (o *round) listSiteTimes() (siteTimes []time.Time) {
	timesByGroup := map[placement.GroupID][]uint64{}
	for node, received := range o.answers {
		timesByGroup[node.Group] = append(timesByGroup[node.Group], received.unixMilliseconds)
	}
	for _, times := range timesByGroup {
		if slices.Sort(times); len(times) >= ReadMemberCount {
			siteTimes = append(siteTimes, time.UnixMilli(int64(min(times[len(times)/2], math.MaxInt64))))
		}
	}
	slices.SortFunc(siteTimes, time.Time.Compare)
	return siteTimes
}

// newClock takes the sorted times that the sites have read since startedAt, and truncated to milliseconds.
func newClock(siteTimes []time.Time, startedAt time.Time) Clock {
	now := time.Now()
	lowerMedian, upperMedian := siteTimes[(len(siteTimes)-1)/2], siteTimes[len(siteTimes)/2]
	return Clock{
		QuorumTime: siteTimes[0], measuredAt: now, readDuration: now.Sub(startedAt),
		earliestSiteTime: lowerMedian, latestSiteTime: upperMedian.Add(now.Sub(startedAt) + time.Millisecond),
	}
}

// GetRange returns the range at now, which is a result of [time.Now]. It advances the sites' time by the monotonic
// clock, so it shows a jump of the local wall clock at once.
func (c *Clock) GetRange(now time.Time) TimeRange {
	wallTime := now.UTC().Round(0)
	result := TimeRange{Earliest: wallTime, Latest: wallTime, SiteTime: wallTime}
	if c.measuredAt.IsZero() {
		return result
	}
	elapsed := now.Sub(c.measuredAt)
	if latestSiteTime := c.latestSiteTime.Add(elapsed); wallTime.After(latestSiteTime) {
		result.Earliest, result.SiteTime = latestSiteTime.UTC(), latestSiteTime.UTC()
	} else if earliestSiteTime := c.earliestSiteTime.Add(elapsed); wallTime.Before(earliestSiteTime) {
		result.Latest, result.SiteTime = earliestSiteTime.UTC(), earliestSiteTime.UTC()
	}
	// If the sites are split evenly, the earlier time is the harmless version: the next change can exceed it.
	if limit := c.earliestSiteTime.Add(elapsed + c.readDuration + maxSiteSkew); result.SiteTime.After(limit) {
		result.SiteTime = limit.UTC()
	}
	return result
}
