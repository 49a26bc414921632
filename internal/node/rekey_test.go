package node

import (
	"crypto/rand"
	"crypto/x509"
	"log/slog"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/access"
	"sharevault/internal/codec"
	"sharevault/internal/config"
	"sharevault/internal/epochs"
	"sharevault/internal/identity"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/register"
	"sharevault/internal/replica/replicatest"
	"sharevault/internal/sharing"
	"sharevault/internal/store"
	"sharevault/internal/store/storetest"
	"sharevault/internal/timing"
	"sharevault/internal/transport"
)

// settableEpochs has the view that the test assigns.
type settableEpochs struct {
	Epochs
	view *epochs.View
}

func (e *settableEpochs) GetView() *epochs.View { return e.view }

func (*settableEpochs) GetLifeID() epochs.LifeID { return 1 }

func startMemberBetweenEpochs(t *testing.T) (*Member, *placement.Map, *settableEpochs) {
	t.Helper()
	storage, err := store.Open(store.Options{Directory: t.TempDir(), FS: storetest.NewFS()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, storage.Close()) })
	clusterMap, views := replicatest.NewMap(t, placement.StripeCount), new(settableEpochs)
	member, err := NewMember(Dependencies{
		Map: placement.NewLiveMap(clusterMap), Self: identity.Peer{Role: identity.RoleNode, Incarnation: 1},
		Settings: new(config.Node), Logger: slog.New(slog.DiscardHandler), Runtime: timing.System,
		Random: rand.Reader, Storage: storage, Epochs: views, OnFatal: func(cause error) { t.Error(cause) },
	})
	require.NoError(t, err)
	member.Replica.MarkReady()
	return member, clusterMap, views
}

func installEpoch(member *Member, views *settableEpochs) {
	views.view = &epochs.View{Epoch: placement.Epoch{Number: 1}, Members: placement.AllMembers, IsActive: true}
	member.HandleViewChange()
	synctest.Wait()
}

// sendAsClient returns a flag that the reply sets.
func sendAsClient(t *testing.T, member *Member, messageType protocol.Type, message codec.Message) *atomic.Bool {
	t.Helper()
	isAnswered := new(atomic.Bool)
	request := transport.NewLocalRequest(func(body []byte, isSuccess bool) {
		if isAnswered.Store(true); !isSuccess {
			t.Errorf("message type %d failed: %s", messageType, body)
		}
	})
	request.Peer = identity.Peer{Role: identity.RoleClient, Rights: access.GetFullRights()}
	request.Certificate = &x509.Certificate{Raw: []byte("certificate")}
	request.Type, request.Body = uint8(messageType), codec.Encode(message)
	member.HandleRequest(request)
	synctest.Wait()
	return isAnswered
}

func TestOnlyDegradedReadsWaitForARekey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member, clusterMap, views := startMemberBetweenEpochs(t)
		read := register.ReadRequest{Key: clusterMap.HashPath(testPath), Path: testPath}
		spec := sharing.ReadSpec{Target: 0, Combiner: 4, Helpers: sharing.SlotSet(0).Add(1).Add(2).Add(4)}
		degradedRead := register.NewDegradedCalls(&read, spec, func([]byte) {})[spec.Combiner]
		isCombiner := func(key placement.KeyID) bool { return placement.GetPositions(key, 0)[spec.Combiner] == 0 }
		for index := 0; !isCombiner(degradedRead.Key); index++ {
			degradedRead.Path = testPath + strconv.Itoa(index)
			degradedRead.Key = clusterMap.HashPath(degradedRead.Path)
		}
		isAnswered := sendAsClient(t, member, protocol.TypeRead, degradedRead)
		require.True(t, sendAsClient(t, member, protocol.TypeRead, &read).Load())
		require.False(t, isAnswered.Load())
		installEpoch(member, views)
		require.True(t, isAnswered.Load())
	})
}

// A notice without a proposal has no effect before its accept.
func TestCommitNoticeWaitsBehindItsParkedAccept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member, clusterMap, views := startMemberBetweenEpochs(t)
		key := clusterMap.HashPath(testPath)
		proposal := replicatest.CreateRecord(testPath, key, clusterMap.GetPrimaries(key)).Committed
		proposal.Ballot.Time = register.Timestamp(time.Now().UnixMicro())

		sendAsClient(t, member, protocol.TypeAccept, &register.AcceptRequest{Path: testPath, Proposal: proposal})
		sendAsClient(t, member, protocol.TypeCommit, &register.CommitNotice{Path: testPath, Ballot: proposal.Ballot})
		record, err := member.Replica.GetRecord(key)
		require.NoError(t, err)
		require.Zero(t, record.GetLatest().Ballot, "the accept was not parked")

		installEpoch(member, views)
		record, err = member.Replica.GetRecord(key)
		require.NoError(t, err)
		require.Equal(t, proposal, record.Committed)
	})
}
