package refresh

import (
	"fmt"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/repair"
)

// maxMarginPageCount bounds the writes of one [MarginReply].
const maxMarginPageCount = 256

// MarginRequest asks a node for the stripes that it owns, and whose spare margin a refresh would raise.
type MarginRequest struct {
	// Level is an index of [repair.MarginCounts].
	Level uint8
	// Limit is 0 to ask only for the counts.
	Limit uint16
}

// GetType implements [protocol.Request].
func (*MarginRequest) GetType() protocol.Type { return protocol.TypeRefreshMargins }

// Code implements [codec.Message].
func (m *MarginRequest) Code(c *codec.Codec) {
	codec.Index(c, &m.Level, uint8(len(repair.MarginCounts{})))
	codec.Index(c, &m.Limit, maxMarginPageCount+1)
}

// MarginReply lists writes that the node will not list again for a few seconds.
type MarginReply struct {
	Counts [len(repair.MarginCounts{})]uint32
	Writes []ListedWrite
}

// ListedWrite is a committed write of a path.
type ListedWrite struct {
	Path    string
	WriteID sharing.WriteID
}

// Code implements [codec.Message].
func (m *MarginReply) Code(c *codec.Codec) {
	for level := range m.Counts {
		codec.Uint(c, &m.Counts[level])
	}
	codec.List(c, &m.Writes, (*ListedWrite).Code)
}

// Code implements [codec.Message].
func (w *ListedWrite) Code(c *codec.Codec) {
	access.CodePath(c, &w.Path)
	c.Array(w.WriteID[:])
}

// MarginSource is the part of [repair.Scheduler] that knows the spare margins.
type MarginSource interface {
	GetMarginCounts() (counts repair.MarginCounts, isComplete bool)
	TakeLowMarginWrites(level, limit int) []sharing.WriteName
}

// HandleMargins answers request, with the writes whose paths isVisible accepts.
func (h *Holder) HandleMargins(request *MarginRequest, source MarginSource, isVisible func(path string) bool) (*MarginReply, error) {
	reply := new(MarginReply)
	counts, _ := source.GetMarginCounts() // Incomplete counts are lower bounds.
	for level, count := range counts {
		reply.Counts[level] = uint32(count)
	}
	for _, name := range source.TakeLowMarginWrites(int(request.Level), int(request.Limit)) {
		record, err := h.Replica.GetRecord(name.Key)
		if err != nil {
			return nil, fmt.Errorf("list the writes that lack spares: %w", err)
		}
		if isVisible(record.Path) {
			reply.Writes = append(reply.Writes, ListedWrite{Path: record.Path, WriteID: name.WriteID})
		}
	}
	return reply, nil
}
