package enrollment

import (
	"fmt"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// minGroupLimit is 8 times the mean of a group's daily deaths at the design's failure rate.
const minGroupLimit = 4

// GetDefaultDailyLimit permits a site of groupCount groups the loss of two racks and two further machines.
func GetDefaultDailyLimit(groupCount int) uint32 { return uint32(2*groupCount + 2) }

// checkLimits returns [ErrLimited] if the joins of the last day leave rights none for node. It counts those of
// all provisioners, so a second credential for a site adds nothing.
func (e NodeEvidence) checkLimits(
	clusterMap *placement.Map, rights identity.JoinRights, node placement.NodeID, now time.Time,
) error {
	var nodeTimes, groupTimes, siteTimes []time.Time
	for other, evidence := range e {
		for _, join := range identity.ListJoins(evidence.Certificate) {
			if !rights.CoversGroup(other.Group) || now.Sub(join.GetTime()) >= identity.JoinLimitPeriod {
				continue
			}
			if siteTimes = append(siteTimes, join.GetTime()); other.Group == node.Group {
				groupTimes = append(groupTimes, join.GetTime())
			}
			if other == node {
				nodeTimes = append(nodeTimes, join.GetTime())
			}
		}
	}
	siteLimit, groupCount := int(rights.DailyLimit), len(listGroups(clusterMap, rights.CoversGroup))
	for _, scope := range []struct {
		name  string
		times []time.Time
		limit int
	}{
		{fmt.Sprintf("site %q", clusterMap.Sites[clusterMap.GetSite(node.Group)].Name), siteTimes, siteLimit},
		{fmt.Sprintf("group %d", node.Group), groupTimes, max(minGroupLimit, siteLimit/groupCount)},
		{fmt.Sprintf("node %v", node), nodeTimes, identity.MaxJoinHistoryLength},
	} {
		if joinCount := len(scope.times); joinCount >= scope.limit {
			slices.SortFunc(scope.times, time.Time.Compare)
			permittedAt := scope.times[joinCount-scope.limit].Add(identity.JoinLimitPeriod)
			return fmt.Errorf("%w: %s had %d joins within a day; repeat after %s, or replace the node as an operator",
				ErrLimited, scope.name, joinCount, permittedAt.UTC().Format(time.RFC3339))
		}
	}
	return nil
}
