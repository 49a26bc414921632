package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/listing"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/pathindex"
)

const (
	// maxWaitingListingCount keeps listings from filling the task slots of repair.
	maxWaitingListingCount = 64
	// indexRetryDelay is the wait before a failed path index is loaded again.
	indexRetryDelay = 30 * time.Second
)

// listingServer serves one listing request at a time.
type listingServer struct {
	listing.Service
	waitingCount atomic.Int32
	// slot is held for twice the time of a request, so listings use at most half a core.
	slot chan struct{}
}

func (n *node) createListingServer(dataDirectory string) {
	n.listing = &listingServer{slot: make(chan struct{}, 1), Service: listing.Service{
		Index: pathindex.New(dataDirectory), HashPath: n.clusterMap.HashPath, GetRecord: n.replica.GetRecord, GetRanges: n.getListedRanges,
		GetMapVersion: func() uint64 { return n.clusterMap.Get().Version },
	}}
	n.replica.OnPresenceChange = n.listing.Index.SetPresence
}

func (n *node) getListedRanges() (ranges listing.RangeSet) {
	for index := range placement.RangeIndex(placement.RangeCount) {
		if n.replica.IsReady() && n.replica.IsVoter(index) {
			ranges.AddRange(index)
		}
	}
	return ranges
}

// runPathIndex maintains the index until the life ends. While the index is not
// loaded, the node refuses scans, and other members answer them.
func (n *node) runPathIndex() {
	for delay := time.Duration(0); n.waitForWakeup(delay, nil); delay = indexRetryDelay {
		if err := n.listing.Index.Run(n.ctx, n.replica.LoadPresences); n.ctx.Err() == nil {
			n.logger.Warn("the path index failed; loading it again", "error", err, "delay", indexRetryDelay)
		}
	}
}

func (n *node) serveListing(request *transport.Request) {
	if protocol.Type(request.Type) == protocol.TypeScanPaths {
		serveTask(n, request, func(ctx context.Context, message *listing.ScanRequest) (codec.Message, error) {
			return n.runListing(ctx, &request.Peer, []string{strings.TrimSuffix(message.Prefix, "/")},
				func() (codec.Message, error) { return n.listing.HandleScan(message) })
		})
		return
	}
	serveTask(n, request, func(ctx context.Context, message *listing.ProbeRequest) (codec.Message, error) {
		return n.runListing(ctx, &request.Peer, message.Paths, func() (codec.Message, error) { return n.listing.HandleProbe(message) })
	})
}

// serveCommitComparison needs the right to read all paths.
func (n *node) serveCommitComparison(request *transport.Request) {
	if protocol.Type(request.Type) == protocol.TypeCompareCommitDigests {
		serveTask(n, request, func(ctx context.Context, message *listing.DigestRequest) (codec.Message, error) {
			return n.runListing(ctx, &request.Peer, []string{""},
				func() (codec.Message, error) { return n.listing.HandleDigests(n.replica, message), nil })
		})
		return
	}
	serveTask(n, request, func(ctx context.Context, message *listing.CommitsRequest) (codec.Message, error) {
		return n.runListing(ctx, &request.Peer, []string{""},
			func() (codec.Message, error) { return n.listing.HandleCommits(n.replica, message) })
	})
}

// runListing calls handle if peer may read each of paths, and so all below them.
func (n *node) runListing(ctx context.Context, peer *identity.Peer, paths []string, handle func() (codec.Message, error)) (codec.Message, error) {
	if slices.ContainsFunc(paths, func(path string) bool { return peer.GetPermissions(path)&access.Read == 0 }) {
		return nil, newDenial(peer, "list this prefix")
	}
	if !n.replica.IsReady() {
		return nil, errors.New("node is catching up")
	}
	server := n.listing
	defer server.waitingCount.Add(-1)
	if server.waitingCount.Add(1) > maxWaitingListingCount {
		return nil, fmt.Errorf("node is serving %d listing requests", maxWaitingListingCount)
	}
	select {
	case server.slot <- struct{}{}:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	startedAt := time.Now()
	defer func() { time.AfterFunc(time.Since(startedAt), func() { <-server.slot }) }()
	return handle()
}
