package devcluster

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
)

const (
	// provisionerDirectory holds the files of the provisioners of [Cluster.PrepareJoins].
	provisionerDirectory = "provisioners"
	// unavailableExitCode is that of a command that can be repeated.
	unavailableExitCode = 4
	// joinTimeout bounds the repetitions of one command while a group or the collector is not ready.
	joinTimeout    = time.Minute
	joinRetryDelay = 500 * time.Millisecond
)

func getProvisionerName(site int) string { return fmt.Sprintf("site-%d", site) }

// PrepareJoins issues a provisioner with dailyLimit for each site. It is the only step of a join that reads the
// authority's key.
func (c *Cluster) PrepareJoins(dailyLimit int) error {
	clusterMap, err := config.LoadMap(c.getPath(provision.MapFile))
	if err != nil {
		return err
	}
	for index, site := range clusterMap.Sites {
		if clusterMap.CountActiveGroups(index) == 0 {
			continue
		}
		_, err := c.runCommand(nil, "certificate", "issue", getProvisionerName(index), "--provisioner", site.Name,
			"--daily-limit", fmt.Sprint(dailyLimit), "--force", "--dir", c.directory,
			"--output-directory", c.getPath(provisionerDirectory))
		if err != nil {
			return err
		}
	}
	return nil
}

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

// JoinNodes is [Cluster.Replace] by the commands of provisioning automation, after [Cluster.PrepareJoins]. It
// does not hold the cluster's lock while it waits for a group.
func (c *Cluster) JoinNodes(target Target) error {
	servers, err := c.listServers(target)
	if err != nil {
		return err
	}
	if err := c.DestroyNodes(target); err != nil {
		return err
	}
	if err := runForNodes(servers, c.joinNode); err != nil {
		return err
	}
	return c.restartServers(target, func([]server) error { return nil })
}

func (c *Cluster) joinNode(s server) error {
	token, err := c.runCommand(nil, "node", "replace", s.getName(), "--id", rand.Text(), "--powered-off",
		"--config", c.getPath(provisionerDirectory, getProvisionerName(s.Site)+".toml"))
	if err == nil {
		_, err = c.runCommand(token, "node", "join", "--bundle", c.directory)
	}
	return err
}

// runCommand repeats a command that exits with unavailableExitCode, as automation does.
func (c *Cluster) runCommand(input []byte, arguments ...string) ([]byte, error) {
	for deadline := time.Now().Add(joinTimeout); ; time.Sleep(joinRetryDelay) {
		command := c.newCommand(arguments...)
		command.Stdin = bytes.NewReader(input)
		output, err := command.Output()
		failure, hasExited := errors.AsType[*exec.ExitError](err)
		if !hasExited {
			return output, err
		}
		if failure.ExitCode() != unavailableExitCode || time.Now().After(deadline) {
			return nil, fmt.Errorf("%s %s: %w: %s", arguments[0], arguments[1], err, bytes.TrimSpace(failure.Stderr))
		}
	}
}
