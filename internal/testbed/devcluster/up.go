package devcluster

import (
	"context"
	"errors"
	"fmt"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/mapservice"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
	"github.com/wayward-custody/sharevault/internal/server/node"
	"github.com/wayward-custody/sharevault/internal/server/status"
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
	isMapServiceConfigured := false
	return startCluster(ctx, options, services{
		initializeDataDirectory: node.InitializeDataDirectory,
		checkServing: func(ctx context.Context, c *Cluster) (err error) {
			if collector == nil {
				if collector, err = c.OpenCollector(); err != nil {
					return err
				}
			}
			if !isMapServiceConfigured {
				if err := c.configureMapService(ctx); err != nil {
					return err
				}
				isMapServiceConfigured = true
			}
			if err := checkServing(ctx, collector); err != nil {
				return err
			}
			return c.ensureToken(ctx)
		},
	})
}

// configureMapService forms the map service, or adds its wiped servers again. It
// does not wait for the first election.
func (c *Cluster) configureMapService(ctx context.Context) error {
	service, err := mapservice.OpenClient(c.GetOperatorConfigFile())
	if err != nil {
		return err
	}
	return service.FormService(ctx) // A local cluster has no other map servers.
}

// ensureToken generates a gateway token unless tokenFile exists. A revoked token
// therefore stays revoked, and is replaced only after its file is removed.
func (c *Cluster) ensureToken(ctx context.Context) error {
	if c.token != "" {
		return nil
	}
	operator, err := client.Open(c.GetOperatorConfigFile())
	if err != nil {
		return err
	}
	defer operator.Close()
	registry, err := token.LoadRegistry(embedded.ExtendClient(operator), c.GetOperatorConfigFile())
	if err != nil {
		return err
	}
	text, _, err := registry.CreateToken(ctx, "dev", access.GetFullRights(), 0)
	if err == nil {
		err = atomicfile.Write(c.getPath(tokenFile), []byte(text+"\n"))
	}
	if err != nil {
		return fmt.Errorf("create gateway token: %w", err)
	}
	c.token = text
	return nil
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
