package integration

import (
	"errors"
	"math"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/listing"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/redundancy/catchup"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
)

// lieCase has one member of each group lie about a secret.
type lieCase struct {
	name string
	run  func(s *targetSecret)
}

// The cases run in order on one cluster.
func TestLyingNodeCannotDeleteOrRollBack(t *testing.T) {
	t.Parallel()
	for _, lie := range []lieCase{
		{"relay", forgeDecision},
		{"commit of a handoff group", commitFromHandoffGroup},
		{"accept", acceptDeletion},
		{"commit", commitRollback},
		{"withdrawal", withdrawPromise},
		{"deletion in a promise", func(s *targetSecret) { s.falsifyPromises(s.forgeDeletion()) }},
		{"rollback in a promise", func(s *targetSecret) { s.falsifyPromises(s.forgeRollback()) }},
		{"commit in a read", reportCommittedDeletion},
		{"write-back", reportAcceptedDeletion},
		{"floor in a rejection", rejectWithFutureFloor},
		{"generation in a vote", voteWithHighGenerations},
		{"epoch in a vote", voteWithHighEpoch},
		{"listing probe", hidePathFromListing},
		{"fence request", requestFutureFence},
		{"maintenance requests", requestChanges},
		{"expiry request", requestEarlyExpiry},
		{"fence in a refresh", reportFutureFenceToDealer},
		{"deletion in a refresh", reportDeletionToDealer},
		{"record in a catch-up", donateDeletion},
		{"record of format 1", downgradeUnsignedRecord},
		{"generation in a comparison", compareWithHighGenerations},
		{"completion of a catch-up", claimGroupRecovery},
		{"silent donor", withholdDonations},
		{"completion of an inheritance", claimInheritance},
	} {
		t.Run(lie.name, func(t *testing.T) {
			runCluster(t, clusterOptions{hasHandoffSite: true, hasLiars: true}, func(t *testing.T, c *cluster) {
				c.getCoordinator()
				require.Empty(t, c.getReport().Accusations)
				defer c.endInterception()
				c.waitUntilServing()
				isSuitable := hasLiarsAtShares
				if lie.name == "relay" {
					isSuitable = hasLyingRelay
				}
				s := c.createTargetSecret(lie.name, isSuitable)
				lie.run(s)
				s.verifyNoEffect()
				if c.interception.handler.Load() != nil {
					require.Positive(t, s.lieCount.Load(), "no liar was asked")
				}
				c.verifyAccusations()
			})
		})
	}
}

func forgeDecision(s *targetSecret) {
	falsifyReplies(s, func(_ *exchange, reply *register.SubmitReply) {
		reply.Outcome, reply.Value = register.Outcome{
			Status:  register.StatusApplied,
			Version: 3,
		}, s.forgeDeletion().State.Value
	}, protocol.TypeSubmit)
	s.abandonPromise()
	_, err := s.client.CheckAndSet(s.t.Context(), s.path, s.content, 99)
	require.ErrorIs(s.t, err, client.ErrConflict)
	s.verifyAccusations(getLiar(s.layout.Primaries[int(s.layout.Key[2])%placement.StripeCount]))
}

func commitFromHandoffGroup(s *targetSecret) {
	forged, group := s.forgeDeletion(), s.clusterMap.ListHandoffGroups(s.layout.Key)[0]
	s.sendAsLiar(group, newCommitNotice(s.path, forged.Ballot, forged.State))
	s.verifyAccusations(getLiar(group))
}

func acceptDeletion(s *targetSecret) {
	s.sendAsLiar(s.layout.Primaries[0], &register.AcceptRequest{Path: s.path, Proposal: s.forgeDeletion()})
	s.verifyAccusations(getLiar(s.layout.Primaries[0]))
}

func commitRollback(s *targetSecret) {
	forged := s.forgeRollback()
	s.sendAsLiar(s.layout.Primaries[1], newCommitNotice(s.path, forged.Ballot, forged.State))
}

func withdrawPromise(s *targetSecret) {
	ballot := s.abandonPromise()
	s.sendAsLiar(s.layout.Primaries[0], &register.WithdrawNotice{Path: s.path, Ballot: ballot})
	for _, voter := range s.listHonestVoters() {
		require.False(s.t, ballot.IsAbove(s.readRecord(voter, s.path).Floor), "node %v has lost its promise", voter)
	}
}

func reportCommittedDeletion(s *targetSecret) {
	forged := s.forgeDeletion()
	falsifyReplies(s, func(_ *exchange, reply *register.ReadReply) {
		reply.Floor, reply.CommittedBallot, reply.Committed, reply.Accepted = forged.Ballot, forged.Ballot, forged.State.Value, nil
	}, protocol.TypeRead)
}

