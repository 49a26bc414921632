package repair

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
)

// exchangeOverheadBytes is the size of two frame headers and two envelopes without payload.
const exchangeOverheadBytes = 2 * (11 + 18)

func getAssociatedData(messageType protocol.Type, requester, responder placement.MemberIndex, isReply bool) []byte {
	data := []byte{byte(messageType), byte(requester), byte(responder), 0}
	if isReply {
		data[3] = 1
	}
	return data
}

func (s session) sealMessage(messageType protocol.Type, associatedData []byte, message codec.Message) *Envelope {
	envelope := &Envelope{Type: messageType, Epoch: s.view.Epoch}
	if s.contributions == nil {
		codec.UseEncoding(message, func(plaintext []byte) {
			envelope.buffer = acquireMessageBuffer()
			s.processBytes(len(plaintext), func() { envelope.setSealed(s.view.Keys, associatedData, plaintext) })
		})
		return envelope
	}
	s.processBytes(len(s.contributions.data), func() {
		plaintext := acquireBatchBuffer()
		defer plaintext.releaseBuffer()
		plaintext.data, envelope.buffer = codec.Append(plaintext.data, message), acquireBatchBuffer()
		envelope.setSealed(s.view.Keys, associatedData, plaintext.data)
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
	var mutex sync.Mutex
	sendBatches[Reply, ReplyPointer, Request, RequestPointer](ctx, s, messageType, members, getBatch,
		func(member placement.MemberIndex, reply []Reply, isAnswered bool) {
			mutex.Lock()
			defer mutex.Unlock()
			if isAnswered {
				replies[member], answered = reply, answered.Add(member)
			}
		})
	return replies, answered
}

// sendBatches sends each reachable one of members its batch, and returns after the last call. onReply receives the end
// of each call, possibly concurrently. isAnswered is false without a valid reply within the session's epoch.
func sendBatches[Reply any, ReplyPointer element[Reply], Request any, RequestPointer element[Request]](
	ctx context.Context, s session, messageType protocol.Type, members placement.MemberSet, getBatch func(placement.MemberIndex) []Request,
	onReply func(member placement.MemberIndex, reply []Reply, isAnswered bool),
) {
	var called placement.MemberSet
	for member := range (members & s.view.Members).All() {
		if s.isCurrent() && s.IsReachable(placement.NodeID{Group: s.Self.Group, Member: member}) {
			called = called.Add(member)
		}
	}
	targets, timer := slices.Collect(called.All()), s.lateness.startExchange(messageType, called.Remove(s.Self.Member))
	s.RunAll(len(targets), func(index int) {
		member := targets[index]
		request := &batch[Request, RequestPointer]{elements: getBatch(member)}
		sealed := s.sealMessage(messageType, getAssociatedData(messageType, s.Self.Member, member, false), request)
		defer sealed.ReleaseBuffer()
		s.countWireBytes(member, len(sealed.Sealed)+exchangeOverheadBytes)
		var envelope Envelope
		var reply batch[Reply, ReplyPointer]
		err := s.Call(ctx, placement.NodeID{Group: s.Self.Group, Member: member}, sealed, &envelope)
		timer.recordReply(member, s.Runtime.GetTime())
		s.countWireBytes(member, len(envelope.Sealed))
		isAnswered := err == nil &&
			s.openMessage(&envelope, getAssociatedData(messageType, s.Self.Member, member, true), &reply) == nil &&
			len(reply.elements) == len(request.elements)
		onReply(member, reply.elements, isAnswered)
	})
}

func (s session) countWireBytes(member placement.MemberIndex, byteCount int) {
	if s.wireBytes != nil && member != s.Self.Member {
		s.wireBytes.Add(int64(byteCount))
	}
}

// memberBatches holds one batch for each member.
type memberBatches[T any] struct {
	batches [placement.GroupSize][]T
	members placement.MemberSet
}

// newMemberBatches returns batches with room for count elements of this member.
func newMemberBatches[T any](s session, count int) (b memberBatches[T]) {
	b.batches[s.Self.Member] = make([]T, 0, count)
	return b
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

// serveSingle is serveBatch for a request that must have one element.
func serveSingle[Request any, RequestPointer element[Request], Reply any, ReplyPointer element[Reply]](
	s session, requester placement.MemberIndex, envelope *Envelope, handle func(RequestPointer) (Reply, error),
) (*Envelope, error) {
	return serveBatch[Request, RequestPointer, Reply, ReplyPointer](s, requester, envelope, func(requests []Request) ([]Reply, error) {
		if len(requests) != 1 {
			return nil, fmt.Errorf("repair message of type %d has %d elements, expected 1", envelope.Type, len(requests))
		}
		reply, err := handle(&requests[0])
		return []Reply{reply}, err
	})
}
