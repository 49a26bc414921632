package integration

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
)

func TestChangeOfTheMountChecksItsCaller(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		updateLimit := func(limit int, callerErr error) error {
			ctx, cancel := coordinator.WithCallerCheck(t.Context(), func(context.Context) error { return callerErr })
			defer cancel()
			return c.client.UpdatePolicy(ctx, client.PolicyChange{MaxVersions: &limit})
		}
		require.NoError(t, updateLimit(10, nil))
		require.ErrorIs(t, updateLimit(1, io.ErrClosedPipe), client.ErrUnavailable)
		policy, err := c.client.GetPolicy(t.Context(), 0)
		require.NoError(t, err)
		require.Equal(t, 10, policy.MaxVersions)
	})
}
