package replica

import (
	"errors"
	"sync"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// HandleRead returns the record and shares that request asks for.
func (r *Replica) HandleRead(request *register.ReadRequest) *register.ReadReply {
	memory := new(readMemory)
	r.answerRead(request, memory, false)
	return &memory.reply
}

// ServeCachedRead passes the result of [Replica.HandleRead] to send, unless that would wait for the
// disk. send must not retain the reply, unless request is degraded.
func (r *Replica) ServeCachedRead(request *register.ReadRequest, send func(*register.ReadReply)) (isCached bool) {
	var memory *readMemory
	if request.Degraded != nil {
		memory = new(readMemory)
	} else {
		memory, _ = readMemoryPool.Get().(*readMemory)
		defer releaseReadMemory(memory)
	}
	if isCached = r.answerRead(request, memory, true); isCached {
		send(&memory.reply)
	}
	return isCached
}

// readMemory holds a reply and all that it usually points to.
type readMemory struct {
	readState
	// buffer may be nil.
	buffer []byte
}

// readState is the part of a [readMemory] that must be zero before a read.
type readState struct {
	reply      register.ReadReply
	record     register.Record
	retraction register.Retraction
	settled    settledRead
	item       register.Item
	shares     [1]register.Share
	// guard is the result of [Replica.getHistoryGuard].
	guard *register.State
	// isWithheld is the result of [isDeletedForSender].
	isWithheld bool
	// isCacheable is true while reply may enter the read cache, if its range still has changeCount.
	isCacheable bool
	changeCount uint64
}

var readMemoryPool = sync.Pool{New: func() any { return &readMemory{buffer: make([]byte, ItemBufferSize)} }}

func releaseReadMemory(memory *readMemory) {
	memory.reply.ClearItems()
	memory.readState = readState{}
	readMemoryPool.Put(memory)
}

// answerRead fills memory.reply. It returns false if isCachedOnly has prevented that.
func (r *Replica) answerRead(request *register.ReadRequest, memory *readMemory, isCachedOnly bool) (isAnswered bool) {
	isComplete, err := r.readRecord(request, memory, isCachedOnly)
	if err == nil && !isComplete && !memory.isWithheld {
		err = r.readItems(request, memory, isCachedOnly)
	}
	if reply, settled := &memory.reply, &memory.settled; err == nil && memory.isCacheable && !reply.LacksItem {
		settled.record = &memory.record
		settled.record.Committed.Ballot, settled.record.Committed.State.Value = reply.CommittedBallot, reply.Committed
		if settled.hasShare = len(reply.Shares) > 0; settled.hasShare {
			settled.share, settled.digest = reply.Shares[0], *reply.Shares[0].Digest
		}
		r.cacheRead(request.Key, memory.changeCount, settled)
	}
	return !errors.Is(err, store.ErrNotCached)
}

// readItems adds the node's items to memory.reply. It fails only with [store.ErrNotCached].
func (r *Replica) readItems(request *register.ReadRequest, memory *readMemory, isCachedOnly bool) error {
	position := placement.GetPositions(request.Key, r.Self.Group).FindPosition(r.Self.Member)
	isHome := position < placement.SlotsPerStripe
	isHelper := isHome && request.Degraded != nil && request.Degraded.Helpers.Contains(sharing.Slot(position))
	if isHome && position >= placement.SharesPerStripe && !isHelper {
		return nil
	}
	reply := &memory.reply
	item, options := &memory.item, store.ReadOptions{Buffer: memory.buffer, IsCachedOnly: isCachedOnly}
	var writeIDs [2]sharing.WriteID
	for index, writeID := range reply.AppendWriteIDs(writeIDs[:0], request) {
		if index > 0 {
			item, options.Buffer = new(register.Item), nil
		}
		err := r.readItem(request.Key, writeID, options, item)
		if errors.Is(err, store.ErrNotCached) {
			reply.ClearItems()
			return err
		}
		if err != nil || item.Key != request.Key {
			reply.LacksItem = reply.LacksItem || isHome && r.holdsStripe(request, reply, writeID)
			memory.isCacheable = memory.isCacheable && errors.Is(err, store.ErrNotFound)
			clear(item.Data)
			continue
		}
		if memory.guard != nil && r.isReplaced(memory.guard, &item.ItemHeader) {
			clear(item.Data)
			continue
		}
		if item.IsShare() {
			memory.addShare(register.Share{
				WriteID: item.WriteID, Stripe: item.Stripe, Slot: item.Slot,
				Data: item.Data, Digest: &item.Digests[item.Slot],
			})
		}
		if isHelper {
			reply.HelperItems = append(reply.HelperItems, item)
		} else if !item.IsShare() {
			clear(item.Data)
		}
	}
	return nil
}

func (s *readState) addShare(share register.Share) {
	if s.reply.Shares == nil {
		s.reply.Shares = s.shares[:0]
	}
	s.reply.Shares = append(s.reply.Shares, share)
}

// holdsStripe reports whether this group holds a stripe of writeID by the values in reply.
func (r *Replica) holdsStripe(request *register.ReadRequest, reply *register.ReadReply, writeID sharing.WriteID) bool {
	for _, value := range reply.SelectValues(request) {
		if value != nil && value.WriteID == writeID {
			_, isHeld := r.findStripe(value)
			return isHeld
		}
	}
	return false
}

// readRecord sets memory.reply from the record. isComplete is true if the read cache has supplied the
// share too. After an error, the reply is that of a node that is not ready.
func (r *Replica) readRecord(
	request *register.ReadRequest, memory *readMemory, isCachedOnly bool,
) (isComplete bool, err error) {
	isPlain := request.Degraded == nil && request.WriteID == sharing.WriteID{} &&
		request.ReadSelection == register.ReadSelection{}
	keys := r.lockRange(request.Key)
	defer keys.mutex.Unlock()
	if !r.IsReady() {
		return false, errNotReady
	}
	record, retraction, isDurable := &memory.record, &memory.retraction, true
	if isComplete = isPlain && r.loadSettledRead(request.Key, memory); !isComplete {
		if state := keys.active[request.Key]; state != nil {
			record, retraction, isDurable = &state.record, &state.retraction, state.unsyncedCount.Load() == 0
		} else {
			options := store.ReadOptions{Buffer: memory.buffer, IsCachedOnly: isCachedOnly}
			if err := r.decodeRecord(request.Key, options, record); err != nil {
				return false, err
			}
		}
		memory.isCacheable = isPlain && record.IsSettled() && record.Committed.Ballot != register.Ballot{}
		memory.changeCount = keys.changeCount
		memory.guard = r.getHistoryGuard(request, keys.active[request.Key], record)
		if memory.isWithheld = isDeletedForSender(request, record); memory.isWithheld {
			r.withheld.addKey(request.Key)
		}
	}
	var voter register.Voter
	reply, clusterMap := &memory.reply, r.Map.Get()
	if record.Accepted != nil && isDurable {
		voter, _ = r.getVoter(clusterMap, request.Key)
	}
	reply.SetRecord(record, retraction, request, voter)
	if request.NeedsState && record.Accepted != nil {
		reply.Certificate, reply.Origin = r.GetCertificate(record.Accepted), r.getOrigin(record)
	}
	reply.Role = r.getReadRole(clusterMap, request.Key, record)
	if settled := &memory.settled; settled.hasShare {
		settled.share.Digest = &settled.digest
		memory.addShare(settled.share)
	}
	return isComplete, nil
}

// loadSettledRead fills memory.settled and memory.record if the read cache has key.
func (r *Replica) loadSettledRead(key placement.KeyID, memory *readMemory) (isFound bool) {
	content := r.reads.copyContent(memory.buffer, key)
	if content == nil {
		return false
	}
	memory.settled.record = &memory.record
	if codec.Decode(content, &memory.settled) != nil {
		clear(content)
		memory.readState = readState{}
		return false
	}
	return true
}
