package audit

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// scope is the size of a set of nodes that pool all they know.
type scope int

const (
	scopeNode scope = iota
	scopeGroup
	scopeSite
	scopeCount
)

var scopeNames = [scopeCount]string{"node", "group", "site"}

// holderID is site, group, member and incarnation, from the most significant field.
// Holders with equal high bits are in one group or site.
type holderID struct {
	siteAndGroup, memberAndIncarnation uint64
}

func (a *auditor) getHolderID(node *party) holderID {
	return holderID{
		uint64(a.options.Map.GetSite(node.Node.Group))<<32 | uint64(node.Node.Group), uint64(node.Node.Member)<<32 | uint64(node.Incarnation),
	}
}

// getOwner returns the identifier that all holders in one set of level share.
func (h holderID) getOwner(level scope) holderID {
	switch level {
	case scopeSite:
		return holderID{siteAndGroup: h.siteAndGroup >> 32}
	case scopeGroup:
		return holderID{siteAndGroup: h.siteAndGroup}
	default:
		return h
	}
}

// knowledge states that holder knows the payload of received, or else item.
type knowledge struct {
	id     holderID
	holder *party
	item   item
	// received is nil if holder sent or stored item, or if the saved record has it.
	received *transfer
	// flags are those of the saved holding.
	flags holdingFlags
}

// findIncarnation returns the incarnation of node that had started last at instant,
// or else the first. A send without a receipt counts against it.
func (a *auditor) findIncarnation(node party, instant uint64) placement.Incarnation {
	var incarnation placement.Incarnation
	var endedAt uint64
	if retired := a.round.getRetirement(node); instant < retired.EndedAt {
		return retired.findIncarnation(instant)
	} else if retired.EndedAt > 0 {
		incarnation, endedAt = retired.Incarnation, retired.EndedAt
	}
	for _, life := range a.lives[node.getSubject()] {
		if life.StartedAt > instant {
			if instant > endedAt {
				// The log of the incarnation before life may be lost.
				incarnation = max(incarnation, life.Owner.Incarnation-1)
			}
			break
		}
		incarnation, endedAt = life.Owner.Incarnation, life.EndedAt
	}
	return max(incarnation, 1)
}

// listKnowledge fills write.knowledge in the order of holders. A node knows what it
// was sent, the item behind each payload that it sent, and each sum that it stored.
func (e *evaluator) listKnowledge() {
	w := &e.write
	w.knowledge = w.knowledge[:0]
	for index := range w.transfers {
		t := &w.transfers[index]
		received := knowledge{id: e.getHolderID(&t.receiver), holder: &t.receiver, item: t.item, received: t}
		if w.knowledge = append(w.knowledge, received); t.sender.isNode() {
			w.knowledge = append(w.knowledge, knowledge{id: e.getHolderID(&t.sender), holder: &t.sender, item: t.item})
		}
	}
	for index := range w.commits {
		stored := &w.commits[index]
		w.knowledge = append(w.knowledge, knowledge{id: e.getHolderID(&stored.target), holder: &stored.target, item: stored.item})
	}
	for index := range w.holdings {
		held := &w.holdings[index]
		w.knowledge = append(w.knowledge,
			knowledge{id: e.getHolderID(&held.holder), holder: &held.holder, item: held.item, flags: held.flags})
	}
	// Each sort key is the site, group and member of an entry, and then its index. That takes no comparison function.
	w.sortKeys, w.unsorted = w.sortKeys[:0], append(w.unsorted[:0], w.knowledge...)
	for index := range w.unsorted {
		id := &w.unsorted[index].id
		node := id.siteAndGroup>>32<<20 | id.siteAndGroup&math.MaxUint16<<4 | id.memberAndIncarnation>>32
		w.sortKeys = append(w.sortKeys, node<<32|uint64(index))
	}
	slices.Sort(w.sortKeys)
	for index, key := range w.sortKeys {
		w.knowledge[index] = w.unsorted[uint32(key)]
		// An insertion sort orders the incarnations of one node.
		for known := w.knowledge[:index+1]; len(known) > 1; known = known[:len(known)-1] {
			previous, last := &known[len(known)-2], &known[len(known)-1]
			if previous.holder.Node != last.holder.Node || previous.holder.Incarnation <= last.holder.Incarnation {
				break
			}
			*previous, *last = *last, *previous
		}
	}
}

