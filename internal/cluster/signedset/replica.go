package signedset

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// Options are the dependencies of a [Replica].
type Options struct {
	Credentials *identity.Credentials
	Map         *placement.LiveMap
	// Call sends request to node, and decodes the answer into reply.
	Call         func(ctx context.Context, node placement.NodeID, request *Request, reply *Reply) error
	GetPeerState func(node placement.NodeID) transport.PeerState
	// MayBeRevoked reports whether the key of certificate is revoked, or that is unknown. It must not block.
	MayBeRevoked func(peer identity.Peer, certificate *x509.Certificate) bool
	// SearchMap, if set, starts a search for a later map when no node answers. It must not block.
	SearchMap func()
	// OmitsTokens leaves out tokens and what logins need. Such a replica cannot run [Replica.UpdateVoters].
	OmitsTokens bool
}

// Replica is a [Set] that reads and writes through quorums of nodes. It is safe for concurrent use.
type Replica struct {
	*Set
	options Options
	scope   scope
	// confirmedSequence is the last arrival before the start of a successful read.
	confirmedSequence atomic.Uint64
	// fetchTurn is held during a fetch.
	fetchTurn chan struct{}
	// firstMember spreads the reads of different processes over the members.
	firstMember placement.MemberIndex

	peerMutex sync.Mutex
	peers     map[placement.NodeID]*peerState
}

// NewReplica returns an empty replica.
func NewReplica(options Options) *Replica {
	if options.OmitsTokens {
		return newReplica(options, scopeWithoutTokens)
	}
	return newReplica(options, scopeAll)
}

// OpenWithoutLoginChanges returns an empty replica with the connections of r that receives neither the renewals nor
// the revocations of single login tokens. These are the only entries that the holder of a role's credential can
// cause, so it cannot slow that replica down. The replica cannot run [Replica.UpdateVoters].
func (r *Replica) OpenWithoutLoginChanges() *Replica {
	return newReplica(r.options, scopeWithoutLoginChanges)
}

func newReplica(options Options, scope scope) *Replica {
	return &Replica{
		scope: scope,
		Set:   newSet(options.Credentials, options.Map.Get().Salt), options: options, fetchTurn: make(chan struct{}, 1),
		firstMember: rand.N[placement.MemberIndex](placement.GroupSize), peers: map[placement.NodeID]*peerState{},
	}
}

// GetPeer returns the identity with which r signs.
func (r *Replica) GetPeer() identity.Peer { return r.credentials.GetPeer() }

// GetCredentials returns the credentials with which r signs.
func (r *Replica) GetCredentials() *identity.Credentials { return r.credentials }

// GetSalt returns the salt of the cluster map, which distinguishes clusters that share an authority.
func (s *Set) GetSalt() []byte { return s.salt }

// MayBeRevoked is [Options.MayBeRevoked].
func (r *Replica) MayBeRevoked(peer identity.Peer, certificate *x509.Certificate) bool {
	return r.options.MayBeRevoked(peer, certificate)
}

// ReadEntries returns once the set has each entry that was written before the call, or a higher one.
func (r *Replica) ReadEntries(ctx context.Context) (Clock, error) {
	return r.readUntil(ctx, func(*round) bool { return true })
}

// ReadEntriesAndClocks is [Replica.ReadEntries] for a caller that decides by the returned clock. If the nearest
// sites disagree on the time, it waits for the other sites too, so that these outvote a wrong one.
func (r *Replica) ReadEntriesAndClocks(ctx context.Context) (Clock, error) {
	return r.readUntil(ctx, func(o *round) bool {
		times, duration := o.listSiteTimes(), time.Since(o.startedAt)
		isAgreed := times[len(times)-1].Sub(times[0]) <= duration+maxSiteSkew
		return isAgreed || duration >= 2*hedgeDelay
	})
}

// readUntil calls isSufficient only while a read quorum has answered.
func (r *Replica) readUntil(ctx context.Context, isSufficient func(*round) bool) (Clock, error) {
	startSequence := r.getSequence()
	o := &round{
		listFirstNodes: r.listNearestReadQuorum, widenDelay: hedgeDelay, widensAfterFailure: true,
		isFinished: func(o *round) bool {
			return o.voters.isQuorum(Voters.IsReadQuorum, o.countCurrent) && isSufficient(o)
		},
	}
	if err := r.runRound(ctx, o); err != nil {
		return Clock{}, err
	}
	r.confirmedSequence.Store(startSequence) // A concurrent read can only lower it, which confirms less.
	return newClock(o.listSiteTimes(), o.startedAt), nil
}

// ProbeWriteQuorum returns nil once a write quorum has answered. It changes nothing.
func (r *Replica) ProbeWriteQuorum(ctx context.Context) error {
	return r.runRound(ctx, &round{needsWriteQuorum: true, isFinished: func(o *round) bool {
		return o.voters.isQuorum(Voters.IsWriteQuorum, o.countCurrent)
	}})
}

