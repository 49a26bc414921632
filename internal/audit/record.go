package audit

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// digestPrefix detects a defect, but not a collision that a node has searched for.
type digestPrefix [4]byte

// holdingFlags describe how a node obtained an item. They are part of the state format.
type holdingFlags uint16

const (
	// receivedItem and receivedDelta give the kinds of material that were sent to the node.
	receivedItem holdingFlags = 1 << iota
	receivedDelta
	// sentByClient and sentByNode mean that such a send is matched, so its receipt may recur.
	sentByClient
	sentByNode
	// These state which optional fields of a holding are valid.
	hasItemDigest
	hasDeltaDigest
	hasSum
	// lacksReceipt is counted in [HistoryCounts.UnreceivedCount].
	lacksReceipt
	// hasTermDigests is set with hasSum, since format 6.
	hasTermDigests
	// hasDroppedTerms is described at [evaluator.dropRedundantTerms].
	hasDroppedTerms
	// hasDroppedPredecessor is described at [evaluator.dropFormerHolders].
	hasDroppedPredecessor
)

func (f holdingFlags) containsAll(other holdingFlags) bool { return f&other == other }

func getMaterialFlag(purpose msglog.Purpose) holdingFlags {
	switch purpose {
	case purposeNextRefresh:
		return 0
	case msglog.PurposeRefresh:
		return receivedDelta
	default:
		return receivedItem
	}
}

func getSenderFlag(sender *party) holdingFlags {
	if sender.isNode() {
		return sentByNode
	}
	return sentByClient
}

// holding states that a node knows an item. It replaces the matched facts that say so.
type holding struct {
	item
	holder                  party
	flags                   holdingFlags
	itemDigest, deltaDigest digestPrefix
	// These are of the last sum that gave holder the item.
	specDigest digestPrefix
	// specDigestEnd continues specDigest, so that a violation does not rest on a match of 4 bytes.
	specDigestEnd digestPrefix
	termDigests   termDigests
}

// Code takes 8 bytes for the usual holding, of which the state has 28 for each write.
func (h *holding) Code(c *codec.Codec) {
	index := uint8(h.getIndex())
	member := uint64(h.holder.Incarnation)*placement.GroupSize + uint64(h.holder.Node.Member)
	codec.Index(c, &index, itemCount)
	codec.Uint(c, &h.holder.Node.Group)
	codec.Uint(c, &member)
	codec.Uint(c, &h.flags)
	h.item, h.holder.Role = getItem(index), identity.RoleNode
	h.holder.Incarnation = placement.Incarnation(member / placement.GroupSize)
	h.holder.Node.Member = placement.MemberIndex(member % placement.GroupSize)
	if h.flags.containsAll(hasItemDigest) {
		c.Array(h.itemDigest[:])
	}
	if h.flags.containsAll(hasDeltaDigest) {
		c.Array(h.deltaDigest[:])
	}
	if h.flags.containsAll(hasSum) {
		c.Array(h.specDigest[:])
	}
	if h.flags.containsAll(hasTermDigests) {
		c.Array(h.specDigestEnd[:])
		codec.Uint(c, &h.termDigests)
	}
}

// storingMembers holds the members of one group that have received an item and not erased it.
type storingMembers struct {
	group   placement.GroupID
	members placement.MemberSet
}

func (s *storingMembers) Code(c *codec.Codec) {
	codec.Uint(c, &s.group)
	codec.Uint(c, &s.members)
}

// writeRecord is the saved state of one write: all that later facts can interact with.
type writeRecord struct {
	key placement.KeyID
	// client sent the first item at sentAt, and lastFactAt is the time of the latest fact.
	// Both are in Unix microseconds. The first two fields serve only to explain a path.
	client             party
	sentAt, lastFactAt uint64
	// A write with a violated claim keeps all its facts, as evidence.
	violatedClaims claimSet
	awaited        []awaitedLog
	storing        []storingMembers
	holdings       []holding
	// facts holds the encoding of those that no holding replaces.
	facts []byte
}

func (r *writeRecord) Code(c *codec.Codec) {
	(*recordHeader)(r).Code(c)
	codeReusedList(c, &r.holdings, (*holding).Code)
	c.Bytes(&r.facts)
}

// recordHeader is the start of a record, which usually shows that its write is live.
type recordHeader writeRecord

func (r *recordHeader) Code(c *codec.Codec) {
	r.key.Code(c)
	r.client.Code(c)
	codec.Uint(c, &r.sentAt)
	codec.Uint(c, &r.lastFactAt)
	codec.Uint(c, &r.violatedClaims)
	codeReusedList(c, &r.awaited, (*awaitedLog).Code)
	codeReusedList(c, &r.storing, (*storingMembers).Code)
}

// maxListLength bounds what the decoding of a damaged record allocates.
const maxListLength = 1 << 20

// codeReusedList is [codec.List], but decodes into the memory of list, which must be empty then.
func codeReusedList[T any](c *codec.Codec, list *[]T, codeElement func(*T, *codec.Codec)) {
	length := uint64(len(*list))
	if codec.Index(c, &length, maxListLength); len(*list) == 0 && length < maxListLength {
		*list = append(*list, make([]T, length)...)
	}
	for index := range *list {
		codeElement(&(*list)[index], c)
	}
}

func (r *writeRecord) resetRecord() {
	*r = writeRecord{awaited: r.awaited[:0], storing: r.storing[:0], holdings: r.holdings[:0]}
}

