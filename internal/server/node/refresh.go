package node

import (
	"context"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/security/signing"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// admitRestoration fails request and returns false unless its sender may read path. Only such a
// dealer may see items, or choose one.
func admitRestoration(request *transport.Request, path string) bool {
	mayRead := request.Peer.GetPermissions(path)&access.Read != 0
	if !mayRead {
		request.Fail(newDenial(&request.Peer, "restore an item without the right to read its path").Error())
	}
	return mayRead
}

// admitFetch fails request and returns false unless its sender may compute items of write. For a replaced version
// that needs the history right, or the rights of a worker, which maintains all versions.
func (n *node) admitFetch(request *transport.Request, write *refresh.ListedWrite) bool {
	if !n.admitRefresh(request, write.Path, 0) || !admitRestoration(request, write.Path) {
		return false
	}
	peer := &request.Peer
	if peer.GetPermissions(write.Path)&access.History != 0 || peer.Rights.AllowsEverywhere(access.WorkerPermissions) {
		return true
	}
	record, err := n.replica.GetRecord(n.clusterMap.HashPath(write.Path))
	if state := &record.Committed.State; err == nil && state.HasWrite(write.WriteID) && !state.IsCurrent(write.WriteID) {
		err = newDenial(peer, "restore an item of a replaced version without the history right")
	}
	if err != nil {
		request.Fail(err.Error())
	}
	return err == nil
}

// admitStripeTerms also admits an operator who proves that the pads are those of nodes.
func (n *node) admitStripeTerms(request *transport.Request, message *refresh.StripeTermsRequest) bool {
	if message.HasSignedKeys && request.Peer.Role == identity.RoleOperator {
		return n.admitRefresh(request, message.Path, 0)
	}
	return n.admitFetch(request, &message.ListedWrite)
}

// admitDeal fails request and returns false unless its sender may deal message. A dealer can choose an item
// that it restores or pads.
func (n *node) admitDeal(request *transport.Request, message *refresh.DealRequest) bool {
	needsReadRight := message.IsRestored() || message.IsPadded() && request.Peer.Role != identity.RoleOperator
	return n.admitRefresh(request, message.Path, message.Header.Birth) && (!needsReadRight || admitRestoration(request, message.Path))
}

func (n *node) getKeyAuthority() *refresh.KeyAuthority {
	return &refresh.KeyAuthority{Credentials: n.pool.GetCredentials(), IsRevoked: n.revocations.IsRevoked}
}

// admitRefresh fails request and returns false unless its sender may refresh path.
func (n *node) admitRefresh(request *transport.Request, path string, birth register.Timestamp) bool {
	err := n.validateChange(path, birth)
	if err == nil && !(signing.Rights{Peer: &request.Peer}).MayRefresh(path) {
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
		if message := new(refresh.LocateRequest); decodeBody(request, message) && n.admitRefresh(request, message.Path, 0) {
			codec.UseEncoding(n.holder.HandleLocate(message), request.Reply)
		}
	case protocol.TypeRefreshDeal:
		if message := new(refresh.DealRequest); decodeBody(request, message) {
			n.serveDeal(request, message)
			clear(message.Delta)
		}
	case protocol.TypeRefreshFetch:
		message := new(refresh.FetchRequest)
		if decodeBody(request, message) && n.admitFetch(request, &message.ListedWrite) {
			n.serveFetch(request, message)
		}
	case protocol.TypeRefreshStripeTerms:
		message := new(refresh.StripeTermsRequest)
		if decodeBody(request, message) && n.admitStripeTerms(request, message) {
			n.startTask(request, func(context.Context) (codec.Message, error) { return n.computeStripeTerms(request, message) })
		}
	default:
		n.serveRefreshList(request)
	}
}

// serveRefreshList answers the requests that reveal paths.
func (n *node) serveRefreshList(request *transport.Request) {
	isVisible := signing.Rights{Peer: &request.Peer}.MayRefresh
	switch {
	case !isVisible(""): // The empty path is covered only by a grant for all paths.
		request.Fail(newDenial(&request.Peer, "list the paths to refresh").Error())
	case protocol.Type(request.Type) == protocol.TypeRefreshMargins:
		serveTask(n, request, func(_ context.Context, message *refresh.MarginRequest) (codec.Message, error) {
			return n.holder.HandleMargins(message, n.scheduler, isVisible)
		})
	default:
		serveTask(n, request, func(_ context.Context, message *refresh.ListRequest) (codec.Message, error) {
			return n.holder.HandleList(message, isVisible)
		})
	}
}

func (n *node) serveFetch(request *transport.Request, message *refresh.FetchRequest) {
	item, err := n.holder.HandleFetch(message)
	if err != nil {
		request.Fail(err.Error())
		return
	}
	defer clear(item.Data)
	n.logSentTerm(request, message.Path, item)
	codec.UseEncoding(item, request.Reply)
}

func (n *node) computeStripeTerms(
	request *transport.Request, message *refresh.StripeTermsRequest,
) (codec.Message, error) {
	reply, sent, err := n.holder.HandleStripeTerms(message)
	if sent == nil {
		return reply, err
	}
	defer clear(sent.Item.Data)
	if !message.HasSignedKeys {
		n.logSentTerm(request, message.Path, sent.Item) // The dealer may know the pads.
		return reply, nil
	}
	for _, term := range sent.Terms {
		if err := n.messageLog.AppendMaterial(new(term.DescribeSend(request.Peer, sent.Item))); err != nil {
			return nil, err
		}
	}
	return reply, nil
}

// logSentTerm records the whole item, of which a term reveals no more.
func (n *node) logSentTerm(request *transport.Request, path string, item *register.Item) {
	keyClass := msglog.ClassifyKey(&request.Peer, n.clusterMap.Get(), path, item.Key)
	n.messageLog.AppendSentShare(request.Peer, item.Key, keyClass, &register.Share{
		WriteID: item.WriteID, Stripe: item.Stripe, Slot: item.Slot, Digest: &item.Digests[item.Slot], Data: item.Data,
	})
}

func (n *node) serveDeal(request *transport.Request, message *refresh.DealRequest) {
	// The node has seen the delta even if it denies the request.
	material := message.DescribeDelta(request.Peer)
	material.KeyClass = msglog.ClassifyKey(&request.Peer, n.clusterMap.Get(), message.Path, material.Key)
	if err := n.receipts.AddReceipt(&material); err != nil {
		request.Fail(err.Error())
	} else if n.admitDeal(request, message) {
		n.holder.HandleDeal(message, func(reply *refresh.DealReply) { codec.UseEncoding(reply, request.Reply) })
	}
}