// listNearestReadQuorum returns the reachable read quorum with the lowest round trip times, or all reachable
// candidates if they are no quorum.
func (r *Replica) listNearestReadQuorum(joint jointVoters) (nodes []placement.NodeID) {
	type candidate struct {
		members       []placement.NodeID
		roundTripTime time.Duration
	}
	var candidates []candidate
	for _, voter := range slices.Concat(joint...) {
		group := candidate{roundTripTime: math.MaxInt64}
		members := listMembers(voter.Group)
		for _, node := range slices.Concat(members[r.firstMember:], members[:r.firstMember]) {
			if !r.options.Map.HasGroup(node.Group) || len(group.members) == ReadMemberCount {
				break
			}
			if state := r.options.GetPeerState(node); state.IsReachable {
				group.members = append(group.members, node)
				group.roundTripTime = min(group.roundTripTime, cmp.Or(state.RoundTripTime, math.MaxInt64))
			}
		}
		if len(group.members) == ReadMemberCount {
			candidates = append(candidates, group)
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.roundTripTime, b.roundTripTime) })
	memberCounts := map[placement.GroupID]int{}
	for _, group := range candidates {
		if joint.isQuorum(Voters.IsReadQuorum, func(group placement.GroupID) int { return memberCounts[group] }) {
			break
		}
		nodes, memberCounts[group.members[0].Group] = append(nodes, group.members...), ReadMemberCount
	}
	return nodes
}

// WriteEntries returns nil once every later read finds entries, or higher ones. After an error they may
// take effect nevertheless. The caller must be a maintainer, and must have called [Replica.ReadEntries].
func (r *Replica) WriteEntries(ctx context.Context, entries ...Entry) error {
	clusterMap := r.options.Map.Get()
	if len(r.listConfigurations(clusterMap)) == 0 {
		first := planConfiguration(clusterMap)
		entries = append(r.SignEntries(first.createContent(versionComplete)), entries...)
	}
	// A node that loses its disk after its answer catches up from nodes that may not have entries yet.
	// A quorum that answers twice in the same lives has held them at one instant, which each catch-up finds.
	earlierLives := map[placement.NodeID]uint64{}
	isDurable := func(o *round) bool {
		return o.voters.isQuorum(Voters.IsWriteQuorum, o.newCounter(func(node placement.NodeID, received answer) bool {
			return received.isCurrent && earlierLives[node] == received.life
		}))
	}
	for {
		o := &round{entries: entries, isFinished: func(o *round) bool {
			mayRepeat := len(earlierLives) == 0 || time.Since(o.startedAt) >= hedgeDelay
			return isDurable(o) || mayRepeat && o.voters.isQuorum(Voters.IsWriteQuorum, o.countCurrent)
		}}
		if err := r.runRound(ctx, o); err != nil || isDurable(o) {
			return err
		}
		for node, received := range o.answers {
			earlierLives[node] = received.life
		}
	}
}

// UpdateVoters makes the voters those of the cluster map, and does nothing if they are. It has the
// requirements of [Replica.WriteEntries]. Any maintainer continues after an error.
func (r *Replica) UpdateVoters(ctx context.Context) error {
	if r.scope != scopeAll {
		return errors.New("a replica that omits entries cannot copy the signed set to other voters")
	}
	clusterMap := r.options.Map.Get()
	configurations := r.listConfigurations(clusterMap)
	if len(configurations) == 0 {
		return nil
	}
	latest, planned := configurations[len(configurations)-1], planConfiguration(clusterMap)
	if planned.mapVersion > latest.mapVersion && !slices.Equal(planned.voters, latest.voters) {
		// A proposal makes every operation need the planned voters, so they must answer first.
		probe := &round{extraVoters: planned.voters, isFinished: func(o *round) bool {
			return planned.voters.IsWriteQuorum(o.countCurrent) &&
				o.voters.isQuorum(Voters.IsWriteQuorum, o.countCurrent)
		}}
		if err := r.runRound(ctx, probe); err != nil {
			return err
		}
		r.awaitAddedVoters(ctx, latest.voters, planned.voters)
		latest = planned
	}
	if latest.isComplete {
		return nil
	}
	// Each write either reaches a node before the proposal, and is then copied, or learns of the proposal.
	if err := r.WriteEntries(ctx, r.SignEntries(latest.createContent(versionProposed))...); err != nil {
		return err
	}
	if err := r.WriteEntries(ctx, r.listEntries(0, kindCount, func(*heldEntry) bool { return true })...); err != nil {
		return err
	}
	return r.WriteEntries(ctx, r.SignEntries(latest.createContent(versionComplete))...)
}

// awaitAddedVoters gives each group that only planned has the time to catch up while the previous voters answer.
// After the loss of two of those, it could not, although it would count for their tolerance. A group that is down
// catches up like any other that returns.
func (r *Replica) awaitAddedVoters(ctx context.Context, previous, planned Voters) {
	// The catch-up repeats its calls at most maxRetryDelay apart, and so does this round.
	ctx, cancel := context.WithTimeout(ctx, 4*maxRetryDelay)
	defer cancel()
	_ = r.runRound(ctx, &round{extraVoters: planned, isFinished: func(o *round) bool {
		return !slices.ContainsFunc(planned, func(voter Voter) bool {
			isAdded := !slices.ContainsFunc(previous, func(other Voter) bool { return other.Group == voter.Group })
			return isAdded && o.countCurrent(voter.Group) < WriteMemberCount
		})
	}})
}
