package node

import (
	"context"
	"fmt"
	"time"

	"sharevault/internal/catchup"
	"sharevault/internal/codec"
	"sharevault/internal/identity"
	"sharevault/internal/protocol"
	"sharevault/internal/register"
	"sharevault/internal/repair"
	"sharevault/internal/transport"
)

const (
	maxTaskCount = 1024
	taskTimeout  = 20 * time.Second
)

// isAllowed reports whether the certificate of peer permits messageType. Only a
// client may read shares, and only a member of this group may take part in its
// epochs and repairs.
func (n *node) isAllowed(peer identity.Peer, messageType protocol.Type) bool {
	isNode := peer.Role == identity.RoleNode && n.clusterMap.HasGroup(peer.Node.Group)
	isMember := isNode && peer.Node.Group == n.self.Node.Group
	if isMember && messageType != protocol.TypeMembership && n.epochs.IsSuperseded(peer) {
		return false
	}
	switch messageType {
	case protocol.TypeRead, protocol.TypeSubmit:
		return peer.Role == identity.RoleClient
	case protocol.TypeStore, protocol.TypePrepare, protocol.TypeAccept, protocol.TypeCommit, protocol.TypeWithdraw:
		return peer.Role == identity.RoleClient || isNode
	case protocol.TypeCompareRanges, protocol.TypeFetchRecords:
		return isNode
	case protocol.TypeStatus:
		return peer.Role == identity.RoleOperator
	default:
		// The rebuild service checks the role for each of its types.
		return isMember || messageType.IsOperatorRebuild()
	}
}

// handleRequest runs on a connection's reader goroutine. Only requests that call
// other nodes or scan many records get a goroutine of their own.
func (n *node) handleRequest(request *transport.Request) {
	if !n.hasStarted() {
		select {
		case <-n.started:
		case <-n.ctx.Done():
			return
		}
	}
	messageType := protocol.Type(request.Type)
	if !n.isAllowed(request.Peer, messageType) {
		request.Fail(fmt.Sprintf("%v may not send message type %d to this node", request.Peer, messageType))
		return
	}
	switch messageType {
	case protocol.TypeRead:
		decodeRequest(request, func(message *register.ReadRequest) { n.serveRead(request, message) })
	case protocol.TypeStore:
		serveVote(n, request, n.replica.HandleStore)
	case protocol.TypePrepare:
		serveVote(n, request, n.replica.HandlePrepare)
	case protocol.TypeAccept:
		serveVote(n, request, n.replica.HandleAccept)
	case protocol.TypeCommit:
		decodeRequest(request, func(notice *register.CommitNotice) { n.logFailure("commit", n.replica.HandleCommit(notice)) })
	case protocol.TypeWithdraw:
		decodeRequest(request, func(notice *register.WithdrawNotice) {
			n.parked.serveOrPark(n.canAnswerVote, func() { n.logFailure("withdraw", n.replica.HandleWithdraw(notice)) })
		})
	case protocol.TypeSubmit:
		decodeRequest(request, func(message *register.SubmitRequest) {
			n.delegate.Submit(n.ctx, message.Path, message.Command, func(reply *register.SubmitReply) { request.Reply(codec.Encode(reply)) })
		})
	case protocol.TypeMembership:
		n.epochs.Deliver(request.Peer, request.SigningKey, request.Body)
	case protocol.TypeCompareRanges:
		serveTask(n, request, func(ctx context.Context, message *catchup.CompareRequest) (codec.Message, error) {
			return n.catchUp.HandleCompare(ctx, request.Peer.Node, message)
		})
	case protocol.TypeFetchRecords:
		serveTask(n, request, func(_ context.Context, message *catchup.FetchRequest) (codec.Message, error) {
			return n.catchUp.HandleFetch(message)
		})
	case protocol.TypeRecoverGroup:
		n.catchUp.HandleRecover()
		request.Reply(nil)
	case protocol.TypeStatus:
		request.Reply(codec.Encode(n.getStatus()))
	default:
		if messageType.IsOperatorRebuild() {
			n.serveRebuild(request)
			return
		}
		serveTask(n, request, func(ctx context.Context, envelope *repair.Envelope) (codec.Message, error) {
			envelope.Type = messageType
			return n.agent.HandleEnvelope(ctx, request.Peer.Node.Member, request.Peer.Incarnation, envelope)
		})
	}
}

// canAnswerVote reports whether waiting for an epoch would not change the answer to a vote.
func (n *node) canAnswerVote() bool { return n.epochs.GetView() != nil || !n.replica.IsReady() }

// messagePointer is a pointer to a message of type T.
type messagePointer[T any] interface {
	*T
	codec.Message
}

func decodeRequest[T any, P messagePointer[T]](request *transport.Request, serve func(P)) {
	message := P(new(T))
	if err := codec.Decode(request.Body, message); err != nil {
		request.Fail(fmt.Sprintf("message type %d: %v", request.Type, err))
		return
	}
	serve(message)
}

func serveVote[T any, P messagePointer[T]](n *node, request *transport.Request, handle func(P, func(*register.Vote))) {
	decodeRequest(request, func(message P) {
		n.parked.serveOrPark(n.canAnswerVote, func() {
			handle(message, func(vote *register.Vote) { request.Reply(codec.Encode(vote)) })
		})
	})
}

func serveTask[T any, P messagePointer[T]](n *node, request *transport.Request, handle func(context.Context, P) (codec.Message, error)) {
	n.startTask(request, func(ctx context.Context) (codec.Message, error) {
		message := P(new(T))
		if err := codec.Decode(request.Body, message); err != nil {
			return nil, fmt.Errorf("message type %d: %w", request.Type, err)
		}
		return handle(ctx, message)
	})
}

// startTask answers request with the result of handle, on a goroutine of its own.
func (n *node) startTask(request *transport.Request, handle func(context.Context) (codec.Message, error)) {
	select {
	case n.taskSlots <- struct{}{}:
	default:
		request.Fail(fmt.Sprintf("node is serving %d background requests", maxTaskCount))
		return
	}
	go func() {
		defer func() { <-n.taskSlots }()
		ctx, cancel := context.WithTimeout(n.ctx, taskTimeout)
		defer cancel()
		if reply, err := handle(ctx); err != nil {
			request.Fail(err.Error())
		} else {
			request.Reply(codec.Encode(reply))
		}
	}()
}

// serveRead answers a read. If the node should hold the share and lacks it, it
// rebuilds the share first, which is faster than the client's trip to a third site.
func (n *node) serveRead(request *transport.Request, message *register.ReadRequest) {
	reply := n.replica.HandleRead(message)
	if reply.IsReady && len(reply.Shares) == 0 && n.agent.IsResponsible(message.Key, message.MissingSlots) {
		n.scheduler.RepairNow(message.Key, func() { sendReadReply(request, n.replica.HandleRead(message)) })
		return
	}
	sendReadReply(request, reply)
}

func sendReadReply(request *transport.Request, reply *register.ReadReply) {
	request.Reply(codec.Encode(reply))
	for _, share := range reply.Shares {
		clear(share.Data)
	}
}
