package revocation

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

func TestFollowerPassesSilentGroups(t *testing.T) {
	f, subject := newFixture(t), PublicKey{1}
	reply := codec.Encode(&OrderReply{Orders: []Order{f.signOrder(identity.RoleOperator, subject)}})
	// Only the members of group 0 below answeringCount answer.
	var answeringCount atomic.Int64
	sites, groups := make([]placement.Site, placement.StripeCount), make([]placement.Group, placement.StripeCount)
	for index := range groups {
		sites[index].Name, groups[index].Site = fmt.Sprint(index), index
		for member := range placement.AllMembers.All() {
			node := placement.NodeID{Group: placement.GroupID(index), Member: member}
			credentials, err := f.authority.Issue(identity.Peer{Role: identity.RoleNode, Node: node, Incarnation: 1})
			require.NoError(t, err)
			server, err := transport.Listen("127.0.0.1:0", credentials, func(request *transport.Request) {
				if node.Group == 0 && int64(node.Member) < answeringCount.Load() {
					request.Reply(reply)
				}
			}, transport.ServerOptions{})
			require.NoError(t, err)
			t.Cleanup(server.Close)
			groups[index].Addresses[member] = server.GetAddress()
		}
	}
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), sites, groups)
	require.NoError(t, err)
	credentials := f.issueCredentials(identity.RoleClient)
	pool := transport.NewPool(credentials, clusterMap.GetAddress, transport.PoolOptions{})
	defer pool.Close()
	follower := NewMemoryFollower(credentials, placement.NewLiveMap(clusterMap))
	require.ErrorIs(t, follower.AwaitOrders(t.Context()), ErrStaleOrders)

	follower.SetPool(pool)
	answeringCount.Store(informedMemberCount - 1)
	require.ErrorIs(t, follower.AwaitOrders(t.Context()), ErrStaleOrders)

	answeringCount.Store(informedMemberCount)
	require.Eventually(t, func() bool { return follower.AwaitOrders(t.Context()) == nil }, time.Minute, time.Millisecond)
	require.True(t, follower.IsRevoked(identity.RoleCollector, subject[:]))
}

func TestNodeAsksOnlyFourGroups(t *testing.T) {
	clusterMap := &placement.Map{Groups: make([]placement.Group, 60)}
	node := identity.Peer{Role: identity.RoleNode, Node: placement.NodeID{Group: 50}}
	require.Equal(t, []placement.GroupID{50, 5, 20, 35}, listSourceGroups(clusterMap, node))
	require.Len(t, listSourceGroups(clusterMap, identity.Peer{Role: identity.RoleClient}), len(clusterMap.Groups))
}
