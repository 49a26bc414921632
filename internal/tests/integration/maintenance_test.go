package integration

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/admin/maintenance"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster/process"
)

// replaceNode runs the command for one node.
func (d *deployment) replaceNode(arguments ...string) *maintenance.Result {
	d.t.Helper()
	var results []*maintenance.Result
	require.NoError(d.t, json.Unmarshal(d.expectExitCode(exitSuccess, append([]string{"node", "replace", "--json"}, arguments...)...), &results))
	return results[0]
}

func (d *deployment) waitForExit(handle process.Handle, expectedText string) {
	d.t.Helper()
	waitUntil(d.t, "the process exits with "+expectedText, func() error {
		state, _, err := handle.GetState()
		require.NoError(d.t, err)
		if state != process.Exited || !strings.Contains(handle.ReadLastLogLine(), expectedText) {
			return fmt.Errorf("the state is %d, and the log ends with %q", state, handle.ReadLastLogLine())
		}
		return nil
	})
}

func TestReplaceNodeFencesTheOldMachine(t *testing.T) {
	d := deployCluster(buildBinary(t))
	l := d.bootstrapAndStartLoad()

	// A running machine confirms its revocation and exits.
	const running = "node-0-0-3"
	d.expectExitCode(exitSuccess, "node", "drain", running)
	first := d.replaceNode(running, "--id", "first")
	d.waitForExit(d.getHandle(running), "node is replaced")
	d.startWithEmptyDisk(running)
	if repeated := d.replaceNode(running, "--id", "first", "--wait-healthy", waitTimeout.String()); *repeated != *first || first.Incarnation != 2 {
		t.Errorf("the results are %+v and %+v, expected incarnation 2 twice", first, repeated)
	}

	// A silent machine may be running, so its replacement gets no key without --powered-off.
	const silent = "node-1-0-7"
	require.NoError(t, d.getHandle(silent).Pause())
	if result := d.runCommand(nil, "node", "replace", silent, "--id", "second"); !strings.Contains(result.stderr.String(), maintenance.ErrNotFenced.Error()) {
		t.Fatalf("the replacement of a silent machine printed %q, expected a refusal", &result.stderr)
	}
	address := newAddress(d.block.GetNodeAddress(1, 1, 7))
	d.hosts.Sites[1].Groups[0].Members[7].Address = address
	d.saveInventory()
	for range 2 {
		second := d.replaceNode(silent, "--id", "second", "--powered-off", "--inventory", d.getInventoryFile())
		if second.Incarnation != 2 || second.Address != string(address) {
			t.Errorf("the result is %+v, expected incarnation 2 at %s", second, address)
		}
	}
	if files, err := filepath.Glob(filepath.Join(d.directory, "bundles/*/keys", silent+".key")); err != nil || len(files) != 1 {
		t.Errorf("the node's key is in %v, %v, expected only the bundle of its new host", files, err)
	}
	// The other nodes hold the evidence before the replacement runs.
	require.NoError(t, d.getHandle(silent).Resume())
	d.waitForExit(d.getHandle(silent), "node is replaced")
	d.runInit()
	d.startWithEmptyDisk(silent)
	d.expectExitCode(exitSuccess, "node", "wait", silent)

	l.verifyNoRefusal(secretSet{})
	d.getStatus(exitSuccess)
	d.runAudit()
}

// buildOtherRelease returns a binary with another version and the portable arithmetic,
// or the one in SHAREVAULT_TEST_PREVIOUS_BINARY.
func buildOtherRelease(t *testing.T) string {
	if previous := os.Getenv("SHAREVAULT_TEST_PREVIOUS_BINARY"); previous != "" {
		return previous
	}
	file := filepath.Join(t.TempDir(), "sharevault")
	require.NoError(t, runGoBuild(file, "-tags", "noasm", "-ldflags", "-X github.com/wayward-custody/sharevault/internal/base/buildinfo.version=v0-portable"))
	return file
}

