package migrate

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// Selection holds source paths. Each selects the secret at it and all secrets
// below it. An empty Selection selects everything.
type Selection []string

// ParseSelection accepts each of paths with or without a final "/".
func ParseSelection(paths []string) (selection Selection, err error) {
	for _, path := range paths {
		path = strings.TrimSuffix(path, "/")
		if err := client.ValidatePath(path); err != nil {
			return nil, err
		}
		selection = append(selection, path)
	}
	return selection, nil
}

// isWithin reports whether path is root or is below it.
func isWithin(path, root string) bool {
	rest, hasPrefix := strings.CutPrefix(path, root)
	return hasPrefix && (rest == "" || rest[0] == '/')
}

// isInShard divides the paths of a source that has no key ranges.
func isInShard(shard bulk.Shard, path string) bool {
	digest := hashPath(path)
	return shard.ContainsRange(placement.RangeIndex(binary.BigEndian.Uint16(digest[:]) % placement.RangeCount))
}

// mayMatchBelow reports whether directory, which ends in "/", can hold a selected path.
func (s Selection) mayMatchBelow(directory string) bool {
	return len(s) == 0 || slices.ContainsFunc(s, func(root string) bool {
		return isWithin(directory, root) || strings.HasPrefix(root, directory)
	})
}

// pathMatcher applies a Selection in one pass over a source.
type pathMatcher struct {
	Selection
	// isMatched has an element for each element of Selection.
	isMatched []bool
}

func (s Selection) newMatcher() *pathMatcher { return &pathMatcher{s, make([]bool, len(s))} }

func (m *pathMatcher) matchPath(path string) (isSelected bool) {
	for index, root := range m.Selection {
		if isWithin(path, root) {
			m.isMatched[index], isSelected = true, true
		}
	}
	return isSelected || len(m.Selection) == 0
}

// listUnmatched returns the elements of the selection that have matched no path.
func (m *pathMatcher) listUnmatched() (unmatched Selection) {
	for index, root := range m.Selection {
		if !m.isMatched[index] {
			unmatched = append(unmatched, root)
		}
	}
	return unmatched
}

// checkMatches returns an error if an element of the selection matched no path.
func (m *pathMatcher) checkMatches() error {
	if unmatched := m.listUnmatched(); len(unmatched) > 0 {
		return fmt.Errorf("--select %q matches no path of the source", unmatched[0])
	}
	return nil
}
