package devcluster

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/network/partition"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster/process"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster/sitenet"
)

const routerName = "router"

func (c *Cluster) getNetwork() sitenet.Network {
	return sitenet.Network{Block: c.settings.Block, SiteCount: c.settings.SiteCount}
}

// runInNetwork calls function in the network namespace of s, if it has one.
func (c *Cluster) runInNetwork(s server, function func() error) error {
	if !c.settings.UseNamespaces || s.isCollector {
		return function()
	}
	return c.getNetwork().RunInSite(s.Site, function)
}

// startNetwork creates the parts of the network that do not exist.
func (c *Cluster) startNetwork() error {
	if !c.settings.UseNamespaces {
		return nil
	}
	if err := sitenet.CheckPrivileges(); err != nil {
		return err
	}
	router := c.getHandle(routerName)
	if state, _, err := router.GetState(); err != nil || state != process.Exited {
		return err
	}
	if err := c.getNetwork().CreateNamespaces(); err != nil {
		return err
	}
	queues, err := c.getNetwork().CreateDevices()
	if err != nil {
		return err
	}
	defer sitenet.CloseQueues(queues)
	command := c.newCommand("dev", "router", "--dir", c.directory)
	command.ExtraFiles = queues
	return router.Start(command)
}

func (c *Cluster) stopNetwork() error {
	if !c.settings.UseNamespaces {
		return nil
	}
	if err := errors.Join(c.getHandle(routerName).Kill(), os.RemoveAll(c.getPath(impairmentFile))); err != nil {
		return err
	}
	// After a `down`, the block and its namespace names may belong to another cluster.
	if isUsed, err := c.settings.Block.IsUsed(); err != nil || isUsed {
		return err
	}
	return c.getNetwork().DeleteNamespaces()
}

// RunRouter is the body of the process `sharevault dev router`, which [Up] starts.
func (c *Cluster) RunRouter(ctx context.Context) error {
	if !c.settings.UseNamespaces {
		return errors.New("only a cluster created with --netns has a router")
	}
	process.RaisePriority()
	return sitenet.RunRouter(ctx, sitenet.RouterOptions{
		Block:                 c.settings.Block,
		Topology:              c.topology,
		LinkMegabitsPerSecond: c.settings.LinkMegabitsPerSecond,
		CounterFile:           c.getPath(counterFile),
		ImpairmentFile:        c.getPath(impairmentFile),
	})
}

// Partition isolates the union of targets from everything else until
// [Cluster.Heal]. A site includes its gateway and its site client. The calling
// process can still reach every gateway. Partitions accumulate.
func (c *Cluster) Partition(targets ...Target) error {
	var addresses []netip.Addr
	for _, target := range targets {
		servers, err := c.listServers(target)
		if err != nil {
			return err
		}
		for _, s := range servers {
			addresses = append(addresses, c.getListenAddress(s).Addr())
		}
		for _, site := range c.listWholeSites(target) {
			addresses = append(addresses, c.settings.Block.GetSiteClientAddress(site))
		}
	}
	if len(addresses) == 0 {
		return errors.New("a partition needs at least one target")
	}
	slices.SortFunc(addresses, netip.Addr.Compare)
	return c.runWhileUp(func() error {
		table, err := partition.Load(c.getPath(partitionFile))
		if err != nil {
			return err
		}
		return c.applyPartitions(append(table, slices.Compact(addresses)))
	})
}

// Heal ends all partitions.
func (c *Cluster) Heal() error {
	return c.runWhileUp(func() error { return c.applyPartitions(nil) })
}

// applyPartitions returns when table is in force.
func (c *Cluster) applyPartitions(table partition.Table) error {
	content, err := table.Encode()
	if err != nil {
		return err
	}
	if err := atomicfile.Write(c.getPath(partitionFile), content); err != nil {
		return err
	}
	if c.settings.UseNamespaces {
		return c.getNetwork().ApplyPartitions(table)
	}
	time.Sleep(partition.RefreshInterval)
	return nil
}

// isUp reports whether the cluster is between [Up] and [Cluster.Down], which
// create and remove the partition file.
func (c *Cluster) isUp() bool {
	_, err := os.Stat(c.getPath(partitionFile))
	return err == nil
}

// runWhileUp calls operation under the lock, unless the cluster is down.
func (c *Cluster) runWhileUp(operation func() error) error {
	return provision.RunLocked(c.directory, func() error {
		if !c.isUp() {
			return fmt.Errorf("the cluster is down; start it with `sharevault dev up --dir %s`", c.directory)
		}
		return operation()
	})
}
