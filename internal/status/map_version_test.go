package status

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/placement"
)

func TestLaterMapOfTwoMembersIsAProblem(t *testing.T) {
	var group Group
	group.Nodes[0], group.Nodes[1] = &Node{MapVersion: 3}, &Node{MapVersion: 4}
	group.checkMapVersion(3)
	require.Empty(t, group.Problem)
	group.Nodes[0].MapVersion = 4
	group.checkMapVersion(3)
	require.Contains(t, group.Problem, "may lack groups")
}

func TestForkedMapOfTwoMembersIsAProblem(t *testing.T) {
	clusterMap := &placement.Map{Version: 3, Signature: &placement.Signature{Value: []byte("signature")}}
	var group Group
	group.Nodes[0], group.Nodes[1] = &Node{MapVersion: 3, MapFingerprint: clusterMap.GetFingerprint()}, &Node{MapVersion: 3, MapFingerprint: 1}
	group.Nodes[2] = &Node{MapVersion: 2, MapFingerprint: 2}
	group.checkMapFork(clusterMap)
	require.Empty(t, group.Problem)
	group.Nodes[0].MapFingerprint = 1
	group.checkMapFork(clusterMap)
	require.Contains(t, group.Problem, "another cluster map")
}
