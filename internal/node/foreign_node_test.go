package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/identity"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
)

func TestNodeOfAnotherGroupWithTheSameIndexIsRefused(t *testing.T) {
	n := &node{clusterMap: placement.NewLiveMap(&placement.Map{Groups: []placement.Group{{}, {CertificateName: "published"}}})}
	peer := &identity.Peer{Role: identity.RoleNode, Name: "published", Node: placement.NodeID{Group: 1}, Incarnation: 1}
	require.True(t, n.isAllowed(peer, protocol.TypeRevocations))
	peer.Name = "duplicate"
	require.False(t, n.isAllowed(peer, protocol.TypeRevocations))
	peer.Node.Group = 0
	require.True(t, n.isAllowed(peer, protocol.TypeRevocations))
}
