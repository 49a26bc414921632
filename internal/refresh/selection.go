package refresh

import (
	"cmp"
	"maps"
	"slices"

	"sharevault/internal/register"
)

func compareCandidates(a, b Candidate) int {
	return cmp.Or(cmp.Compare(a.DealtAt, b.DealtAt), cmp.Compare(a.Path, b.Path))
}

// selection keeps the limit oldest candidates that follow cursor, in memory that is
// proportional to limit. The cursor lets a pass move on past secrets that fail.
type selection struct {
	limit  int
	cursor Candidate
	byPath map[string]Candidate
	// last is the newest candidate that is kept, once others were dropped.
	last *Candidate
}

// addCandidate merges the reports that several nodes make about one path.
func (s *selection) addCandidate(candidate Candidate) {
	if compareCandidates(candidate, s.cursor) <= 0 || s.last != nil && compareCandidates(candidate, *s.last) > 0 {
		return
	}
	switch known, isKnown := s.byPath[candidate.Path]; {
	case known.WriteID == candidate.WriteID:
		candidate.Reasons |= known.Reasons
	case isKnown && known.DealtAt > candidate.DealtAt:
		return
	}
	if s.byPath == nil {
		s.byPath = map[string]Candidate{}
	}
	if s.byPath[candidate.Path] = candidate; len(s.byPath) >= 2*s.limit {
		s.dropNewest()
	}
}

// dropNewest reduces s to its limit, and returns the rest in order.
func (s *selection) dropNewest() []Candidate {
	sorted := slices.SortedFunc(maps.Values(s.byPath), compareCandidates)
	if len(sorted) > s.limit {
		for _, dropped := range sorted[s.limit:] {
			delete(s.byPath, dropped.Path)
		}
		sorted, s.last = sorted[:s.limit], new(sorted[s.limit-1])
	}
	return sorted
}

// limitCutoff lowers cutoff to exclude the candidates that s would drop.
func (s *selection) limitCutoff(cutoff register.Timestamp) register.Timestamp {
	if s.last != nil {
		return min(cutoff, s.last.DealtAt+1)
	}
	return cutoff
}

// takeCandidates empties s. It returns up to count candidates, oldest first, and moves
// the cursor past them. isExhausted is true if the scan found no others.
func (s *selection) takeCandidates(count int) (taken []Candidate, isExhausted bool) {
	sorted := s.dropNewest()
	taken, isExhausted = sorted[:min(count, len(sorted))], s.last == nil && len(sorted) <= count
	if s.byPath, s.last = nil, nil; len(taken) > 0 {
		s.cursor = taken[len(taken)-1]
	}
	return taken, isExhausted
}

// backlog orders the candidates of one pass: first the exposed ones, then the others.
type backlog struct {
	exposed, aged selection
}

func newBacklog(batchSize int) *backlog {
	return &backlog{exposed: selection{limit: batchSize}, aged: selection{limit: batchSize}}
}

func (b *backlog) addCandidate(candidate Candidate) {
	if candidate.Reasons.isExposed() {
		b.exposed.addCandidate(candidate)
	} else {
		b.aged.addCandidate(candidate)
	}
}

// takeBatch returns the next candidates of the last scan. isLast is true if it found no others.
func (b *backlog) takeBatch() (batch []Candidate, isExposedExhausted, isLast bool) {
	exposedByPath := b.exposed.byPath
	batch, isExposedExhausted = b.exposed.takeCandidates(b.exposed.limit)
	aged, isAgedExhausted := b.aged.takeCandidates(b.aged.limit - len(batch))
	for _, candidate := range aged {
		if exposedByPath[candidate.Path].WriteID != candidate.WriteID {
			batch = append(batch, candidate)
		}
	}
	return batch, isExposedExhausted, isExposedExhausted && isAgedExhausted
}
