package signedset

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	callTimeout = 5 * time.Second
	// fetchWaitTimeout bounds the wait for another fetch, which a lying node can stall.
	fetchWaitTimeout = time.Second
	// maxWitnessAge is the time after its latest reply for which a node is a witness. It exceeds the interval
	// between two replies in a round, and between the two replies of a pull.
	maxWitnessAge = 2 * callTimeout
	// maxUnconfirmedSize bounds the memory that one lying node can occupy.
	maxUnconfirmedSize = 128 << 20
)

var errRestarted = errors.New("the node has restarted during the exchange")

// peerState is what a [Replica] has received from one node.
type peerState struct {
	// turn is held during a poll, and guards cursor and ownLife.
	turn   chan struct{}
	cursor cursor
	// ownLife is the life of the local set for which cursor is valid.
	ownLife uint64
	// unconfirmed holds the entries that only this member of its group has reported, and whose signature does
	// not suffice. [Replica.peerMutex] guards it and the following fields.
	unconfirmed     map[ID]*parsedEntry
	unconfirmedSize int
	// unconfirmedLife is the life of the node that has reported unconfirmed.
	unconfirmedLife uint64
	// repliedAt is the time of the latest reply in unconfirmedLife.
	repliedAt time.Time
}

// isWitness reports whether the entries in p.unconfirmed can confirm those of another member.
// Invariant: two witnesses have replied within maxWitnessAge of each other. A replica need not have received a
// reply from the replacement of a lying node, so two successive liars would otherwise confirm each other.
func (p *peerState) isWitness() bool { return time.Since(p.repliedAt) <= maxWitnessAge }

func (p *peerState) removeUnconfirmed(entry *parsedEntry) {
	delete(p.unconfirmed, entry.id)
	p.unconfirmedSize -= entry.getMaxSize()
}

// answer describes a node all of whose entries were received.
type answer struct {
	life             uint64
	isCurrent        bool
	unixMilliseconds uint64
}

func (r *Replica) getPeerState(node placement.NodeID) *peerState {
	r.peerMutex.Lock()
	defer r.peerMutex.Unlock()
	if r.peers[node] == nil {
		r.peers[node] = &peerState{turn: make(chan struct{}, 1), unconfirmed: map[ID]*parsedEntry{}}
	}
	return r.peers[node]
}

