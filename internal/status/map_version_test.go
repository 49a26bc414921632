package status

import (
	"testing"

	"github.com/stretchr/testify/require"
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
