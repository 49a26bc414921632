package integration

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/redundancy/delegation"
	"github.com/wayward-custody/sharevault/internal/security/signing"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

// copySignature puts forged in vote, with the signature of the true proposal.
func copySignature(forged *register.Proposal, vote *register.Vote) {
	vote.Latest = &register.Proposal{Ballot: forged.Ballot, State: forged.State, Signature: vote.Latest.Signature}
}

// addFalseSignature gives forged a client's signature of another message, and returns that client's certificate.
func (s *targetSecret) addFalseSignature(forged *register.Proposal) (certificate []byte) {
	forged.Signature, certificate = embedded.GetCoordinator(s.client).GetAuthenticator().SignMessage([]byte(rand.Text()))
	return certificate
}

// falsifyAcceptedProposals has the liars report forged as their vote in each read.
func (s *targetSecret) falsifyAcceptedProposals(forged register.Proposal) {
	certificate := s.addFalseSignature(&forged)
	falsifyReplies(s, func(_ *exchange, reply *register.ReadReply) {
		reply.Floor, reply.Accepted, reply.Certificate = forged.Ballot, &forged, certificate
	}, protocol.TypeRead)
}

// requestMaintenance has the liar of the first primary group give its worker each of commands, as
// its own request and under its own signature, and waits for the results.
func (s *targetSecret) requestMaintenance(path string, commands ...register.Command) {
	liar := getLiar(s.layout.Primaries[0])
	authenticator := signing.NewAuthenticator(s.openPool(getNodePeer(liar)).GetCredentials())
	var tasks []delegation.Task
	for _, command := range commands {
		request := register.SubmitRequest{Path: path, Command: command, Nonce: newBallot()}
		tasks = append(tasks, delegation.Task{Request: request})
		request.Sign(authenticator)
		tasks = append(tasks, delegation.Task{Request: request})
	}
	s.addTasks(tasks...)
}

// addTasks has the liar of the first primary group give its worker tasks, and waits for the results.
func (s *targetSecret) addTasks(tasks ...delegation.Task) {
	liar := getLiar(s.layout.Primaries[0])
	expectedCount := s.interception.resultCount.Load() + int64(len(tasks)) + 1
	var once sync.Once
	falsifyReplies(s, func(e *exchange, reply *delegation.PollReply) {
		if e.receiver == liar {
			once.Do(func() { reply.Tasks = append(reply.Tasks, tasks...) })
		}
	}, protocol.TypePollTasks)
	// A true task ends the pending poll.
	s.callForReply(
		s.clientPool,
		liar,
		newSubmission(s.clientPool, s.path, register.Command{}),
		new(register.SubmitReply),
	)
	waitUntil(s.t, "the worker has answered each task", func() error {
		if count := s.interception.resultCount.Load(); count < expectedCount {
			return fmt.Errorf("%d results are missing", expectedCount-count)
		}
		return nil
	})
}

// verifyAccusations requires that status confirms the guilt of each of liars, and names no honest node.
func (c *cluster) verifyAccusations(liars ...placement.NodeID) {
	report := c.waitForReport("status names the liars", func(report *status.Report) bool {
		return !slices.ContainsFunc(liars, func(liar placement.NodeID) bool {
			return !slices.ContainsFunc(report.Accusations, func(accusation status.Accusation) bool {
				return accusation.Node == liar.String() && accusation.IsConfirmed
			})
		})
	})
	for _, accusation := range report.Accusations {
		isLiar := slices.ContainsFunc(c.listNodes(), func(id placement.NodeID) bool {
			return id.Member == liarMember && id.String() == accusation.Node
		})
		require.True(c.t, isLiar, "status names the honest node %s", accusation.Node)
	}
}
