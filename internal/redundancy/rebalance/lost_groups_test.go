package rebalance

import (
	"context"
	"fmt"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/network/transport"
)

func TestGroupThatAnswersIsNotLost(t *testing.T) {
	current, err := placement.NewMap(make([]byte, placement.SaltSize), make([]placement.Site, 4),
		[]placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}})
	require.NoError(t, err)
	next := current.CreateSuccessor()
	next.Groups[2].State = placement.GroupRemoved
	checkLoss := func(answerCount int, mapVersion uint64, replyErr error) error {
		r := &runner{Session: &Session{current: current}}
		r.call = func(_ context.Context, node placement.NodeID, _ protocol.Request, reply codec.Message) error {
			if int(node.Member) >= answerCount {
				return syscall.ECONNREFUSED
			}
			reply.(*ScanReply).MapVersion = mapVersion
			return replyErr
		}
		return r.checkLostGroups(t.Context(), next)
	}
	const expected = "group 2 is serving"
	require.NoError(t, checkLoss(6, current.Version, nil))
	require.ErrorContains(t, checkLoss(7, current.Version, nil), expected)
	require.ErrorContains(t, checkLoss(7, 0, &transport.RemoteError{Message: errNotReady.Error()}), expected)
	require.ErrorContains(t, checkLoss(7, current.Version+1, nil), expected)
}

func TestLossNeedsTwoCaughtUpGroupsOfEachKeyRange(t *testing.T) {
	current, err := placement.NewMap(make([]byte, placement.SaltSize), make([]placement.Site, 4),
		[]placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}})
	require.NoError(t, err)
	next := current.CreateSuccessor()
	next.Groups[3].State = placement.GroupRemoved
	var state suspension.State
	checkLoss := func(change Change, caughtUpCounts ...int) error {
		r := &runner{Session: &Session{current: current}, Options: Options{Change: change}}
		r.call = func(_ context.Context, node placement.NodeID, _ protocol.Request, reply codec.Message) error {
			status := reply.(*suspension.Status)
			status.IsReady, status.State = int(node.Member) < caughtUpCounts[node.Group], state
			return nil
		}
		return r.checkRollbackRisk(t.Context(), next)
	}
	require.NoError(t, checkLoss(Change{}, 6, 6, 0))
	require.ErrorIs(t, checkLoss(Change{IsForced: true}, 10, 5, 5), mapsync.ErrRollbackRisk)
	require.NoError(t, checkLoss(Change{AcceptsDataLoss: true}, 0, 0, 0))

	state = suspension.State{Term: 1, Phase: suspension.PhaseClosed, TopologyTerm: 1}
	for group := range placement.GroupID(len(current.Groups)) {
		state.Topology.Groups.AddGroup(group)
		state.Topology.Regions[group] = uint8(1 + group/2)
	}
	require.NoError(t, checkLoss(Change{}, 10, 10, 10))
	require.ErrorContains(t, checkLoss(Change{}, 10, 10, 0), "too few sites confirm")
	state.Term, state.Phase, state.Sites = 2, suspension.PhaseActive, 0b11
	require.ErrorIs(t, checkLoss(Change{}, 10, 10, 0), mapsync.ErrRollbackRisk)
}

func TestLossThatBreaksTheRegionLimitNeedsItsOwnConsent(t *testing.T) {
	sites, groups := make([]placement.Site, 5), make([]placement.Group, 5)
	for index, region := range "aaabb" {
		sites[index], groups[index].Site = placement.Site{Name: strconv.Itoa(index), Region: string(region)}, index
		for member := range placement.GroupSize {
			groups[index].Addresses[member] = fmt.Sprintf("n%d-%d.example.com:8201", index, member)
		}
	}
	current, err := placement.NewMap(make([]byte, placement.SaltSize), sites, groups)
	require.NoError(t, err)
	require.NoError(t, Change{Lost: Selection{Sites: []string{"0"}}}.applyTo(current.CreateSuccessor()))
	change := Change{Lost: Selection{Sites: []string{"4"}}, IsForced: true, AcceptsDataLoss: true}
	require.ErrorContains(t, change.applyTo(current.CreateSuccessor()), "--exceed-region-limit")
	change.ExceedsRegionLimit = true
	require.NoError(t, change.applyTo(current.CreateSuccessor()))
}
