package node

import (
	"context"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// serveStore stores the item of an authorized request. A spare of a handoff group may return any
// slot, so it could fill all 7 homes with forged items unless another member confirms each.
func (n *node) serveStore(request *transport.Request, message *register.StoreRequest) {
	message.SyncSlack = request.GetReplySlack()
	sender := request.Peer.Node
	if request.Peer.Role != identity.RoleNode ||
		placement.GetPositions(message.Item.Key, sender.Group).FindPosition(sender.Member) < placement.SlotsPerStripe {
		serveInOrder(n, n.canAnswerVote, request, message, (*node).answerStore)
		return
	}
	n.startTask(request, func(ctx context.Context) (codec.Message, error) {
		if !n.agent.ConfirmReturnedItem(ctx, sender, &message.Item) {
			clear(message.Item.Data)
			return nil, newDenial(&request.Peer, "return an item whose digests no other member of its group confirms")
		}
		serveInOrder(n, n.canAnswerVote, request, message, (*node).answerStore)
		return nil, nil
	})
}

func (n *node) answerStore(request *transport.Request, message *register.StoreRequest) {
	n.replica.HandleStore(message, newVoteSender(request))
	// The replica has copied the item, which is all that aliases the body.
	clear(message.Item.Data)
	request.ReleaseBody()
}
