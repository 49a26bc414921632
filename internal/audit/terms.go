package audit

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// A mask is a pseudorandom function of the key of two helpers and of a spec, which names one write. All its
// uses therefore meet in the evaluation of that write, and the saved state has no record of any mask.

// nodeIncarnation is the short form of a party that is a node.
type nodeIncarnation struct {
	node        placement.NodeID
	incarnation placement.Incarnation
}

func (n nodeIncarnation) getParty() party { return getNodeParty(n.node, n.incarnation) }

func (p party) getIncarnation() nodeIncarnation { return nodeIncarnation{p.Node, p.Incarnation} }

func (n *nodeIncarnation) Code(c *codec.Codec) {
	codec.Uint(c, &n.node.Group)
	codec.Index(c, &n.node.Member, placement.GroupSize)
	codec.Uint(c, &n.incarnation)
}

// termForm is what both ends of a contribution must agree on.
type termForm struct {
	specDigest  factKey
	coefficient uint16
	// maskSpec names the spec from which the masks were derived.
	maskSpec sharing.SpecDigest
	maskSum  sharing.MaskSum
	// Each of the first partnerCount partners shares one mask with the sender.
	partnerCount uint8
	partners     [placement.ShareThreshold]nodeIncarnation
}

func (f *termForm) listPartners() []nodeIncarnation { return f.partners[:f.partnerCount] }

// hasOwnMasks reports whether the masks were derived from the spec of the contribution.
func (f *termForm) hasOwnMasks() bool { return f.maskSpec == sharing.SpecDigest(f.specDigest[:]) }

// regularity states whether a contribution is the one that a valid spec prescribes: in its ends, item,
// coefficient and masks. The regular contributions of a spec give their target at most the item of that spec,
// and its site at most that stripe. The numbers are part of the state format.
type regularity uint8

const (
	// termUnchecked is from a state before format 6, which has no specs.
	termUnchecked regularity = iota
	termIrregular
	termRegular
)

// termRole locates a contribution in its spec. Only regularity is valid unless that is termRegular.
type termRole struct {
	regularity               regularity
	sum                      item
	helperIndex, helperCount uint8
}

// termFact is the encoding of a transfer that is a contribution.
type termFact transfer

func (t *termFact) Code(c *codec.Codec) {
	t.item.Code(c)
	(*transfer)(t).codeExchange(c)
	c.Array(t.specDigest[:])
	codec.Uint(c, &t.coefficient)
	c.Array(t.maskSpec[:])
	c.Array(t.maskSum[:])
	codec.Index(c, &t.partnerCount, placement.ShareThreshold+1)
	for index := range min(t.partnerCount, placement.ShareThreshold) {
		t.partners[index].Code(c)
	}
	if codec.Index(c, &t.regularity, termRegular+1); t.regularity == termRegular {
		t.sum.Code(c)
		codec.Index(c, &t.helperCount, placement.ShareThreshold+1)
		codec.Index(c, &t.helperIndex, t.helperCount)
	}
}

// termDigestSize is the length of the digest of a contribution in the latest log format.
const termDigestSize = 8

// decodeListedMasks reads the end of a contribution in a state before format 6.
func (t *transfer) decodeListedMasks(c *codec.Codec) {
	var form sharing.Form
	c.Array(t.specDigest[:])
	codec.Uint(c, &t.coefficient)
	codec.Index(c, &t.partnerCount, placement.ShareThreshold)
	for index := range min(int(t.partnerCount), placement.ShareThreshold) {
		var id sharing.MaskID
		var partner party
		c.Array(id[:])
		partner.Code(c)
		form.AddMask(index, id)
		t.partners[index] = partner.getIncarnation()
	}
	t.maskSpec, t.maskSum = sharing.SpecDigest(t.specDigest[:]), form.MaskSum
	clear(t.digest[termDigestSize:])
}

// getFact returns the encoding of t.
func (t *transfer) getFact() (factKind, codec.Message) {
	if t.purpose.IsContribution() {
		return kindTerm, (*termFact)(t)
	}
	return kindTransfer, t
}

// checkMasks requires that each mask of e.write is in one payload of each of its two helpers, and that the
// masks of a sum cancel in no part of it.
func (e *evaluator) checkMasks() {
	w := &e.write
	terms := w.terms[:0]
	w.hasForeignMasks = false
	for index := range w.transfers {
		if t := &w.transfers[index]; t.partnerCount > 0 {
			terms, w.hasForeignMasks = append(terms, t), w.hasForeignMasks || !t.hasOwnMasks()
			e.checkSettledMasks(t)
		}
	}
	slices.SortFunc(terms, func(a, b *transfer) int {
		return cmp.Or(bytes.Compare(a.specDigest[:], b.specDigest[:]), compareParties(&a.sender, &b.sender))
	})
	w.terms = terms
	var basis maskBasis
	for index, t := range terms {
		switch previous := terms[max(index-1, 0)]; {
		case index == 0 || previous.specDigest != t.specDigest:
			basis = basis[:0]
		case previous.sender != t.sender:
		case previous.item != t.item || previous.coefficient != t.coefficient || previous.digest != t.digest:
			e.addWriteViolation(ClaimUniqueMasks,
				"%v sent two payloads of write %x under the same masks", t.sender, w.id)
			continue
		default:
			continue
		}
		if t.regularity == termRegular && len(basis) < int(t.helperCount)-1 && !basis.addSum(t.maskSum) {
			e.addWriteViolation(ClaimUniqueMasks,
				"the masks of %v in write %x cancel in an incomplete sum, so two pairs have one mask", t.sender, w.id)
		}
	}
}

