package mapsync

import (
	"context"
	"crypto/x509"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// exchangerCluster has one group in each of 5 sites, whose members run an [Exchanger].
type exchangerCluster struct {
	t        *testing.T
	initial  *placement.Map
	operator *identity.Credentials
	nodes    map[placement.NodeID]*Exchanger
	// unreachable has the nodes that fail each request.
	unreachable sync.Map
	// beforePromise, if set, runs before a node handles a request for a promise.
	beforePromise func(placement.NodeID)
}

func startExchangerCluster(t *testing.T) *exchangerCluster {
	authority, err := identity.NewAuthority()
	require.NoError(t, err)
	c := &exchangerCluster{t: t, operator: issueCredentials(t, authority, identity.RoleOperator),
		nodes: map[placement.NodeID]*Exchanger{}}
	groups := make([]placement.Group, placement.StripeCount+1)
	for _, node := range listGroupNodes(0, 1, 2, 3, 4) {
		credentials, err := authority.Issue(identity.Peer{Role: identity.RoleNode, Node: node, Incarnation: 1})
		require.NoError(t, err)
		exchanger := &Exchanger{
			Credentials:     credentials,
			IsRevoked:       func(identity.Peer, *x509.Certificate) bool { return false },
			PullRevocations: func(context.Context, placement.NodeID) error { return nil },
		}
		server, err := transport.Listen("127.0.0.1:0", credentials, func(request *transport.Request) {
			c.serveOffer(node, exchanger, request)
		}, transport.ServerOptions{})
		require.NoError(t, err)
		t.Cleanup(server.Close)
		c.nodes[node], groups[node.Group].Site = exchanger, int(node.Group)
		groups[node.Group].Addresses[node.Member] = server.GetAddress()
	}
	c.initial, err = placement.NewMap(make([]byte, placement.SaltSize), make([]placement.Site, len(groups)), groups)
	require.NoError(t, err)
	for _, exchanger := range c.nodes {
		c.connectExchanger(exchanger)
	}
	return c
}

func (c *exchangerCluster) serveOffer(node placement.NodeID, exchanger *Exchanger, request *transport.Request) {
	offer := new(Offer)
	if _, isUnreachable := c.unreachable.Load(node); isUnreachable || codec.Decode(request.Body, offer) != nil {
		request.Fail("no route")
		return
	}
	if offer.MinVersion > 0 && c.beforePromise != nil {
		c.beforePromise(node)
	}
	if reply, err := exchanger.HandleOffer(offer); err != nil {
		request.Fail(err.Error())
	} else {
		request.Reply(codec.Encode(reply))
	}
}

func (c *exchangerCluster) connectExchanger(e *Exchanger) *Exchanger {
	e.Map, e.timeout = placement.NewLiveMap(c.initial), time.Minute
	e.Pool = transport.NewPool(e.Credentials, e.Map.GetAddress, transport.PoolOptions{})
	c.t.Cleanup(e.Pool.Close)
	return e
}

func (c *exchangerCluster) openOperator() *Exchanger {
	return c.connectExchanger(&Exchanger{Credentials: c.operator})
}

func listGroupNodes(groups ...placement.GroupID) (nodes []placement.NodeID) {
	for _, group := range groups {
		for member := range placement.AllMembers.All() {
			nodes = append(nodes, placement.NodeID{Group: group, Member: member})
		}
	}
	return nodes
}

func (c *exchangerCluster) setUnreachable(nodes []placement.NodeID) {
	c.unreachable.Clear()
	for _, node := range nodes {
		c.unreachable.Store(node, true)
	}
}

// signSuccessor returns the successor of previous with the changes of edit.
func (c *exchangerCluster) signSuccessor(previous *placement.Map, edit func(*placement.Map)) *placement.Map {
	next := previous.CreateSuccessor()
	edit(next)
	SignMap(c.operator, next)
	return next
}

func (c *exchangerCluster) installMap(signed *placement.Map, groups ...placement.GroupID) {
	c.t.Helper()
	for _, node := range listGroupNodes(groups...) {
		require.NoError(c.t, c.nodes[node].InstallDocument(EncodeMap(signed)))
	}
}

func (c *exchangerCluster) prepareGeneration(operator *Exchanger, waiver Waiver) *placement.Map {
	c.t.Helper()
	first, err := operator.PrepareGeneration(c.t.Context(), waiver)
	require.NoError(c.t, err)
	SignMap(c.operator, first)
	return first
}

// startFirstMove gives stripe 0 of key range 0 to the only group that has no stripe of it.
func startFirstMove(next *placement.Map) {
	next.StartMove(0, 0, next.ListHandoffGroups(placement.KeyID{})[0])
}

func TestHiddenMapOfALaterVersionRevertsNoAddress(t *testing.T) {
	c := startExchangerCluster(t)
	hidden := c.signSuccessor(c.signSuccessor(c.initial, func(*placement.Map) {}), newAddressEdit(1))
	c.installMap(hidden, 3, 4)
	c.setUnreachable(listGroupNodes(3, 4))
	first := c.prepareGeneration(c.openOperator(), Waiver{OmittedGroups: []placement.GroupID{3, 4}})
	acknowledged := c.signSuccessor(first, newAddressEdit(0))
	c.installMap(acknowledged, 0, 1, 2)

	// The former service continues its lineage, and the omitted nodes return.
	c.installMap(c.signSuccessor(hidden, newAddressEdit(2)), 0, 1, 2, 3, 4)
	c.setUnreachable(nil)
	for _, node := range listGroupNodes(3, 4) {
		require.NoError(t, c.nodes[node].ExchangeMap(t.Context(), placement.NodeID{Group: 2, Member: 1}))
	}
	for node, exchanger := range c.nodes {
		require.Equal(t, acknowledged.Groups, exchanger.Map.Get().Groups, "node %v", node)
	}
}

func TestLaterMapOfALoneNodeForksNoGeneration(t *testing.T) {
	c := startExchangerCluster(t)
	loneNode := placement.NodeID{Group: 4}
	require.NoError(t, c.nodes[loneNode].InstallDocument(EncodeMap(c.signSuccessor(c.initial, startFirstMove))))
	c.setUnreachable(listGroupNodes(4)[1:])
	first := c.prepareGeneration(c.openOperator(), Waiver{OmittedGroups: []placement.GroupID{4}})
	c.installMap(first, 0, 1, 2, 3)
	c.setUnreachable(nil)
	require.NoError(t, c.nodes[loneNode].ExchangeMap(t.Context(), placement.NodeID{}))
	for _, node := range []placement.NodeID{loneNode, {}} {
		require.Equal(t, first.GetFingerprint(), c.nodes[node].Map.Get().GetFingerprint(), "node %v", node)
	}
}

func TestLaterMapOfALoneNodePreventsAWaiverOfTheSurvey(t *testing.T) {
	c := startExchangerCluster(t)
	c.setUnreachable(listGroupNodes(0, 1, 2, 3, 4)[1:])
	require.ErrorIs(t, c.openOperator().AdoptLatestMap(t.Context()), ErrTooFewAnswers)
	require.NoError(t, c.nodes[placement.NodeID{}].InstallDocument(EncodeMap(c.signSuccessor(c.initial, newAddressEdit(1)))))
	err := c.openOperator().AdoptLatestMap(t.Context())
	require.ErrorContains(t, err, "has another cluster map")
	require.NotErrorIs(t, err, ErrTooFewAnswers)
}

// The nodes have version 1, and the operator's machine has version 3 of another lineage.
func TestForkWithMovesInOneLineageHasASuccessorWithTheMoves(t *testing.T) {
	for name, edits := range map[string][2]func(*placement.Map){
		"the nodes have the move":   {startFirstMove, newAddressEdit(1)},
		"the operator has the move": {newAddressEdit(1), startFirstMove},
	} {
		t.Run(name, func(t *testing.T) {
			c := startExchangerCluster(t)
			c.installMap(c.signSuccessor(c.initial, edits[0]), 0, 1, 2, 3, 4)
			operator := c.openOperator()
			local := c.signSuccessor(c.signSuccessor(c.initial.CreateSuccessor(), edits[1]), func(*placement.Map) {})
			require.NoError(t, operator.InstallDocument(EncodeMap(local)))
			first := c.prepareGeneration(operator, Waiver{})
			require.Len(t, first.Moves, 1)
			require.NoError(t, operator.InstallDocument(EncodeMap(first)))
			c.installMap(first, 0, 1, 2, 3, 4)
		})
	}
}

func TestHoldersRevertAMoveThatHadNoEffect(t *testing.T) {
	c := startExchangerCluster(t)
	c.installMap(c.signSuccessor(c.initial, func(next *placement.Map) {
		startFirstMove(next)
		next.Groups[0].State = placement.GroupRemoved
	}), 3, 4)
	c.setUnreachable(listGroupNodes(3, 4))
	first := c.prepareGeneration(c.openOperator(), Waiver{OmittedGroups: []placement.GroupID{3, 4}})
	c.installMap(first, 0, 1, 2, 3, 4)
	require.Equal(t, c.initial.Ranges, c.nodes[placement.NodeID{Group: 4}].Map.Get().Ranges)
}

func TestGenerationNeedsAWaiverForEachPossibleLoss(t *testing.T) {
	oneAndAHalfSites := slices.Concat(listGroupNodes(0), listNodes(5))
	threeGroups, omitted := slices.Concat(listGroupNodes(0), listNodes(6, 6)), []placement.GroupID{0, 1, 2}
	for _, testCase := range []struct {
		name          string
		unreachable   []placement.NodeID
		waiver        Waiver
		expectedError error
	}{
		{"4 members of each group", listNodes(4, 4, 4, 4), Waiver{}, nil},
		{"one site", listGroupNodes(0), Waiver{}, nil},
		{"a quorum", listNodes(5, 3), Waiver{}, ErrTooFewSupporters},
		{"a quorum, partly waived", oneAndAHalfSites, Waiver{OmittedGroups: omitted[:1]}, ErrTooFewSupporters},
		{"a waived quorum", oneAndAHalfSites, Waiver{OmittedGroups: omitted[:2]}, nil},
		{"3 groups of a key range", threeGroups, Waiver{OmittedGroups: omitted}, ErrRollbackRisk},
		{"an accepted loss", threeGroups, Waiver{OmittedGroups: omitted, AcceptsDataLoss: true}, nil},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			c := startExchangerCluster(t)
			c.setUnreachable(testCase.unreachable)
			_, err := c.openOperator().PrepareGeneration(t.Context(), testCase.waiver)
			require.ErrorIs(t, err, testCase.expectedError)
			promisedVersion := c.nodes[placement.NodeID{Group: 4, Member: 9}].promisedVersion.Load()
			require.Equal(t, err == nil, promisedVersion > 0, "the promised version is %d", promisedVersion)
		})
	}
}

