package status

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/network/transport"
)

// BootstrapRequest tells one start of a node that the cluster has never held a
// record, so there is nothing to catch up from.
type BootstrapRequest struct{ StartUnixMicroseconds uint64 }

// GetType implements [protocol.Request].
func (*BootstrapRequest) GetType() protocol.Type { return protocol.TypeBootstrap }

// Code implements [codec.Message].
func (m *BootstrapRequest) Code(c *codec.Codec) { codec.Uint(c, &m.StartUnixMicroseconds) }

// ErrClusterHasData reports a bootstrap of a cluster that is not new.
var ErrClusterHasData = errors.New("the cluster holds records")

// CheckEmptyCluster returns nil if report shows every node reachable and without a record.
func (c *Collector) CheckEmptyCluster(report *Report) error {
	var unreachable []string
	for id := range c.clusterMap.AllNodes() {
		switch node := report.FindNode(id); {
		case node == nil:
			unreachable = append(unreachable, c.clusterMap.GetAddress(id))
		case node.RecordCount > 0:
			return ErrClusterHasData
		}
	}
	if len(unreachable) > 0 {
		return fmt.Errorf("%d of %d nodes are unreachable, such as %v; a bootstrap needs every node",
			len(unreachable), report.NodeCount, unreachable[:min(len(unreachable), 5)])
	}
	return nil
}

// IsNewCluster reports whether report shows every node reachable, with the first map and a disk that has never served.
func (c *Collector) IsNewCluster(report *Report) bool {
	if report.MapVersion != 0 || c.CheckEmptyCluster(report) != nil {
		return false
	}
	for id := range c.clusterMap.AllNodes() {
		if report.FindNode(id).HasCompleteDisk {
			return false
		}
	}
	return true
}

// BootstrapNodes makes the nodes of a new cluster serve. It changes nothing unless
// report shows every node reachable and without a record: a node with an empty disk
// must not answer for a record that another node holds.
func (c *Collector) BootstrapNodes(ctx context.Context, report *Report) error {
	if err := c.CheckEmptyCluster(report); err != nil {
		return err
	}
	var calls errgroup.Group
	for id := range c.clusterMap.AllNodes() {
		request := &BootstrapRequest{StartUnixMicroseconds: report.FindNode(id).StartUnixMicroseconds}
		calls.Go(func() error {
			if _, err := c.pool.Call(ctx, id, uint8(request.GetType()), transport.PriorityClient, codec.Encode(request)); err != nil {
				return fmt.Errorf("bootstrap node %v: %w", id, err)
			}
			return nil
		})
	}
	return calls.Wait()
}
