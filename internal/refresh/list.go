package refresh

import (
	"errors"
	"fmt"
	"time"

	"sharevault/internal/access"
	"sharevault/internal/codec"
	"sharevault/internal/keyscan"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/register"
	"sharevault/internal/replica"
	"sharevault/internal/sharing"
	"sharevault/internal/store"
)

// DiskTable is the store's table of one record: the time of the first start on the disk.
const DiskTable store.Table = 5

// candidateOverhead bounds the encoding of a candidate, apart from its path.
const candidateOverhead = 32

var errNotReady = errors.New("node is catching up")

// Reasons is a set of causes for a refresh.
type Reasons uint8

const (
	// ReasonAge means that the items are older than the limit.
	ReasonAge Reasons = 1 << iota
	// ReasonReplacedDisk means that an item's home has a disk that is newer than the item.
	ReasonReplacedDisk
	// ReasonRepairSpare means that repair assigned an absent home's item to a spare.
	ReasonRepairSpare
	// ReasonWriterSpare means that the writer or dealer sent an item to a spare.
	ReasonWriterSpare
	// ReasonHandoff means that a stripe is or was in a handoff group.
	ReasonHandoff
	reasonLimit
)

// isExposed reports whether an item has been somewhere other than on its home's present disk.
func (r Reasons) isExposed() bool { return r&^ReasonAge != 0 }

// requiresHomes reports whether a refresh helps only once all items are at their homes.
func (r Reasons) requiresHomes() bool { return r&^(ReasonWriterSpare|ReasonHandoff) == 0 }

// Candidate is a write that is due for a refresh.
type Candidate struct {
	Path    string
	WriteID sharing.WriteID
	// DealtAt is the time of the put or refresh that created the items.
	DealtAt register.Timestamp
	Reasons Reasons
}

// Code implements [codec.Message].
func (m *Candidate) Code(c *codec.Codec) {
	access.CodePath(c, &m.Path)
	c.Array(m.WriteID[:])
	codec.Uint(c, &m.DealtAt)
	codec.Index(c, &m.Reasons, reasonLimit)
}

// ListRequest asks a node for a page of the candidates that it reports for its group.
type ListRequest struct {
	// Span is empty to ask only for the disk's creation time.
	Span keyscan.Span
	// DealtBefore selects the writes that have [ReasonAge].
	DealtBefore register.Timestamp
	// DiskTimes holds the DiskCreatedAt of each member that the dealer asks, and zero for the others.
	DiskTimes [placement.GroupSize]register.Timestamp
}

// GetType implements [protocol.Request].
func (*ListRequest) GetType() protocol.Type { return protocol.TypeRefreshList }

// Code implements [codec.Message].
func (m *ListRequest) Code(c *codec.Codec) {
	m.Span.Code(c)
	codec.Uint(c, &m.DealtBefore)
	for member := range m.DiskTimes {
		codec.Uint(c, &m.DiskTimes[member])
	}
}

// ListReply is one page.
type ListReply struct {
	DiskCreatedAt register.Timestamp
	// Next is the position at which the page ended.
	Next       keyscan.Position
	Candidates []Candidate
	// MapVersion is that of the node at the end of the page.
	MapVersion uint64
	// IsJoining is true if the node may have lacked the records of one of its key ranges.
	IsJoining bool
}

// Code implements [codec.Message].
func (m *ListReply) Code(c *codec.Codec) {
	codec.Uint(c, &m.DiskCreatedAt)
	m.Next.Code(c)
	codec.List(c, &m.Candidates, (*Candidate).Code)
	codec.Uint(c, &m.MapVersion)
	c.Bool(&m.IsJoining)
}

type diskRecord struct{ createdAt register.Timestamp }

func (r *diskRecord) Code(c *codec.Codec) { codec.Uint(c, &r.createdAt) }

