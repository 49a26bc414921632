package join

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/identity"
	"sharevault/internal/placement"
)

func TestLimitsCountTheJoinsOfAGroupAndOfItsSite(t *testing.T) {
	const groupsPerSite = 3
	var sites []placement.Site
	var groups []placement.Group
	for site := range placement.StripeCount {
		sites = append(sites, placement.Site{Name: fmt.Sprint(site)})
		for range groupsPerSite {
			groups = append(groups, placement.Group{Site: site})
		}
	}
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), sites, groups)
	require.NoError(t, err)
	now, joins := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), map[placement.NodeID][]identity.Join{}
	checkGroup := func(group placement.GroupID) error {
		listJoins := func(node placement.NodeID) []identity.Join { return joins[node] }
		return checkLimits(clusterMap, group, listJoins, now, DefaultLimitPeriod)
	}
	addJoin := func(group placement.GroupID, member placement.MemberIndex) {
		require.NoError(t, checkGroup(group))
		node := placement.NodeID{Group: group, Member: member}
		joins[node], now = append(joins[node], identity.Join{UnixSeconds: uint64(now.Unix())}), now.Add(time.Hour)
	}
	for _, member := range []placement.MemberIndex{0, 0, 1, 2} {
		addJoin(0, member)
	}
	require.ErrorContains(t, checkGroup(0), "group 0 had 4 joins within 24h0m0s; repeat after 2030-01-02T00:00:00Z")
	for _, group := range []placement.GroupID{1, 1, 2, 2} {
		addJoin(group, 5)
	}
	require.ErrorContains(t, checkGroup(1), `site "0" had 8 joins`)
	require.NoError(t, checkGroup(groupsPerSite))
	now = time.Date(2030, 1, 2, 0, 0, 0, 0, time.UTC)
	addJoin(0, 9)
	now = now.Add(-time.Second)
	require.ErrorIs(t, checkGroup(0), ErrLimited)
}