// computeExposures checks the span of every node incarnation, group and site, and
// returns the worst for this write.
func (e *evaluator) computeExposures() (worst Exposures) {
	e.listKnowledge()
	for level := range scopeCount {
		for rest := e.write.knowledge; len(rest) > 0; {
			count, owner := 1, rest[0].id.getOwner(level)
			for count < len(rest) && rest[count].id.getOwner(level) == owner {
				count++
			}
			var span *sharing.Span
			switch {
			case level != scopeNode:
				span = e.computeSpan(level, rest[:count])
			case rest[0].holder.Incarnation == 0:
				// These sends count against a node once the logs show which incarnation was running.
				span = new(sharing.Span)
			default:
				span = e.computeNodeSpan(rest[:count])
			}
			e.checkSpan(level, rest[0].holder, span)
			if own := worst.getExposure(level); own.isBelow(span.Rank, span.HasSecret) {
				own.Rank, own.HasSecret = span.Rank, span.HasSecret
			}
			rest = rest[count:]
		}
	}
	return worst
}

func (e *evaluator) checkSpan(level scope, holder *party, span *sharing.Span) {
	getName := func() string {
		switch level {
		case scopeSite:
			return "site " + e.options.Map.Sites[e.options.Map.GetSite(holder.Node.Group)].Name
		case scopeGroup:
			return fmt.Sprintf("group %d", holder.Node.Group)
		default:
			return holder.String()
		}
	}
	if worst := e.worst.getExposure(level); worst.isBelow(span.Rank, span.HasSecret) {
		*worst = Exposure{Rank: span.Rank, HasSecret: span.HasSecret, Holder: getName(), WriteID: fmt.Sprintf("%x", e.write.id)}
	}
	if span.HasSecret {
		e.addWriteViolation(ClaimSecrecy, "%s can derive the secret of write %x, at rank %d", getName(), e.write.id,
			span.Rank)
	}
	if level == scopeNode && (span.Rank > 1 || span.Rank == 1 && span.Items == [placement.StripeCount]sharing.SlotSet{}) {
		e.addWriteViolation(ClaimOneSlotPerNode,
			"%s can derive %d independent forms of write %x, expected at most its own item",
			getName(), span.Rank, e.write.id)
	}
	if level == scopeSite && !slices.Contains(span.StripeRanks[:], span.Rank) {
		e.addWriteViolation(ClaimOneStripe,
			"%s can derive %d independent forms of write %x, with ranks %v in the stripes",
			getName(), span.Rank, e.write.id, span.StripeRanks)
	}
}

// maxCachedSpanCount bounds each map of a spanCache.
const maxCachedSpanCount = 1 << 14

// spanCache avoids most eliminations: writes differ in their identifiers, but have
// few distinct matrices.
type spanCache struct {
	// byItems is indexed by a set of items, and byMatrix by the encoding of all terms.
	byItems  map[uint32]*sharing.Span
	byMatrix map[string]*sharing.Span
	// The remaining fields are reused memory.
	matrix      []byte
	maskIndexes map[maskName]int
}

// maskName identifies the mask that two helpers derive from one spec. first precedes second.
type maskName struct {
	spec          factKey
	first, second party
}

func newMaskName(spec factKey, sender, partner party) maskName {
	if compareParties(&sender, &partner) > 0 {
		return maskName{spec, partner, sender}
	}
	return maskName{spec, sender, partner}
}

// reduceRegularSums removes from terms, which are sorted by their specs, each sum that is regular and of whose
// masks a set of nodes knows none. Such masks cancel only in the complete sum, whose item is then in items.
func reduceRegularSums(terms []*transfer, isOwn func(party) bool) (rest []*transfer, items uint32) {
	rest = terms[:0]
	for len(terms) > 0 {
		count, isRegular, helpers := 0, true, uint(0)
		for ; count < len(terms) && terms[count].specDigest == terms[0].specDigest; count++ {
			isRegular, helpers = isRegular && terms[count].regularity == termRegular, helpers|1<<terms[count].helperIndex
		}
		// The partners of one regular contribution are all other helpers.
		first := terms[0]
		for index := 0; isRegular && index < int(first.partnerCount); index++ {
			isRegular = !isOwn(first.partners[index].getParty())
		}
		if !isRegular {
			rest = append(rest, terms[:count]...)
		} else if helpers == 1<<first.helperCount-1 {
			items |= 1 << first.sum.getIndex()
		}
		terms = terms[count:]
	}
	return rest, items
}

