package listing

import (
	"strings"

	"sharevault/internal/access"
	"sharevault/internal/pathindex"
	"sharevault/internal/placement"
	"sharevault/internal/register"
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
		for visitCount := 0; cursor.IsValid(); visitCount++ {
			pathBytes, presence := cursor.GetEntry()
			path := string(pathBytes)
			switch {
			case !strings.HasPrefix(path, request.Prefix):
				return
			case request.Prefix == "" && access.IsReserved(path):
				cursor.SeekPath(Scope{}.getSuccessor(path))
			case len(reply.Entries) == int(request.Limit) || visitCount >= maxVisitCount:
				reply.End = path
				return
			case presence == pathindex.Absent || !reply.Ranges.HasRange(s.HashPath(path).GetRange()):
				cursor.SkipEntry()
			default:
				reply.Entries = append(reply.Entries, Entry{Path: path, IsPresent: presence == pathindex.Present})
				if request.getEntryName(path) == path {
					cursor.SkipEntry()
				} else {
					cursor.SeekPath(request.getSuccessor(path))
				}
			}
		}
	})
	s.retainCurrentRanges(&reply.Ranges, reply.MapVersion)
	return reply, err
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
