package listing

import (
	"context"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const (
	// A page of candidates takes several scans, so that a lying node cannot end each at its start.
	candidateScanCount = 3
	candidatesPerScan  = 10_000
	// CandidatePageTimeout exceeds the time that the scans of a page wait for silent nodes.
	CandidatePageTimeout = (candidateScanCount + 1) * maxQuorumWait
)

// CandidatePath is a path that some node reported. Only a read shows whether it has a secret.
type CandidatePath struct {
	Path string
	// IsRangeMissing is true if the key range of Path had no read quorum.
	IsRangeMissing bool
}

// CandidatePage holds, in byte order, every path of its interval that has a secret, and possibly others.
type CandidatePage struct {
	Paths []CandidatePath
	// MissingRanges holds the key ranges without a read quorum, for which Paths may be incomplete.
	MissingRanges []int
	// Next is the start of the next page, or empty on the last page.
	Next string
}

// ListCandidates returns the first page of the paths below prefix that are at or after start. Unlike
// [Lister.ListEntries] it decides no path, and it fails only if no node answers.
func (l *Lister) ListCandidates(ctx context.Context, prefix, start string, selection Selection) (CandidatePage, error) {
	request := ScanRequest{
		Scope: Scope{Prefix: prefix, IsRecursive: true}, Start: start, Limit: l.getScanLimit(candidatesPerScan),
		Selection: selection,
	}
	var page CandidatePage
	var allMissing RangeSet
	cutoffCounts := map[placement.NodeID]int{}
	for range candidateScanCount {
		var missing RangeSet
		candidates, end, err := l.scanNodes(ctx, request, cutoffCounts, &missing)
		if err != nil {
			return CandidatePage{}, err
		}
		for _, current := range candidates {
			page.Paths = append(page.Paths, CandidatePath{Path: current.path, IsRangeMissing: missing.HasRange(current.rangeIndex)})
		}
		for index, bits := range missing {
			allMissing[index] |= bits
		}
		if request.Start, page.Next = end, end; end == "" {
			break
		}
	}
	for index := range placement.RangeIndex(placement.RangeCount) {
		if allMissing.HasRange(index) {
			page.MissingRanges = append(page.MissingRanges, int(index))
		}
	}
	return page, nil
}
