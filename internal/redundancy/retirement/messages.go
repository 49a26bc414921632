package retirement

import (
	"context"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
)

const (
	// pageWriteCount bounds the writes of one message.
	pageWriteCount = 16
	callTimeout    = 2 * time.Second
)

// CallFunc sends request to node, and decodes the answer into reply.
type CallFunc func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error

func (call CallFunc) callWithTimeout(
	ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message,
) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return call(ctx, node, request, reply)
}

// ReportRequest asks a node for a [Report].
type ReportRequest struct{ protocol.Empty }

// GetType implements [protocol.Request].
func (*ReportRequest) GetType() protocol.Type { return protocol.TypeRetirementReport }

// Report is what one node has observed of its group.
type Report struct {
	// Members always has the node's own disk.
	Members GroupState
	// IsCurrent is true if the node is in an active epoch and has caught up.
	IsCurrent bool
	// IsRepairing is true if the stripes that the node owns lack [minRepairItemCount] items, or await a scan.
	IsRepairing bool
}

// Code implements [codec.Message].
func (m *Report) Code(c *codec.Codec) {
	m.Members.Code(c)
	c.Flags(&m.IsCurrent, &m.IsRepairing)
}

// TakeRequest asks a node for its most exposed due writes.
type TakeRequest struct {
	TableDigest uint64
	// Table is empty unless the node has asked for it.
	Table Table
	// MinPriority omits the writes with fewer retired holders and, unless it is 0, the stalled ones.
	MinPriority uint8
	// UnavailableGroups omits the writes with more stripes there than a write quorum can lack, or one in a removed group.
	UnavailableGroups []placement.GroupID
	// RepairingGroups omits the writes with a stripe there that may wait for the repair.
	RepairingGroups []placement.GroupID
	// DamagedGroups omits the writes with a stripe there and over [DueHolderCount] retired holders.
	DamagedGroups []placement.GroupID
}

// GetType implements [protocol.Request].
func (*TakeRequest) GetType() protocol.Type { return protocol.TypeRetirementTake }

// Code implements [codec.Message].
func (m *TakeRequest) Code(c *codec.Codec) {
	codec.Uint(c, &m.TableDigest)
	m.Table.Code(c)
	codec.Uint(c, &m.MinPriority)
	codeGroup := func(group *placement.GroupID, c *codec.Codec) { codec.Index(c, group, placement.MaxGroupCount) }
	codec.List(c, &m.UnavailableGroups, codeGroup)
	codec.List(c, &m.RepairingGroups, codeGroup)
	codec.List(c, &m.DamagedGroups, codeGroup)
}

// DueWrite is a committed write and its number of retired holders.
type DueWrite struct {
	refresh.ListedWrite
	HolderCount uint8
}

// Page is the reply to a [TakeRequest] or a [ConfirmRequest].
type Page struct {
	// NeedsTable is true if the node lacks the table of a [TakeRequest].
	NeedsTable bool
	// IsStalled is true if the refreshes of Writes have been failing for minutes.
	IsStalled bool
	// DueCount is the size of the node's index, in the reply to a [TakeRequest].
	DueCount uint32
	Writes   []DueWrite
}

// Code implements [codec.Message].
func (m *Page) Code(c *codec.Codec) {
	c.Flags(&m.NeedsTable, &m.IsStalled)
	codec.Uint(c, &m.DueCount)
	codec.List(c, &m.Writes, func(write *DueWrite, c *codec.Codec) {
		write.Code(c)
		codec.Index(c, &write.HolderCount, maxHolderCount+1)
	})
	c.Require(len(m.Writes) <= pageWriteCount)
}

// ConfirmRequest asks a node which of the writes that another member has listed are due by its own records.
type ConfirmRequest struct{ Page }

// GetType implements [protocol.Request].
func (*ConfirmRequest) GetType() protocol.Type { return protocol.TypeRetirementConfirm }

// HoldersRequest asks a node for the retired holders of the writes of a page of keys.
type HoldersRequest struct {
	Span       keyscan.Span
	Table      Table
	MapVersion uint64
	// Absent holds the members of the node's group that are not asked.
	Absent placement.MemberSet
	// IncludesBindings extends the scan to the keys that another group lists.
	IncludesBindings bool
}

// GetType implements [protocol.Request].
func (*HoldersRequest) GetType() protocol.Type { return protocol.TypeRetirementHolders }

// Code implements [codec.Message].
func (m *HoldersRequest) Code(c *codec.Codec) {
	m.Span.Code(c)
	m.Table.Code(c)
	codec.Uint(c, &m.MapVersion)
	codec.Index(c, &m.Absent, placement.AllMembers+1)
	c.Bool(&m.IncludesBindings)
}

// HoldersReply is one page.
type HoldersReply struct {
	Next keyscan.Position
	// Holders is indexed by group.
	Holders []placement.MemberSet
}

// Code implements [codec.Message].
func (m *HoldersReply) Code(c *codec.Codec) {
	m.Next.Code(c)
	codec.List(c, &m.Holders, func(members *placement.MemberSet, c *codec.Codec) {
		codec.Index(c, members, placement.AllMembers+1)
	})
}
