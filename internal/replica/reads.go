package replica

import (
	"errors"

	"sharevault/internal/placement"
	"sharevault/internal/register"
	"sharevault/internal/sharing"
	"sharevault/internal/store"
)

// readResult is the memory of one reply, which has items of up to 2 writes.
type readResult struct {
	reply  register.ReadReply
	items  [2]register.Item
	shares [2]register.Share
}

// HandleRead returns the record and shares that request asks for.
func (r *Replica) HandleRead(request *register.ReadRequest) *register.ReadReply {
	result, scratch := new(readResult), acquireScratch()
	defer releaseScratch(scratch)
	if r.readRecord(request, false, scratch, &result.reply) {
		r.readShares(request, store.ReadOptions{}, result)
	}
	return &result.reply
}

// UseCachedRead passes the result of [Replica.HandleRead] to use, unless that would wait for the
// disk. The reply is valid during the call, and its items are zeroed afterwards.
func (r *Replica) UseCachedRead(request *register.ReadRequest, use func(*register.ReadReply)) (isCached bool) {
	scratch := acquireScratch()
	defer releaseScratch(scratch)
	result := &scratch.result
	isCached = r.readRecord(request, true, scratch, &result.reply) &&
		r.readShares(request, store.ReadOptions{Buffer: scratch.buffer[:], IsCachedOnly: true}, result)
	if isCached {
		use(&result.reply)
	}
	result.reply.ClearItems()
	result.reply = register.ReadReply{}
	return isCached
}

func getShare(item *register.Item) register.Share {
	return register.Share{
		WriteID: item.WriteID, Stripe: item.Stripe, Slot: item.Slot, Data: item.Data, Digest: &item.Digests[item.Slot],
	}
}

// readShares adds the items to a reply that has the record. Only the first uses options.Buffer.
func (r *Replica) readShares(
	request *register.ReadRequest, options store.ReadOptions, result *readResult,
) (isCached bool) {
	reply := &result.reply
	position := placement.GetPositions(request.Key, r.Self.Group).FindPosition(r.Self.Member)
	isHome := position < placement.SlotsPerStripe
	isHelper := isHome && request.Degraded != nil && request.Degraded.Helpers.Contains(sharing.Slot(position))
	if !reply.IsReady || isHome && position >= placement.SharesPerStripe && !isHelper {
		return true
	}
	for index, writeID := range reply.ListWriteIDs(request) {
		item := &result.items[index]
		err := r.readItem(request.Key, writeID, options, item)
		options.Buffer = nil
		switch {
		case errors.Is(err, store.ErrNotCached):
			return false
		case err != nil || item.Key != request.Key:
			reply.LacksItem = reply.LacksItem || isHome && r.holdsStripe(reply, writeID)
			clear(item.Data)
			continue
		case item.IsShare():
			reply.Shares = append(result.shares[:len(reply.Shares)], getShare(item))
		case !isHelper:
			clear(item.Data)
		}
		if isHelper {
			reply.HelperItems = append(reply.HelperItems, item)
		}
	}
	return true
}

// holdsStripe reports whether this group holds a stripe of writeID by the values in reply.
func (r *Replica) holdsStripe(reply *register.ReadReply, writeID sharing.WriteID) bool {
	value := &reply.Committed
	if value.WriteID != writeID && reply.Accepted != nil {
		value = &reply.Accepted.State.Value
	}
	stripe, isHeld := r.findStripe(value)
	return isHeld && stripe.WriteID == writeID
}

// readRecord fills the zero value reply, which stays so if the replica is not ready.
func (r *Replica) readRecord(
	request *register.ReadRequest, isCachedOnly bool, scratch *scratchSpace, reply *register.ReadReply,
) (isCached bool) {
	keys := r.lockRange(request.Key)
	defer keys.mutex.Unlock()
	record, isDurable, err := r.peekRecord(keys, request.Key, scratch, isCachedOnly)
	if err != nil || !r.IsReady() {
		return !errors.Is(err, store.ErrNotCached)
	}
	var voter register.Voter
	clusterMap := r.Map.Get()
	if record.Accepted != nil && isDurable {
		voter, _ = r.getVoter(clusterMap, request.Key)
	}
	reply.SetRecord(record, request, voter)
	if request.NeedsState && record.Accepted != nil {
		reply.Certificate = r.GetCertificate(record.Accepted)
	}
	reply.Role, _ = r.getRole(clusterMap, request.Key.GetRange())
	return true
}