func TestRollingUpgradeRefusesNoRequest(t *testing.T) {
	next := buildBinaryOnDisk(t)
	previous := *next
	previous.executable = buildOtherRelease(t)
	d := deployCluster(&previous)
	d.binary = next
	var release struct{ Version string }
	require.NoError(t, json.Unmarshal(d.expectExitCode(exitSuccess, "version", "--json"), &release))
	l := d.bootstrapAndStartLoad()
	d.expectExitCode(exitFailure, "node", "wait", "0/0", "--version", release.Version, "--timeout", "0")
	d.expectExitCode(exitFailure, "node", "drain", "0/0", "0/1", "0/2", "--timeout", "0")
	d.expectExitCode(exitFailure, "node", "drain", "0/0", "0/1", "1/0", "1/1", "2/0", "2/1", "3/0", "--timeout", "0")

	// Two members of two groups and one of each other at a time, which is the most that a drain permits.
	upgradedCounts := make([]int, len(d.hosts.Sites))
	for step := 0; slices.Min(upgradedCounts) < placement.GroupSize; step++ {
		var names []string
		for site, firstMember := range upgradedCounts {
			memberCount := 2
			if site%2 == step%2 {
				memberCount = 1
			}
			upgradedCounts[site] = min(firstMember+memberCount, placement.GroupSize)
			for member := firstMember; member < upgradedCounts[site]; member++ {
				names = append(names, fmt.Sprintf("node-%d-0-%d", site, member))
			}
		}
		d.expectExitCode(exitSuccess, append([]string{"node", "drain", "--timeout", waitTimeout.String()}, names...)...)
		var stops sync.WaitGroup
		for _, name := range names {
			stops.Go(func() {
				if err := d.getHandle(name).Terminate(waitTimeout); err != nil {
					t.Error(err)
				}
			})
		}
		stops.Wait()
		for _, name := range names {
			d.startProcess(name, next.executable)
		}
		d.expectExitCode(exitSuccess, append([]string{"node", "wait", "--timeout", waitTimeout.String(), "--version", release.Version}, names...)...)
		l.waitForProgress()
	}
	l.verifyNoRefusal(secretSet{})
	d.runAudit()
}

// A later release may send a type that this one does not know.
func TestUnknownMessageTypeFailsOnlyItsCall(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		const unassignedType = 250
		receiver := placement.NodeID{Group: 0, Member: 1}
		for _, sender := range []identity.Peer{getTestPeer(identity.RoleClient), getTestPeer(identity.RoleOperator), {Role: identity.RoleNode, Incarnation: 1}} {
			credentials, err := c.authority.Issue(sender)
			require.NoError(t, err)
			pool := transport.NewPool(credentials, c.clusterMap.GetAddress, transport.PoolOptions{})
			pool.Notify(receiver, unassignedType, transport.PriorityClient, []byte("notification"))
			_, err = pool.Call(t.Context(), receiver, unassignedType, transport.PriorityClient, []byte("request"))
			if _, isFailure := errors.AsType[*transport.RemoteError](err); !isFailure {
				t.Errorf("the call of %v returned %v, expected a failure reply on the same connection", sender, err)
			}
			pool.Close()
		}
		c.waitUntilHealthy()
	})
}

// A client avoids a node that it has seen catching up, and checks it only during an operation.
func TestIdleClientWritesAtTheNextStepOfAnUpgrade(t *testing.T) {
	runCluster(t, clusterOptions{repairDelay: noRepair}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("idle", 40, smallSecretSize)
		restarted, stopped := listSiteNodes(0)[:2], listSiteNodes(0)[2:4]
		c.killNodes(restarted...)
		c.setPartitions(c.listAddresses(restarted...), c.listAddresses(c.listRunningNodes()...))
		c.startNodes(restarted...)
		c.waitForReport("the restarted nodes answer", func(report *status.Report) bool { return report.ReachableNodeCount == report.NodeCount })
		idle := c.openClient("")
		c.verifySecrets(idle, secrets)
		c.setPartitions()
		c.waitUntilServing()
		c.killNodes(stopped...)
		c.waitUntilServing()
		if _, err := idle.Put(t.Context(), "idle/next", generateValue(smallSecretSize)); err != nil {
			t.Errorf("a put with 8 serving members returned %v, expected success", err)
		}
	})
}
