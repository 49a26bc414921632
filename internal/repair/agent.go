package repair

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"sharevault/internal/background"
	"sharevault/internal/codec"
	"sharevault/internal/msglog"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/register"
	"sharevault/internal/replica"
	"sharevault/internal/sharing"
	"sharevault/internal/store"
)

// EpochKeys are the keys of one epoch.
type EpochKeys interface {
	AppendSealedRepair(output, associatedData, plaintext []byte) []byte
	OpenRepairInPlace(associatedData, ciphertext []byte) ([]byte, error)
	GetPairwiseKey(member placement.MemberIndex) [32]byte
}

// View is an active epoch: all its members have confirmed the same key.
type View struct {
	Epoch        placement.Epoch
	Members      placement.MemberSet
	Incarnations [placement.GroupSize]placement.Incarnation
	Keys         EpochKeys
}

// Options are the dependencies of an [Agent].
type Options struct {
	Map     *placement.LiveMap
	Self    placement.NodeID
	Replica *replica.Replica
	// GetView returns the active epoch, or nil if there is none or the node has
	// promised a later one.
	GetView func() *View
	// Call sends request to node and decodes its answer into reply.
	Call func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error
	// IsReachable is the failure detector's estimate for node.
	IsReachable func(node placement.NodeID) bool
	// Sync returns once the replica's earlier changes are durable.
	Sync func(ctx context.Context) error
	// RunAll calls task for each index below count, possibly concurrently, and waits.
	RunAll func(count int, task func(index int))
	// Gate runs all work for which no read waits. It may be nil.
	Gate *background.Gate
	// Submit applies command to the register of path and reports success.
	Submit func(ctx context.Context, path string, command register.Command) bool
	// SynchronizeMembers merges the committed records of the epoch's members. A scan
	// needs them: a member reports no missing item for a commit that it learned
	// during catch-up.
	SynchronizeMembers func(ctx context.Context)
	// Random must be cryptographically secure.
	Random io.Reader
	// MessageLog may be nil.
	MessageLog *msglog.Writer
}

// Agent is one member's part in repair: owner, target and helper. It is safe
// for concurrent use.
type Agent struct {
	Options
	// rebuiltCounts counts the items that this node rebuilt, by number of helpers.
	rebuiltCounts [placement.SharesPerStripe + 1]atomic.Uint64
	// digestMismatchCount counts the sums that failed the writer's digest.
	digestMismatchCount atomic.Uint64
	// lastView is the latest active epoch that the scheduler saw.
	lastView atomic.Pointer[View]
	// intake and onUrgentItem are nil without a scheduler. onUrgentItem receives each share
	// that was rebuilt for a read, before it is stored, and must not retain it.
	intake       *intakePacer
	onUrgentItem func(*register.Item)
}

// NewAgent returns the agent of one life of a node.
func NewAgent(options Options) *Agent { return &Agent{Options: options} }

// ErrEpochMismatch reports a message from outside the receiver's active epoch.
var ErrEpochMismatch = errors.New("repair message is not from the active epoch")

// exchangeOverheadBytes is the size of two frame headers and two envelopes without payload.
const exchangeOverheadBytes = 2 * (11 + 19)

var errNotReady = errors.New("member is catching up")

// session is the context of the exchanges of one step.
type session struct {
	*Agent
	view     *View
	isUrgent bool
	// survey, if set, limits the inventories to its suspects.
	survey *Survey
	// wireBytes, if set, accumulates the size of the exchanges with other members.
	wireBytes *atomic.Int64
	// waitForBudget, if set, is called before the orders of keyCount keys are sent.
	waitForBudget func(keyCount int)
	// contributions, if set, holds the data of the contributions that this member computes.
	contributions *batchBuffer
}

// runEach calls task for each index below count, at the priority of the session.
func (s session) runEach(count int, task func(index int)) {
	gate := s.Gate
	if s.isUrgent {
		gate = nil
	}
	gate.RunEach(count, task)
}

// readAhead loads the records that table has for the writes of getName into the page cache.
// One blocking read after another would leave both the disk and the processor idle.
func (s session) readAhead(ctx context.Context, table store.Table, count int, getName func(index int) sharing.WriteName) {
	if s.isUrgent || count == 0 {
		return
	}
	ids := make([]store.ID, count)
	for index := range ids {
		ids[index] = getStoreID(table, getName(index))
	}
	s.Replica.Storage.ReadAhead(ctx, table, ids)
}

func getStoreID(table store.Table, name sharing.WriteName) store.ID {
	if table == replica.TableRecords {
		return store.ID(name.Key)
	}
	return store.ID(name.WriteID)
}

