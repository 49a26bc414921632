package integration

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/devcluster"
	"sharevault/internal/placement"
	"sharevault/internal/provision"
)

const (
	exitPermissionDenied = 6
	exitReplaced         = 7
)

// issueProvisioner returns the configuration of a new provisioner of site.
func (d *deployment) issueProvisioner(site string) string {
	d.expectExitCode(exitSuccess, "certificate", "issue", site, "--provisioner", site, "--output-directory", d.root)
	return filepath.Join(d.root, site+".toml")
}

func (d *deployment) requestToken(provisioner, name, id string, flags ...string) *commandResult {
	arguments := []string{"node", "join-token", name, "--id", id, "--powered-off", "--config", provisioner}
	return d.runCommand(nil, append(arguments, flags...)...)
}

func (d *deployment) createToken(provisioner, name, id string, flags ...string) []byte {
	return d.requestToken(provisioner, name, id, flags...).expectResult(d.t, exitSuccess, "").stdout.Bytes()
}

func (d *deployment) runJoin(token []byte, bundle string) *commandResult {
	return d.runCommand(token, "node", "join", "--bundle", bundle)
}

func (r *commandResult) expectResult(t *testing.T, exitCode int, message string) *commandResult {
	t.Helper()
	require.Equal(t, exitCode, r.exitCode, r.stderr.String())
	require.Contains(t, r.stderr.String(), message)
	return r
}

func (d *deployment) destroyMachine(name string) {
	require.NoError(d.t, d.getHandle(name).Kill())
	require.NoError(d.t, os.RemoveAll(d.getHostDirectory(name)))
}

func (d *deployment) restartCollector() {
	require.NoError(d.t, d.getHandle("collector-0").Terminate(waitTimeout))
	d.startProcess("collector-0", d.executable)
}

// waitForRefusal repeats a request for a token, which fails differently while the collector starts.
func (d *deployment) waitForRefusal(provisioner, name, id, message string) {
	require.Eventually(d.t, func() bool {
		return strings.Contains(d.requestToken(provisioner, name, id).stderr.String(), message)
	}, waitTimeout, pollInterval, "no refusal with %q", message)
}

func (d *deployment) expectIncarnation(node placement.NodeID, expected placement.Incarnation) {
	report := d.getStatus(exitSuccess)
	require.Equal(d.t, expected, report.FindNode(node).Incarnation)
}

// runInstallHost runs the script of a release with DESTDIR set to root.
func (d *deployment) runInstallHost(root, argument string, input []byte) {
	release := d.t.TempDir()
	require.NoError(d.t, os.CopyFS(release, os.DirFS("../../deploy")))
	require.NoError(d.t, os.Symlink(d.executable, filepath.Join(release, "sharevault")))
	command := exec.Command("sh", filepath.Join(release, "install-host"), argument)
	command.Stdin, command.Env = bytes.NewReader(input), append(os.Environ(), "DESTDIR="+root)
	output, err := command.CombinedOutput()
	require.NoError(d.t, err, string(output))
}

