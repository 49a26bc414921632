package delegation

import (
	"context"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/repair"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/security/signing"
)

const (
	testPath                    = "app/a"
	testTime register.Timestamp = 1_800_000_000_000_000
)

type testWorker struct {
	Worker
	t         *testing.T
	authority *identity.Authority
	// commands holds what the worker has run since the last runTask.
	commands []register.Command
	floor    register.Timestamp
}

func newTestWorker(t *testing.T) *testWorker {
	groups := []placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}, {Site: 4}}
	sites := []placement.Site{{Region: "a"}, {Region: "b"}, {Region: "c"}, {Region: "d"}, {Region: "e"}}
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), sites, groups)
	require.NoError(t, err)
	w := &testWorker{t: t}
	w.authority, err = identity.NewAuthority()
	require.NoError(t, err)
	w.Worker = Worker{
		Map:           placement.NewLiveMap(clusterMap),
		Authenticator: w.issueSigner("read+write+delete:*"),
		GetWallTime:   func() register.Timestamp { return testTime },
		Decide: func(_ string, command register.Command, floor register.Timestamp) *register.SubmitReply {
			w.commands, w.floor = append(w.commands, command), floor
			return new(register.SubmitReply)
		},
		Submit: func(_ context.Context, path string, command register.Command, floor register.Timestamp) register.WriterResult {
			w.Decide(path, command, floor)
			return register.WriterResult{}
		},
		CheckReturns: newConstantCheck(false),
		IsReachable:  func(placement.NodeID) bool { return true },
		RunAll:       timing.System.RunAll,
	}
	return w
}

func newConstantCheck(mayEnd bool) func(context.Context, []repair.Handoff) []bool {
	return func(_ context.Context, handoffs []repair.Handoff) []bool {
		return slices.Repeat([]bool{mayEnd}, len(handoffs))
	}
}

// issueSigner returns the authenticator of a node if grants is empty.
func (w *testWorker) issueSigner(grants string) register.Authenticator {
	peer := identity.Peer{Role: identity.RoleNode, Incarnation: 1}
	if grants != "" {
		rights, err := access.ParseRights(grants)
		require.NoError(w.t, err)
		peer = identity.Peer{Role: identity.RoleClient, Name: "test", Rights: rights}
	}
	credentials, err := w.authority.Issue(peer)
	require.NoError(w.t, err)
	return signing.NewAuthenticator(credentials)
}

// runTask requires one result, and returns the commands that the worker has run.
func (w *testWorker) runTask(request register.SubmitRequest) []register.Command {
	resultCount := 0
	w.commands, w.Notify = nil, func(placement.NodeID, protocol.Request) { resultCount++ }
	w.RunTask(w.t.Context(), placement.NodeID{}, &Task{Floor: math.MaxInt64, Request: request})
	require.Equal(w.t, 1, resultCount)
	require.Zero(w.t, w.floor)
	return w.commands
}

func (w *testWorker) signRequest(
	grants string,
	kind register.CommandKind,
	age register.Timestamp,
) register.SubmitRequest {
	request := register.SubmitRequest{Path: testPath, Command: register.Command{Kind: kind}}
	request.Nonce.Time = testTime - age
	request.Sign(w.issueSigner(grants))
	return request
}

func TestWorkerRunsOnlyRecentSignedCommands(t *testing.T) {
	w := newTestWorker(t)
	request := w.signRequest("delete:app", register.CommandDelete, maxCommandAge)
	require.Equal(t, []register.Command{request.Command}, w.runTask(request))
	require.Len(
		t,
		w.runTask(w.signRequest("read:app", register.CommandFence, testTime)),
		1,
		"resolution of a reader with a wrong clock",
	)

	altered, redirected := request, request
	altered.Command.Deletion, redirected.Path = register.DeletionPurged, "app/b"
	held := w.signRequest("delete:app", register.CommandDelete, maxCommandAge+1)
	renewed := held
	renewed.Nonce.Time = testTime
	for name, refused := range map[string]register.SubmitRequest{
		"altered": altered, "redirected": redirected, "held": held, "renewed": renewed,
		"node": w.signRequest("", register.CommandDelete, 0), "writer": w.signRequest("write:app", register.CommandDelete, 0),
	} {
		require.Empty(t, w.runTask(refused), name)
	}
}

func TestWorkerRunsOnlyHarmlessMaintenance(t *testing.T) {
	w := newTestWorker(t)
	key := w.Map.HashPath(testPath)
	value := register.Value{Version: 1, Locations: register.GetHomeLocations(w.Map.GetPrimaries(key))}
	value.Locations[0].IsHandedOff, value.Locations[0].HandoffGroup = true, w.Map.Get().ListHandoffGroups(key)[0]
	runCommand := func(command register.Command) []register.Command {
		return w.runTask(register.SubmitRequest{Path: testPath, Command: command})
	}
	move := register.Command{
		Kind:      register.CommandMove,
		Locations: value.Locations,
		Target:    register.StripeLocation{PrimaryGroup: 99},
	}
	for _, refused := range []register.Command{
		{Kind: register.CommandPut}, {Kind: register.CommandDelete}, {Kind: register.CommandUndelete}, {Kind: register.CommandRefresh},
		value.NewHandoffEnd(0), move,
	} {
		require.Empty(t, runCommand(refused), "kind %d", refused.Kind)
	}
	require.Equal(
		t,
		testTime-minFenceAge,
		runCommand(register.Command{Kind: register.CommandFence, IssuedAt: math.MaxInt64})[0].IssuedAt,
	)
	require.Equal(t, testTime, runCommand(value.NewExpiry(math.MaxInt64))[0].IssuedAt)

	w.CheckReturns = newConstantCheck(true)
	require.Len(t, runCommand(value.NewHandoffEnd(0)), 1)
	require.Empty(t, runCommand(value.NewHandoffEnd(1)), "end of a stripe that is not handed off")

	home := placement.NodeID{
		Group:  value.Locations[0].PrimaryGroup,
		Member: placement.GetPositions(key, value.Locations[0].PrimaryGroup)[0],
	}
	w.IsReachable = func(node placement.NodeID) bool { return node != home }
	expected := value.Locations[0]
	expected.PrimarySpares[0] = 1
	require.Equal(t, expected, runCommand(move)[0].Target)
}
