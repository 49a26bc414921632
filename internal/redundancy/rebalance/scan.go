package rebalance

import (
	"errors"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// ScanRequest asks a node for the keys that are not in their primary groups.
type ScanRequest struct {
	// Span is empty to ask only for a description of the node.
	Span keyscan.Span
	// IsExhaustive makes the node report every such key. Otherwise two members of one group report each.
	IsExhaustive bool
	// ListsTransits adds the keys in transit to the entries.
	ListsTransits bool
}

// GetType implements [protocol.Request].
func (*ScanRequest) GetType() protocol.Type { return protocol.TypeScanMoves }

// Code implements [codec.Message].
func (m *ScanRequest) Code(c *codec.Codec) {
	m.Span.Code(c)
	c.Bool(&m.IsExhaustive)
	c.Bool(&m.ListsTransits)
}

// Entry is a write that needs a ballot.
type Entry struct {
	Path  string
	Value register.Value
	// ItemSize is 0 if the node has no item of the value.
	ItemSize uint32
	// IsRetained is true if Value [register.State.IsReplaced].
	IsRetained bool
}

// Code implements [codec.Message].
func (e *Entry) Code(c *codec.Codec) {
	access.CodePath(c, &e.Path)
	e.Value.Code(c)
	codec.Uint(c, &e.ItemSize)
	c.Bool(&e.IsRetained)
}

// Transit is a key with a stripe that its holder has yet to copy.
type Transit struct {
	Position keyscan.Position
	// IsRetained is true if that applies only to replaced versions.
	IsRetained bool
}

// Code implements [codec.Message].
func (t *Transit) Code(c *codec.Codec) {
	t.Position.Code(c)
	c.Bool(&t.IsRetained)
}

// ScanReply is one page of a scan.
type ScanReply struct {
	MapVersion, InheritedVersion uint64
	// Life identifies the node's process.
	Life uint64
	// MergedBucketCount grows while the node inherits records. The caller of [HandleScan] sets it.
	MergedBucketCount uint32
	// ItemCount counts all items of the node.
	ItemCount uint64
	// EarlierItemCount counts the items that the node stored under an earlier map, and whose
	// writes may still commit. It is 0 unless the request's Span is empty.
	EarlierItemCount uint64
	Entries          []Entry
	Transits         []Transit
	// IsDiskFull is true if the node refuses new items.
	IsDiskFull bool
	// Next is the position at which the page ended.
	Next keyscan.Position
}

// Code implements [codec.Message].
func (m *ScanReply) Code(c *codec.Codec) {
	codec.Uint(c, &m.MapVersion)
	codec.Uint(c, &m.InheritedVersion)
	codec.Uint(c, &m.Life)
	codec.Index(c, &m.MergedBucketCount, replica.BucketCount+1)
	codec.Uint(c, &m.ItemCount)
	codec.Uint(c, &m.EarlierItemCount)
	codec.List(c, &m.Entries, (*Entry).Code)
	codec.List(c, &m.Transits, (*Transit).Code)
	c.Bool(&m.IsDiskFull)
	m.Next.Code(c)
}

// transitSize bounds the encoding of a [Transit].
const transitSize = 10

var (
	errNotReady   = errors.New("node is catching up")
	errOutOfSpace = errors.New("node cannot update its records: disk full")
)

// HandleScan answers request from the records of a node that stores itemCount items. The
// caller checks that an operator sent it.
func HandleScan(records *replica.Replica, itemCount int, request *ScanRequest) (*ScanReply, error) {
	if !records.IsReady() {
		return nil, errNotReady
	}
	// Such a node would report a finished move in every pass. Without its answer, it counts toward no quorum.
	disk := records.Storage.GetStatistics()
	if !request.Span.IsEmpty() && disk.IsOutOfSpace {
		return nil, errOutOfSpace
	}
	s := scanner{records: records, clusterMap: records.Map.Get(), request: request}
	s.reply = ScanReply{MapVersion: s.clusterMap.Version, InheritedVersion: records.GetInheritedVersion(), Life: records.Life, ItemCount: uint64(itemCount)}
	if s.reply.IsDiskFull = disk.IsDiskFull; request.Span.IsEmpty() {
		s.reply.EarlierItemCount = uint64(records.CountEarlierItems(s.clusterMap.Version))
	}
	var err error
	s.reply.Next, err = keyscan.VisitPage(records, request.Span, s.scanKey)
	return &s.reply, err
}

type scanner struct {
	records    *replica.Replica
	clusterMap *placement.Map
	request    *ScanRequest
	reply      ScanReply
}

func (s *scanner) scanKey(key placement.KeyID) (keyscan.Cost, error) {
	if !s.request.IsExhaustive && placement.GetPositions(key, s.records.Self.Group).FindPosition(s.records.Self.Member) >= register.WitnessCount {
		return keyscan.Cost{}, nil
	}
	record, err := s.records.GetRecord(key)
	cost, hasTransit := keyscan.Cost{ReadCount: 1}, false
	var foundVersions []uint64
	for _, state := range []*register.State{&record.GetLatest().State, &record.Committed.State} {
		for value := range state.AllWrites() {
			if slices.Contains(foundVersions, value.Version) {
				continue
			}
			stripe, isInTransit := s.findMisplacedStripe(key, value)
			if stripe < 0 {
				continue
			}
			foundVersions = append(foundVersions, value.Version)
			if !s.request.IsExhaustive && s.getReporter(key, value, stripe) != s.records.Self.Group {
				continue
			}
			isRetained := state.IsReplaced(value)
			if isInTransit && (!hasTransit || !isRetained) {
				s.reply.Transits = append(s.reply.Transits, Transit{keyscan.GetPosition(key), isRetained})
				cost.ByteCount, hasTransit = cost.ByteCount+transitSize, true
			}
			if !isInTransit || s.request.ListsTransits {
				cost.ReadCount++
				cost.ByteCount += s.addEntry(key, Entry{Path: record.Path, Value: *value, IsRetained: isRetained})
			}
		}
	}
	return cost, err
}

// findMisplacedStripe returns a stripe of value that needs a move or is in transit, or -1.
func (s *scanner) findMisplacedStripe(key placement.KeyID, value *register.Value) (stripe int, isInTransit bool) {
	// A group that has left the range keeps records that nobody updates.
	group := s.records.Self.Group
	if !s.clusterMap.KeepsRange(group, key.GetRange()) && !value.Locations.NamesGroup(group) {
		return -1, false
	}
	if step, command := register.PlanMove(s.clusterMap, key, value); step != register.MoveNone {
		return int(command.Stripe), false
	}
	return s.findTransit(key, value), true
}

// findTransit returns a stripe that a source of a move or a draining group has yet to copy, or -1.
func (s *scanner) findTransit(key placement.KeyID, value *register.Value) int {
	move, isMoving := s.clusterMap.FindMove(key.GetRange())
	return slices.IndexFunc(value.Locations[:], func(location register.StripeLocation) bool {
		if !location.IsHandedOff || !s.clusterMap.HasGroup(location.HandoffGroup) || !s.clusterMap.HasGroup(location.PrimaryGroup) {
			return false
		}
		isLeaving := isMoving && move.From == location.HandoffGroup || s.clusterMap.Groups[location.HandoffGroup].State == placement.GroupDraining
		return isLeaving && !s.clusterMap.IsRemoved(location.PrimaryGroup)
	})
}

// getReporter prefers the holder of stripe, which knows the size of its items.
func (s *scanner) getReporter(key placement.KeyID, value *register.Value, stripe int) placement.GroupID {
	if holder := value.Locations[stripe].GetHolder(); !s.clusterMap.IsRemoved(holder) && s.clusterMap.KeepsRange(holder, key.GetRange()) {
		return holder
	}
	return s.clusterMap.GetPrimaries(key)[(stripe+1)%placement.StripeCount]
}

func (s *scanner) addEntry(key placement.KeyID, entry Entry) (byteCount int) {
	entry.Value.CustomMetadata = ""
	if item, isPresent := s.records.GetItem(key, entry.Value.WriteID); isPresent {
		entry.ItemSize = uint32(len(item.Data))
		clear(item.Data)
	}
	s.reply.Entries = append(s.reply.Entries, entry)
	return len(codec.Encode(&entry))
}
