package mapsync

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"math/bits"
	"math/rand/v2"
	"slices"

	"sharevault/internal/identity"
	"sharevault/internal/placement"
	"sharevault/internal/rpc"
	"sharevault/internal/transport"
)

// A signature alone does not suffice, because its key may be revoked. Honest nodes take no new
// map from such a key, so a map that a quorum has was published before the revocation.
const (
	// A quorum is quorumNodeCount nodes in quorumSiteCount sites. That many colluding
	// nodes can already read secrets.
	quorumNodeCount = placement.ShareThreshold
	quorumSiteCount = 2
	// A poll asks up to maxPolledNodeCount nodes, maxPendingPollCount at a time.
	maxPolledNodeCount  = 64
	maxPendingPollCount = 2 * quorumNodeCount
)

var errUnconfirmed = errors.New("fewer than 8 nodes in 2 sites have confirmed the cluster map")

// admitDocument adopts the map in document, which a peer has supplied. Concurrent calls
// for one document share their polls.
func (e *Exchanger) admitDocument(document []byte) error {
	digest := sha256.Sum256(document)
	_, err, _ := e.admissions.Do(string(digest[:]), func() (any, error) {
		next, err := DecodeSignedMap(e.Credentials.GetAuthorities(), document)
		if err != nil || next.Version <= e.Map.Get().Version {
			return nil, err
		}
		if err := e.Map.Get().CheckSuccessor(next); err != nil {
			return nil, err
		}
		if !e.confirmSigner(next) && !e.confirmMap(next) {
			return nil, errors.Join(e.checkSigner(next), errUnconfirmed)
		}
		return nil, e.installMap(next)
	})
	return err
}

// confirmSigner reports whether neither this process nor a quorum knows a revocation of the
// signer of next. The local list is not enough: the node may have been wiped or cut off.
func (e *Exchanger) confirmSigner(next *placement.Map) bool {
	return e.IsRevoked != nil && e.checkSigner(next) == nil &&
		e.pollQuorum(e.Map.Get(), func(ctx context.Context, node placement.NodeID) bool { return e.PullRevocations(ctx, node) == nil }) &&
		e.checkSigner(next) == nil
}

// confirmMap reports whether a quorum has installed next. The groups that next adds count
// too, because few nodes of an old map may remain. Their certificates authenticate them.
func (e *Exchanger) confirmMap(next *placement.Map) bool {
	document, present := EncodeMap(next), e.Map.Get()
	polled, addedPool := *present, e.Pool
	if len(next.Groups) > len(present.Groups) {
		polled.Groups = slices.Concat(present.Groups, next.Groups[len(present.Groups):])
		addedPool = transport.NewPool(e.Credentials, polled.GetAddress, transport.PoolOptions{SourceAddress: e.SourceAddress, PartitionFile: e.PartitionFile})
		defer func() { go addedPool.Close() }() // Close waits for queued messages.
	}
	return e.pollQuorum(&polled, func(ctx context.Context, node placement.NodeID) bool {
		pool := e.Pool
		if !present.HasGroup(node.Group) {
			pool = addedPool
		}
		var reply Offer
		err := rpc.CallNode(ctx, pool, node, transport.PriorityClient, &Offer{Version: next.Version - 1}, &reply)
		return err == nil && bytes.Equal(reply.Document, document)
	})
}

// pollQuorum reports whether ask returns true for a quorum of the nodes of clusterMap.
func (e *Exchanger) pollQuorum(clusterMap *placement.Map, ask func(context.Context, placement.NodeID) bool) bool {
	ctx, cancel := context.WithTimeout(context.Background(), exchangeTimeout)
	defer cancel()
	nodes := e.choosePolledNodes(clusterMap)
	// Each answer is the node's site, or the empty set for a failure.
	answers := make(chan placement.SiteSet, len(nodes))
	var sites placement.SiteSet
	for startedCount, answerCount, successCount := 0, 0, 0; answerCount < len(nodes); answerCount++ {
		for ; startedCount < min(len(nodes), answerCount+maxPendingPollCount); startedCount++ {
			go func(node placement.NodeID) {
				var answer placement.SiteSet
				if ask(ctx, node) {
					answer = answer.Add(clusterMap.GetSite(node.Group))
				}
				answers <- answer
			}(nodes[startedCount])
		}
		if answer := <-answers; answer != 0 {
			sites, successCount = sites|answer, successCount+1
		}
		if successCount >= quorumNodeCount && bits.OnesCount64(uint64(sites)) >= quorumSiteCount {
			return true
		}
	}
	return false
}

// choosePolledNodes returns random nodes other than this one: first connected ones, which
// need no handshake, and last those that seem unreachable.
func (e *Exchanger) choosePolledNodes(clusterMap *placement.Map) []placement.NodeID {
	nodes, self := slices.Collect(clusterMap.AllNodes()), e.Credentials.GetPeer()
	nodes = slices.DeleteFunc(nodes, func(node placement.NodeID) bool { return self.Role == identity.RoleNode && node == self.Node })
	rand.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	ranks := map[placement.NodeID]int{}
	for _, node := range nodes {
		if !e.Pool.GetPeerState(node).IsReachable {
			ranks[node] = 1
		}
	}
	for _, node := range e.Pool.ListConnectedNodes() {
		ranks[node] = -1
	}
	slices.SortStableFunc(nodes, func(a, b placement.NodeID) int { return cmp.Compare(ranks[a], ranks[b]) })
	return nodes[:min(len(nodes), maxPolledNodeCount)]
}
