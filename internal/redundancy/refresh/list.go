package refresh

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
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
	// UndecidedBefore, unless it is zero, asks for [ListReply.HasUndecidedWrite].
	UndecidedBefore register.Timestamp
	// MinUndecidedAge, in milliseconds, omits the items that the node has stored more recently.
	MinUndecidedAge uint32
	// DiskTimes is indexed by group.
	DiskTimes []GroupDiskTimes
}

// GroupDiskTimes holds the DiskCreatedAt of each member of a group, or zero if it is unknown.
type GroupDiskTimes [placement.GroupSize]register.Timestamp

// GetType implements [protocol.Request].
func (*ListRequest) GetType() protocol.Type { return protocol.TypeRefreshList }

// Code implements [codec.Message].
func (m *ListRequest) Code(c *codec.Codec) {
	m.Span.Code(c)
	codec.Uint(c, &m.DealtBefore)
	codec.Uint(c, &m.UndecidedBefore)
	codec.Uint(c, &m.MinUndecidedAge)
	codec.List(c, &m.DiskTimes, func(times *GroupDiskTimes, c *codec.Codec) {
		for member := range times {
			codec.Uint(c, &times[member])
		}
	})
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
	// IsCatchingUp is true if the node can list no keys yet.
	IsCatchingUp bool
	// HasUndecidedWrite is true if a write from before [ListRequest.UndecidedBefore] may still commit.
	HasUndecidedWrite bool
}

// Code implements [codec.Message].
func (m *ListReply) Code(c *codec.Codec) {
	codec.Uint(c, &m.DiskCreatedAt)
	m.Next.Code(c)
	codec.List(c, &m.Candidates, (*Candidate).Code)
	codec.Uint(c, &m.MapVersion)
	c.Flags(&m.IsJoining, &m.IsCatchingUp, &m.HasUndecidedWrite)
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
		return &ListReply{DiskCreatedAt: h.DiskCreatedAt, IsCatchingUp: true}, nil
	}
	mapVersion := h.Replica.Map.Get().Version
	reply := &ListReply{DiskCreatedAt: h.DiskCreatedAt, IsJoining: h.Replica.IsJoining()}
	reply.HasUndecidedWrite = request.UndecidedBefore != 0 &&
		h.Replica.HasUndecidedWrite(request.UndecidedBefore, time.Duration(request.MinUndecidedAge)*time.Millisecond, isVisible)
	var err error
	reply.Next, err = keyscan.VisitPage(h.Replica, request.Span, func(key placement.KeyID) (keyscan.Cost, error) {
		record, err := h.Replica.GetRecord(key)
		if err != nil {
			return keyscan.Cost{}, err
		}
		cost, values := keyscan.Cost{ReadCount: 1}, slices.Collect(record.Committed.State.AllWrites())
		// An acknowledged write is only accepted until its commit notice arrives.
		for value := range record.GetLatest().State.AllWrites() {
			if !record.Committed.State.HasWrite(value.WriteID) {
				values = append(values, value)
			}
		}
		for _, value := range values {
			if reasons := h.findReasons(request, key, value); reasons != 0 && isVisible(record.Path) {
				reply.Candidates = append(reply.Candidates,
					Candidate{Path: record.Path, WriteID: value.WriteID, DealtAt: GetDealTime(value), Reasons: reasons})
				cost.ByteCount += len(record.Path) + candidateOverhead
			}
		}
		return cost, nil
	})
	if err != nil {
		return nil, fmt.Errorf("list the writes to refresh: %w", err)
	}
	reply.MapVersion = h.Replica.Map.Get().Version
	reply.IsJoining = reply.IsJoining || reply.MapVersion != mapVersion
	return reply, nil
}

// maxDealTimeLead is how far the deal time of a put with a right clock can be ahead of the local clock.
const maxDealTimeLead = time.Minute

// GetDealTime returns the time of the put or refresh that created the items of value.
//
// A put of a record format below 9 has only the time that its writer or an import has supplied. If that is in the
// future, the age of its items is unknown, and the result is the earliest time.
func GetDealTime(value *register.Value) register.Timestamp {
	splitTime := value.GetSplitTime()
	if value.PutAt == 0 && value.RefreshedAt == 0 && splitTime > register.Timestamp(time.Now().Add(maxDealTimeLead).UnixMicro()) {
		return 1
	}
	return splitTime
}

// findReasons covers all four stripes, because the group of another stripe may lack the record.
func (h *Holder) findReasons(request *ListRequest, key placement.KeyID, value *register.Value) (reasons Reasons) {
	if h.Replica.GetBindings(value.WriteID) != (replica.Bindings{}) {
		reasons |= ReasonRepairSpare
	}
	if _, isPrimary := h.Replica.Map.FindStripe(key, h.Replica.Self.Group); !isPrimary {
		return reasons
	}
	dealtAt := GetDealTime(value)
	if dealtAt < request.DealtBefore {
		reasons |= ReasonAge
	}
	for _, location := range value.Locations {
		if location.PrimarySpares != (register.SpareSlots{}) {
			reasons |= ReasonWriterSpare
		}
		if location.OtherSites != 0 {
			reasons |= ReasonHandoff
		}
		if request.hasNewerHomeDisk(key, location.PrimaryGroup, dealtAt) {
			reasons |= ReasonReplacedDisk
		}
	}
	return reasons
}

func (m *ListRequest) hasNewerHomeDisk(key placement.KeyID, group placement.GroupID, dealtAt register.Timestamp) bool {
	if int(group) >= len(m.DiskTimes) {
		return false
	}
	positions := placement.GetPositions(key, group)
	return slices.ContainsFunc(positions[:placement.SlotsPerStripe], func(home placement.MemberIndex) bool {
		return m.DiskTimes[group][home] > dealtAt
	})
}
