package devcluster

import (
	"context"
	"errors"
	"fmt"

	"sharevault/internal/config"
	"sharevault/internal/node"
	"sharevault/internal/status"
)

// Up creates a cluster in options.Directory unless one exists, starts or resumes
// every process that is not running, and heals all partitions. It returns when
// the nodes serve and the gateways answer, or fails when ctx ends.
func Up(ctx context.Context, options Options) (*Cluster, error) {
	// One collector serves all polls, which saves a handshake per node and poll.
	var collector *status.Collector
	defer func() {
		if collector != nil {
			collector.Close()
		}
	}()
	return startCluster(ctx, options, services{
		initializeDataDirectory: node.InitializeDataDirectory,
		checkServing: func(ctx context.Context, c *Cluster) (err error) {
			if collector == nil {
				if collector, err = c.OpenCollector(); err != nil {
					return err
				}
			}
			return checkServing(ctx, collector)
		},
	})
}

// OpenCollector returns a status collector with the cluster's operator role.
func (c *Cluster) OpenCollector() (*status.Collector, error) {
	operator, err := config.LoadClient(c.GetOperatorConfigFile())
	if err != nil {
		return nil, err
	}
	return status.OpenCollector(operator)
}

func checkServing(ctx context.Context, collector *status.Collector) error {
	report, err := collector.Collect(ctx)
	switch {
	case err != nil:
		return err
	case report.ReachableNodeCount < report.NodeCount:
		return fmt.Errorf("%d of %d nodes are reachable", report.ReachableNodeCount, report.NodeCount)
	case !report.IsServing:
		return errors.New("a group has no active epoch, or a node is catching up")
	default:
		return nil
	}
}