// computeSpan returns what the holders of known derive together. They are the whole
// of one set of level, and they know each mask that one of the set's nodes shares.
func (e *evaluator) computeSpan(level scope, known []knowledge) *sharing.Span {
	// Most nodes know one item.
	if entry := &known[0]; len(known) == 1 && (entry.received == nil || !entry.received.purpose.IsContribution()) {
		return &getItemSpans()[entry.item.getIndex()]
	}
	cache, owner := &e.spans, known[0].id.getOwner(level)
	isOwn := func(node party) bool { return node.isNode() && e.getHolderID(&node).getOwner(level) == owner }
	var items uint32
	contributions := e.write.terms[:0]
	for _, entry := range known {
		// A contribution from inside the set is a function of an item and masks that the set has.
		if entry.received == nil || !entry.received.purpose.IsContribution() {
			items |= 1 << entry.item.getIndex()
		} else if !isOwn(entry.received.sender) {
			contributions = append(contributions, entry.received)
		}
	}
	if e.write.terms = contributions; len(cache.byItems) >= maxCachedSpanCount || len(cache.byMatrix) >= maxCachedSpanCount || cache.byItems == nil {
		*cache = spanCache{byItems: map[uint32]*sharing.Span{}, byMatrix: map[string]*sharing.Span{}, maskIndexes: map[maskName]int{}}
	}
	slices.SortFunc(contributions, func(a, b *transfer) int {
		return cmp.Or(slices.Compare(a.specDigest[:], b.specDigest[:]), cmp.Compare(a.getIndex(), b.getIndex()))
	})
	if !e.write.hasForeignMasks {
		var sums uint32
		contributions, sums = reduceRegularSums(contributions, isOwn)
		items |= sums
	}
	if len(contributions) == 0 {
		if cache.byItems[items] == nil {
			cache.byItems[items] = new(sharing.ComputeSpan(listItemTerms(items)))
		}
		return cache.byItems[items]
	}
	clear(cache.maskIndexes)
	terms := listItemTerms(items)
	cache.matrix = binary.BigEndian.AppendUint32(cache.matrix[:0], items)
	for _, t := range contributions {
		term := sharing.Term{Stripe: int(t.stripe), Slot: t.slot, Coefficient: t.coefficient}
		cache.matrix = binary.BigEndian.AppendUint16(append(cache.matrix, byte(t.getIndex())), t.coefficient)
		maskSpec := e.write.findMaskSpec(t)
		for _, partner := range t.listPartners() {
			if !isOwn(partner.getParty()) {
				name := newMaskName(maskSpec, t.sender, partner.getParty())
				if _, isNumbered := cache.maskIndexes[name]; !isNumbered {
					cache.maskIndexes[name] = len(cache.maskIndexes)
				}
				term.MaskIndexes = append(term.MaskIndexes, cache.maskIndexes[name])
				cache.matrix = binary.AppendUvarint(cache.matrix, uint64(cache.maskIndexes[name])+1)
			}
		}
		terms, cache.matrix = append(terms, term), append(cache.matrix, 0)
	}
	span := cache.byMatrix[string(cache.matrix)]
	if span == nil {
		span = new(sharing.ComputeSpan(terms))
		cache.byMatrix[string(cache.matrix)] = span
	}
	return span
}

// getItemSpans returns the span of each single item.
var getItemSpans = sync.OnceValue(func() *[itemCount]sharing.Span {
	var spans [itemCount]sharing.Span
	for index := range spans {
		spans[index] = sharing.ComputeSpan(listItemTerms(1 << index))
	}
	return &spans
})

func listItemTerms(items uint32) (terms []sharing.Term) {
	for index := range itemCount {
		if items&(1<<index) != 0 {
			terms = append(terms, sharing.Term{Stripe: index / placement.SlotsPerStripe, Slot: sharing.Slot(index % placement.SlotsPerStripe), Coefficient: 1})
		}
	}
	return terms
}
