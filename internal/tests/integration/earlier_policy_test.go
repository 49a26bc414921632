package integration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/clienthook"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
)

// The second entry stands for one that only a site with a fast clock had stored, and that spreads after a change.
func TestFutureDatedMountSettingOfAnEarlierReleaseOverridesNoChange(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		set := clienthook.GetInternals(c.client).OpenSignedSet()
		writeEarlierLimit := func(limit byte, writerTime time.Time) {
			_, err := set.ReadEntriesAndClocks(t.Context())
			require.NoError(t, err)
			require.NoError(t, set.WriteEntries(t.Context(), set.SignEntries(signedset.Content{
				Key: signedset.Key{Kind: signedset.KindPolicy}, Version: uint64(writerTime.UnixMilli()), Payload: []byte{limit},
			})...))
		}
		getLimit := func() int {
			policy, err := c.openClient("").GetPolicy(t.Context(), 0)
			require.NoError(t, err)
			return policy.MaxVersions
		}
		writeEarlierLimit(5, time.Now())
		require.Equal(t, 5, getLimit())

		require.NoError(t, c.client.UpdatePolicy(t.Context(), client.PolicyChange{MaxVersions: new(10)}))
		writeEarlierLimit(1, time.Now().Add(30*24*time.Hour))
		require.Equal(t, 10, getLimit())

		require.NoError(t, c.client.UpdatePolicy(t.Context(), client.PolicyChange{MaxVersions: new(0)}))
		require.Zero(t, getLimit())
	})
}