// loadWrite adds the saved record, if there is one, to the empty e.write.
func (e *evaluator) loadWrite() (isSaved bool, err error) {
	if e.output == nil {
		return false, nil
	}
	w := &e.write
	value, err := e.output.getValue(prefixWrite, w.id[:])
	if value == nil {
		return false, err
	}
	if err := codec.Decode(value, &w.writeRecord); err != nil {
		return false, fmt.Errorf("decode the saved record of write %x: %w", w.id, err)
	}
	for encoded := range splitFacts(w.facts) {
		if err := w.decodeFact(encoded); err != nil {
			return false, err
		}
	}
	// The evaluation counts and indexes these facts again.
	for index := range w.transfers {
		e.counts.addTransfer(&w.transfers[index], -1)
	}
	e.counts.RepairCount -= int64(len(w.commits))
	for _, awaited := range w.awaited {
		e.output.deleteKey(awaited.getKey(w.id))
	}
	w.awaited, w.reportedClaims = w.awaited[:0], w.violatedClaims
	return true, nil
}

func (e *evaluator) saveWrite() error {
	w, output := &e.write, e.output
	output.facts = output.facts[:0]
	for index := range w.transfers {
		kind, body := w.transfers[index].getFact()
		output.facts = appendFact(output.facts, factKey(w.id), kind, body)
	}
	for index := range w.commits {
		output.facts = appendFact(output.facts, factKey(w.id), kindCommit, &w.commits[index])
	}
	if w.dropHorizon != 0 {
		output.facts = appendFact(output.facts, factKey(w.id), kindDropHorizon, &w.dropHorizon)
	}
	if w.hasInferredSend {
		output.facts = appendFact(output.facts, factKey(w.id), kindInferredSend, emptyBody{})
	}
	for _, awaited := range w.awaited {
		output.setValue(awaited.getKey(w.id), nil)
	}
	w.facts = output.facts
	return output.setRecord(prefixWrite, w.id[:], &w.writeRecord)
}

// storageEvent is an erasure, or else the acquisition of an item.
type storageEvent struct {
	erasure
	isErasure bool
}

// trackStorage applies the new facts to w.storing. Each event is from the log of its
// holder, so those of later rounds are later.
func (w *write) trackStorage(transfers []transfer, commits []commit) {
	for index := range transfers {
		t := &transfers[index]
		w.lastFactAt = max(w.lastFactAt, t.unixMicroseconds)
		if t.evidence.containsAll(evidenceReceived) && t.purpose != purposeNextRefresh &&
			t.purpose != msglog.PurposeRepair {
			w.storageEvents = append(w.storageEvents, storageEvent{erasure: erasure{t.receiver, t.unixMicroseconds}})
		}
	}
	for _, stored := range commits {
		w.storageEvents = append(w.storageEvents,
			storageEvent{erasure: erasure{stored.target, stored.unixMicroseconds}})
	}
	isErasure := func(event storageEvent) bool { return event.isErasure }
	if slices.ContainsFunc(w.storageEvents, isErasure) {
		// The records of one block have equal times. Its erasures then count as the later events.
		getOrder := func(event *storageEvent) uint64 {
			if event.isErasure {
				return 2*event.unixMicroseconds + 1
			}
			return 2 * event.unixMicroseconds
		}
		slices.SortFunc(w.storageEvents, func(a, b storageEvent) int { return cmp.Compare(getOrder(&a), getOrder(&b)) })
	}
	for index := range w.storageEvents {
		event := &w.storageEvents[index]
		node := event.holder.Node
		w.lastFactAt = max(w.lastFactAt, event.unixMicroseconds)
		position := slices.IndexFunc(w.storing, func(s storingMembers) bool { return s.group == node.Group })
		if position < 0 {
			position, w.storing = len(w.storing), append(w.storing, storingMembers{group: node.Group})
		}
		if members := &w.storing[position].members; event.isErasure {
			*members = members.Remove(node.Member)
		} else {
			*members = members.Add(node.Member)
		}
	}
}

// applyHoldings adds to t what the holdings say about the same payload.
func (w *write) applyHoldings(t *transfer) {
	if t.purpose.IsContribution() {
		// [evaluator.checkSettledMasks] shows whether a retransmitted term is equal.
		if w.hasSettledSum(t.specDigest, &t.receiver) ||
			t.regularity == termRegular && w.hasDroppedTerms(t.sum, &t.receiver) {
			t.evidence |= evidenceSent | evidenceRepeated
		}
		return
	}
	for index := range w.holdings {
		held := &w.holdings[index]
		if held.item != t.item || held.holder.Node != t.receiver.Node {
			continue
		}
		isSent := held.flags.containsAll(getSenderFlag(&t.sender))
		if isSent {
			t.evidence |= evidenceSent
		}
		isAssumed := held.flags&getMaterialFlag(t.purpose) != 0 && held.flags&(sentByClient|sentByNode|hasSum) == 0
		if (isSent || isAssumed) && held.holder == t.receiver {
			t.evidence |= evidenceRepeated
		}
	}
}

func (w *write) hasSettledSum(specDigest factKey, target *party) bool {
	for index := range w.holdings {
		held := &w.holdings[index]
		if held.flags.containsAll(hasSum) && held.specDigest == digestPrefix(specDigest[:]) && held.holder == *target {
			return true
		}
	}
	return false
}

// getHolding adds the holding if the write lacks it.
func (w *write) getHolding(named item, holder *party) *holding {
	for index := range w.holdings {
		if held := &w.holdings[index]; held.item == named && held.holder == *holder {
			return held
		}
	}
	w.holdings = append(w.holdings, holding{item: named, holder: *holder})
	return &w.holdings[len(w.holdings)-1]
}
