package sharing

import (
	"crypto/subtle"
	"errors"
	"math/bits"
	"slices"
)

var (
	// ErrTooFewShares reports fewer than 8 distinct share positions.
	ErrTooFewShares = errors.New("fewer than 8 distinct shares")
	// ErrIntegrity reports that no 8 shares yield an authentic secret.
	ErrIntegrity = errors.New("shares fail the integrity check")
	// ErrUnsupportedFormat reports an authentic secret with an unknown layout.
	ErrUnsupportedFormat = errors.New("unsupported payload format")
)

// maxSubsetCount bounds the search among the shares of one length. The search
// visits all subsets of the first n shares before it uses share n+1, so C(17, 8)
// subsets tolerate 9 wrong shares in any order.
const maxSubsetCount = 24310

// Share is the item at a share slot.
type Share struct {
	Stripe int
	Slot   Slot
	Data   []byte
}

func (s Share) getPosition() position { return position{s.Stripe, s.Slot} }

// CombineShares returns the secret that was split for path and writeID. It does
// not modify or retain shares.
//
// It succeeds if shares contains 8 correct ones and at most 9 distinct wrong ones
// of the same length. Entries with another length, or whose position is not that
// of a share, do not count toward that limit. Any 8 shares can be forged together,
// so the caller must accept at most one share from each node.
func CombineShares(path string, writeID WriteID, shares []Share) ([]byte, error) {
	if countPositions(shares) < threshold {
		return nil, ErrTooFewShares
	}
	for index, share := range shares {
		size := len(share.Data)
		isSearched := slices.ContainsFunc(shares[:index], func(other Share) bool { return len(other.Data) == size })
		if !IsValidItemSize(size) || isSearched {
			continue
		}
		candidates := appendCandidates(make([]Share, 0, shareCount), shares, size)
		if frame := searchFrame(path, writeID, candidates); frame != nil {
			return extractSecret(frame, size)
		}
	}
	return nil, ErrIntegrity
}

// countPositions returns the number of distinct share positions in shares.
func countPositions(shares []Share) int {
	var shareIndexes uint16
	for _, share := range shares {
		if p := share.getPosition(); p.isShare() {
			shareIndexes |= 1 << p.getShareIndex()
		}
	}
	return bits.OnesCount16(shareIndexes)
}

// appendCandidates appends the distinct shares of size bytes to candidates.
func appendCandidates(candidates, shares []Share, size int) []Share {
	for _, share := range shares {
		isEqual := func(other Share) bool {
			return other.getPosition() == share.getPosition() && subtle.ConstantTimeCompare(other.Data, share.Data) == 1
		}
		if len(share.Data) == size && share.getPosition().isShare() && !slices.ContainsFunc(candidates, isEqual) {
			candidates = append(candidates, share)
		}
	}
	return candidates
}

// searchFrame returns the first authentic framed secret that 8 candidates yield, or nil.
func searchFrame(path string, writeID WriteID, candidates []Share) []byte {
	if countPositions(candidates) < threshold {
		return nil
	}
	indexes := [threshold]int{0, 1, 2, 3, 4, 5, 6, 7}
	for range maxSubsetCount {
		var subset [threshold]Share
		for rank, index := range indexes {
			subset[rank] = candidates[index]
		}
		if countPositions(subset[:]) == threshold {
			if frame := combineSubset(path, writeID, &subset); frame != nil {
				return frame
			}
		}
		if advanceSubset(indexes[:]); indexes[threshold-1] == len(candidates) {
			break
		}
	}
	return nil
}

// advanceSubset replaces the ascending indexes by their successor in
// colexicographic order.
func advanceSubset(indexes []int) {
	rank := 0
	for ; rank+1 < len(indexes) && indexes[rank]+1 == indexes[rank+1]; rank++ {
		indexes[rank] = rank
	}
	indexes[rank]++
}

// combineSubset returns the framed secret of shares, or nil if they are not authentic.
func combineSubset(path string, writeID WriteID, shares *[threshold]Share) []byte {
	p := interpolateShares(shares)
	defer p.release()
	if getFormat(p.itemSize) == FormatShamir {
		return combineShamirShares(&p, path, writeID)
	}
	return combineCompactShares(&p, path, writeID)
}
