package catchup_test

import (
	"context"
	"log/slog"
	"testing"

	"sharevault/internal/catchup"
	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/replica"
	"sharevault/internal/store"
)

// recoverEmptyGroup runs one group recovery on an empty disk, with a constant
// generation hint. The other groups are ready, and have the lives that getLife returns.
func recoverEmptyGroup(t *testing.T, life uint64, getLife func(placement.NodeID) uint64) (generation uint64, err error) {
	t.Helper()
	checkError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), make([]placement.Site, 4),
		[]placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}})
	checkError(err)
	storage, err := store.Open(store.Options{Directory: t.TempDir()})
	checkError(err)
	defer func() { checkError(storage.Close()) }()
	local, err := replica.Open(replica.Options{Map: placement.NewLiveMap(clusterMap), Storage: storage})
	checkError(err)
	service := catchup.New(catchup.Options{
		Map: placement.NewLiveMap(clusterMap), Replica: local, Life: life, Sync: storage.Sync, Logger: slog.New(slog.DiscardHandler),
		GetView:           func() *catchup.View { return &catchup.View{Members: placement.AllMembers} },
		GetGenerationHint: func() uint64 { return 1_800_000_000 },
		RunAll: func(count int, task func(int)) {
			for index := range count {
				task(index)
			}
		},
		Call: func(_ context.Context, node placement.NodeID, _ protocol.Request, reply codec.Message) error {
			isPartner := node.Group != 0
			reply.(*catchup.CompareReply).DonorStatus = catchup.DonorStatus{Life: getLife(node), IsReady: isPartner, IsComplete: isPartner, SharesEpoch: !isPartner}
			return nil
		},
	})
	service.HandleRecover()
	err = service.AttemptGroupRecovery(t.Context())
	return local.GetGenerations()[0], err
}

func TestRecoveryFailsIfADonorRestarts(t *testing.T) {
	var donorLife uint64
	_, err := recoverEmptyGroup(t, 1, func(node placement.NodeID) uint64 {
		if node == (placement.NodeID{Group: 1}) {
			donorLife++
			return donorLife
		}
		return 1
	})
	if err == nil {
		t.Error("the recovery counted a donor that restarted after its pull")
	}
}

func TestGenerationsDifferWithAnEqualHint(t *testing.T) {
	getLife := func(placement.NodeID) uint64 { return 1 }
	first, firstError := recoverEmptyGroup(t, 1, getLife)
	second, secondError := recoverEmptyGroup(t, 2, getLife)
	if firstError != nil || secondError != nil || first == second {
		t.Errorf("generations are %d (%v) and %d (%v), expected distinct ones", first, firstError, second, secondError)
	}
}
