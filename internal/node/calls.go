package node

import (
	"context"

	"golang.org/x/sync/errgroup"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/repair"
	"sharevault/internal/transport"
)

// maxConcurrentCallCount bounds the goroutines of one runAll.
const maxConcurrentCallCount = 128

func runAll(count int, task func(index int)) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentCallCount)
	for index := range count {
		group.Go(func() error {
			task(index)
			return nil
		})
	}
	_ = group.Wait() // No task returns an error.
}

// callNode performs one background exchange, or an urgent one for a waiting read.
func (n *node) callNode(ctx context.Context, peer placement.NodeID, request protocol.Request, reply codec.Message) error {
	priority := transport.PriorityBackground
	if envelope, isRepair := request.(*repair.Envelope); isRepair && envelope.IsUrgent {
		priority = transport.PriorityClient
	}
	body, err := n.pool.Call(ctx, peer, uint8(request.GetType()), priority, codec.Encode(request))
	if err != nil {
		return err
	}
	return codec.Decode(body, reply)
}
