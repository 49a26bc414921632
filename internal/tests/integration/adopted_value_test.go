package integration

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/keyadmin"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/security/signing"
)

func (s *targetSecret) signOrigin(proposal register.Proposal, grants string) *register.Origin {
	certificate := proposal.Sign(signing.NewAuthenticator(s.issueCredentials(s.createRestrictedPeer(grants))), s.path)
	return &register.Origin{Proposal: proposal, Certificate: certificate}
}

// acceptInTwoGroups leaves in every write quorum a group with the proposal, and one without it.
func (s *targetSecret) acceptInTwoGroups(pool *transport.Pool, request *register.AcceptRequest) {
	for stripe := range 2 {
		for position := range placement.GroupSize {
			waitUntil(s.t, "the voter accepts", func() error {
				var vote register.Vote
				if s.callForReply(pool, s.layout.GetNode(stripe, position), request, &vote); !vote.IsGranted {
					return fmt.Errorf("vote is %+v", vote)
				}
				return nil
			})
		}
	}
}

func TestWriterCompletesAnInterruptedDeleteWithoutAWorker(t *testing.T) {
	runCluster(t, clusterOptions{lacksWorker: true}, func(_ *testing.T, c *cluster) {
		s := c.createTargetSecret("app", hasLiarsAtShares)
		origin := s.signOrigin(s.forgeDeletion(), "delete:app")
		s.acceptInTwoGroups(s.clientPool, &register.AcceptRequest{Path: s.path, Proposal: origin.Proposal, Certificate: origin.Certificate})
		s.verifyWriterCompletesDelete()
	})
}

func (s *targetSecret) verifyWriterCompletesDelete() {
	writer := s.openRestrictedClient("read+write:app")
	waitUntil(s.t, "the check-and-set conflicts", func() error {
		_, err := writer.PutIf(s.t.Context(), s.path, []byte("value"), client.Condition{Version: 1})
		if _, isConflict := errors.AsType[*client.ConflictError](err); !isConflict {
			return fmt.Errorf("PutIf returned %w, expected a conflict", err)
		}
		return nil
	})
	s.verifySecrets(writer, secretSet{s.path: nil})
}

func TestOriginPermitsOnlyItsOwnUnresolvedValue(t *testing.T) {
	runCluster(t, clusterOptions{lacksWorker: true}, func(t *testing.T, c *cluster) {
		s := c.createTargetSecret("app", hasLiarsAtShares)
		writer, voter := c.openPeerPool(c.createRestrictedPeer("write:app")), s.layout.GetNode(0, 0)
		request := &register.AcceptRequest{Path: s.path, Proposal: s.forgeDeletion()}
		request.Proposal.Ballot.Time++
		otherValue, overwritten, later := s.forgeDeletion(), s.forgeDeletion(), request.Proposal
		otherValue.State.DeletedAt++
		overwritten.Ballot = s.previous.Ballot
		later.Ballot.Time++
		falseSignature := s.signOrigin(s.forgeDeletion(), "delete:app")
		falseSignature.Proposal.Signature.Value[0] ^= 1
		for _, request.Origin = range []*register.Origin{
			nil, falseSignature, s.signOrigin(s.forgeDeletion(), "write:app"), s.signOrigin(s.forgeDeletion(), "delete:other"),
			s.signOrigin(otherValue, "delete:app"), s.signOrigin(overwritten, "delete:app"), s.signOrigin(later, "delete:app"),
		} {
			c.verifyFailure(writer, voter, request, denialMessage)
		}
		var vote register.Vote
		request.Origin = s.signOrigin(s.forgeDeletion(), "delete:app")
		c.callForReply(writer, voter, request, &vote)
		require.True(t, vote.IsGranted)
	})
}

// A client without the delete right has repeated the deletion, and no voter holds the deleter's own proposal.
func startClusterWithTwiceInterruptedDelete(t *testing.T) *targetSecret {
	s := startCluster(t, clusterOptions{lacksWorker: true}).createTargetSecret("app", hasLiarsAtShares)
	request := &register.AcceptRequest{Path: s.path, Proposal: s.forgeDeletion(), Origin: s.signOrigin(s.forgeDeletion(), "delete:app")}
	request.Proposal.Ballot.Time++
	repeated := s.signOrigin(request.Proposal, "write:app")
	request.Proposal, request.Certificate = repeated.Proposal, repeated.Certificate
	s.acceptInTwoGroups(s.clientPool, request)
	return s
}

func TestWriterCompletesATwiceInterruptedDeleteWithoutAWorker(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		startClusterWithTwiceInterruptedDelete(t).verifyWriterCompletesDelete()
	})
}

// With a third group down, every read quorum has the deletion.
func TestReaderWritesATwiceInterruptedDeleteBack(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		s := startClusterWithTwiceInterruptedDelete(t)
		s.killNodes(listSiteNodes(int(s.layout.Primaries[3]))...)
		s.verifySecrets(s.openRestrictedClient("read:app"), secretSet{s.path: nil})
	})
}

// revokeCredentials returns once every node has confirmed the revocation.
func (c *cluster) revokeCredentials(revoked *identity.Credentials) {
	operator, err := keyadmin.OpenOperator(c.createClientConfig(identity.RoleOperator, ""))
	require.NoError(c.t, err)
	registerCleanup(c.t, operator.Close)
	waitUntil(c.t, "all nodes confirm the revocation", func() error {
		delivery, err := operator.RevokeKeys(c.t.Context(), revocation.GetPublicKey(revoked.GetSnapshot().Certificate))
		if len(delivery.UnconfirmedNodes) > 0 {
			return fmt.Errorf("unconfirmed nodes are %v", delivery.UnconfirmedNodes)
		}
		return err
	})
}

func TestWriterCompletesTheDeleteOfARevokedSignerWithoutAWorker(t *testing.T) {
	runCluster(t, clusterOptions{lacksWorker: true}, func(t *testing.T, c *cluster) {
		s := c.createTargetSecret("app", hasLiarsAtShares)
		deleter := c.issueCredentials(c.createRestrictedPeer("delete:app"))
		request := &register.AcceptRequest{Path: s.path, Proposal: s.forgeDeletion()}
		request.Certificate = request.Proposal.Sign(signing.NewAuthenticator(deleter), s.path)
		s.acceptInTwoGroups(s.clientPool, request)
		c.revokeCredentials(deleter)
		writer := c.openRestrictedClient("read+write:app")
		_, err := writer.PutIf(t.Context(), s.path, []byte("value"), client.Condition{Version: 1})
		require.ErrorAs(t, err, new(*client.ConflictError))
		s.verifySecrets(writer, secretSet{s.path: nil})
	})
}

func TestOneHolderOfADeletionPermitsNoWriterToRepeatIt(t *testing.T) {
	runCluster(t, clusterOptions{lacksWorker: true}, func(t *testing.T, c *cluster) {
		s := c.createTargetSecret("app", hasLiarsAtShares)
		writer, request := c.openPeerPool(c.createRestrictedPeer("write:app")), &register.AcceptRequest{Path: s.path, Proposal: s.forgeDeletion()}
		var vote register.Vote
		for stripe := range placement.StripeCount {
			c.callForReply(s.clientPool, s.layout.GetNode(stripe, 0), request, &vote)
		}
		c.verifyFailure(writer, s.layout.GetNode(0, 1), request, denialMessage)

		c.callForReply(s.clientPool, s.layout.GetNode(1, 1), request, &vote)
		c.callForReply(writer, s.layout.GetNode(0, 1), request, &vote)
		require.True(t, vote.IsGranted)
	})
}
