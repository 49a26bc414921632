package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/placement"
	"sharevault/internal/replica/replicatest"
	"sharevault/internal/status"
)

func TestStatusNamesAnUnfinishedDrain(t *testing.T) {
	clusterMap := replicatest.NewMap(t, 5).CreateSuccessor()
	formatMapStatus := func() string {
		return formatStatus(status.NewReport(clusterMap, make([][placement.GroupSize]*status.Node, len(clusterMap.Groups))))
	}
	require.NotContains(t, formatMapStatus(), "unfinished")
	clusterMap.Groups[2].State = placement.GroupDraining
	require.Contains(t, formatMapStatus(), "the groups [2] have an unfinished drain")
	clusterMap.Moves = make([]placement.Move, 3)
	require.Contains(t, formatMapStatus(), "3 key ranges have an unfinished move")
}
