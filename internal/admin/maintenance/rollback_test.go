package maintenance

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/admin/inventory"
	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

// No node reports a wait while the cluster is stopped. Two of the other sites may start from snapshots.
func TestFourthNewDiskOfAGroupNeedsConsentUnlessOtherGroupsAreCurrent(t *testing.T) {
	hosts, err := inventory.Load("../../../deploy/inventory.example.toml")
	require.NoError(t, err)
	for index := range hosts.Sites {
		hosts.Sites[index].RoundTripMilliseconds = nil
	}
	r := Replacement{Files: provision.Options{Directory: t.TempDir(), Inventory: hosts}}
	_, err = provision.WriteFiles(r.Files)
	require.NoError(t, err)
	clusterMap, err := config.LoadMap(filepath.Join(r.Files.Directory, provision.MapFile))
	require.NoError(t, err)

	stopped := newVersionReport(0, 0)
	for r.Node.Member = 0; r.Node.Member < placement.GroupSize-placement.MinActiveMemberCount; r.Node.Member++ {
		require.NoError(t, r.checkNewDisks(clusterMap, stopped))
		name := provision.GetNodeName(clusterMap, r.Node)
		credentials, err := provision.IssueNextIncarnation(r.Files, name)
		require.NoError(t, err)
		require.NoError(t, provision.SaveIncarnation(r.Files, name, credentials))
	}
	require.ErrorIs(t, r.checkNewDisks(clusterMap, stopped), mapsync.ErrRollbackRisk)

	running := newVersionReport(len(clusterMap.Groups), 0)
	require.ErrorIs(t, r.checkNewDisks(clusterMap, running), mapsync.ErrRollbackRisk)
	for _, group := range running.Groups[1:] {
		for _, node := range group.Nodes {
			node.IsCaughtUp = true
		}
	}
	require.NoError(t, r.checkNewDisks(clusterMap, running))

	// Two suspended groups lack the writes of their pair, whether or not they know of their suspension.
	armed := suspension.State{Term: 1, Phase: suspension.PhaseClosed, TopologyTerm: 1}
	for site := range clusterMap.Sites {
		armed.Topology.Regions[site] = uint8(1 + site%3)
	}
	for _, group := range running.Groups {
		armed.Topology.Groups.AddGroup(group.ID)
	}
	clusterMap.Ranges = [][placement.StripeCount]placement.GroupID{{0, 1, 2, 3}}
	active := armed
	active.Term, active.Phase = 2, suspension.PhaseActive
	active.Sites = active.Sites.Add(clusterMap.GetSite(1)).Add(clusterMap.GetSite(2))
	for _, inside := range []suspension.State{active, armed} {
		for _, isPartnerCaughtUp := range []bool{true, false} {
			for _, group := range running.Groups[1:] {
				for _, node := range group.Nodes {
					node.IsCaughtUp, node.Suspension.State = isPartnerCaughtUp || group.ID != 3, active
					if active.IsSuspended(clusterMap, group.ID) {
						node.Suspension.State = inside
					}
				}
			}
			if err := r.checkNewDisks(clusterMap, running); isPartnerCaughtUp {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, mapsync.ErrRollbackRisk)
			}
		}
	}
}
