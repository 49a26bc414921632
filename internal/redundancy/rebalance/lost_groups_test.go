package rebalance

import (
	"context"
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
	suspendedCount := 0
	checkLoss := func(change Change, caughtUpCounts ...int) error {
		r := &runner{Session: &Session{current: current}, Options: Options{Change: change}}
		r.call = func(_ context.Context, node placement.NodeID, _ protocol.Request, reply codec.Message) error {
			if int(node.Member) >= caughtUpCounts[node.Group] {
				return &transport.RemoteError{Message: errNotReady.Error()}
			}
			reply.(*suspension.Report).IsSuspended = int(node.Group) < suspendedCount
			return nil
		}
		return r.checkRollbackRisk(t.Context(), next)
	}
	require.NoError(t, checkLoss(Change{}, 6, 6, 0))
	require.ErrorIs(t, checkLoss(Change{IsForced: true}, 10, 5, 5), mapsync.ErrRollbackRisk)
	require.NoError(t, checkLoss(Change{AcceptsDataLoss: true}, 0, 0, 0))
	suspendedCount = placement.SuspendedStripeCount
	require.ErrorIs(t, checkLoss(Change{}, 10, 10, 0), mapsync.ErrRollbackRisk)
}
