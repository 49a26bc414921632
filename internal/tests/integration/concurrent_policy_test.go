package integration

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/clienthook"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
)

func TestConcurrentChangesOfTheMountAreNotMixed(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		// After this entry, two changes have one version, as otherwise only within one millisecond.
		set := clienthook.GetInternals(c.client).OpenSignedSet()
		_, err := set.ReadEntriesAndClocks(t.Context())
		require.NoError(t, err)
		require.NoError(t, set.WriteEntries(t.Context(), set.SignEntries(signedset.Content{
			Key: signedset.Key{Kind: signedset.KindPolicy}, Version: uint64(time.Now().Add(time.Hour).UnixMilli()), Payload: []byte{5},
		})...))

		other := c.openClient("")
		ctx, cancel := coordinator.WithCallerCheck(t.Context(), func(context.Context) error {
			return other.UpdatePolicy(t.Context(), client.PolicyChange{MaxVersions: new(1), RequiresCAS: new(true)})
		})
		defer cancel()
		require.NoError(t, c.client.UpdatePolicy(ctx, client.PolicyChange{MaxVersions: new(10), RequiresCAS: new(false)}))
		policy, err := c.openClient("").GetPolicy(t.Context(), 0)
		require.NoError(t, err)
		require.Equal(t, map[bool]int{true: 1, false: 10}[policy.RequiresCAS], policy.MaxVersions)
	})
}