// runEachWrite is runEach for tasks that look up the write of getName in tables.
func (s session) runEachWrite(count int, getName func(index int) sharing.WriteName, tables []store.Table, task func(index int)) {
	ids := make([]store.ID, min(count, store.PrefetchCount))
	s.runEach(count, func(index int) {
		if index%len(ids) == 0 {
			ids := ids[:min(len(ids), count-index)]
			for _, table := range tables {
				for offset := range ids {
					ids[offset] = getStoreID(table, getName(index+offset))
				}
				s.Replica.Storage.Prefetch(table, ids)
			}
		}
		task(index)
	})
}

// The arguments of runEachWrite.
var (
	recordTables  = []store.Table{replica.TableRecords}
	holdingTables = []store.Table{replica.TableItems, replica.TableBindings}
	itemTables    = []store.Table{replica.TableItems}
	storeTables   = []store.Table{replica.TableRecords, replica.TableItems}
)

// processBytes calls process, whose cost is proportional to byteCount. A small
// message does not queue behind whole batches.
func (s session) processBytes(byteCount int, process func()) {
	const maxUngatedBytes = 32 << 10
	if byteCount <= maxUngatedBytes {
		process()
	} else {
		s.runEach(1, func(int) { process() })
	}
}

func (s session) getReachableMembers() (members placement.MemberSet) {
	for member := range s.view.Members.All() {
		if s.IsReachable(placement.NodeID{Group: s.Self.Group, Member: member}) {
			members = members.Add(member)
		}
	}
	return members
}

func (s session) isCurrent() bool {
	view := s.GetView()
	return view != nil && view.Epoch == s.view.Epoch
}

func getAssociatedData(messageType protocol.Type, requester, responder placement.MemberIndex, isReply bool) []byte {
	data := []byte{byte(messageType), byte(requester), byte(responder), 0}
	if isReply {
		data[3] = 1
	}
	return data
}

func (s session) sealMessage(messageType protocol.Type, associatedData []byte, message codec.Message) *Envelope {
	envelope := &Envelope{Type: messageType, Epoch: s.view.Epoch, IsUrgent: s.isUrgent}
	if s.contributions == nil {
		codec.UseEncoding(message, func(plaintext []byte) {
			s.processBytes(len(plaintext), func() { envelope.Sealed = s.view.Keys.AppendSealedRepair(nil, associatedData, plaintext) })
		})
		return envelope
	}
	s.processBytes(len(s.contributions.data), func() {
		plaintext := acquireBatchBuffer()
		defer plaintext.releaseBuffer()
		plaintext.data, envelope.buffer = codec.Append(plaintext.data, message), acquireBatchBuffer()
		envelope.buffer.data = s.view.Keys.AppendSealedRepair(envelope.buffer.data, associatedData, plaintext.data)
		envelope.Sealed = envelope.buffer.data
	})
	return envelope
}

func (s session) openMessage(envelope *Envelope, associatedData []byte, message codec.Message) (err error) {
	if envelope.Epoch != s.view.Epoch || !s.isCurrent() {
		return ErrEpochMismatch
	}
	s.processBytes(len(envelope.Sealed), func() {
		var plaintext []byte
		if plaintext, err = s.view.Keys.OpenRepairInPlace(associatedData, envelope.Sealed); err == nil {
			err = codec.Decode(plaintext, message)
		}
	})
	return err
}

// callMembers sends each of members its batch, and returns the replies of those
// that answered within the session's epoch.
func callMembers[Reply any, ReplyPointer element[Reply], Request any, RequestPointer element[Request]](
	ctx context.Context, s session, messageType protocol.Type, members placement.MemberSet, getBatch func(placement.MemberIndex) []Request,
) (replies [placement.GroupSize][]Reply, answered placement.MemberSet) {
	return callMembersUntil[Reply, ReplyPointer, Request, RequestPointer](ctx, s, messageType, members, getBatch, func([]Reply) bool { return false })
}

