package client

import (
	"context"
	"fmt"

	"github.com/wayward-custody/sharevault/internal/cluster/listing"
	"github.com/wayward-custody/sharevault/internal/core/access"
)

func (c internals) RunLister(ctx context.Context, list func(context.Context, *listing.Lister) error) error {
	if err := c.checkRights(access.Read, ""); err != nil {
		return err
	}
	ctx, cancel := c.applyDefaultTimeout(ctx)
	defer cancel()
	if err := c.runLister(ctx, list); err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return nil
}
