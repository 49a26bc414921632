package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/redundancy/catchup"
	"github.com/wayward-custody/sharevault/internal/redundancy/degraded"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
	"github.com/wayward-custody/sharevault/internal/redundancy/repair"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

const (
	// maxDiskReadCount bounds the threads that wait for the disk on behalf of reads.
	maxDiskReadCount = 32
	taskTimeout      = 20 * time.Second
)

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
	if !n.isAllowed(&request.Peer, messageType) || n.denylist.IsRevoked(request.Peer.Role, request.SigningKey) {
		request.Fail(newDenial(&request.Peer, "send message type %d to this node", messageType).Error())
		return
	}
	if n.isRefusedAtStop(messageType) {
		request.Fail("node is stopping")
		return
	}
	if messageType == protocol.TypeRevocations || messageType == protocol.TypeStatus {
		// Each running client sends the first to some node every 2 s, so reads and writes need not be observed.
		n.clientCertificates.addCertificate(&request.Peer, request.Certificate, n.runtime.GetTime())
	}
	switch messageType {
	case protocol.TypeRead:
		decodeRequest(n, request, func(message *register.ReadRequest) { n.serveRead(request, message) })
	case protocol.TypeConfirmTerm:
		n.serveConfirmation(request)
	case protocol.TypeSuspension:
		n.serveSuspension(request)
	case protocol.TypeReadTerms:
		decodeRequest(n, request, func(notice *degraded.TermNotice) { n.degraded.HandleTerms(request.Peer.Node.Member, notice) })
	case protocol.TypeStore:
		// The node has seen the item even if it denies the request.
		if message := new(register.StoreRequest); decodeBody(request, message) && n.logReceipt(request, message) && n.admitMessage(request, message) {
			n.serveStore(request, message)
		}
	case protocol.TypePrepare:
		decodeRequest(n, request, func(message *register.PrepareRequest) {
			message.SyncSlack = request.GetReplySlack()
			serveInOrder(n, n.canAnswerVote, request, message, (*node).answerPrepare)
		})
	case protocol.TypeAccept:
		n.handleAccept(request)
	case protocol.TypeCheckItem:
		decodeRequest(n, request, func(message *register.ItemCheckRequest) {
			n.parked.serveOrPark(n.canAnswerVote, func() { codec.UseEncoding(n.replica.HandleItemCheck(message), request.Reply) })
		})
	case protocol.TypeQueryVotes:
		serveTask(n, request, func(_ context.Context, message *register.VoteQuery) (codec.Message, error) {
			return n.replica.HandleVoteQuery(message), nil
		})
	case protocol.TypeCommit:
		decodeRequest(n, request, func(notice *register.CommitNotice) {
			if notice.Proposal != nil {
				n.addPeerAsSigner(request)
			}
			// It needs no epoch, but must not overtake a parked accept.
			serveInOrder(n, func() bool { return true }, request, notice, (*node).applyCommit)
		})
	case protocol.TypeWithdraw:
		decodeRequest(n, request, func(notice *register.WithdrawNotice) {
			n.parked.serveOrPark(n.canAnswerVote, func() { n.logFailure("withdraw", n.replica.HandleWithdraw(notice)) })
		})
	case protocol.TypeSubmit, protocol.TypePollTasks, protocol.TypeTaskResult:
		n.serveDelegation(request)
	case protocol.TypeFalseEvidence:
		decodeRequest(n, request, func(notice *register.FalseEvidenceNotice) {
			n.reportFalseEvidence(placement.NodeID{Group: n.self.Node.Group, Member: notice.Member}, status.EvidenceSignature)
		})
	case protocol.TypeScanPaths, protocol.TypeProbePaths:
		n.serveListing(request)
	case protocol.TypeCompareCommitDigests, protocol.TypeCompareCommits:
		n.serveCommitComparison(request)
	case protocol.TypeRefreshLocate, protocol.TypeRefreshDeal, protocol.TypeRefreshList, protocol.TypeRefreshMargins, protocol.TypeRefreshFetch,
		protocol.TypeRefreshStripeTerms:
		n.serveRefresh(request)
	case protocol.TypeRetirementReport, protocol.TypeRetirementTake, protocol.TypeRetirementConfirm,
		protocol.TypeRetirementHolders:
		n.serveRetirement(request)
	case protocol.TypeWorkerHeartbeat:
		n.serveHeartbeat(request)
	case protocol.TypeDrainNotice:
		n.scheduler.HandleDrainNotice(request.Peer.Node.Member)
		if n.retirements != nil {
			n.retirements.HandleDrainNotice(request.Peer.Node.Member)
		}
		request.Reply(nil)
	case protocol.TypeMembership:
		n.epochs.Deliver(request.Peer, request.SigningKey, request.Body)
	case protocol.TypeReplicateCheckpoint:
		decodeRequest(n, request, func(checkpoint *msglog.Checkpoint) { n.messageLog.AppendReplicatedCheckpoint(request.Peer, checkpoint) })
	case protocol.TypeAnnounceLife, protocol.TypeAnnounceEpoch:
		n.serveAnnouncement(request)
	case protocol.TypeWitnessSends:
		n.serveWitness(request)
	case protocol.TypeCompareRanges:
		serveTask(n, request, func(ctx context.Context, message *catchup.CompareRequest) (codec.Message, error) {
			return n.catchUp.HandleCompare(ctx, request.Peer.Node, message)
		})
	case protocol.TypeFetchRecords:
		serveTask(n, request, func(_ context.Context, message *catchup.FetchRequest) (codec.Message, error) {
			return n.catchUp.HandleFetch(message)
		})
	case protocol.TypeConfirmRecords:
		serveTask(n, request, func(_ context.Context, message *catchup.ConfirmRequest) (codec.Message, error) {
			return n.catchUp.HandleConfirm(message)
		})
	case protocol.TypeAnnounceCounter:
		serveTask(n, request, func(_ context.Context, message *catchup.CounterAnnouncement) (codec.Message, error) {
			return new(protocol.Empty), n.catchUp.HandleCounterAnnouncement(request.Peer.Node, message)
		})
	case protocol.TypeQueryRollbacks:
		serveTask(n, request, func(context.Context, *catchup.RollbackQuery) (codec.Message, error) {
			return n.catchUp.HandleRollbackQuery(request.Peer.Node.Group), nil
		})
	case protocol.TypeCompareHandoffs:
		serveTask(n, request, func(_ context.Context, message *repair.HandoffComparison) (codec.Message, error) {
			return n.agent.HandleHandoffComparison(request.Peer.Node.Group, message)
		})
	case protocol.TypeQueryCommits:
		serveTask(n, request, func(_ context.Context, message *repair.CommitQuery) (codec.Message, error) {
			return n.agent.HandleCommitQuery(message)
		})
	case protocol.TypeDescribeItems:
		serveTask(n, request, func(ctx context.Context, message *repair.DescribeRequest) (codec.Message, error) {
			return n.agent.HandleDescribe(ctx, message)
		})
	case protocol.TypeRecoverGroup:
		if err := n.catchUp.HandleRecover(); err != nil {
			request.Fail(err.Error())
			return
		}
		request.Reply(nil)
	case protocol.TypeForceRecovery:
		decodeRequest(n, request, func(message *catchup.ForceRequest) {
			n.catchUp.HandleForce(message)
			if n.signedSet != nil {
				n.signedSet.ForceCatchUp()
			}
			request.Reply(nil)
		})
	case protocol.TypeRevocations:
		serveTask(n, request, func(_ context.Context, message *revocation.Request) (codec.Message, error) {
			if message.Lease != nil {
				return new(revocation.Reply), n.revocations.HandleLease(revocation.GetPublicKey(request.Certificate), message.Lease)
			}
			if message.NeedsConfirmation {
				return new(revocation.Reply), n.revocations.ConfirmCertificate(message.Certificate)
			}
			return n.revocations.HandleRequest(message), nil
		})
	case protocol.TypeAbsences:
		request.Reply(codec.Encode(n.observeAbsences()))
	case protocol.TypeRevocationOrders:
		serveTask(n, request, func(_ context.Context, message *revocation.OrderRequest) (codec.Message, error) {
			isReady := n.replica.IsReady()
			if request.Peer.Role == identity.RoleClient && !isReady {
				return nil, errors.New("node is catching up, and may lack revocations")
			}
			reply, err := n.denylist.HandleRequest(message)
			if err == nil {
				reply.IsIncomplete = !isReady
			}
			return reply, err
		})
	case protocol.TypeRebuildLosses:
		n.serveRebuild(request)
	case protocol.TypeSignedSet:
		n.serveSignedSet(request)
	case protocol.TypeBootstrap:
		n.serveBootstrap(request)
	case protocol.TypeExchangeMap:
		serveTask(n, request, func(_ context.Context, offer *mapsync.Offer) (codec.Message, error) { return n.maps.HandleOffer(offer) })
	case protocol.TypeScanMoves:
		serveTask(n, request, func(_ context.Context, message *rebalance.ScanRequest) (codec.Message, error) {
			reply, err := rebalance.HandleScan(n.replica, n.storage.Count(replica.TableItems), message)
			if err == nil {
				reply.MergedBucketCount = uint32(n.catchUp.CountMergedBuckets())
			}
			return reply, err
		})
	case protocol.TypeMeasureRoundTrips:
		serveTask(n, request, func(ctx context.Context, message *rebalance.MeasureRequest) (codec.Message, error) {
			return rebalance.HandleMeasure(ctx, n.runtime, n.caller, n.clusterMap.Get(), message), nil
		})
	case protocol.TypeStatus:
		request.Reply(codec.Encode(n.getStatus()))
	default:
		if messageType.IsOperatorRebuild() {
			n.serveRebuild(request)
			return
		}
		serveTask(n, request, func(ctx context.Context, envelope *repair.Envelope) (codec.Message, error) {
			envelope.Type = messageType
			return n.serveEnvelope(ctx, &request.Peer, envelope)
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

// decodeBody fills message, or fails request and returns false. It releases the body unless message aliases it.
func decodeBody(request *transport.Request, message codec.Message) bool {
	isAliased, err := codec.DecodeAndReportAliasing(request.Body, message)
	if err != nil {
		request.Fail(fmt.Sprintf("message type %d: %v", request.Type, err))
	} else if !isAliased {
		request.ReleaseBody()
	}
	return err == nil
}

// admitMessage fails request and returns false unless its sender may send message.
func (n *node) admitMessage(request *transport.Request, message codec.Message) bool {
	err := n.authorizeMessage(&request.Peer, message)
	if err != nil {
		request.Fail(err.Error())
	}
	return err == nil
}

// decodeRequest passes the message of request to serve if it is valid and authorized.
func decodeRequest[T any, P messagePointer[T]](n *node, request *transport.Request, serve func(P)) {
	if message := P(new(T)); decodeBody(request, message) && n.admitMessage(request, message) {
		serve(message)
	}
}

func newVoteSender(request *transport.Request) func(*register.Vote) {
	return func(vote *register.Vote) { codec.UseEncoding(vote, request.Reply) }
}

func (n *node) answerPrepare(request *transport.Request, message *register.PrepareRequest) {
	n.replica.HandlePrepare(message, newVoteSender(request))
}

func (n *node) applyCommit(_ *transport.Request, notice *register.CommitNotice) {
	n.logFailure("commit", n.replica.HandleCommit(notice))
}

func serveTask[T any, P messagePointer[T]](n *node, request *transport.Request, handle func(context.Context, P) (codec.Message, error)) {
	n.startTask(request, func(ctx context.Context) (codec.Message, error) {
		message := P(new(T))
		if err := codec.Decode(request.Body, message); err != nil {
			return nil, fmt.Errorf("message type %d: %w", request.Type, err)
		}
		if err := n.authorizeMessage(&request.Peer, message); err != nil {
			return nil, err
		}
		return handle(ctx, message)
	})
}

// startTask answers request with the result of handle, on a goroutine of its own.
func (n *node) startTask(request *transport.Request, handle func(context.Context) (codec.Message, error)) {
	release, err := n.taskLimiter.admitTask(&request.Peer, len(request.Body))
	if err != nil {
		request.Fail(err.Error())
		return
	}
	n.runtime.StartTask(func() {
		defer release()
		ctx, cancel := n.runtime.WithTimeout(n.ctx, taskTimeout)
		defer cancel()
		reply, err := handle(ctx)
		if err != nil {
			request.Fail(err.Error())
			return
		}
		if reply == nil {
			return // handle has passed the request on.
		}
		codec.UseEncoding(reply, request.Reply)
		if envelope, isRepair := reply.(*repair.Envelope); isRepair {
			envelope.ReleaseBuffer()
		}
	})
}
