package integration

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
)

// An errgroup cancels its context with the error of another operation.
func TestCauseOfAContextClassifiesNoError(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		c.putValues("app/present", "value")
		for _, cause := range []error{client.ErrNotFound, client.ErrIndeterminate, client.ErrConflict, client.ErrPermissionDenied} {
			ctx, cancel := context.WithCancelCause(t.Context())
			cancel(cause)
			_, getErr := c.client.Get(ctx, "app/present")
			_, putErr := c.client.Put(ctx, "app/absent", []byte("value"))
			_, historyErr := c.client.GetHistory(ctx, "app/present")
			for _, err := range []error{getErr, putErr, historyErr, c.client.Delete(ctx, "app/present")} {
				require.ErrorIs(t, err, client.ErrUnavailable)
				require.NotErrorIs(t, err, cause)
			}
		}
		secret, err := c.client.Get(t.Context(), "app/present")
		require.NoError(t, err)
		require.Equal(t, "value", string(secret.Value))
	})
}