func TestNodesJoinWithoutTheAuthorityKey(t *testing.T) {
	const name = "node-2-0-7"
	node := placement.NodeID{Group: 2, Member: 7}
	d := deployCluster(buildBinary(t))
	l := d.bootstrapAndStartLoad()
	provisioner, otherProvisioner := d.issueProvisioner("site-2"), d.issueProvisioner("site-1")
	offlineKey := filepath.Join(d.root, "offline.key")
	require.NoError(t, os.Rename(filepath.Join(d.directory, provision.AuthorityKeyFile), offlineKey))

	// A provisioner can do nothing else, and cannot evict a running node.
	for _, command := range []string{"status", "get a", "node sync", "map-service status", "token list"} {
		arguments := append(strings.Fields(command), "--config", provisioner)
		require.NotEqual(t, exitSuccess, d.runCommand(nil, arguments...).exitCode, command)
	}
	d.requestToken(provisioner, name, "a").expectResult(t, exitConflict, "is running")
	l.waitForProgress()
	oldMachine := filepath.Join(d.root, "old")
	require.NoError(t, d.getHandle(name).Kill())
	require.NoError(t, os.Rename(d.getHostDirectory(name), oldMachine))
	d.requestToken(otherProvisioner, name, "a").expectResult(t, exitPermissionDenied, "covers the groups 1")
	d.runJoin(d.createToken(provisioner, name, "a", "--ttl", "1ns"), t.TempDir()).
		expectResult(t, exitPermissionDenied, "expiry")

	// The first attempt fails after the cluster has accepted its key, as if the reply was lost.
	token, repeated := d.createToken(provisioner, name, "a"), d.createToken(provisioner, name, "a")
	otherToken, host := d.createToken(provisioner, name, "b"), d.getHostDirectory(name)
	obstacle := filepath.Join(host, provision.UnitListFile)
	require.NoError(t, os.MkdirAll(obstacle, 0o700))
	d.runJoin(token, host).expectResult(t, exitFailure, provision.UnitListFile)
	require.NoError(t, os.Remove(obstacle))
	require.NoError(t, os.Remove(filepath.Join(d.getHostDirectory("collector-0"), "state/collector-0/joins.pem")))
	d.restartCollector()
	d.waitForRefusal(provisioner, "node-2-0-0", "a", "is running")
	d.runJoin(repeated, t.TempDir()).expectResult(t, exitConflict, "another machine has used the token")
	d.runJoin(otherToken, t.TempDir()).expectResult(t, exitConflict, "expected incarnation 3")
	d.runJoin(token, host).expectResult(t, exitSuccess, "")
	d.runCommand(nil, "node", "--config", provision.GetConfigFile(oldMachine, name)).expectResult(t, exitReplaced, "")
	d.startProcess(name, d.executable)
	d.runJoin(d.createToken(provisioner, name, "a"), host).expectResult(t, exitSuccess, "")
	d.expectIncarnation(node, 2)
	l.waitForProgress()

	// These machines never start. A stale bundle does not overwrite the identity of the last.
	d.destroyMachine(name)
	d.runJoin(d.createToken(provisioner, name, "c"), t.TempDir()).expectResult(t, exitSuccess, "")
	d.requestToken(provisioner, name, "a").expectResult(t, exitConflict, "use a new --id")
	d.runJoin(d.createToken(provisioner, name, "d"), t.TempDir()).expectResult(t, exitSuccess, "")
	root, bundle := t.TempDir(), provision.GetBundleDirectory(d.directory, filepath.Base(host))
	d.runInstallHost(root, "--join", d.createToken(provisioner, name, "e"))
	d.runInstallHost(root, bundle, nil)
	require.NoError(t, os.CopyFS(host, os.DirFS(filepath.Join(root, "etc/sharevault"))))
	d.startProcess(name, d.executable)
	d.expectIncarnation(node, 5)

	// The authority renews the certificate of a joined node, whose keys it has never seen.
	require.Contains(t, string(d.expectExitCode(exitSuccess, "node", "sync")), name)
	certificateFile := provision.GetTLSFiles(d.directory, name).CertificateFile
	d.expectExitCode(exitSuccess, "certificate", "renew", "--authority-key", offlineKey, certificateFile)
	d.runInit()
	d.runInstallHost(root, bundle, nil)
	installed, err := provision.GetTLSFiles(filepath.Join(root, "etc/sharevault"), name).LoadCredentials()
	require.NoError(t, err)
	require.Equal(t, "sharevault cluster authority", installed.GetSnapshot().Certificate.Issuer.CommonName)

	// Beyond the limit, only the authority's key replaces a node.
	d.destroyMachine(name)
	d.requestToken(provisioner, name, "f").expectResult(t, exitUnavailable, "group 2 had 4 joins")
	d.expectExitCode(exitSuccess, "node", "replace", name, "--id", "f", "--powered-off", "--authority-key", offlineKey)
	d.startWithEmptyDisk(name)
	d.expectIncarnation(node, 6)

	// The revocation of a provisioner ends its tokens.
	const otherName = "node-1-0-3"
	d.destroyMachine(otherName)
	token = d.createToken(otherProvisioner, otherName, "a")
	d.runJoin(token, d.getHostDirectory(otherName)).expectResult(t, exitSuccess, "")
	d.startProcess(otherName, d.executable)
	d.expectIncarnation(placement.NodeID{Group: 1, Member: 3}, 2)
	d.expectExitCode(exitSuccess, "certificate", "revoke", filepath.Join(d.root, "site-1.pem"))
	d.waitForRefusal(otherProvisioner, otherName, "b", "is revoked")
	d.runJoin(token, t.TempDir()).expectResult(t, exitPermissionDenied, "is revoked")

	l.verifyHistories(secretSet{})
	d.runAudit()
	collectorLog, err := os.ReadFile(d.getHandle("collector-0").LogFile)
	require.NoError(t, err)
	require.NotContains(t, string(collectorLog), "svjoin1")
}