// callNode fails if *life is neither 0 nor the life of the reply, and then sets it to that.
func (r *Replica) callNode(ctx context.Context, node placement.NodeID, request *Request, life *uint64) (*Reply, error) {
	if !r.options.Map.HasGroup(node.Group) {
		return nil, fmt.Errorf("cluster map version %d lacks group %d", r.options.Map.Get().Version, node.Group)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	reply := new(Reply)
	if err := r.options.Call(ctx, node, request, reply); err != nil {
		return nil, err
	}
	if *life != 0 && *life != reply.cursor.Life {
		return nil, errRestarted
	}
	*life = reply.cursor.Life
	return reply, nil
}

// exchangeWithNode makes entries durable on node, and then receives all of its entries.
func (r *Replica) exchangeWithNode(ctx context.Context, node placement.NodeID, entries []Entry) (answer, error) {
	var life uint64
	isDelivering := len(entries) > 0
	entries, err := r.offerEntries(ctx, node, entries, &life)
	for err == nil {
		request := &Request{kind: requestPoll, scope: r.scope}
		if isDelivering {
			count := countEntriesWithin(entries, deliverySize)
			request.kind, request.entries, entries = requestDeliver, entries[:count], entries[count:]
			isDelivering = len(entries) > 0
		}
		var reply *Reply
		if reply, err = r.pollNode(ctx, node, request, &life); err == nil && !isDelivering && !reply.hasMore {
			return answer{life: life, isCurrent: reply.isCurrent, unixMilliseconds: reply.UnixMilliseconds}, nil
		}
	}
	return answer{}, err
}

// countEntriesWithin returns the length of the shortest prefix of entries that exceeds size, or of all.
func countEntriesWithin(entries []Entry, size int) (count int) {
	for ; count < len(entries) && size >= 0; count++ {
		size -= entries[count].getMaxSize()
	}
	return count
}

// offerEntries returns the entries that node may lack.
func (r *Replica) offerEntries(
	ctx context.Context, node placement.NodeID, entries []Entry, life *uint64,
) ([]Entry, error) {
	if countEntriesWithin(entries, maxInlineSize) == len(entries) {
		return entries, nil
	}
	var missingEntries []Entry
	for chunk := range slices.Chunk(entries, maxOfferedCount) {
		request, indexes := &Request{kind: requestOffer}, make(map[ID]int, len(chunk))
		for index := range chunk {
			id := chunk[index].computeID()
			request.ids, indexes[id] = append(request.ids, id), index
		}
		reply, err := r.callNode(ctx, node, request, life)
		if err != nil {
			return nil, err
		}
		for _, id := range reply.ids[:min(len(reply.ids), len(chunk))] {
			missingEntries = append(missingEntries, chunk[indexes[id]])
		}
	}
	return missingEntries, nil
}

// pollNode sends request with the cursor of node, and receives one page.
func (r *Replica) pollNode(ctx context.Context, node placement.NodeID, request *Request, life *uint64) (*Reply, error) {
	peer := r.getPeerState(node)
	select {
	case peer.turn <- struct{}{}:
		defer func() { <-peer.turn }()
	case <-ctx.Done():
		return nil, timing.GetCause(ctx)
	}
	if ownLife := r.updateAuthorities(); ownLife != peer.ownLife {
		peer.ownLife, peer.cursor = ownLife, cursor{}
	}
	request.cursor = peer.cursor
	reply, err := r.callNode(ctx, node, request, life)
	if err != nil {
		return nil, err
	}
	if err := r.receiveEntries(node, reply); err != nil {
		return nil, err
	}
	isComplete, err := r.fetchEntries(ctx, node, reply.ids, life)
	if err != nil {
		return nil, err
	}
	// The replacement of an entry that was not fetched follows the cursor.
	peer.cursor, reply.hasMore = reply.cursor, reply.hasMore || !isComplete
	return reply, nil
}

// fetchEntries receives the entries of ids that the set lacks, and reports whether node still had them all.
func (r *Replica) fetchEntries(
	ctx context.Context, node placement.NodeID, ids []ID, life *uint64,
) (isComplete bool, err error) {
	if ids = r.listMissingIDs(ids); len(ids) == 0 {
		return true, nil
	}
	// Most nodes list the same entries, so the end of another fetch usually leaves none.
	select {
	case r.fetchTurn <- struct{}{}:
		defer func() { <-r.fetchTurn }()
	case <-time.After(fetchWaitTimeout):
	case <-ctx.Done():
		return false, timing.GetCause(ctx)
	}
	isComplete = true
	for chunk := range slices.Chunk(r.listMissingIDs(ids), maxOfferedCount) {
		reply, err := r.callNode(ctx, node, &Request{kind: requestFetch, ids: chunk}, life)
		if err == nil {
			err = r.receiveEntries(node, reply)
		}
		if err != nil {
			return false, err
		}
		isComplete = isComplete && len(reply.entries) == len(chunk)
	}
	return isComplete, nil
}

// receiveEntries adds the entries of node that a signature or a second member of its group confirms.
func (r *Replica) receiveEntries(node placement.NodeID, reply *Reply) error {
	verified, err := r.verifyEntries(reply.entries)
	if err != nil {
		return err
	}
	peer := r.getPeerState(node)
	r.peerMutex.Lock()
	defer r.peerMutex.Unlock()
	if peer.unconfirmedLife != reply.cursor.Life {
		// A new life reports all of its entries again. It may be the replacement of a lying node.
		clear(peer.unconfirmed)
		peer.unconfirmedSize, peer.unconfirmedLife = 0, reply.cursor.Life
	}
	if !peer.isWitness() {
		// Another member may have reported these entries meanwhile.
		for _, entry := range peer.unconfirmed {
			if r.hasOtherWitnessLocked(node, entry.id) {
				r.addEntry(entry)
				peer.removeUnconfirmed(entry)
			}
		}
	}
	peer.repliedAt = time.Now()
	for _, entry := range verified {
		switch {
		case r.isSignerValid(entry.signer) || r.hasOtherWitnessLocked(node, entry.id):
			r.addEntry(entry)
		case peer.unconfirmedSize > maxUnconfirmedSize:
			return fmt.Errorf("entries that no other member confirms exceed %d bytes", maxUnconfirmedSize)
		case peer.unconfirmed[entry.id] == nil:
			peer.unconfirmed[entry.id] = entry
			peer.unconfirmedSize += entry.getMaxSize()
		}
	}
	return nil
}

// isSignerValid is false for an expired or revoked key, with which a lying node could sign new entries.
func (r *Replica) isSignerValid(signer *signer) bool {
	return signer.authorityRank > 0 && identity.IsInValidityPeriod(signer.certificate) &&
		!r.options.MayBeRevoked(signer.peer, signer.certificate)
}

func (r *Replica) hasOtherWitnessLocked(node placement.NodeID, id ID) bool {
	for member := range placement.AllMembers.Remove(node.Member).All() {
		peer := r.peers[placement.NodeID{Group: node.Group, Member: member}]
		if peer != nil && peer.unconfirmed[id] != nil && peer.isWitness() {
			peer.removeUnconfirmed(peer.unconfirmed[id])
			return true
		}
	}
	return false
}

// isConfirmed reports whether the set has each entry that node has reported in life, or a higher one. Only
// then does node count toward a quorum, because it may be the only honest holder in that quorum.
func (r *Replica) isConfirmed(node placement.NodeID, life uint64) bool {
	peer := r.getPeerState(node)
	r.peerMutex.Lock()
	defer r.peerMutex.Unlock()
	for _, entry := range peer.unconfirmed {
		if r.isSignerValid(entry.signer) {
			r.addEntry(entry)
		} else if !r.isRedundant(entry) {
			return false
		}
		peer.removeUnconfirmed(entry)
	}
	return peer.unconfirmedLife == life
}