func TestUnfinishedMoveNeedsSupportersInThePreviousGroups(t *testing.T) {
	e, _ := newExchanger(t)
	base := e.Map.Get().CreateSuccessor()
	for index := range base.Ranges {
		base.Ranges[index] = [placement.StripeCount]placement.GroupID{4, 1, 2, 3}
	}
	isSupporter := func(node placement.NodeID) bool { return node.Group >= 3 }
	waiver := Waiver{OmittedGroups: []placement.GroupID{0, 1, 2}}
	require.ErrorIs(t, checkSupporters(base, isSupporter, waiver), ErrRollbackRisk,
		"an omitted map can have removed groups 3 and 4, and group 0 can have inherited from 1 and 2")
	base.Groups[0].State = placement.GroupRemoved
	require.NoError(t, checkSupporters(base, isSupporter, waiver))
	base.Ranges[7][0] = 0
	base.StartMove(7, 0, 4)
	require.ErrorIs(t, checkSupporters(base, isSupporter, waiver), ErrRollbackRisk)
}

func TestMapThatPrecedesThePromisesIsNotOmitted(t *testing.T) {
	c := startExchangerCluster(t)
	moved := c.signSuccessor(c.initial, startFirstMove)
	c.beforePromise = func(node placement.NodeID) { _ = c.nodes[node].InstallDocument(EncodeMap(moved)) }
	operator := c.openOperator()
	_, err := operator.PrepareGeneration(t.Context(), Waiver{})
	require.ErrorIs(t, err, ErrTooFewSupporters)
	require.Equal(t, moved.Moves, c.prepareGeneration(operator, Waiver{}).Moves)
}

