// Package listing lists paths in byte order.
//
// A [Lister] scans the path indexes of a read quorum of every key range. Each
// acknowledged write was accepted by a member of that quorum, so the union of the
// replies contains every path with a secret. A path on which the quorum disagrees
// is decided by its ballots, and by a read if a write is unfinished.
package listing

import (
	"strings"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

const (
	// maxScanLimit bounds the entries of a reply, and so its size to about 2 MiB.
	maxScanLimit = 4096
	// maxProbeCount bounds the paths of a probe, and so its size to about 130 KiB.
	maxProbeCount = 256
)

// Scope selects the entries of a listing.
type Scope struct {
	// Prefix is empty or ends in "/".
	Prefix string
	// IsRecursive is false if the paths below one directory form one entry.
	IsRecursive bool
}

// getEntryName returns path, or the directory that represents it, ending in "/".
// path must start with s.Prefix.
func (s Scope) getEntryName(path string) string {
	if index := strings.IndexByte(path[len(s.Prefix):], '/'); index >= 0 && !s.IsRecursive {
		return path[:len(s.Prefix)+index+1]
	}
	return path
}

// getSuccessor returns the lowest string from which on every path has an entry
// name above position.
func (s Scope) getSuccessor(position string) string {
	if len(position) > len(s.Prefix) && strings.HasPrefix(position, s.Prefix) && !s.IsRecursive {
		if directory, isDirectory := strings.CutSuffix(s.getEntryName(position), "/"); isDirectory {
			return skipDirectory(directory)
		}
	}
	return position + "\x00"
}

// skipDirectory returns the lowest string above all paths below directory.
func skipDirectory(directory string) string { return directory + string(rune('/'+1)) }

// RangeSet is a set of key ranges.
type RangeSet [placement.RangeCount / 8]byte

// AddRange adds index to s.
func (s *RangeSet) AddRange(index placement.RangeIndex) { s[index/8] |= 1 << (index % 8) }

// RemoveRange removes index from s.
func (s *RangeSet) RemoveRange(index placement.RangeIndex) { s[index/8] &^= 1 << (index % 8) }

// HasRange reports whether index is in s.
func (s *RangeSet) HasRange(index placement.RangeIndex) bool { return s[index/8]&(1<<(index%8)) != 0 }

// Selection names the paths of a scan.
type Selection uint8

const (
	// SelectReadable selects the paths whose latest version is readable.
	SelectReadable Selection = iota
	// SelectAll adds those of SelectDeleted.
	SelectAll
	// SelectDeleted selects the other paths that have a version with a secret.
	SelectDeleted
	// SelectWritten adds to SelectAll the paths of which every version is erased.
	SelectWritten
	selectionCount
)

// ScanRequest asks a node for the entries of Scope whose paths are at or after Start.
type ScanRequest struct {
	Scope
	Start string
	Limit uint32
	// Selection needs IsRecursive, unless it is [SelectReadable].
	Selection Selection
}

// GetType implements [protocol.Request].
func (*ScanRequest) GetType() protocol.Type { return protocol.TypeScanPaths }

// Code implements [codec.Message].
func (m *ScanRequest) Code(c *codec.Codec) {
	c.String(&m.Prefix)
	c.Bool(&m.IsRecursive)
	c.String(&m.Start)
	codec.Index(c, &m.Limit, maxScanLimit+1)
	codec.Index(c, &m.Selection, selectionCount)
	c.Require(m.IsRecursive || m.Selection == SelectReadable)
	c.Require(m.Limit > 0 && (m.Prefix == "" || len(m.Prefix) > 1 && strings.HasSuffix(m.Prefix, "/")))
}

// Entry is a path that may have a secret. A directory is reported by its first such path.
type Entry struct {
	Path string
	// IsPresent is false while a write creates or deletes the secret.
	IsPresent bool
}

// ScanReply answers a [ScanRequest].
type ScanReply struct {
	MapVersion uint64
	// Ranges holds the key ranges for which the node answers as a voter.
	Ranges  RangeSet
	Entries []Entry
	// End is empty if Entries is complete. Otherwise Entries covers the paths below End.
	End string
}

// Code implements [codec.Message].
func (m *ScanReply) Code(c *codec.Codec) {
	codec.Uint(c, &m.MapVersion)
	c.Array(m.Ranges[:])
	codec.List(c, &m.Entries, func(entry *Entry, c *codec.Codec) {
		c.String(&entry.Path)
		c.Bool(&entry.IsPresent)
	})
	c.String(&m.End)
}

// ProbeRequest asks a node for the ballots of paths.
type ProbeRequest struct{ Paths []string }

// GetType implements [protocol.Request].
func (*ProbeRequest) GetType() protocol.Type { return protocol.TypeProbePaths }

// Code implements [codec.Message].
func (m *ProbeRequest) Code(c *codec.Codec) {
	codec.List(c, &m.Paths, func(path *string, c *codec.Codec) { c.String(path) })
	c.Require(len(m.Paths) <= maxProbeCount)
}

// Observation says whether the proposal of one ballot holds a secret.
type Observation struct {
	Ballot    register.Ballot
	HasSecret bool
}

// PathState is one voter's committed and latest accepted proposal of a path.
type PathState struct {
	// IsVoter is false if the node does not answer for the path's key range.
	IsVoter           bool
	Committed, Latest Observation
}

// ProbeReply holds the state of each path of a [ProbeRequest].
type ProbeReply struct {
	MapVersion uint64
	States     []PathState
}

// Code implements [codec.Message].
func (m *ProbeReply) Code(c *codec.Codec) {
	codec.Uint(c, &m.MapVersion)
	codec.List(c, &m.States, func(state *PathState, c *codec.Codec) {
		c.Bool(&state.IsVoter)
		for _, observation := range [...]*Observation{&state.Committed, &state.Latest} {
			observation.Ballot.Code(c)
			c.Bool(&observation.HasSecret)
		}
	})
}
