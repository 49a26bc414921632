package signedset

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/keyvalue"
)

const (
	// Table holds one entry in each record.
	Table keyvalue.Table = 4
	// gossipInterval separates the pulls from two members of a group. Each remoteGossipPeriod-th pull is
	// from a voter instead of the node's own group.
	gossipInterval     = 2 * time.Second
	remoteGossipPeriod = 5
	// followerDelay is the time for which half of a restarted group waits for the other half to catch up,
	// which saves its connections to all voters.
	followerDelay = 2 * time.Second
)

var errOwnAddress = errors.New("a node does not call itself")

// Storage is the part of a node's store that a [Server] uses.
type Storage interface {
	Put(table keyvalue.Table, id keyvalue.ID, value []byte) error
	Delete(table keyvalue.Table, id keyvalue.ID) error
	Sync(ctx context.Context) error
	VisitValues(ctx context.Context, table keyvalue.Table, options keyvalue.VisitOptions, visit keyvalue.Visitor) error
}

// Server is the durable replica of a node. It is safe for concurrent use.
type Server struct {
	replica *Replica
	self    placement.NodeID
	storage Storage

	isCurrent, isForced, mayBeAdded atomic.Bool
}

// OpenServer loads the entries in storage. It skips damaged ones, which the catch-up restores.
func OpenServer(ctx context.Context, options Options, self placement.NodeID, storage Storage) (*Server, error) {
	callOther := options.Call
	options.Call = func(ctx context.Context, node placement.NodeID, request *Request, reply *Reply) error {
		if node == self {
			return errOwnAddress
		}
		return callOther(ctx, node, request, reply)
	}
	s := &Server{replica: NewReplica(options), self: self, storage: storage}
	visit := func(_ keyvalue.ID, value []byte, readErr error) error {
		if readErr != nil {
			return nil //nolint:nilerr // The catch-up restores the entry.
		}
		var stored batch
		if err := codec.Decode(value, &stored); err != nil || len(stored) != 1 {
			return fmt.Errorf("a record is not one entry of format %d", formatVersion)
		}
		// The store has authenticated the record, so its signature needs no verification.
		entry, err := s.replica.parseEntry(stored[0])
		if err == nil {
			s.replica.addEntry(entry)
		}
		return err
	}
	if err := storage.VisitValues(ctx, Table, keyvalue.VisitOptions{SkipsUnreadable: true}, visit); err != nil {
		return nil, fmt.Errorf("load the signed set: %w", err)
	}
	s.replica.changedKeys = map[Key]struct{}{}
	return s, nil
}

// MarkCurrent skips the catch-up of a node that has never stored an entry.
func (s *Server) MarkCurrent() { s.isCurrent.Store(true) }

// IsCurrent reports whether the catch-up has ended.
func (s *Server) IsCurrent() bool { return s.isCurrent.Load() }

// MarkEmpty states that the node holds no record, as in a site that was just added. Until its catch-up has found
// the voters, it trusts no site that has not caught up.
func (s *Server) MarkEmpty() { s.mayBeAdded.Store(true) }

// ForceCatchUp lets the catch-up assume that no disk was restored from a snapshot.
func (s *Server) ForceCatchUp() { s.isForced.Store(true) }

// HandleRequest answers request from peer.
func (s *Server) HandleRequest(ctx context.Context, peer *identity.Peer, request *Request) (*Reply, error) {
	// isCurrent must be read before the entries.
	reply := &Reply{isCurrent: s.isCurrent.Load(), UnixMilliseconds: uint64(time.Now().UnixMilli())}
	reply.cursor.Life = s.replica.updateAuthorities()
	switch request.kind {
	case requestOffer:
		reply.ids = s.replica.listMissingIDs(request.ids)
	case requestFetch:
		s.replica.fillFetchedEntries(reply, request.ids)
	case requestDeliver:
		if err := s.storeEntries(ctx, peer, request.entries); err != nil {
			return nil, err
		}
		fallthrough
	default:
		s.replica.fillChanges(reply, request)
	}
	return reply, nil
}

// storeEntries also accepts the entries of an expired or revoked signer, because it trusts peer.
func (s *Server) storeEntries(ctx context.Context, peer *identity.Peer, entries []Entry) error {
	if !IsMaintainer(peer) {
		return fmt.Errorf("%v may not deliver entries of the signed set", *peer)
	}
	verified, err := s.replica.verifyEntries(entries)
	if err != nil {
		return err
	}
	for _, entry := range verified {
		// No signature proves such an entry, so its sender needs the rights of a signer.
		if entry.Kind == KindPolicy && entry.signer.authorityRank == 0 && !MayChangePolicy(peer) {
			return fmt.Errorf("%v may not deliver a policy of a retired authority; run `keys sign`", *peer)
		}
		if err := checkVoters(&entry.Content, s.replica.options.Map.Get()); err != nil {
			return err
		}
		s.replica.addEntry(entry)
	}
	return s.syncChanges(ctx)
}