func TestInitEnablesJoinsInAnEarlierCluster(t *testing.T) {
	const name = "node-0-0-4"
	d := startServingDeployment(t)
	collectorHost := d.getHostDirectory("collector-0")
	for _, directory := range []string{d.directory, collectorHost} {
		file := provision.GetConfigFile(directory, "collector-0")
		content, err := os.ReadFile(file)
		require.NoError(t, err)
		content = regexp.MustCompile(`node_template_file.*\n`).ReplaceAll(content, nil)
		require.NoError(t, os.WriteFile(file, content, 0o600))
		require.NoError(t, os.Remove(filepath.Join(directory, provision.NodeTemplateFile)))
	}
	d.restartCollector()
	d.destroyMachine(name)
	provisioner := d.issueProvisioner("site-0")
	d.waitForRefusal(provisioner, name, "a", "has no node_template_file")

	d.runInit()
	require.NoError(t, d.getHandle("collector-0").Terminate(waitTimeout))
	d.startWithEmptyDisk("collector-0")
	d.waitForRefusal(provisioner, "node-0-0-0", "a", "is running")
	d.runJoin(d.createToken(provisioner, name, "a"), d.getHostDirectory(name)).expectResult(t, exitSuccess, "")
	d.startProcess(name, d.executable)
	d.expectIncarnation(placement.NodeID{Member: 4}, 2)
}

func TestJoinedNodeIsReplacedAgainAfterARotationOfTheAuthority(t *testing.T) {
	const name = "node-0-0-4"
	b := buildBinary(t)
	b.runDevUp()
	cluster, err := devcluster.Open(b.directory)
	require.NoError(t, err)
	target := devcluster.NewNodeTarget(devcluster.Node{Member: 4})
	require.NoError(t, cluster.JoinNodes(target))
	b.getStatus(exitSuccess)

	keyFile := devcluster.GetAuthorityKeyFile(b.directory)
	require.NoError(t, os.Remove(keyFile))
	b.expectExitCode(exitSuccess, "keys", "authority", "add", keyFile)
	files, err := filepath.Glob(filepath.Join(b.directory, provision.KeyDirectory, "*.pem"))
	require.NoError(t, err)
	b.expectExitCode(exitSuccess, append([]string{"certificate", "renew"}, files...)...)
	for _, command := range []string{"keys sign", "keys authority retire"} {
		waitUntil(t, command, func() error { return b.checkCommand(strings.Fields(command)...) })
	}
	renewed := readText(t, provision.GetTLSFiles(b.directory, name).CertificateFile)
	evidenceFile := filepath.Join(cluster.GetDataDirectory(devcluster.Node{}), "revocations.pem")
	require.Eventually(t, func() bool { return readText(t, evidenceFile) == renewed }, waitTimeout, pollInterval)
	// The collector reloads the authorities up to a second after the node.
	time.Sleep(2 * time.Second)
	require.NoError(t, cluster.JoinNodes(target))
	report := b.getStatus(exitSuccess)
	require.EqualValues(t, 3, report.FindNode(placement.NodeID{Member: 4}).Incarnation)
}
