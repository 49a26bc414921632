package integration

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/identity"
	"sharevault/internal/keyadmin"
	"sharevault/internal/register"
	"sharevault/internal/revocation"
	"sharevault/internal/signing"
)

func TestWriteBackHasOnlyTheRightsOfItsSigner(t *testing.T) {
	c := startCluster(t, clusterOptions{lacksWorker: true})
	s := c.createTargetSecret("app", hasLiarsAtShares)
	reader, voter := c.openPeerPool(c.createRestrictedPeer("read:app")), s.layout.GetNode(0, 0)
	signProposal := func(proposal register.Proposal, signer *identity.Credentials) *register.AcceptRequest {
		request := &register.AcceptRequest{Path: s.path, Proposal: proposal}
		request.Certificate = request.Proposal.Sign(signing.NewAuthenticator(signer), s.path)
		return request
	}
	issueSigner := func(grants string) *identity.Credentials { return c.issueCredentials(c.createRestrictedPeer(grants)) }
	c.verifyFailure(reader, voter, signProposal(s.forgeRollback(), issueSigner("delete:app")), denialMessage)
	c.verifyFailure(reader, voter, signProposal(s.forgeDeletion(), issueSigner("write:app")), denialMessage)

	expired, err := c.authority.IssueWithLifetime(c.createRestrictedPeer("delete:app"), time.Second)
	require.NoError(t, err)
	revoked := issueSigner("delete:app")
	operator, err := keyadmin.OpenOperator(c.createClientConfig(identity.RoleOperator, ""))
	require.NoError(t, err)
	registerCleanup(t, operator.Close)
	waitUntil(t, "all nodes confirm the revocation", func() error {
		delivery, err := operator.RevokeKeys(t.Context(), revocation.GetPublicKey(revoked.GetSnapshot().Certificate))
		if len(delivery.UnconfirmedNodes) > 0 {
			return fmt.Errorf("unconfirmed nodes are %v", delivery.UnconfirmedNodes)
		}
		return err
	})
	c.verifyFailure(reader, voter, signProposal(s.forgeDeletion(), revoked), "expired or revoked")
	time.Sleep(time.Until(expired.GetSnapshot().Certificate.NotAfter))
	c.verifyFailure(reader, voter, signProposal(s.forgeDeletion(), expired), "expired or revoked")

	var vote register.Vote
	c.callForReply(reader, voter, signProposal(s.forgeDeletion(), issueSigner("delete:app")), &vote)
	require.True(t, vote.IsGranted)
}
