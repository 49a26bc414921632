package listing

import (
	"slices"
	"strings"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/storage/pathindex"
)

// maxVisitCount bounds the index entries that one scan visits, the skipped ones included.
const maxVisitCount = 4 * maxScanLimit

// Service answers the listing requests of one node. The caller checks the rights.
type Service struct {
	Index     *pathindex.Index
	HashPath  func(path string) placement.KeyID
	GetRecord func(key placement.KeyID) (register.Record, error)
	// GetRanges returns the key ranges of which the node is a caught-up voter.
	GetRanges func() RangeSet
	// GetMapVersion, if set, returns the version of the node's cluster map.
	GetMapVersion func() uint64
}

func (s *Service) getMapVersion() uint64 {
	if s.GetMapVersion == nil {
		return 0
	}
	return s.GetMapVersion()
}

// retainCurrentRanges removes the ranges that the node has stopped serving under mapVersion.
func (s *Service) retainCurrentRanges(ranges *RangeSet, mapVersion uint64) {
	for index, bits := range s.GetRanges() {
		ranges[index] &= bits
	}
	if s.getMapVersion() != mapVersion {
		*ranges = RangeSet{}
	}
}

// HandleScan answers request. A scan from the root omits the reserved paths.
func (s *Service) HandleScan(request *ScanRequest) (*ScanReply, error) {
	reply := &ScanReply{MapVersion: s.getMapVersion(), Ranges: s.GetRanges()}
	err := s.Index.Scan(max(request.Start, request.Prefix), func(cursor *pathindex.Cursor) {
		if request.Selection != SelectDeleted {
			reply.Entries, reply.End = s.scanEntries(cursor, "", request, &reply.Ranges)
		}
		addEntries := func(indexPrefix string) {
			cursor.SeekPath(indexPrefix + max(request.Start, request.Prefix))
			entries, end := s.scanEntries(cursor, indexPrefix, request, &reply.Ranges)
			reply.mergeEntries(entries, end, int(request.Limit))
		}
		if request.Selection != SelectReadable {
			addEntries(pathindex.SoftDeletedPrefix)
		}
		if request.Selection == SelectWritten {
			addEntries(pathindex.ErasedPrefix)
		}
	})
	s.retainCurrentRanges(&reply.Ranges, reply.MapVersion)
	return reply, err
}

// scanEntries returns the fields of a [ScanReply] for the paths that the index holds behind indexPrefix.
func (s *Service) scanEntries(
	cursor *pathindex.Cursor, indexPrefix string, request *ScanRequest, ranges *RangeSet,
) (entries []Entry, end string) {
	for visitCount := 0; cursor.IsValid(); visitCount++ {
		pathBytes, presence := cursor.GetEntry()
		path := strings.TrimPrefix(string(pathBytes), indexPrefix)
		switch {
		case !strings.HasPrefix(path, request.Prefix) || strings.HasPrefix(path, pathindex.SoftDeletedPrefix):
			return entries, ""
		case request.Prefix == "" && access.IsReserved(path):
			cursor.SeekPath(indexPrefix + Scope{}.getSuccessor(path))
		case len(entries) == int(request.Limit) || visitCount >= maxVisitCount:
			return entries, path
		case presence == pathindex.Absent || !ranges.HasRange(s.HashPath(path).GetRange()):
			cursor.SkipEntry()
		default:
			entries = append(entries, Entry{Path: path, IsPresent: presence == pathindex.Present && indexPrefix == ""})
			if request.getEntryName(path) == path {
				cursor.SkipEntry()
			} else {
				cursor.SeekPath(indexPrefix + request.getSuccessor(path))
			}
		}
	}
	return entries, ""
}

// mergeEntries adds entries, which cover the paths below end, and keeps at most limit.
func (m *ScanReply) mergeEntries(entries []Entry, end string, limit int) {
	if m.End == "" || end != "" && end < m.End {
		m.End = end
	}
	entries = slices.DeleteFunc(append(entries, m.Entries...), func(entry Entry) bool { return m.End != "" && entry.Path >= m.End })
	slices.SortStableFunc(entries, func(a, b Entry) int { return strings.Compare(a.Path, b.Path) })
	if m.Entries = slices.CompactFunc(entries, func(a, b Entry) bool { return a.Path == b.Path }); len(m.Entries) > limit {
		m.Entries, m.End = m.Entries[:limit], m.Entries[limit].Path
	}
}

// HandleProbe answers request.
func (s *Service) HandleProbe(request *ProbeRequest) (*ProbeReply, error) {
	reply := &ProbeReply{MapVersion: s.getMapVersion(), States: make([]PathState, len(request.Paths))}
	ranges := s.GetRanges()
	keys := make([]placement.KeyID, len(request.Paths))
	for index, path := range request.Paths {
		keys[index] = s.HashPath(path)
		record, err := s.GetRecord(keys[index])
		if err != nil {
			return nil, err
		}
		// A lister counts a node for a whole range.
		if record.IsAbstaining() {
			ranges.RemoveRange(keys[index].GetRange())
		}
		reply.States[index] = PathState{Committed: observeProposal(&record.Committed), Latest: observeProposal(record.GetLatest())}
	}
	s.retainCurrentRanges(&ranges, reply.MapVersion)
	for index, key := range keys {
		reply.States[index].IsVoter = ranges.HasRange(key.GetRange())
	}
	return reply, nil
}

func observeProposal(proposal *register.Proposal) Observation {
	return Observation{Ballot: proposal.Ballot, HasSecret: proposal.State.IsReadable()}
}
