package migrate

import (
	"fmt"
	"slices"
	"time"
)

// maxClockError is the difference between two clocks above which one of them is wrong.
const maxClockError = 5 * time.Minute

// segmentHistory divides the files of one segment by their age.
//
// Invariant: a file and its predecessors have every write that was acknowledged before the file started. So the file
// with the latest start has the newest data, whenever its backup has finished.
type segmentHistory struct {
	// selected is the file whose state is restored.
	selected *chainFile
	// restored holds the files whose first record of a path is its state: selected, its predecessors, and the files of
	// other chains since its full backup. Those differ only if the cluster has lost what they hold.
	restored []*chainFile
	// older holds the other files that precede selected, newest first.
	older []*chainFile
	// later holds the files that may show a later state. Only they can show a restored version as destroyed.
	later []*chainFile
}

// listLinks returns f and its predecessors, newest first.
func (f *chainFile) listLinks() (links []*chainFile) {
	for link := f; link != nil; link = link.previous {
		links = append(links, link)
	}
	return links
}

// startsAfter reports whether the cluster's time shows that other was finished before f started. If only other has
// format 3, and so the time of one host, the upgrade between them confirms that order.
func (f *chainFile) startsAfter(other *chainFile) bool {
	return f.header.FormatVersion > minSegmentFormatVersion && f.header.StartedTime.After(other.trailer.FinishedTime)
}

// sortFiles returns files, newest first. Links decide within a chain, and the times of the starts between chains.
func sortFiles(files []*chainFile) (sorted []*chainFile) {
	successorCounts := map[*chainFile]int{}
	for _, file := range files {
		successorCounts[file.previous]++
	}
	heads := slices.DeleteFunc(slices.Clone(files), func(file *chainFile) bool { return successorCounts[file] > 0 })
	for len(heads) > 0 {
		newest := slices.MaxFunc(heads, func(a, b *chainFile) int { return a.header.StartedTime.Compare(b.header.StartedTime) })
		sorted, heads = append(sorted, newest), slices.DeleteFunc(heads, func(file *chainFile) bool { return file == newest })
		successorCounts[newest.previous]--
		if newest.previous != nil && successorCounts[newest.previous] == 0 {
			heads = append(heads, newest.previous)
		}
	}
	return sorted
}

// selectFiles selects the newest of the files of one segment that was finished by asOf, unless that is zero.
func selectFiles(files []*chainFile, asOf, now time.Time) (history segmentHistory, err error) {
	files = sortFiles(files)
	isCandidate := func(file *chainFile) bool { return asOf.IsZero() || !file.trailer.FinishedTime.After(asOf) }
	selectedIndex := slices.IndexFunc(files, isCandidate)
	if selectedIndex < 0 {
		earliest := slices.MinFunc(files, func(a, b *chainFile) int { return a.trailer.FinishedTime.Compare(b.trailer.FinishedTime) })
		return history, fmt.Errorf("--as-of %s precedes %s, at which the earliest backup finished its segment %d",
			asOf.Format(time.RFC3339Nano), earliest.trailer.FinishedTime.Format(time.RFC3339Nano), earliest.header.Segment)
	}
	history.selected, history.later = files[selectedIndex], slices.Clone(files[:selectedIndex])
	links := history.selected.listLinks()
	for _, file := range files[selectedIndex+1:] {
		if slices.Contains(links, file) {
			continue
		}
		if !file.trailer.FinishedTime.Before(history.selected.header.StartedTime) {
			history.later = append(history.later, file)
		}
		if isCandidate(file) {
			if err := checkTimes(history.selected, file, files, now); err != nil {
				return history, err
			}
			history.older = append(history.older, file)
		}
	}
	for _, link := range links {
		// A file that overlaps link may have read a path earlier.
		for len(history.older) > 0 && history.older[0].startsAfter(link) {
			history.restored, history.older = append(history.restored, history.older[0]), history.older[1:]
		}
		history.restored = append(history.restored, link)
	}
	return history, nil
}

// checkTimes refuses to prefer selected to other, a file of another chain, by a time that is evidently wrong. That
// takes a file of format 3, which has the time of one host, or several wrong clocks.
func checkTimes(selected, other *chainFile, files []*chainFile, now time.Time) error {
	const remedy = "so the latest backup is unknown; correct the clock, or name only the directories of one chain"
	isHead := !slices.ContainsFunc(files, func(file *chainFile) bool { return file.previous == other })
	switch startedTime := selected.header.StartedTime; {
	case startedTime.After(now.Add(maxClockError)):
		return fmt.Errorf("%s is dated %s, after the present, %s", selected.name, startedTime.Format(time.RFC3339), remedy)
	case isHead && other.previous != nil && other.previous.header.StartedTime.After(startedTime) &&
		other.previous.header.StartedTime.After(other.header.StartedTime.Add(maxClockError)):
		return fmt.Errorf("%s is dated before its predecessor, and %s between them, %s", other.name, selected.name, remedy)
	}
	return nil
}

func getLaterTime(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