// callMembersUntil is like callMembers, but stops waiting once isSufficient returns
// true for a reply. The calls of isSufficient may be concurrent.
func callMembersUntil[Reply any, ReplyPointer element[Reply], Request any, RequestPointer element[Request]](
	ctx context.Context, s session, messageType protocol.Type, members placement.MemberSet, getBatch func(placement.MemberIndex) []Request,
	isSufficient func([]Reply) bool,
) (replies [placement.GroupSize][]Reply, answered placement.MemberSet) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var targets []placement.MemberIndex
	for member := range (members & s.view.Members).All() {
		if s.isCurrent() && s.IsReachable(placement.NodeID{Group: s.Self.Group, Member: member}) {
			targets = append(targets, member)
		}
	}
	var hasAnswered [placement.GroupSize]bool
	s.RunAll(len(targets), func(index int) {
		member := targets[index]
		request := &batch[Request, RequestPointer]{elements: getBatch(member)}
		sealed := s.sealMessage(messageType, getAssociatedData(messageType, s.Self.Member, member, false), request)
		var envelope Envelope
		var reply batch[Reply, ReplyPointer]
		if s.Call(ctx, placement.NodeID{Group: s.Self.Group, Member: member}, sealed, &envelope) == nil &&
			s.openMessage(&envelope, getAssociatedData(messageType, s.Self.Member, member, true), &reply) == nil &&
			len(reply.elements) == len(request.elements) {
			replies[member], hasAnswered[member] = reply.elements, true
			if isSufficient(reply.elements) {
				cancel()
			}
		}
		if s.wireBytes != nil && member != s.Self.Member {
			s.wireBytes.Add(int64(len(sealed.Sealed) + len(envelope.Sealed) + exchangeOverheadBytes))
		}
	})
	for _, member := range targets {
		if hasAnswered[member] {
			answered = answered.Add(member)
		}
	}
	return replies, answered
}

// memberBatches holds one batch for each member.
type memberBatches[T any] struct {
	batches [placement.GroupSize][]T
	members placement.MemberSet
}

// addElement appends value to the batch of member and returns its index there.
func (b *memberBatches[T]) addElement(member placement.MemberIndex, value T) int {
	b.batches[member], b.members = append(b.batches[member], value), b.members.Add(member)
	return len(b.batches[member]) - 1
}

func (b *memberBatches[T]) getBatch(member placement.MemberIndex) []T { return b.batches[member] }

func newBatchSizeError(elementCount, limit int) error {
	return fmt.Errorf("repair batch has %d elements, the limit is %d", elementCount, limit)
}

// serveBatch opens a request, passes it to handle and seals the reply.
func serveBatch[Request any, RequestPointer element[Request], Reply any, ReplyPointer element[Reply]](
	s session, requester placement.MemberIndex, envelope *Envelope, handle func([]Request) ([]Reply, error),
) (*Envelope, error) {
	var request batch[Request, RequestPointer]
	if err := s.openMessage(envelope, getAssociatedData(envelope.Type, requester, s.Self.Member, false), &request); err != nil {
		return nil, err
	}
	if len(request.elements) > maxElementCount {
		return nil, newBatchSizeError(len(request.elements), maxElementCount)
	}
	replies, err := handle(request.elements)
	if err != nil {
		return nil, err
	}
	if !s.isCurrent() {
		return nil, ErrEpochMismatch
	}
	reply := &batch[Reply, ReplyPointer]{elements: replies}
	return s.sealMessage(envelope.Type, getAssociatedData(envelope.Type, requester, s.Self.Member, true), reply), nil
}

// HandleEnvelope serves one request of a member of this group. It overwrites envelope.Sealed.
func (a *Agent) HandleEnvelope(ctx context.Context, requester placement.MemberIndex, incarnation placement.Incarnation, envelope *Envelope) (*Envelope, error) {
	s := session{Agent: a, view: a.GetView(), isUrgent: envelope.IsUrgent}
	if s.view == nil || !s.view.Members.Contains(requester) || s.view.Incarnations[requester] != incarnation {
		return nil, ErrEpochMismatch
	}
	if !a.Replica.IsReady() {
		return nil, errNotReady
	}
	switch envelope.Type {
	case protocol.TypeSurvey:
		return serveBatch(s, requester, envelope, s.serveSurvey)
	case protocol.TypeInventory:
		return serveBatch(s, requester, envelope, func(names []sharing.WriteName) ([]Holding, error) { return s.serveInventory(ctx, names) })
	case protocol.TypeBind:
		return serveBatch(s, requester, envelope, func(requests []bindRequest) ([]result, error) { return s.serveBind(ctx, requests) })
	case protocol.TypeRebuild:
		return serveBatch(s, requester, envelope, func(orders []Order) ([]result, error) { return s.serveRebuild(ctx, requester, orders) })
	case protocol.TypeContribute:
		if !s.isUrgent {
			s.contributions = acquireBatchBuffer()
			defer s.contributions.releaseBuffer()
		}
		return serveBatch(s, requester, envelope, func(orders []Order) ([]contribution, error) { return s.serveContribute(ctx, requester, orders) })
	case protocol.TypeConfirm:
		return serveBatch(s, requester, envelope, func([]result) ([]result, error) { return nil, nil })
	case protocol.TypeRelease:
		return serveBatch(s, requester, envelope, s.serveRelease)
	case protocol.TypeReturn:
		return serveBatch(s, requester, envelope, func(names []returnRequest) ([]result, error) { return s.serveReturn(ctx, names), nil })
	default:
		return nil, fmt.Errorf("message type %d is not a repair message", envelope.Type)
	}
}