func (s *Server) syncChanges(ctx context.Context) error {
	if err := s.saveChanges(); err != nil {
		return err
	}
	return s.storage.Sync(ctx)
}

// saveChanges writes the changed keys without a sync. After an error, the next call retries the rest.
func (s *Server) saveChanges() error {
	set := s.replica.Set
	set.mutex.Lock()
	defer set.mutex.Unlock()
	// A failure must not leave a deletion without the horizon that permits it.
	byKind := func(a, b Key) int { return int(a.Kind) - int(b.Kind) }
	for _, key := range slices.SortedFunc(maps.Keys(set.changedKeys), byKind) {
		digest := sha256.Sum256(append([]byte{byte(key.Kind)}, key.Subject[:]...))
		var err error
		if held := set.entries[key.Kind][key.Subject]; held != nil {
			err = s.storage.Put(Table, keyvalue.ID(digest[:]), codec.Encode(&batch{held.Entry}))
		} else {
			err = s.storage.Delete(Table, keyvalue.ID(digest[:]))
		}
		if err != nil {
			return fmt.Errorf("save the signed set: %w", err)
		}
		delete(set.changedKeys, key)
	}
	return nil
}

// Run catches up, and then pulls from other nodes until ctx ends. It passes each failure to onFailure.
func (s *Server) Run(ctx context.Context, onFailure func(error)) {
	for err := s.catchUp(ctx); err != nil; err = s.catchUp(ctx) {
		if onFailure(err); timing.SleepFor(ctx, maxRetryDelay) != nil {
			return
		}
	}
	// The next restart must not undo the catch-up. A node whose disk refuses it still serves reads.
	syncContext, cancel := context.WithTimeout(ctx, callTimeout)
	if err := s.syncChanges(syncContext); err != nil {
		onFailure(err)
	}
	cancel()
	s.isCurrent.Store(true)
	for pullCount := 0; ctx.Err() == nil; pullCount++ {
		group := s.self.Group
		if pullCount%remoteGossipPeriod == remoteGossipPeriod-1 {
			voters := slices.Concat(s.replica.getJointVoters(s.replica.options.Map.Get())...)
			group = voters[rand.N(len(voters))].Group
		}
		if err := errors.Join(s.pullFromGroup(ctx, group), s.saveChanges()); err != nil {
			onFailure(err)
		}
		_ = timing.SleepFor(ctx, gossipInterval/2+rand.N(gossipInterval)) // The loop tests ctx.
	}
}

// catchUp restores the entries for which an earlier life has answered, because each start may follow a rollback.
func (s *Server) catchUp(ctx context.Context) error {
	if s.isCurrent.Load() {
		return nil
	}
	o := &round{
		listFirstNodes: func(jointVoters) []placement.NodeID { return listMembers(s.self.Group) },
		widenDelay:     hedgeDelay,
		isFinished: func(o *round) bool {
			restoredCount := toleratedSiteCount
			if s.isForced.Load() {
				restoredCount = 0
			} else if s.mayBeAdded.Load() && len(s.replica.ListEntries(kindVoters)) == 0 {
				// The voters may be any sites, and those that have answered may all be new.
				restoredCount = placement.MaxSiteCount
			}
			isRecoveryQuorum := func(voters Voters, countCurrent MemberCounter) bool {
				return voters.isRecoveryQuorum(s.replica.options.Map.Get(), o.countAnswers, countCurrent, restoredCount)
			}
			return s.isCurrent.Load() || o.countCurrent(s.self.Group) >= ReadMemberCount ||
				o.voters.isQuorum(isRecoveryQuorum, o.countCurrent)
		},
	}
	if s.self.Member >= ReadMemberCount {
		o.widenDelay = followerDelay
	}
	return s.replica.runRound(ctx, o)
}

// pullFromGroup asks two members, so that they can confirm each other. In another group it always asks the
// same two, which bounds the connections.
func (s *Server) pullFromGroup(ctx context.Context, group placement.GroupID) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout)
	defer cancel()
	offsets := []int{0, 1}
	if group == s.self.Group {
		offsets = slices.DeleteFunc(rand.Perm(placement.GroupSize), func(offset int) bool { return offset == 0 })[:2]
	}
	for _, offset := range offsets {
		member := (s.self.Member + placement.MemberIndex(offset)) % placement.GroupSize
		node := placement.NodeID{Group: group, Member: member}
		received, exchangeErr := s.replica.exchangeWithNode(ctx, node, nil)
		// It adds the entries whose signer has become valid, and frees the redundant ones.
		s.replica.isConfirmed(node, received.life)
		err = errors.Join(err, exchangeErr)
	}
	return err
}