// maskBasis holds linearly independent mask sums, each reduced by the earlier ones.
type maskBasis []uint64

// addSum reports whether sum is independent of b, and adds it then.
func (b *maskBasis) addSum(sum sharing.MaskSum) bool {
	vector := binary.BigEndian.Uint64(sum[:])
	for _, row := range *b {
		vector = min(vector, vector^row)
	}
	if vector != 0 {
		*b = append(*b, vector)
	}
	return vector != 0
}

// checkSettledMasks compares t with the contributions that the saved record has replaced. Those were
// regular, so a regular one has the same form as any of them that has its masks.
func (e *evaluator) checkSettledMasks(t *transfer) {
	w := &e.write
	for index := range w.holdings {
		held := &w.holdings[index]
		if !held.flags.containsAll(hasSum) {
			continue
		}
		isSameSpec := held.specDigest == digestPrefix(t.maskSpec)
		switch {
		case t.regularity == termRegular:
			if isSameSpec && held.holder == t.receiver && held.flags.containsAll(hasTermDigests) &&
				held.specDigestEnd == digestPrefix(t.specDigest[len(held.specDigest):]) &&
				!held.termDigests.containsTerm(t) {
				e.addWriteViolation(ClaimUniqueMasks,
					"%v sent a payload of write %x under the masks of an earlier one", t.sender, w.id)
			}
		case t.regularity == termUnchecked:
		case isSameSpec:
			e.addWriteViolation(ClaimUniqueMasks,
				"%v sent a contribution of write %x in another form, under the masks of a complete sum", t.sender, w.id)
		default:
			e.addOverlap(spanClaims, t.unixMicroseconds,
				"%v sent an irregular contribution of write %x, and the state no longer has the earlier ones",
				t.sender, w.id)
		}
	}
}

// termDigests holds the leading bits of the digest of each contribution of a sum, 8 to 21 of each.
type termDigests uint64

func getTermDigest(t *transfer) (digest, field termDigests) {
	bitCount := 64 / t.helperCount
	shift := bitCount * t.helperIndex
	return termDigests(binary.BigEndian.Uint64(t.digest[:]) >> (64 - bitCount) << shift), (1<<bitCount - 1) << shift
}

func (d termDigests) containsTerm(t *transfer) bool {
	digest, field := getTermDigest(t)
	return d&field == digest
}

// findMaskSpec returns the digest of the spec from which the masks of t were derived.
func (w *write) findMaskSpec(t *transfer) factKey {
	if !t.hasOwnMasks() {
		for index := range w.transfers {
			if other := &w.transfers[index]; other.maskSpec == t.maskSpec && other.hasOwnMasks() {
				return other.specDigest
			}
		}
	}
	return t.specDigest
}

// dropRedundantTerms clears the evidence of each matched, regular contribution to an item that its target
// has from another sum, and removes the commits of such sums. They add nothing to any span.
func (e *evaluator) dropRedundantTerms() {
	w := &e.write
	for index := range w.transfers {
		t := &w.transfers[index]
		if t.regularity != termRegular || !t.evidence.containsAll(evidenceSent) {
			continue
		}
		held := w.findSum(t.sum, &t.receiver)
		if held == nil {
			continue
		}
		if !t.evidence.containsAll(evidenceRepeated) {
			held.flags |= hasDroppedTerms
		}
		// A witness repeats a send of a settled sum.
		if !t.evidence.containsAll(evidenceReceived) {
			e.counts.addTransfer(t, -1)
		}
		w.getHolding(t.item, &t.sender)
		t.evidence = 0
	}
	w.commits = slices.DeleteFunc(w.commits, func(stored commit) bool {
		return w.hasDroppedTerms(stored.item, &stored.target)
	})
}

// findSum returns the holding of target if a settled sum gave it named, or else nil.
func (w *write) findSum(named item, target *party) *holding {
	for index := range w.holdings {
		if held := &w.holdings[index]; held.flags.containsAll(hasSum) && held.item == named && held.holder == *target {
			return held
		}
	}
	return nil
}

// hasDroppedTerms reports whether the state may have dropped one end of a further sum of named for target.
func (w *write) hasDroppedTerms(named item, target *party) bool {
	held := w.findSum(named, target)
	return held != nil && held.flags.containsAll(hasDroppedTerms)
}
