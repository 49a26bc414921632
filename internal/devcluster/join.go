package devcluster

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"

	"sharevault/internal/config"
	"sharevault/internal/provision"
)

// joinLimitPeriodSeconds lets a local cluster lose in minutes the machines of months.
const joinLimitPeriodSeconds = 1

// DestroyNodes is [Cluster.Kill] with a wipe, except that no operator tells the audit of the loss.
func (c *Cluster) DestroyNodes(target Target) error {
	servers, err := c.listServers(target)
	if err != nil {
		return err
	}
	return provision.RunLocked(c.directory, func() error { return runForNodes(servers, c.destroyNode) })
}

func (c *Cluster) destroyNode(s server) error {
	if err := c.getProcess(s).Kill(); err != nil {
		return err
	}
	return os.RemoveAll(c.GetDataDirectory(s.Node))
}

// JoinNodes is [Cluster.Replace] by the commands of provisioning automation. It needs the collector,
// and a majority of each group.
func (c *Cluster) JoinNodes(target Target) error {
	return c.restartServers(target, func(servers []server) error {
		for _, s := range servers {
			if err := c.ensureProvisioner(s.Site); err != nil {
				return err
			}
		}
		return runForNodes(servers, func(s server) error {
			if err := c.destroyNode(s); err != nil {
				return err
			}
			token, err := c.runCommand(nil, "node", "join-token", s.getName(), "--id", rand.Text(), "--powered-off",
				"--config", c.getPath(provision.KeyDirectory, c.getProvisionerName(s.Site)+".toml"))
			if err == nil {
				_, err = c.runCommand(token, "node", "join", "--bundle", c.directory)
			}
			return err
		})
	})
}

// getProvisionerName changes when a group is added, because a certificate lists its groups.
func (c *Cluster) getProvisionerName(site int) string {
	return fmt.Sprintf("provisioner-%d-of-%d-groups", site, len(c.listGroups()))
}

func (c *Cluster) ensureProvisioner(site int) error {
	name := c.getProvisionerName(site)
	if _, err := os.Stat(c.getPath(provision.KeyDirectory, name+".toml")); err == nil {
		return nil
	}
	clusterMap, err := config.LoadMap(c.getPath(provision.MapFile))
	if err != nil {
		return err
	}
	_, err = c.runCommand(nil, "certificate", "issue", name, "--provisioner", clusterMap.Sites[site].Name, "--force",
		"--dir", c.directory, "--output-directory", c.getPath(provision.KeyDirectory))
	return err
}

func (c *Cluster) runCommand(input []byte, arguments ...string) ([]byte, error) {
	command := c.newCommand(arguments...)
	command.Stdin = bytes.NewReader(input)
	output, err := command.Output()
	if failure, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		err = fmt.Errorf("%s %s: %w: %s", arguments[0], arguments[1], err, bytes.TrimSpace(failure.Stderr))
	}
	return output, err
}

// enableJoins also upgrades a cluster that was created without them.
func (c *Cluster) enableJoins() error {
	file := c.getConfigFile(collectorServer)
	settings, err := config.LoadCollector(file)
	if err != nil || settings.JoinLimitPeriodSeconds != 0 {
		return err
	}
	if settings.NodeTemplateFile == "" {
		clusterMap, err := config.LoadMapWithAdditions(c.getPath(provision.MapFile))
		if err != nil {
			return err
		}
		if _, err := provision.WriteFiles(c.newProvisionOptions(clusterMap.Sites, c.ListNodes())); err != nil {
			return err
		}
	}
	limit := config.Collector{JoinLimitPeriodSeconds: joinLimitPeriodSeconds}
	return config.UpdateKeys(file, limit, []string{"join_limit_period_seconds"})
}
