package revocation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// startGroup returns a pool for a group whose members send replies, or fail for nil. Member 0 answers first.
func (f *fixture) startGroup(t *testing.T, replies [placement.GroupSize]*OrderReply) *transport.Pool {
	var addresses [placement.GroupSize]string
	firstAnswered := make(chan struct{}, placement.GroupSize*placement.GroupSize)
	for member := range placement.AllMembers.All() {
		credentials, err := f.authority.Issue(identity.Peer{Role: identity.RoleNode, Node: placement.NodeID{Member: member}, Incarnation: 1})
		require.NoError(t, err)
		server, err := transport.Listen("127.0.0.1:0", credentials, func(request *transport.Request) {
			if member > 0 {
				<-firstAnswered
			}
			if replies[member] == nil {
				request.Fail("silent")
			} else {
				request.Reply(codec.Encode(replies[member]))
			}
			for member == 0 && len(firstAnswered) < cap(firstAnswered) {
				firstAnswered <- struct{}{}
			}
		}, transport.ServerOptions{})
		require.NoError(t, err)
		t.Cleanup(server.Close)
		addresses[member] = server.GetAddress()
	}
	pool := transport.NewPool(f.issueCredentials(identity.RoleClient), func(node placement.NodeID) string { return addresses[node.Member] }, transport.PoolOptions{})
	t.Cleanup(pool.Close)
	return pool
}

func TestLiarRelaysNoNewOrderOfARevokedOperator(t *testing.T) {
	f, earlier, forged := newFixture(t), PublicKey{1}, PublicKey{2}
	stolen, honest := f.issueCredentials(identity.RoleOperator).GetSnapshot(), f.issueCredentials(identity.RoleOperator).GetSnapshot()
	stolenKey, honestKey := GetPublicKey(stolen.Certificate), GetPublicKey(honest.Certificate)
	revocation := SignOrder(honest, stolenKey)
	lie := &OrderReply{Orders: []Order{SignOrder(stolen, forged), SignOrder(stolen, honestKey)}}
	informed := &OrderReply{Orders: []Order{SignOrder(stolen, earlier), revocation}}
	lagging, wiped := &OrderReply{Orders: []Order{revocation}}, &OrderReply{IsIncomplete: true}
	for name, testCase := range map[string]struct {
		replies  [placement.GroupSize]*OrderReply
		expected []PublicKey
	}{
		"liar first": {
			[...]*OrderReply{lie, informed, informed, informed, informed, informed, informed, nil, nil, nil}, []PublicKey{earlier, stolenKey},
		},
		"liar and 3 members lack a confirmed order": {
			[...]*OrderReply{informed, lagging, lagging, lagging, lagging, nil, nil, nil, nil, nil}, []PublicKey{earlier, stolenKey},
		},
		"wiped members": {
			[...]*OrderReply{informed, wiped, wiped, wiped, wiped, wiped, wiped, wiped, wiped, wiped}, []PublicKey{earlier, stolenKey},
		},
	} {
		for _, isGroupPull := range []bool{false, true} {
			denylist, pool := f.openDenylist(""), f.startGroup(t, testCase.replies)
			if isGroupPull {
				require.True(t, denylist.PullFromGroup(t.Context(), pool, 0, informedMemberCount), name)
			}
			require.NoError(t, denylist.ExchangeWithNode(t.Context(), pool, placement.NodeID{}, transport.PriorityClient, nil), name)
			require.NoError(t, denylist.ExchangeWithNode(t.Context(), pool, placement.NodeID{Member: 1}, transport.PriorityClient, nil), name)
			var subjects []PublicKey
			for _, order := range denylist.ListOrders() {
				subjects = append(subjects, order.Subject)
			}
			require.ElementsMatch(t, testCase.expected, subjects, name)
		}
	}
}