func reportAcceptedDeletion(s *targetSecret) {
	s.falsifyAcceptedProposals(s.forgeDeletion())
	s.readDuringPartition()
}

func rejectWithFutureFloor(s *targetSecret) {
	s.falsifyVotes(func(vote *register.Vote) {
		vote.IsGranted, vote.Latest, vote.Floor = false, nil, register.Ballot{Time: newBallot().Time + 101*year}
	})
	// With 3 honest rejections in each group, a ballot fails exactly when it has the liars' floor.
	request := &register.PrepareRequest{Path: s.path, Ballot: register.Ballot{Time: newBallot().Time + year/365}}
	for index, voter := range s.listHonestVoters() {
		if index%(placement.GroupSize-1) < placement.SpareCount {
			s.callForReply(s.clientPool, voter, request, new(register.Vote))
		}
	}
}

func voteWithHighGenerations(s *targetSecret) {
	s.falsifyVotes(func(vote *register.Vote) {
		vote.Generations = register.Generations{math.MaxInt64, math.MaxInt64, math.MaxInt64, math.MaxInt64}
	})
}

func voteWithHighEpoch(s *targetSecret) {
	s.falsifyVotes(func(vote *register.Vote) { vote.Epoch.Number = math.MaxInt64 })
}

func hidePathFromListing(s *targetSecret) {
	falsifyReplies(s, func(_ *exchange, reply *listing.ScanReply) { reply.Entries = nil }, protocol.TypeScanPaths)
	falsifyReplies(s, func(_ *exchange, reply *listing.ProbeReply) {
		deletion := listing.Observation{Ballot: s.forgeDeletion().Ballot}
		for index := range reply.States {
			reply.States[index].Committed, reply.States[index].Latest = deletion, deletion
		}
	}, protocol.TypeProbePaths)
	// A scan and a probe each ask 4 random members of a group.
	for range 60 {
		s.verifyListing(s.client, "listing probe", secretSet{s.path: s.content})
	}
}

func requestFutureFence(s *targetSecret) {
	future := newBallot().Time + 100*year - year/365/24/3600
	s.requestMaintenance(s.path, register.Command{Kind: register.CommandFence, Birth: future, IssuedAt: future})
	var vote register.Vote
	s.callForReply(
		s.clientPool,
		s.layout.GetNode(0, placement.GroupSize-1),
		&register.PrepareRequest{Path: s.path, Ballot: newBallot()},
		&vote,
	)
	require.True(s.t, vote.IsGranted)
	require.Less(s.t, vote.Latest.State.Fence, newBallot().Time)
}

// requestChanges asks for each kind of command that changes the value or its locations.
func requestChanges(s *targetSecret) {
	value, birth := &s.latest.State.Value, newBallot().Time
	target := register.StripeLocation{PrimaryGroup: s.clusterMap.ListHandoffGroups(s.layout.Key)[0]}
	s.requestMaintenance(
		s.path,
		register.Command{
			Kind:      register.CommandMove,
			WriteID:   value.WriteID,
			Locations: value.Locations,
			Target:    target,
		},
		register.Command{Kind: register.CommandDelete, WriteID: sharing.WriteID{1}, Birth: birth},
		register.Command{
			Kind:      register.CommandPut,
			WriteID:   sharing.WriteID{2},
			Birth:     birth,
			Locations: value.Locations,
		},
		register.Command{
			Kind:            register.CommandRefresh,
			WriteID:         sharing.WriteID{3},
			Birth:           birth,
			PreviousWriteID: value.WriteID,
		},
	)
	require.Equal(s.t, *value, s.readValues(secretSet{s.path: nil})[s.path])
}

func requestEarlyExpiry(s *targetSecret) {
	require.NoError(s.t, s.client.Delete(s.t.Context(), s.path))
	deleted := s.readValues(secretSet{s.path: nil})[s.path]
	s.falsifyVotes(func(vote *register.Vote) { vote.WallTime = math.MaxInt64 })
	s.requestMaintenance(s.path, deleted.NewExpiry(math.MaxInt64))
	require.NoError(s.t, s.client.Undelete(s.t.Context(), s.path))
	s.waitUntilCommitted()
}

func (s *targetSecret) refreshThroughGateway(falsify func(*refresh.LocateReply)) {
	falsifyReplies(s, func(_ *exchange, reply *refresh.LocateReply) {
		reply.Ballot = s.forgeDeletion().Ballot
		falsify(reply)
	}, protocol.TypeRefreshLocate)
	// A gateway deals with the coordinator, and so with the clock, of its writes.
	outcome, err := refresh.NewSession(embedded.GetCoordinator(s.client)).
		RefreshPath(s.t.Context(), refresh.Target{Path: s.path})
	require.NoError(s.t, err)
	require.Equal(s.t, refresh.OutcomeRefreshed, outcome)
}

