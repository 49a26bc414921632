package integration

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/keyadmin"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/redundancy/catchup"
	"github.com/wayward-custody/sharevault/internal/redundancy/delegation"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/security/signing"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

// revokeKey returns once all nodes have confirmed the revocation of the key of credentials.
func (c *cluster) revokeKey(credentials *identity.Credentials) {
	operator, err := keyadmin.OpenOperator(c.createClientConfig(identity.RoleOperator, ""))
	require.NoError(c.t, err)
	registerCleanup(c.t, operator.Close)
	waitUntil(c.t, "all nodes confirm the revocation", func() error {
		delivery, err := operator.RevokeKeys(c.t.Context(), revocation.GetPublicKey(credentials.GetSnapshot().Certificate))
		if len(delivery.UnconfirmedNodes) > 0 {
			return fmt.Errorf("unconfirmed nodes are %v", delivery.UnconfirmedNodes)
		}
		return err
	})
}

// The cases run in order on one cluster.
// createInvalidSigners returns an expired and a revoked signer, once the client and a new worker refuse both.
func (c *cluster) createInvalidSigners() map[string]register.Authenticator {
	t := c.t
	worker := embedded.GetCoordinator(c.openClient(""))
	registerCleanup(t, delegation.StartWorker(worker))
	c.waitForReport("every node has a worker", func(report *status.Report) bool { return report.NodeWithoutWorkerCount == 0 })
	c.getCoordinator()
	peer := c.createRestrictedPeer("write+delete:*")
	expired, err := c.authority.IssueWithLifetime(peer, time.Nanosecond)
	require.NoError(t, err)
	revoked := c.issueCredentials(peer)
	c.revokeKey(revoked)
	signers := map[string]register.Authenticator{"expired": signing.NewAuthenticator(expired), "revoked": signing.NewAuthenticator(revoked)}
	waitUntil(t, "the client and the worker have the revocation", func() error {
		signature, certificate := signers["revoked"].SignMessage(nil)
		for _, verifier := range []register.Verifier{embedded.GetCoordinator(c.client).GetAuthenticator(), worker.GetAuthenticator()} {
			if _, err := verifier.VerifySignature(nil, &signature, certificate); err == nil {
				return errors.New("the signature verifies")
			}
		}
		return nil
	})
	return signers
}

func TestLiarWithAnExpiredOrRevokedKeyHasNoPower(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"expired", "revoked"} {
		for kind, sendLie := range map[string]func(*targetSecret, register.Authenticator){
			"command": relaySignedDelete, "decision": signFalseDecision, "promise": promiseSignedDeletion, "catch-up": donateSignedDeletion,
		} {
			t.Run(name+" "+kind, func(t *testing.T) {
				runCluster(t, clusterOptions{hasLiars: true, lacksWorker: true}, func(t *testing.T, c *cluster) {
					signer := c.createInvalidSigners()[name]
					defer c.endInterception()
					c.waitUntilServing()
					isSuitable := hasLiarsAtShares
					if kind == "decision" {
						isSuitable = hasLyingRelay
					}
					s := c.createTargetSecret(name+"/"+kind, isSuitable)
					sendLie(s, signer)
					s.verifyNoEffect()
					require.Positive(t, s.lieCount.Load(), "no liar was asked")
				})
			})
		}
	}
}

func relaySignedDelete(s *targetSecret, signer register.Authenticator) {
	nonce := newBallot()
	request := register.SubmitRequest{Path: s.path, Nonce: nonce, Command: register.Command{Kind: register.CommandDelete, Birth: nonce.Time, IssuedAt: nonce.Time}}
	request.Command.WriteID[0] = 1
	request.Sign(signer)
	s.addTasks(delegation.Task{Request: request})
}

func signFalseDecision(s *targetSecret, signer register.Authenticator) {
	falsifyReplies(s, func(e *exchange, reply *register.SubmitReply) {
		var request register.SubmitRequest
		_ = codec.Decode(e.request.Body, &request) // The node has decoded it.
		reply.Outcome = register.Outcome{Status: register.StatusApplied, Version: 3}
		reply.Sign(signer, &request)
	}, protocol.TypeSubmit)
	s.abandonPromise()
	_, err := s.client.CheckAndSet(s.t.Context(), s.path, s.content, 99)
	require.ErrorIs(s.t, err, client.ErrConflict)
}

func promiseSignedDeletion(s *targetSecret, signer register.Authenticator) {
	forged := s.forgeDeletion()
	certificate := forged.Sign(signer, s.path)
	s.falsifyVotes(func(vote *register.Vote) {
		if vote.Latest != nil && forged.Ballot.IsAbove(vote.Latest.Ballot) {
			vote.Latest, vote.Certificate = &forged, certificate
		}
	})
	_, err := s.client.CheckAndSet(s.t.Context(), s.path, s.content, 99)
	require.ErrorIs(s.t, err, client.ErrConflict)
}

func donateSignedDeletion(s *targetSecret, signer register.Authenticator) {
	forged := s.forgeDeletion()
	certificate := forged.Sign(signer, s.path)
	s.falsifyDonations(&register.Record{Path: s.path, Accepted: &forged})
	falsifyReplies(s, func(_ *exchange, reply *catchup.FetchReply) { reply.Certificates = [][]byte{certificate} }, protocol.TypeFetchRecords)
	require.Nil(s.t, s.readRecord(s.restartMember(s.killNodes), s.path).Accepted)
}
