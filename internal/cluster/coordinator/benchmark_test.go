package coordinator

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/network/transport"
)

const benchmarkPath = "app/secret"

// cannedCaller answers each call at once with an encoded reply, from groups at distinct distances.
type cannedCaller struct {
	transport.Caller
	promise, vote []byte
	readReplies   map[placement.NodeID][]byte
}

func (*cannedCaller) GetCongestion() time.Duration                                { return 0 }
func (*cannedCaller) NotifyWithin(time.Duration, placement.NodeID, uint8, []byte) {}

func (*cannedCaller) GetPeerState(node placement.NodeID) transport.PeerState {
	return transport.PeerState{IsReachable: true, RoundTripTime: time.Duration(node.Group+1) * time.Second}
}

func (c *cannedCaller) SendWithin(
	_ transport.Slack, node placement.NodeID, messageType uint8, _ []byte, onReply func([]byte, error),
) {
	body := c.vote
	if protocol.Type(messageType) == protocol.TypeStore {
		body = c.promise
	} else if protocol.Type(messageType) == protocol.TypeRead {
		body = c.readReplies[node]
	}
	onReply(slices.Clone(body), nil)
}

// emptyAuthenticator has all rights, and takes no time to sign.
type emptyAuthenticator struct{ register.Verifier }

func (emptyAuthenticator) SignMessage([]byte) (register.Signature, []byte) {
	return register.Signature{}, nil
}

func (a emptyAuthenticator) GetRights() register.Rights             { return a }
func (emptyAuthenticator) MayPropose(string) bool                   { return true }
func (emptyAuthenticator) MayRead(string) bool                      { return true }
func (emptyAuthenticator) MaySubmit(string, *register.Command) bool { return true }

// newCannedCoordinator returns a coordinator whose nodes hold split as version 1 of benchmarkPath.
func newCannedCoordinator(b testing.TB) (*Coordinator, *sharing.Split) {
	groups := []placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}}
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), make([]placement.Site, len(groups)), groups)
	require.NoError(b, err)
	layout := clusterMap.GetLayout(clusterMap.HashPath(benchmarkPath))
	value := register.Value{Version: 1, WriteID: sharing.WriteID{1}, Locations: register.GetHomeLocations(layout.Primaries)}
	split, err := sharing.SplitSecret(rand.Reader, benchmarkPath, value.WriteID, make([]byte, 256))
	require.NoError(b, err)
	latest := &register.Proposal{
		Ballot: register.Ballot{Time: 1}, State: register.State{Value: value, Decisions: make([]register.Decision, 4)},
	}
	vote := register.Vote{Voter: register.Voter{Epoch: placement.Epoch{Number: 1}}, IsReady: true, IsGranted: true}
	caller := &cannedCaller{vote: codec.Encode(&vote), readReplies: map[placement.NodeID][]byte{}}
	vote.Latest, vote.WallTime = latest, register.Timestamp(time.Now().UnixMicro())
	caller.promise = codec.Encode(&vote)
	for stripe, items := range split.Items {
		for slot, item := range items[:placement.SharesPerStripe] {
			share := register.Share{WriteID: value.WriteID, Stripe: uint8(stripe), Slot: sharing.Slot(slot), Data: item}
			caller.readReplies[layout.GetNode(stripe, slot)] = codec.Encode(&register.ReadReply{
				IsReady: true, Floor: latest.Ballot, CommittedBallot: latest.Ballot, Committed: value,
				Shares: []register.Share{share},
			})
		}
	}
	return NewWithOptions(Options{
		Random: rand.Reader, Map: placement.NewLiveMap(clusterMap), Pool: caller, Runtime: timing.System,
		Authenticator: emptyAuthenticator{},
	}), split
}

// BenchmarkRead measures a client's read without its transport.
func BenchmarkRead(b *testing.B) {
	c, _ := newCannedCoordinator(b)
	for b.Loop() {
		if !c.Read(b.Context(), benchmarkPath, false).IsAnswered {
			b.Fatal("the read was refused")
		}
	}
}

// BenchmarkPut measures a client's put without its transport, log, split and signature.
func BenchmarkPut(b *testing.B) {
	c, split := newCannedCoordinator(b)
	command := register.Command{Kind: register.CommandPut, WriteID: sharing.WriteID{2}, Birth: c.NewTimestamp(0)}
	newWriter := func(environment register.Environment, clusterMap *placement.Map) *register.Writer {
		return register.NewWriter(environment, clusterMap, benchmarkPath, command, split, false)
	}
	for b.Loop() {
		if status := c.Write(b.Context(), benchmarkPath, newWriter).Status; status != register.StatusApplied {
			b.Fatalf("status is %d, expected %d", status, register.StatusApplied)
		}
	}
}
