package refresh

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebuild"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

func TestHelperPadsForAnOperatorOnlyWithTheSignedKeyOfTheNewHolder(t *testing.T) {
	c := newMemoryCluster(t)
	authority, err := identity.NewAuthority()
	require.NoError(t, err)
	issueCredentials := func(peer identity.Peer) *identity.Credentials {
		credentials, err := authority.Issue(peer)
		require.NoError(t, err)
		return credentials
	}
	for node, holder := range c.holders {
		keys := &KeyAuthority{
			Credentials: issueCredentials(identity.Peer{Role: identity.RoleNode, Node: node, Incarnation: 2}),
			IsRevoked:   func(peer *identity.Peer) bool { return peer.Incarnation < 2 },
		}
		holder.GetKeyAuthority = func() *KeyAuthority { return keys }
	}
	writeID := c.commitWrite(dueAge, isAnyNode)
	c.rotatePrimaries(2)
	c.dealer.NeedsSignedKeys = true
	signAs := func(peer identity.Peer, signed *participant) {
		signed.signature = rebuild.SignNodeKey(issueCredentials(peer), keySignatureLabel, signed.publicKey[:])
	}
	for expectedMessage, falsifySums := range map[string]func(sums *sumSet, target *participant){
		"has no signature":   func(_ *sumSet, target *participant) { target.signature = nil },
		"is for another key": func(_ *sumSet, target *participant) { target.publicKey[0]++ },
		"expected the role node": func(_ *sumSet, target *participant) {
			signAs(identity.Peer{Role: identity.RoleOperator, Name: "operator"}, target)
		},
		"is replaced": func(_ *sumSet, target *participant) {
			signAs(identity.Peer{Role: identity.RoleNode, Node: target.node, Incarnation: 1}, target)
		},
		"has the signature of": func(sums *sumSet, target *participant) {
			target.publicKey, target.signature = sums.participants[0].publicKey, sums.participants[0].signature
		},
		"is not the home of slot": func(sums *sumSet, _ *participant) { sums.specs[0].Target.Node = c.layout.GetNode(3, 0) },
	} {
		c.dealer.Call = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
			assert.NotEqual(t, protocol.TypeRefreshDeal, request.GetType())
			if terms, isTerms := request.(*StripeTermsRequest); isTerms && len(terms.sums.specs) > 0 && node == c.layout.GetNode(0, 0) {
				// The first sum has one helper, which its target follows.
				falsifySums(&terms.sums, &terms.sums.participants[1])
			}
			return c.callHolder(ctx, node, request, reply)
		}
		require.ErrorContains(t, c.moveStripes(), expectedMessage)
		require.Equal(t, writeID, c.chosen.State.WriteID)
	}
	c.dealer.Call = c.callHolder
	require.NoError(t, c.moveStripes())
	c.verifyItems()
}