func TestPromiseRefusesTheFormerService(t *testing.T) {
	c := startExchangerCluster(t)
	c.prepareGeneration(c.openOperator(), Waiver{})
	former, next, node := c.openOperator(), c.signSuccessor(c.initial, startFirstMove), placement.NodeID{}
	require.ErrorIs(t, former.WaitForReachableQuorum(t.Context(), next.Version), ErrSuperseded)
	require.ErrorIs(t, c.nodes[node].InstallDocument(EncodeMap(next)), ErrSuperseded)
	require.NoError(t, former.InstallDocument(EncodeMap(next)))
	require.ErrorIs(t, former.ExchangeMap(t.Context(), node), ErrSuperseded)
	require.Zero(t, c.nodes[node].Map.Get().Version)
}

func TestGenerationExceedsEachPromiseOfTwoMembers(t *testing.T) {
	e, _ := newExchanger(t)
	replies := map[placement.NodeID]Offer{{Member: 0}: {MinVersion: math.MaxUint64}}
	requireGeneration := func(expected placement.Generation) {
		t.Helper()
		generation, err := chooseGeneration(e.Map.Get(), replies, time.Unix(100, 0))
		require.NoError(t, err)
		require.Equal(t, expected, generation)
	}
	requireGeneration(100)
	replies[placement.NodeID{Member: 1}] = Offer{MinVersion: placement.Generation(500).GetFirstVersion()}
	requireGeneration(501)
}
