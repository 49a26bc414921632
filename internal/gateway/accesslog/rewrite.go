package accesslog

import (
	"cmp"
	"context"

	"github.com/wayward-custody/sharevault/client"
)

// Rewriter is the part of [client.Client] that a rotation of the writer key adds to a [Store].
type Rewriter interface {
	RewriteValue(
		ctx context.Context, path string, maxVersion uint64, shouldRewrite client.RewriteFilter,
	) (client.KeyUsage, error)
}

// RewriteClient is a [Client] that also records the operations of Rewriter.
type RewriteClient struct {
	*Client
	Rewriter Rewriter
}

// RewriteValue is [client.Client.RewriteValue]. It records a read, and a write if one starts.
func (c RewriteClient) RewriteValue(
	ctx context.Context, path string, maxVersion uint64, shouldRewrite client.RewriteFilter,
) (client.KeyUsage, error) {
	// pending is the record that awaits the result of the call.
	pending := new(c.newRecord("read", path))
	usage, err := c.Rewriter.RewriteValue(ctx, path, maxVersion, func(current client.KeyUsage) (bool, error) {
		read := *pending
		pending = nil
		if err := c.appendRecord(read, getOutcome(nil), current.Version); err != nil {
			return false, err
		}
		if isSelected, err := shouldRewrite(current); err != nil || !isSelected {
			return false, err
		}
		pending = new(c.newRecord("write", path))
		return true, c.appendRecord(*pending, "started", 0)
	})
	if pending == nil {
		return usage, err
	}
	logErr := c.appendRecord(*pending, getOutcome(err), usage.Version)
	if pending.Operation == "write" {
		return usage, err // A write that has run is reported as it ended.
	}
	return usage, cmp.Or(logErr, err)
}
