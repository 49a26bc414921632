package maintenance

import (
	"context"
	"time"

	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/cluster/enrollment"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// ListedNode is one element of the result of [ListNodes].
type ListedNode struct {
	Node    string `json:"node"`
	Name    string `json:"name"`
	Site    string `json:"site"`
	Address string `json:"address"`
	// Incarnation is 0 if too few members of the group answer.
	Incarnation placement.Incarnation `json:"incarnation,omitempty"`
	IsReachable bool                  `json:"is_reachable"`
	// UnreachableSeconds is set only if 7 members of the group confirm that they serve without the node.
	UnreachableSeconds *int64 `json:"unreachable_seconds,omitempty"`
	// Obstacle says why an unreachable node has no UnreachableSeconds.
	Obstacle string `json:"obstacle,omitempty"`
}

// ListNodes returns the nodes of clusterMap, or for a provisioner those that it may replace.
func ListNodes(ctx context.Context, pool *transport.Pool, clusterMap *placement.Map) []ListedNode {
	caller := pool.GetCredentials().GetPeer()
	isListed := func(group placement.GroupID) bool {
		return !clusterMap.IsRemoved(group) &&
			(caller.Role != identity.RoleProvisioner || caller.JoinRights.CoversGroup(group))
	}
	states := make([]enrollment.GroupState, len(clusterMap.Groups))
	rpc.RunAll(len(states), func(index int) {
		if group := placement.GroupID(index); isListed(group) {
			states[group] = enrollment.FetchGroupState(ctx, pool, group)
		}
	})
	nodes := []ListedNode{}
	for node := range clusterMap.AllNodes() {
		if !isListed(node.Group) {
			continue
		}
		state := &states[node.Group]
		listed := ListedNode{
			Node: node.String(), Name: provision.GetNodeName(clusterMap, node), Address: clusterMap.GetAddress(node),
			Site: clusterMap.Sites[clusterMap.GetSite(node.Group)].Name, Incarnation: state.GetIncarnation(node.Member),
			IsReachable: state[node.Member] != nil,
		}
		if absence, err := state.GetAbsence(node); err == nil {
			listed.UnreachableSeconds = new(int64(absence / time.Second))
		} else if !listed.IsReachable {
			listed.Obstacle = err.Error()
		}
		nodes = append(nodes, listed)
	}
	return nodes
}
