package keyscan

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const (
	// maxWindowPageCount bounds the further pages with which a slow node completes a window.
	maxWindowPageCount = 64
	// The pages of a node may take stragglerGracePeriod plus stragglerFactor times those of the
	// seventh fastest member of its group, so that a lying one cannot prolong a scan by pacing them.
	stragglerGracePeriod = 30 * time.Second
	stragglerFactor      = 4
	// exclusionFactor is the ratio of the time for which a scan omits a node to the time that
	// its failure took. A scan can last hours, so it must ask a node again after a restart.
	exclusionFactor = 8
)

// Scanner reads the entries of many nodes in windows: consecutive spans of about one page of each node.
// It is safe for concurrent use.
type Scanner[Entry any] struct {
	// GetMap is called once for each window.
	GetMap func() *placement.Map
	// IsScanned selects the groups to ask. If it is nil, they are all that are not removed.
	IsScanned func(placement.GroupID) bool
	// FetchPage returns the first entries of span on node, and the position at which they end.
	FetchPage func(
		ctx context.Context, clusterMap *placement.Map, node placement.NodeID, span Span,
	) (entries []Entry, next Position, err error)
	GetPosition func(*Entry) Position

	mutex   sync.Mutex
	records map[placement.NodeID]nodeRecord
}

// nodeRecord is the recent history of a node in a scan.
type nodeRecord struct {
	// lag is the time by which its pages have exceeded stragglerFactor times those of its group.
	lag           time.Duration
	excludedUntil time.Time
	err           error
}

// Window is what the nodes reported about one span.
type Window[Entry any] struct {
	Span
	Map *placement.Map
	// Entries has an element for each node that has covered the span, and Errors for each other one that was to be asked.
	Entries map[placement.NodeID][]Entry
	Errors  map[placement.NodeID]error
}

// CountAnswers returns the number of members of group that have covered the span.
func (w *Window[Entry]) CountAnswers(group placement.GroupID) (count int) {
	for member := range placement.AllMembers.All() {
		if _, isAnswered := w.Entries[placement.NodeID{Group: group, Member: member}]; isAnswered {
			count++
		}
	}
	return count
}

// ListUnavailableGroups returns the groups of which fewer than 7 members answered, so that keys may be missing.
func (w *Window[Entry]) ListUnavailableGroups() (groups []placement.GroupID) {
	for node := range w.Errors {
		if w.CountAnswers(node.Group) < placement.MinActiveMemberCount {
			groups = append(groups, node.Group)
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// nodeScan is the part of one node in a window.
type nodeScan[Entry any] struct {
	node     placement.NodeID
	lag      time.Duration
	entries  []Entry
	next     Position
	duration time.Duration
	err      error
}

// scanWindow returns the first window of span.
func (s *Scanner[Entry]) scanWindow(ctx context.Context, span Span) *Window[Entry] {
	window := &Window[Entry]{
		Span: span, Map: s.GetMap(), Entries: map[placement.NodeID][]Entry{}, Errors: map[placement.NodeID]error{},
	}
	groups := s.listGroupScans(window)
	runScans(groups, func(scan *nodeScan[Entry]) { s.fetchPage(ctx, window, scan) })
	// Up to 3 members of each group cannot shorten the window, so that slow or faulty ones cannot stall a scan.
	allowances := map[placement.GroupID]time.Duration{}
	for _, scans := range groups {
		var nexts []Position
		var durations []time.Duration
		for _, scan := range scans {
			if scan.err == nil {
				nexts, durations = append(nexts, scan.next), append(durations, scan.duration)
			}
		}
		if len(nexts) > placement.SpareCount {
			slices.Sort(nexts)
			slices.Sort(durations)
			window.End = min(window.End, nexts[placement.SpareCount])
			allowances[scans[0].node.Group] = stragglerFactor * durations[min(placement.MinActiveMemberCount, len(nexts))-1]
		}
	}
	runScans(groups, func(scan *nodeScan[Entry]) {
		s.completeWindow(ctx, window, scan, allowances[scan.node.Group])
	})
	for _, scan := range slices.Concat(groups...) {
		s.addResult(window, scan)
	}
	return window
}

// listGroupScans returns a scan of each node that is not excluded, by group.
func (s *Scanner[Entry]) listGroupScans(window *Window[Entry]) [][]*nodeScan[Entry] {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	groups, now := make([][]*nodeScan[Entry], len(window.Map.Groups)), time.Now()
	for node := range window.Map.AllNodes() {
		switch record := s.records[node]; {
		case s.IsScanned != nil && !s.IsScanned(node.Group):
		case now.Before(record.excludedUntil):
			window.Errors[node] = record.err
		default:
			groups[node.Group] = append(groups[node.Group], &nodeScan[Entry]{node: node, lag: record.lag, next: window.Start})
		}
	}
	return groups
}

func runScans[Entry any](groups [][]*nodeScan[Entry], run func(*nodeScan[Entry])) {
	var calls sync.WaitGroup
	for _, scan := range slices.Concat(groups...) {
		calls.Go(func() { run(scan) })
	}
	calls.Wait()
}

func (s *Scanner[Entry]) fetchPage(ctx context.Context, window *Window[Entry], scan *nodeScan[Entry]) {
	span, startTime := Span{scan.next, window.End, window.Ranges}, time.Now()
	var entries []Entry
	if entries, scan.next, scan.err = s.FetchPage(ctx, window.Map, scan.node, span); scan.err == nil {
		scan.err = span.checkNext(scan.next)
	}
	scan.entries, scan.duration = append(scan.entries, entries...), scan.duration+time.Since(startTime)
}

// completeWindow fetches the pages that scan lacks. allowance is the time that its pages may take without a lag.
func (s *Scanner[Entry]) completeWindow(
	ctx context.Context, window *Window[Entry], scan *nodeScan[Entry], allowance time.Duration,
) {
	for pageCount := 0; scan.err == nil; pageCount++ {
		switch lag := max(scan.lag+scan.duration-allowance, 0); {
		case lag > stragglerGracePeriod:
			scan.err = fmt.Errorf("%w: its pages took %v longer than allowed by those of its group", ErrSlowNode, lag)
		case scan.next >= window.End:
			scan.lag = lag
			return
		case pageCount == maxWindowPageCount:
			scan.err = fmt.Errorf("%w: %d pages cover fewer keys than one page of its group", ErrSlowNode, pageCount)
		default:
			s.fetchPage(ctx, window, scan)
		}
	}
}

func (s *Scanner[Entry]) addResult(window *Window[Entry], scan *nodeScan[Entry]) {
	record := nodeRecord{lag: scan.lag}
	if scan.err == nil {
		window.Entries[scan.node] = slices.DeleteFunc(scan.entries, func(entry Entry) bool {
			return !window.containsPosition(s.GetPosition(&entry))
		})
	} else {
		record.err = fmt.Errorf("node %v: %w", scan.node, scan.err)
		record.excludedUntil, window.Errors[scan.node] = time.Now().Add(exclusionFactor*scan.duration), record.err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.records == nil {
		s.records = map[placement.NodeID]nodeRecord{}
	}
	// A concurrent window may have excluded the node.
	if scan.err != nil || !time.Now().Before(s.records[scan.node].excludedUntil) {
		s.records[scan.node] = record
	}
}
