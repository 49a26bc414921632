package client

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/listing"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
)

// Limits on the entries of a [Page].
const (
	DefaultListLimit = 1000
	MaxListLimit     = 10_000
)

// ListOptions selects one page of a listing.
type ListOptions struct {
	// Prefix is the directory to list, with or without a final "/". It matches
	// whole segments. The empty prefix is the root, which omits "sys/".
	Prefix string
	// After excludes the entries up to and including it. Use [Page.Next].
	After string
	// Limit is the size of the page, at most [MaxListLimit]. 0 selects [DefaultListLimit].
	Limit int
	// IsRecursive lists every path below Prefix. Otherwise the paths below a
	// subdirectory form one entry, which ends in "/".
	IsRecursive bool
	// IsDeleted instead lists, recursively, the paths whose latest version is deleted and that still
	// have a version with a secret. It reads the history of each.
	IsDeleted bool
}

// Page is a part of a listing.
type Page struct {
	// Paths holds whole paths in byte order. Only the last page has fewer than
	// the limit, and it may be empty.
	Paths []string
	// Next is the [ListOptions.After] of the next page, or empty on the last page.
	Next string
}

// ParsePrefix returns the directory that prefix names: empty, or ending in "/".
// It fails with [ErrInvalidPath].
func ParsePrefix(prefix string) (string, error) {
	if prefix = strings.TrimSuffix(prefix, "/"); prefix == "" {
		return "", nil
	}
	return prefix + "/", ValidatePath(prefix)
}

// List returns one page of the paths that have a secret. It needs the right to
// read the prefix.
//
// A page reflects every put and delete that was acknowledged before the call, or
// List fails with [ErrUnavailable]. It may or may not reflect concurrent and
// indeterminate ones, so successive pages are no snapshot.
func (c *Client) List(ctx context.Context, options ListOptions) (Page, error) {
	prefix, err := ParsePrefix(options.Prefix)
	switch {
	case err != nil:
		return Page{}, err
	case options.Limit < 0 || options.Limit > MaxListLimit:
		return Page{}, fmt.Errorf("list limit is %d, expected 0 to %d", options.Limit, MaxListLimit)
	case len(options.After) > MaxPathSize:
		return Page{}, fmt.Errorf("%w: after has %d bytes, the limit is %d", ErrInvalidPath, len(options.After), MaxPathSize)
	}
	if err := c.checkRights(access.Read, strings.TrimSuffix(prefix, "/")); err != nil {
		return Page{}, err
	}
	ctx, cancel := c.applyDefaultTimeout(ctx)
	defer cancel()
	if options.IsDeleted {
		return c.listDeleted(ctx, prefix, options.After, cmp.Or(options.Limit, DefaultListLimit))
	}
	scope := listing.Scope{Prefix: prefix, IsRecursive: options.IsRecursive}
	var paths []string
	var hasMore bool
	err = c.runLister(ctx, func(ctx context.Context, lister *listing.Lister) (err error) {
		paths, hasMore, err = lister.ListEntries(ctx, scope, options.After, cmp.Or(options.Limit, DefaultListLimit))
		return err
	})
	if err != nil {
		return Page{}, fmt.Errorf("%w: list %q: %w", ErrUnavailable, prefix, err)
	}
	if hasMore {
		return Page{Paths: paths, Next: paths[len(paths)-1]}, nil
	}
	return Page{Paths: paths}, nil
}

// runLister calls list, and starts again whenever the cluster map changes.
func (c *Client) runLister(ctx context.Context, list func(context.Context, *listing.Lister) error) error {
	for {
		clusterMap, superseded := c.clusterMap.Watch()
		attemptContext, cancel := context.WithCancel(ctx)
		go func() {
			select {
			case <-superseded:
				cancel()
			case <-attemptContext.Done():
			}
		}()
		lister := listing.Lister{
			Map: clusterMap, GetPeerState: c.getPeerState, Call: c.callInBackground, ReadPresence: c.readPresence,
			// The lister asks the node again after a failed exchange.
			OnOtherMap: func(node placement.NodeID) { go func() { _ = c.coordinator.GetExchanger().ExchangeMap(ctx, node) }() },
		}
		err := list(attemptContext, &lister)
		if cancel(); err == nil || ctx.Err() != nil || c.clusterMap.Get() == clusterMap {
			return err
		}
	}
}

func (c *Client) getPeerState(node placement.NodeID) register.PeerState {
	state := c.pool.GetPeerState(node)
	return register.PeerState{IsAvailable: state.IsReachable, RoundTripTime: state.RoundTripTime}
}

// callInBackground uses the connection of background traffic, so that a large
// reply delays no read.
func (c *Client) callInBackground(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
	return rpc.CallNode(ctx, c.pool, node, transport.PriorityBackground, request, reply)
}

func (c *Client) readPresence(ctx context.Context, path string) (bool, error) {
	result := c.coordinator.ReadHistory(ctx, path)
	if !result.IsAnswered {
		return false, fmt.Errorf("the unfinished write of %q cannot be resolved: %w", path, timing.GetCause(ctx))
	}
	return result.Value.IsReadable(), nil
}
