// Package rpc makes blocking calls with typed messages over a [transport.Pool].
package rpc

import (
	"context"

	"golang.org/x/sync/errgroup"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/transport"
)

// maxConcurrentCallCount bounds the goroutines of one [RunAll].
const maxConcurrentCallCount = 128

// CallNode sends request to node, and decodes the answer into reply.
func CallNode(ctx context.Context, pool *transport.Pool, node placement.NodeID, priority transport.Priority, request protocol.Request, reply codec.Message) error {
	body, err := pool.Call(ctx, node, uint8(request.GetType()), priority, codec.Encode(request))
	if err != nil {
		return err
	}
	return codec.Decode(body, reply)
}

// RunAll runs task concurrently for each index below count, and waits for all of them.
func RunAll(count int, task func(index int)) {
	if count == 1 {
		task(0)
		return
	}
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
