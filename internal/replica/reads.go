package replica

import (
	"errors"
	"slices"

	"sharevault/internal/placement"
	"sharevault/internal/register"
	"sharevault/internal/store"
)

// HandleRead returns the record and shares that request asks for.
func (r *Replica) HandleRead(request *register.ReadRequest) *register.ReadReply {
	reply, _ := r.answerRead(request, false)
	return reply
}

// HandleReadWithItem is [Replica.HandleRead] as if the node stored item, which is a verified
// share of the key, or nil.
func (r *Replica) HandleReadWithItem(request *register.ReadRequest, item *register.Item) *register.ReadReply {
	reply := r.HandleRead(request)
	if item != nil && reply.IsReady && slices.Contains(reply.ListWriteIDs(request), item.WriteID) &&
		!slices.ContainsFunc(reply.Shares, func(share register.Share) bool { return share.WriteID == item.WriteID }) {
		share := getShare(item)
		share.Data = slices.Clone(share.Data)
		reply.Shares = append(reply.Shares, share)
	}
	return reply
}

func getShare(item *register.Item) register.Share {
	return register.Share{WriteID: item.WriteID, Stripe: item.Stripe, Slot: item.Slot, Data: item.Data, Digest: &item.Digests[item.Slot]}
}

// HandleCachedRead is [Replica.HandleRead], unless that would wait for the disk.
func (r *Replica) HandleCachedRead(request *register.ReadRequest) (reply *register.ReadReply, isCached bool) {
	return r.answerRead(request, true)
}

func (r *Replica) answerRead(request *register.ReadRequest, isCachedOnly bool) (reply *register.ReadReply, isAnswered bool) {
	if reply, isAnswered = r.readRecord(request, isCachedOnly); !isAnswered || !reply.IsReady {
		return reply, isAnswered
	}
	position := placement.GetPositions(request.Key, r.Self.Group).FindPosition(r.Self.Member)
	if position >= placement.SharesPerStripe && position < placement.SlotsPerStripe {
		return reply, true
	}
	for _, writeID := range reply.ListWriteIDs(request) {
		item, err := r.readItem(request.Key, writeID, store.ReadOptions{IsCachedOnly: isCachedOnly})
		if errors.Is(err, store.ErrNotCached) {
			for _, share := range reply.Shares {
				clear(share.Data)
			}
			return nil, false
		}
		if err == nil && item.Key == request.Key && item.IsShare() {
			reply.Shares = append(reply.Shares, getShare(item))
		}
	}
	return reply, true
}

func (r *Replica) readRecord(request *register.ReadRequest, isCachedOnly bool) (reply *register.ReadReply, isAnswered bool) {
	scratch := acquireScratch()
	defer releaseScratch(scratch)
	keys := r.lockRange(request.Key)
	defer keys.mutex.Unlock()
	record, isDurable := &scratch.record, true
	var err error
	if state := keys.active[request.Key]; state != nil {
		record, isDurable = &state.record, state.unsyncedCount.Load() == 0
	} else {
		err = r.decodeRecord(request.Key, store.ReadOptions{Buffer: scratch.buffer[:], IsCachedOnly: isCachedOnly}, record)
	}
	if err != nil || !r.IsReady() {
		return new(register.ReadReply), !errors.Is(err, store.ErrNotCached)
	}
	var voter register.Voter
	clusterMap := r.Map.Get()
	if record.Accepted != nil && isDurable {
		voter, _ = r.getVoter(clusterMap, request.Key)
	}
	reply = register.NewReadReply(record, request, voter)
	if request.NeedsState && record.Accepted != nil {
		reply.Certificate = r.GetCertificate(record.Accepted)
	}
	reply.Role, _ = r.getRole(clusterMap, request.Key.GetRange())
	return reply, true
}
