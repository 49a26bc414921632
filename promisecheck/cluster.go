package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

const (
	siteCount   = 5
	memberCount = 10
	// waitTimeout bounds each command and each wait for a condition. It is no promise of speed.
	waitTimeout = 5 * time.Minute
)

// A cluster runs the commands of one binary on one local cluster. The first failure of a required
// step cancels ctx, so that all later commands and waits return at once.
type cluster struct {
	ctx       context.Context
	abort     context.CancelCauseFunc
	binary    string
	directory string
	siteCount int
}

type commandResult struct {
	stdout   []byte
	stderr   string
	exitCode int // -1 if the command did not start or was killed.
}

func (c *cluster) requireNoError(err error) {
	if err != nil {
		c.abort(err)
	}
}

func (c *cluster) joinPath(elements ...string) string {
	return filepath.Join(c.directory, filepath.Join(elements...))
}

func (c *cluster) findFiles(pattern string) []string {
	names, err := filepath.Glob(c.joinPath(pattern))
	c.requireNoError(err)
	return names
}

func (c *cluster) runCommand(stdin []byte, arguments ...string) commandResult {
	ctx, cancel := context.WithTimeout(c.ctx, waitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, c.binary, arguments...)
	command.Env = append(os.Environ(), "SHAREVAULT_DIR="+c.directory)
	var stdout, stderr bytes.Buffer
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(stdin), &stdout, &stderr
	if err := command.Run(); err != nil && command.ProcessState == nil {
		stderr.WriteString(err.Error())
	}
	return commandResult{stdout.Bytes(), strings.TrimSpace(stderr.String()), command.ProcessState.ExitCode()}
}

// requireCommand returns the standard output of a command that must exit with 0.
func (c *cluster) requireCommand(arguments ...string) []byte {
	result := c.runCommand(nil, arguments...)
	if result.exitCode != 0 {
		c.abort(fmt.Errorf("sharevault %s: exit code %d: %s", strings.Join(arguments, " "), result.exitCode, result.stderr))
	}
	return result.stdout
}

func (c *cluster) sleepFor(duration time.Duration) {
	select {
	case <-c.ctx.Done():
	case <-time.After(duration):
	}
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	deadline := time.Now().Add(waitTimeout)
	for c.ctx.Err() == nil && !condition() {
		if time.Now().After(deadline) {
			c.abort(fmt.Errorf("timeout after %v waiting until %s", waitTimeout, description))
		}
		c.sleepFor(200 * time.Millisecond)
	}
}

// stopProcesses ends every process of the cluster, also after an abort.
func (c *cluster) stopProcesses() {
	detached := *c
	detached.ctx = context.WithoutCancel(c.ctx)
	detached.requireCommand("dev", "down")
}

func formatSiteName(site int) string { return fmt.Sprintf("site-%d", site) }

func formatSiteTarget(site int) string { return fmt.Sprintf("site:%d", site) }

func formatNodeTarget(site, member int) string { return fmt.Sprintf("node:%d/0/%d", site, member) }

func formatNodeName(site, member int) string { return fmt.Sprintf("node-%d-0-%d", site, member) }

// copyConfiguration writes setting, a line of TOML, and the content of sourceFile to destinationFile.
func (c *cluster) copyConfiguration(sourceFile, destinationFile, setting string) {
	content, err := os.ReadFile(sourceFile)
	c.requireNoError(err)
	c.requireNoError(os.WriteFile(destinationFile, fmt.Appendf(nil, "%s\n%s", setting, content), 0o600))
}

// configureNodes restarts site with setting in the configuration of each node.
func (c *cluster) configureNodes(site int, setting string) {
	for member := range memberCount {
		name := c.joinPath("config", formatNodeName(site, member)+".toml")
		c.copyConfiguration(name, name, setting)
	}
	c.requireCommand("dev", "restart", formatSiteTarget(site))
}
