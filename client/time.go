package client

import (
	"context"
	"fmt"
	"time"

	"sharevault/internal/access"
	"sharevault/internal/register"
)

// GetQuorumTime returns the wall time of the nodes that vote on path. Neither the caller's clock
// nor those of one site affect it. It changes no value, but needs a write quorum. It is not part
// of the stable API.
func (c *Client) GetQuorumTime(ctx context.Context, path string) (time.Time, error) {
	if err := c.checkPermission(access.Read, path); err != nil {
		return time.Time{}, err
	}
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	decision := c.coordinator.SubmitCommand(ctx, path, register.Command{Kind: register.CommandFence}, 0).Decision
	if decision == nil {
		return time.Time{}, fmt.Errorf("%w: too few nodes can vote on %q", ErrUnavailable, path)
	}
	return convertTimestamp(decision.QuorumTime), nil
}