// LoadDiskCreationTime returns the time of the first start on storage. It records now
// if there is no such time, or a later one. A wrong time costs only needless refreshes,
// or their priority.
func LoadDiskCreationTime(storage replica.Storage, now time.Time) register.Timestamp {
	var stored diskRecord
	present := diskRecord{register.Timestamp(now.UnixMicro())}
	if data, err := storage.Get(DiskTable, store.ID{}); err == nil && codec.Decode(data, &stored) == nil && stored.createdAt <= present.createdAt {
		return stored.createdAt
	}
	_ = storage.Put(DiskTable, store.ID{}, codec.Encode(&present)) // A full disk must not prevent a start.
	return present.createdAt
}

// HandleList answers request, with the candidates whose paths isVisible accepts.
func (h *Holder) HandleList(request *ListRequest, isVisible func(path string) bool) (*ListReply, error) {
	if !h.Replica.IsReady() {
		return nil, errNotReady
	}
	mapVersion := h.Replica.Map.Get().Version
	reply := &ListReply{DiskCreatedAt: h.DiskCreatedAt, IsJoining: h.Replica.IsJoining()}
	var err error
	reply.Next, err = keyscan.VisitPage(h.Replica, request.Span, func(key placement.KeyID) (keyscan.Cost, error) {
		positions := placement.GetPositions(key, h.Replica.Self.Group)
		isReporter := request.getReporter(&positions) == h.Replica.Self.Member
		if !isReporter && positions.FindPosition(h.Replica.Self.Member) < placement.SlotsPerStripe {
			return keyscan.Cost{}, nil
		}
		record, err := h.Replica.GetRecord(key)
		if err != nil {
			return keyscan.Cost{}, err
		}
		candidate := h.examineRecord(request, key, &record, isReporter)
		if candidate.Reasons == 0 || !isVisible(candidate.Path) {
			return keyscan.Cost{ReadCount: 1}, nil
		}
		reply.Candidates = append(reply.Candidates, candidate)
		return keyscan.Cost{ReadCount: 1, ByteCount: len(candidate.Path) + candidateOverhead}, nil
	})
	if err != nil {
		return nil, fmt.Errorf("list the writes to refresh: %w", err)
	}
	reply.MapVersion = h.Replica.Map.Get().Version
	reply.IsJoining = reply.IsJoining || reply.MapVersion != mapVersion
	return reply, nil
}

// getReporter returns the member that reports a key for its group: the last in position
// order that the dealer asks.
func (m *ListRequest) getReporter(positions *placement.Positions) placement.MemberIndex {
	position := placement.GroupSize - 1
	for position > 0 && m.DiskTimes[positions[position]] == 0 {
		position--
	}
	return positions[position]
}

// examineRecord returns a candidate without reasons if this node has nothing to report.
// Every spare reports bindings, because only the bound one is certain to have them.
func (h *Holder) examineRecord(request *ListRequest, key placement.KeyID, record *register.Record, isReporter bool) Candidate {
	value, self := &record.Committed.State.Value, h.Replica.Self
	if !value.HasSecret() {
		return Candidate{}
	}
	candidate := Candidate{Path: record.Path, WriteID: value.WriteID, DealtAt: value.CreatedAt}
	if value.RefreshedAt != 0 {
		candidate.DealtAt = value.RefreshedAt
	}
	if h.Replica.GetBindings(value.WriteID) != (replica.Bindings{}) {
		candidate.Reasons |= ReasonRepairSpare
	}
	stripe, isPrimary := h.Replica.Map.FindStripe(key, self.Group)
	if !isReporter || !isPrimary {
		return candidate
	}
	location, positions := &value.Locations[stripe], placement.GetPositions(key, self.Group)
	if location.PrimarySpares != (register.SpareSlots{}) {
		candidate.Reasons |= ReasonWriterSpare
	}
	if location.OtherSites != 0 {
		candidate.Reasons |= ReasonHandoff
	}
	for _, home := range positions[:placement.SlotsPerStripe] {
		if request.DiskTimes[home] > candidate.DealtAt {
			candidate.Reasons |= ReasonReplacedDisk
		}
	}
	// One group suffices for the reason that all four would report.
	if candidate.DealtAt < request.DealtBefore && stripe == 0 {
		candidate.Reasons |= ReasonAge
	}
	return candidate
}
