package transport

import (
	"context"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// Caller is the part of a [Pool] that protocol code uses. The simulation has another implementation.
type Caller interface {
	Send(node placement.NodeID, messageType uint8, priority Priority, body []byte, onReply func(body []byte, err error))
	SendWithin(slack Slack, node placement.NodeID, messageType uint8, body []byte, onReply func([]byte, error))
	Notify(node placement.NodeID, messageType uint8, priority Priority, body []byte)
	NotifyWithin(maxDelay time.Duration, node placement.NodeID, messageType uint8, body []byte)
	Call(ctx context.Context, node placement.NodeID, messageType uint8, priority Priority, body []byte) ([]byte, error)
	Poll(ctx context.Context, node placement.NodeID, messageType uint8, body []byte) ([]byte, error)
	Connect(node placement.NodeID)
	GetPeerState(node placement.NodeID) PeerState
	GetCongestion() time.Duration
}
