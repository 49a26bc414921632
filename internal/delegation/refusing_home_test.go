package delegation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
	"sharevault/internal/register"
)

func TestWorkerNamesNoSpareForAReachableHome(t *testing.T) {
	w := newTestWorker(t)
	layout := w.Map.Get().GetLayout(w.Map.HashPath(testPath))
	value := register.Value{Version: 1, Locations: register.GetHomeLocations(layout.Primaries)}
	value.Locations[0].IsHandedOff, value.Locations[0].HandoffGroup = true, w.Map.Get().ListHandoffGroups(layout.Key)[0]
	canStore := func(node placement.NodeID) bool { return node != layout.GetNode(0, 0) }
	command, needsSpare := register.AddSpares(layout.Key, &value, register.Command{}, canStore)
	require.True(t, needsSpare)
	request := register.SubmitRequest{Path: testPath, Command: command}
	commandCount := len(w.runTask(request))

	w.IsReachable = canStore
	require.Len(t, w.runTask(request), 1, "an unreachable home gets its spare")
	knownbugtest.ExpectSymptom(t, "worker-discards-return-spares", commandCount == 0, "the worker ran %d commands", commandCount)
}
