package join

import (
	"fmt"
	"slices"
	"time"

	"sharevault/internal/identity"
	"sharevault/internal/placement"
)

const (
	// DefaultLimitPeriod is the period in which joins are counted.
	DefaultLimitPeriod = 24 * time.Hour
	// maxGroupJoinCount is 8 times the mean of a day at the design's failure rate.
	maxGroupJoinCount = 4
)

// getMaxSiteJoinCount permits the loss of two racks, and two further machines.
func getMaxSiteJoinCount(groupCount int) int { return 2*groupCount + 2 }

// checkLimits returns [ErrLimited] if the joins in the period before now leave none for group.
func checkLimits(
	clusterMap *placement.Map, group placement.GroupID, listJoins func(placement.NodeID) []identity.Join,
	now time.Time, period time.Duration,
) error {
	site := clusterMap.GetSite(group)
	var groupTimes, siteTimes []time.Time
	for node := range clusterMap.AllNodes() {
		for _, join := range listJoins(node) {
			if clusterMap.GetSite(node.Group) != site || !join.GetTime().Add(period).After(now) {
				continue
			}
			if siteTimes = append(siteTimes, join.GetTime()); node.Group == group {
				groupTimes = append(groupTimes, join.GetTime())
			}
		}
	}
	checkCount := func(scope string, times []time.Time, limit int) error {
		if len(times) < limit {
			return nil
		}
		slices.SortFunc(times, time.Time.Compare)
		return fmt.Errorf("%w: %s had %d joins within %v; repeat after %s, or use `sharevault node replace`",
			ErrLimited, scope, len(times), period, times[len(times)-limit].Add(period).UTC().Format(time.RFC3339))
	}
	if err := checkCount(fmt.Sprintf("group %d", group), groupTimes, maxGroupJoinCount); err != nil {
		return err
	}
	scope := fmt.Sprintf("site %q", clusterMap.Sites[site].Name)
	return checkCount(scope, siteTimes, getMaxSiteJoinCount(clusterMap.CountActiveGroups(site)))
}
