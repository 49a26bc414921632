package rebuild

import (
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
)

const (
	// maxLossKeyCount lets one description cover the keys of all members of a group.
	maxLossKeyCount = maxDescribeCount / placement.GroupSize
	// operatorPrecedence is the time after an operator's request in which a node reports no key, so
	// that workers do not repeat the orders of a running `rebuild`.
	operatorPrecedence = 10 * time.Second
	// maxPrecedenceItemCount ends that precedence. `rebuild` finds a loss only by a scan of all keys, which takes
	// over 10 minutes on full nodes, whereas workers ask the owners.
	maxPrecedenceItemCount = 50_000
)

// LossesRequest asks a node for its [Losses].
type LossesRequest struct {
	// Start is the same for all members of a group, so that their keys share few key ranges, and thus few helpers.
	Start placement.KeyID
}

// Code implements [codec.Message].
func (m *LossesRequest) Code(c *codec.Codec) { m.Start.Code(c) }

// GetType implements [protocol.Request].
func (*LossesRequest) GetType() protocol.Type { return protocol.TypeRebuildLosses }

// Losses is one node's claim about the stripes that it owns and that local repair cannot restore.
type Losses struct {
	// Keys holds those of the StripeCount stripes that follow [LossesRequest.Start].
	Keys        []placement.KeyID
	StripeCount uint64
	// IsScanComplete is true if StripeCount covers every key that the node owns.
	IsScanComplete bool
	// ItemCount is the number of items that the node stores.
	ItemCount uint64
}

// Code implements [codec.Message].
func (m *Losses) Code(c *codec.Codec) {
	codec.List(c, &m.Keys, (*placement.KeyID).Code)
	c.Require(len(m.Keys) <= maxLossKeyCount)
	codec.Index(c, &m.StripeCount, 1<<48)
	c.Bool(&m.IsScanComplete)
	codec.Index(c, &m.ItemCount, 1<<48)
}

func (s *Service) reportLosses(request *LossesRequest) (codec.Message, error) {
	losses, last := s.GetLosses(request.Start, maxLossKeyCount), s.operatorRequestTime.Load()
	if last != nil && time.Since(*last) < operatorPrecedence && losses.ItemCount <= maxPrecedenceItemCount {
		losses.Keys = nil
	}
	return &losses, nil
}
