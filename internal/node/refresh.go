package node

import (
	"context"

	"sharevault/internal/access"
	"sharevault/internal/codec"
	"sharevault/internal/identity"
	"sharevault/internal/protocol"
	"sharevault/internal/refresh"
	"sharevault/internal/register"
	"sharevault/internal/transport"
)

// mayRefresh reports whether peer may deal for path. A dealer can destroy a secret but
// not read it, like a writer. A node may not deal, because it would know all 28 deltas.
func mayRefresh(peer *identity.Peer, path string) bool {
	return peer.Role == identity.RoleOperator || peer.Role == identity.RoleClient && peer.GetPermissions(path)&access.Write != 0
}

// admitRefresh fails request and returns false unless its sender may refresh path.
func admitRefresh(request *transport.Request, path string, birth register.Timestamp) bool {
	err := validateChange(path, birth)
	if err == nil && !mayRefresh(&request.Peer, path) {
		err = newDenial(&request.Peer, "refresh this path")
	}
	if err != nil {
		request.Fail(err.Error())
	}
	return err == nil
}

// serveRefresh answers the requests of a dealer.
func (n *node) serveRefresh(request *transport.Request) {
	switch protocol.Type(request.Type) {
	case protocol.TypeRefreshLocate:
		if message := new(refresh.LocateRequest); decodeBody(request, message) && admitRefresh(request, message.Path, 0) {
			codec.UseEncoding(n.holder.HandleLocate(message), request.Reply)
		}
	case protocol.TypeRefreshDeal:
		if message := new(refresh.DealRequest); decodeBody(request, message) {
			n.serveDeal(request, message)
			clear(message.Delta)
		}
	default:
		serveTask(n, request, func(_ context.Context, message *refresh.ListRequest) (codec.Message, error) {
			// The empty path is covered only by a grant for all paths.
			if !mayRefresh(&request.Peer, "") {
				return nil, newDenial(&request.Peer, "list the paths to refresh")
			}
			return n.holder.HandleList(message, func(path string) bool { return mayRefresh(&request.Peer, path) })
		})
	}
}

func (n *node) serveDeal(request *transport.Request, message *refresh.DealRequest) {
	// The node has seen the delta even if it denies the request.
	material := message.DescribeDelta(request.Peer)
	if err := n.receipts.AddReceipt(&material); err != nil {
		request.Fail(err.Error())
	} else if admitRefresh(request, message.Path, message.Header.Birth) {
		n.holder.HandleDeal(message, func(reply *refresh.DealReply) { codec.UseEncoding(reply, request.Reply) })
	}
}
