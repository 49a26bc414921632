package node

import (
	"context"
	"errors"
	"time"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/signing"
)

// witnessRetryDelay separates the two queries for the witnesses of a proposal, which may reach them later than this node.
const witnessRetryDelay = 300 * time.Millisecond

func (n *node) handleAccept(request *transport.Request) {
	message := new(register.AcceptRequest)
	if !decodeBody(request, message) {
		return
	}
	switch err := n.authorizeMessage(&request.Peer, message); {
	case err == nil:
		n.serveAccept(request, message)
	case errors.Is(err, client.ErrPermissionDenied) && len(message.Certificate) == 0 && !message.IsChosen &&
		(signing.Rights{Peer: &request.Peer}).MayPropose(message.Path):
		n.serveAcceptIfWitnessed(request, message, err)
	default:
		request.Fail(err.Error())
	}
}

// serveAcceptIfWitnessed votes on a value that its proposer has had to adopt, and has no right to create. The key of
// its origin may have expired or be revoked, but the voters that hold the value accept the proposal.
//
// Invariant: the proposer gains no right. Any later ballot adopts a proposal that two members of one group hold.
func (n *node) serveAcceptIfWitnessed(request *transport.Request, message *register.AcceptRequest, denial error) {
	n.addPeerAsSigner(request)
	n.startTask(request, func(ctx context.Context) (codec.Message, error) {
		key := n.clusterMap.HashPath(message.Path)
		isWitnessed := func() bool { return n.catchUp.IsWitnessed(ctx, key, &message.Proposal) }
		if !isWitnessed() && (n.runtime.SleepFor(ctx, witnessRetryDelay) != nil || !isWitnessed()) {
			return nil, denial
		}
		message.Origin = nil
		n.answerAccept(request, message)
		return nil, nil
	})
}

// serveAccept votes on a proposal. It checks no signature of a proposal that its proposer sends,
// because the connection authenticates that.
func (n *node) serveAccept(request *transport.Request, message *register.AcceptRequest) {
	if len(message.Certificate) == 0 {
		n.addPeerAsSigner(request)
	} else {
		n.logFailure("store a certificate", n.replica.AddSigner(message.Proposal.Signature.Signer, message.Certificate))
	}
	// The authorization has not verified an origin that this node did not need.
	if origin := message.Origin; origin != nil &&
		origin.Proposal.State.IsEqualExceptRevision(&message.Proposal.State.Value) &&
		origin.Proposal.VerifySignature(n.verifier, message.Path, origin.Certificate) == nil {
		n.logFailure("store a certificate", n.replica.AddSigner(origin.Proposal.Signature.Signer, origin.Certificate))
	} else {
		message.Origin = nil
	}
	message.SyncSlack = request.GetReplySlack()
	serveInOrder(n, n.canAnswerVote, request, message, (*node).answerAccept)
}

func (n *node) answerAccept(request *transport.Request, message *register.AcceptRequest) {
	n.replica.HandleAccept(message, newVoteSender(request))
}

// addPeerAsSigner must run on the reader goroutine of request.
func (n *node) addPeerAsSigner(request *transport.Request) {
	signer, isCached := request.HandlerCache.(register.SignerID)
	if !isCached {
		signer = signing.GetSignerID(request.Certificate)
		request.HandlerCache = signer
	}
	n.logFailure("store a certificate", n.replica.AddSigner(signer, request.Certificate.Raw))
}
