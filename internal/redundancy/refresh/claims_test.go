package refresh

import (
	"crypto/subtle"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// newOperatorCluster returns a cluster with a write, whose dealer is an operator.
func newOperatorCluster(t *testing.T) *memoryCluster {
	c := newMemoryCluster(t)
	authority, err := identity.NewAuthority()
	require.NoError(t, err)
	for node, holder := range c.holders {
		credentials, err := authority.Issue(identity.Peer{Role: identity.RoleNode, Node: node, Incarnation: 1})
		require.NoError(t, err)
		keys := &KeyAuthority{Credentials: credentials, IsRevoked: func(*identity.Peer) bool { return false }}
		holder.GetKeyAuthority = func() *KeyAuthority { return keys }
	}
	c.dealer.NeedsSignedKeys = true
	c.commitWrite(dueAge, isAnyNode)
	return c
}

func (c *memoryCluster) getHome(stripe int, slot sharing.Slot) sharing.Holder {
	return sharing.Holder{Node: c.layout.GetNode(stripe, int(slot)), Stripe: stripe, Slot: slot}
}

// collectHonestTerms acts as an operator who controls the target of spec, and impostor. It returns the sum of the
// terms of the other helpers without their masks and pads.
func (c *memoryCluster) collectHonestTerms(spec sharing.RelocationSpec, impostor placement.NodeID) ([]byte, error) {
	spec.WriteID = c.chosen.State.WriteID
	request := StripeTermsRequest{ListedWrite: ListedWrite{Path: testPath, WriteID: spec.WriteID}, HasSignedKeys: true}
	request.sums.specs = []sharing.RelocationSpec{spec}
	for _, node := range listParticipants(request.sums.specs) {
		described, err := c.holders[node].describeKey(true)
		require.NoError(c.t, err)
		request.sums.participants = append(request.sums.participants, described.self)
	}
	item, _ := c.getReplica(0, 0).GetItem(c.layout.Key, spec.WriteID)
	sum := make([]byte, len(item.Data))
	for _, helper := range spec.Helpers {
		holder := c.holders[helper.Node]
		if helper.Node == impostor {
			header := register.ItemHeader{WriteID: spec.WriteID, Stripe: uint8(helper.Stripe), Slot: helper.Slot}
			terms, err := holder.computeTerms(&request.sums, &register.Item{ItemHeader: header, Data: make([]byte, len(sum))})
			require.NoError(c.t, err)
			subtle.XORBytes(sum, sum, terms[0].data)
			continue
		}
		reply, _, err := holder.HandleStripeTerms(&request)
		if err != nil {
			return nil, err
		}
		subtle.XORBytes(sum, sum, reply.terms[0])
	}
	return c.holders[spec.Target.Node].removePads(&DealRequest{Delta: sum, paddedSums: &request.sums})
}

// With a sum that lacks only the term of an impostor, the target's item gives the one that the impostor claims.
func TestOperatorWithTwoNodesObtainsNoItemOfAnotherNode(t *testing.T) {
	c := newOperatorCluster(t)
	target := c.getHome(0, 0)
	createSpec := func(change func(spec *sharing.RelocationSpec)) sharing.RelocationSpec {
		spec := sharing.RelocationSpec{Target: target}
		for slot := range sharing.Slot(placement.SharesPerStripe) {
			spec.Helpers = append(spec.Helpers, c.getHome(1, slot), c.getHome(2, slot))
		}
		change(&spec)
		return spec
	}
	// This is a legitimate sum, and no node is an impostor.
	actual, err := c.collectHonestTerms(createSpec(func(*sharing.RelocationSpec) {}), target.Node)
	require.NoError(t, err)
	expected, _ := c.getReplica(0, 0).GetItem(c.layout.Key, c.chosen.State.WriteID)
	require.Equal(t, expected.Data, actual)

	spare := placement.SlotsPerStripe
	for name, change := range map[string]func(*sharing.RelocationSpec){
		"a home claims another slot":      func(s *sharing.RelocationSpec) { s.Helpers[0].Node = c.layout.GetNode(1, 5) },
		"a spare claims any slot":         func(s *sharing.RelocationSpec) { s.Helpers[0].Node = c.layout.GetNode(1, spare) },
		"another group claims the stripe": func(s *sharing.RelocationSpec) { s.Helpers[0].Node = c.layout.GetNode(3, 0) },
		"a home claims another stripe":    func(s *sharing.RelocationSpec) { s.Helpers[0].Stripe = 3 },
		"a spare receives any slot":       func(s *sharing.RelocationSpec) { s.Target.Node = c.layout.GetNode(0, spare) },
	} {
		spec := createSpec(change)
		_, err := c.collectHonestTerms(spec, spec.Helpers[0].Node)
		require.Error(t, err, name)
	}
}

func TestOperatorMovesAStripeWithAnItemOnASpare(t *testing.T) {
	c := newOperatorCluster(t)
	writeID, spare := c.chosen.State.WriteID, placement.SlotsPerStripe
	item, _ := c.getReplica(0, 1).GetItem(c.layout.Key, writeID)
	require.NoError(t, c.getReplica(0, spare).AddRebuiltItem(item))
	require.NoError(t, c.getReplica(0, 1).RemoveItem(c.layout.Key, writeID))
	c.spareSlots = map[placement.GroupID]register.SpareSlots{c.layout.Primaries[0]: {sharing.SlotSet(0).Add(1)}}
	c.rotatePrimaries(2)

	home := c.layout.GetNode(1, 2)
	holder := c.holders[home]
	delete(c.holders, home)
	require.ErrorIs(t, c.moveStripes(), ErrUnavailable)
	c.holders[home] = holder
	require.NoError(t, c.moveStripes())
	c.verifyItems()
}