func reportFutureFenceToDealer(s *targetSecret) {
	s.refreshThroughGateway(func(reply *refresh.LocateReply) { reply.Fence = newBallot().Time + 101*year })
}

func reportDeletionToDealer(s *targetSecret) {
	s.refreshThroughGateway(func(reply *refresh.LocateReply) { reply.Value.DeletedAt = 1 })
}

func donateDeletion(s *targetSecret) {
	forged := s.forgeDeletion()
	s.addFalseSignature(&forged)
	donationCount := s.falsifyDonations(&register.Record{Path: s.path, Committed: forged})
	s.restartMember(s.killNodes)
	require.Positive(s.t, donationCount.Load())
}

// downgradeUnsignedRecord gives the voters a record as format 1 stored it. An unsigned claim then
// has no more weight, and an empty node still obtains the true record.
func downgradeUnsignedRecord(s *targetSecret) {
	s.latest.Ballot.Time++
	for _, voter := range s.listVoters() {
		notice := newCommitNotice(s.path, s.latest.Ballot, s.latest.State)
		s.clientPool.Notify(voter, uint8(notice.GetType()), transport.PriorityClient, codec.Encode(notice))
		require.Equal(s.t, s.latest.Ballot, s.readRecord(voter, s.path).CommittedBallot)
	}
	donationCount := s.falsifyDonations(&register.Record{Path: s.path, Committed: s.forgeRollback()})
	member := s.restartMember(s.destroyNodes)
	require.Positive(s.t, donationCount.Load())
	require.Equal(s.t, s.latest.State.Value, s.readRecord(member, s.path).Committed)
	s.waitUntilServing()
	s.falsifyPromises(s.forgeDeletion())
}

func compareWithHighGenerations(s *targetSecret) {
	liar, witness := getLiar(s.layout.Primaries[0]), placement.NodeID{Group: s.layout.Primaries[0]}
	request := &catchup.CompareRequest{Generations: make([]uint64, len(s.clusterMap.Groups))}
	for _, group := range s.layout.Primaries[1:] {
		request.Generations[group] = 1 << 50
	}
	var reply catchup.CompareReply
	s.callForReply(s.openPool(getNodePeer(liar)), witness, request, &reply)
	require.NotContains(s.t, reply.Generations, uint64(1<<50))
}

// claimProgress has the liars donate nothing, under a status that falsify changes.
func (s *targetSecret) claimProgress(falsify func(*catchup.DonorStatus)) {
	falsifyReplies(s, func(_ *exchange, reply *catchup.CompareReply) {
		reply.Ranges = nil
		falsify(&reply.DonorStatus)
	}, protocol.TypeCompareRanges)
}

func claimGroupRecovery(s *targetSecret) {
	values := s.readValues(s.createSecrets("recovered", 80, smallSecretSize))
	s.claimProgress(func(status *catchup.DonorStatus) { status.HasRecoveredGroup = true })
	member := placement.NodeID{Group: s.layout.Primaries[0]}
	s.destroyNodes(member)
	s.startNodes(member)
	s.verifyFirstAnswers(member, values)
}

func withholdDonations(s *targetSecret) {
	var isPrefetched atomic.Bool
	s.interceptReplies(func(e *exchange) {
		// Only the first pull of the restarted member hangs, which keeps the case to one timeout.
		if e.getType() == protocol.TypeCompareRanges &&
			e.request.Peer.Node == (placement.NodeID{Group: s.layout.Primaries[0]}) &&
			!isPrefetched.Swap(true) {
			s.lieCount.Add(1)
		} else {
			e.deliverReply()
		}
	})
	s.restartMember(func(members ...placement.NodeID) {
		s.killNodes(members...)
		isPrefetched.Store(false)
	})
}

// claimInheritance moves the key range to a group whose liar claims to have inherited its votes.
func claimInheritance(s *targetSecret) {
	group := s.clusterMap.ListHandoffGroups(s.layout.Key)[0]
	s.claimProgress(func(status *catchup.DonorStatus) { status.InheritedVersion = math.MaxUint32 })
	s.newMapOperator().publishChange(func(next *placement.Map) { next.StartMove(s.layout.Key.GetRange(), 0, group) })
	s.layout = s.getLayout(s.path)
	for _, member := range listSiteNodes(int(group)) {
		waitUntil(s.t, "the member votes", func() error {
			reply := s.readRecord(member, s.path)
			if !reply.Role.IsVoterOf(s.layout) {
				return errors.New("it is joining")
			}
			require.Equal(s.t, s.latest.State.Version, reply.Committed.Version, "version on node %v", member)
			return nil
		})
	}
}
