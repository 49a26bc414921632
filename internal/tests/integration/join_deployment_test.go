package integration

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/admin/maintenance"
	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const exitPermissionDenied = 6

// The test follows docs/operations/replace-node.md with the binary and install-host.
func TestAutomationReplacesANodeWithoutTheClusterDirectory(t *testing.T) {
	const name = "node-1-0-3"
	d := deployCluster(buildBinary(t))
	l := d.bootstrapAndStartLoad()
	issued, automation := filepath.Join(d.root, "issued"), filepath.Join(d.root, "automation")
	d.expectExitCode(
		exitSuccess,
		"certificate",
		"issue",
		"robot",
		"--provisioner",
		"site-1",
		"--output-directory",
		issued,
	)
	d.expectExitCode(
		exitSuccess,
		"certificate",
		"issue",
		"app",
		"--allow",
		"read+write:app",
		"--output-directory",
		issued,
	)
	require.NoError(t, os.Rename(issued, automation))
	require.NoFileExists(t, filepath.Join(automation, "robot.writer.keys"))
	remote := &binary{t: t, executable: d.executable, directory: t.TempDir()}
	robot, application := filepath.Join(automation, "robot.toml"), filepath.Join(automation, "app.toml")
	for _, file := range []string{robot, application} {
		require.NotContains(t, readText(t, file), d.directory)
	}
	remote.expectExitCode(exitSuccess, "put", "app/a", "--file", robot, "--config", application)
	authorityKeyFile := filepath.Join(d.directory, provision.AuthorityKeyFile)
	require.NoError(t, os.Rename(authorityKeyFile, filepath.Join(d.root, "offline.key")))

	replace := []string{"node", "replace", name, "--id", "ticket-1", "--config", robot, "--powered-off"}
	remote.expectExitCode(exitConflict, replace...)
	require.NoError(t, d.getHandle(name).Kill())
	waitUntil(t, "the node is listed", func() error {
		var nodes []maintenance.ListedNode
		output := remote.expectExitCode(
			exitSuccess,
			"node",
			"list",
			"--unreachable-for",
			"1s",
			"--json",
			"--config",
			robot,
		)
		if require.NoError(t, json.Unmarshal(output, &nodes)); len(nodes) != 1 || nodes[0].Name != name {
			return errors.New(string(output))
		}
		return nil
	})
	remote.expectExitCode(exitFailure, replace[:len(replace)-1]...)
	remote.expectExitCode(exitPermissionDenied, append(replace, "--without-majority")...)
	remote.expectExitCode(
		exitPermissionDenied,
		"node",
		"replace",
		"2/3",
		"--id",
		"a",
		"--config",
		robot,
		"--powered-off",
	)
	token := remote.expectExitCode(exitSuccess, replace...)

	release, root, host := t.TempDir(), t.TempDir(), d.getHostDirectory(name)
	require.NoError(t, errors.Join(os.CopyFS(release, os.DirFS("../../../deploy")),
		os.Symlink(d.executable, filepath.Join(release, "sharevault")), os.RemoveAll(host),
		os.Symlink(filepath.Join(root, "etc/sharevault"), host)))
	installHost := func(argument string) error {
		command := exec.CommandContext(t.Context(), "sh", filepath.Join(release, "install-host"), argument)
		command.Env, command.Stdin = append(os.Environ(), "DESTDIR="+root), bytes.NewReader(token)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	}
	require.NoError(t, installHost("--join"))
	require.Equal(t, "sharevault-node@1-0-3.service\n", readText(t, filepath.Join(host, provision.UnitListFile)))
	joinedConfig, err := config.LoadNode(provision.GetConfigFile(host, name))
	require.NoError(t, err)
	require.Equal(t, filepath.Join(host, "state", name), joinedConfig.DataDirectory)
	d.startProcess(name, d.executable)
	require.Equal(t, exitConflict, remote.runCommand(token, "node", "join", "--bundle", t.TempDir()).exitCode)

	// The outdated bundle must not overwrite the joined identity, and the current one must not either.
	bundle, keys := provision.GetBundleDirectory(
		d.directory,
		d.processes[name].Address.GetHost(),
	), readNodeKeys(
		t,
		host,
		name,
	)
	require.ErrorContains(t, installHost(bundle), "node sync")
	oldNodeKey := readText(t, provision.GetNodeKeyFile(d.directory, name))
	d.expectExitCode(exitSuccess, "node", "wait", name)
	require.Equal(t, oldNodeKey, readText(t, filepath.Join(d.directory, "keys/retired", name+".incarnation-1.nodekey")))
	require.NoFileExists(t, provision.GetNodeKeyFile(bundle, name))
	require.Empty(t, d.runInit().ChangedHosts)
	require.NoError(t, installHost(bundle))
	require.Equal(t, keys, readNodeKeys(t, host, name))
	l.verifyHistories(secretSet{})
	require.Equal(
		t,
		readText(t, robot),
		string(remote.expectExitCode(exitSuccess, "get", "app/a", "--config", application)),
	)

	// An operator continues from the joined incarnation.
	require.NoError(t, os.Rename(filepath.Join(d.root, "offline.key"), authorityKeyFile))
	d.expectExitCode(exitSuccess, "node", "replace", name, "--id", "ticket-2")
	require.NoError(t, installHost(bundle))
	certificate, peer, err := provision.LoadNodeCertificate(host, name)
	require.NoError(t, err)
	require.EqualValues(t, 3, peer.Incarnation)
	require.Empty(t, identity.ListJoins(certificate))
	require.Equal(t, readNodeKeys(t, bundle, name), readNodeKeys(t, host, name))
}

func readNodeKeys(t *testing.T, root, name string) []string {
	return []string{
		readText(t, provision.GetNodeKeyFile(root, name)),
		readText(t, provision.GetTLSFiles(root, name).KeyFile),
	}
}
