package repair

import (
	"context"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/register"
)

// CheckReturn reports whether the handoff of a stripe of value may end. It still takes the word
// of the node that asks.
func CheckReturn(context.Context, func(context.Context, placement.NodeID, protocol.Request, codec.Message) error,
	func(count int, task func(index int)), placement.KeyID, *register.Value, uint8,
) bool {
	return true
}
