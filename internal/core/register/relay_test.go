package register

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/replytime"
)

// lateGroupView is the view of a client to which every member of group seems late by delay.
type lateGroupView struct {
	*scriptedCluster
	group placement.GroupID
	delay time.Duration
}

func (v lateGroupView) GetPeerState(node placement.NodeID) PeerState {
	state := v.scriptedCluster.GetPeerState(node)
	if node.Group == v.group {
		state.Estimate = replytime.Estimate{Typical: v.delay, Tail: v.delay, IsFrequent: true}
	}
	return state
}

func TestClientsAgreeOnTheRelayUnlessItIsFarTooSlow(t *testing.T) {
	cluster := newScriptedCluster(t)
	layout := cluster.clusterMap.GetLayout(cluster.clusterMap.HashPath(scenarioPath))
	selectRelay := func(environment Environment) placement.NodeID {
		pending := newSubmission(environment, cluster.clusterMap, &layout, scenarioPath, new(Command), 0)
		return pending.selectRelay(getAvailableVoters(environment, &layout))
	}
	relay := selectRelay(cluster)
	require.Equal(t, relay, selectRelay(lateGroupView{cluster, relay.Group, 200 * time.Millisecond}))
	require.NotEqual(t, relay.Group, selectRelay(lateGroupView{cluster, relay.Group, time.Second}).Group)
}
