package node

import (
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/signing"
)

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
