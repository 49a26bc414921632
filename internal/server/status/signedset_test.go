package status_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset/signedsettest"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/server/status/statustest"
)

const httpFailureText = "All requests over HTTP fail."

// startSignedSet returns 4 sites that store their voters, and an operator's replica.
func startSignedSet(t *testing.T) (*signedsettest.Cluster, *signedset.Replica) {
	set := signedsettest.StartCluster(t, signedsettest.CreateMap(0, 4))
	credentials := set.IssueCredentials(identity.Peer{Role: identity.RoleOperator, Name: "operator"})
	operator := signedset.NewReplica(set.CreateOptions(credentials, 3))
	_, err := operator.ReadEntries(t.Context())
	require.NoError(t, err)
	require.NoError(t, operator.WriteEntries(t.Context(), operator.SignEntries(signedset.CreateHorizon(0, 1))...))
	return set, operator
}

// summarizeWithSignedSet gives intact nodes the states of set, and omits the nodes of absentSites.
func summarizeWithSignedSet(t *testing.T, set *signedsettest.Cluster, absentSites ...int) status.Summary {
	c := statustest.NewCluster(t, len(set.Map.Get().Sites), 1)
	c.RemoveSites(absentSites...)
	for id := range c.Map.AllNodes() {
		if node := c.Nodes[id.Group][id.Member]; node != nil {
			node.SignedSet = set.GetServer(id).GetState()
			c.Nodes[id.Group][id.Member] = new(status.Node)
			require.NoError(t, codec.Decode(codec.Encode(node), c.Nodes[id.Group][id.Member]))
		}
	}
	return c.Summarize().Summary
}

func TestNodesCountForTokensOnlyAfterTheirCatchUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set, _ := startSignedSet(t)
		set.IsolateSites(3)
		set.RestartNodes(set.CopyDisks(signedsettest.ListNodes(0, 1, 2, 3)...))
		time.Sleep(time.Minute)
		summary := summarizeWithSignedSet(t, set)
		require.Equal(t, status.StateDown, summary.State)
		require.Contains(t, summary.Service, httpFailureText)
		require.Contains(t, fmt.Sprint(summary.Problems), "40 restarted nodes")

		set.IsolateSites()
		time.Sleep(time.Minute)
		require.Equal(t, status.StateHealthy, summarizeWithSignedSet(t, set).State)
	})
}

func TestTokenQuorumsAreThoseOfTheStoredVoters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set, operator := startSignedSet(t)
		set.InstallMap(signedsettest.CreateMap(1, 9))
		time.Sleep(time.Minute)
		require.Contains(t, fmt.Sprint(summarizeWithSignedSet(t, set, 0, 1).Problems), "to create or revoke a token")
		summary := summarizeWithSignedSet(t, set, 0, 1, 2)
		require.Contains(t, summary.Service, httpFailureText)
		require.Contains(t, fmt.Sprint(summary.Problems), "earlier cluster map")

		require.NoError(t, operator.UpdateVoters(t.Context()))
		require.NotContains(t, fmt.Sprint(summarizeWithSignedSet(t, set, 0, 1, 2)), "token")
	})
}

func TestOneNodeCannotChangeTheReportedVoters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set, _ := startSignedSet(t)
		c := statustest.NewCluster(t, 9, 1)
		c.RemoveSites(0, 1, 2)
		for member, id := range signedsettest.ListNodes(3)[:2] {
			require.NotContains(t, c.Summarize().Summary.Service, httpFailureText)
			c.Nodes[3][member].SignedSet = set.GetServer(id).GetState()
		}
		require.Contains(t, c.Summarize().Summary.Service, httpFailureText)
	})
}
