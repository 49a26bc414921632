package integration

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/admin/maintenance"
	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/redundancy/catchup"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

// namesRemedy reports whether the problem of each of groups contains remedy.
func namesRemedy(report *status.Report, remedy string, groups ...int) bool {
	return !slices.ContainsFunc(groups, func(group int) bool { return !strings.Contains(report.Groups[group].Problem, remedy) })
}

func (c *cluster) waitForRemedy(remedy string, groups ...int) {
	c.t.Helper()
	c.waitForReport("the status names "+remedy, func(report *status.Report) bool { return namesRemedy(report, remedy, groups...) })
}

func TestRestoredSitesWaitForAnUnreachableSite(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets, restored := c.createSecrets("accounts", 1, smallSecretSize), append(listSiteNodes(0), listSiteNodes(1)...)
		path := secrets.listPaths()[0]
		c.waitUntilSettled(secrets)
		rollBackDisks := c.copyDisks(restored...)
		c.killNodes(listSiteNodes(3)...)
		secrets[path] = nil
		c.writeSecrets(c.client, secrets)

		rollBackDisks()
		c.killNodes(listSiteNodes(2)...)
		c.startNodes(append(restored, listSiteNodes(3)...)...)
		c.waitForRemedy("`sharevault node force-recovery --without-group 2`", 0, 1, 3)
		order := &catchup.ForceRequest{Accepted: catchup.EvidenceGap{AbsentGroups: []placement.GroupID{2}}}
		for _, peer := range []identity.Peer{getTestPeer(identity.RoleClient), getNodePeer(placement.NodeID{Member: 1})} {
			c.verifyFailure(c.openPool(peer), placement.NodeID{}, order, denialMessage)
		}
		forced, err := maintenance.ForceRecovery(t.Context(), c.collector, order.Accepted, waitTimeout)
		require.Error(t, err)
		require.Empty(t, forced)
		c.verifyRefusal(c.openClient(""), path)

		c.startNodes(listSiteNodes(2)...)
		c.waitUntilServing()
		c.killNodes(listSiteNodes(2)...)
		c.verifySecrets(c.client, secrets)
	})
}

func TestForcedRecoveryWithTooFewDisks(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("accounts", 1, smallSecretSize)
		c.waitUntilSettled(secrets)
		// The share holders keep their disks.
		var replaced []placement.NodeID
		layout := c.getLayout(secrets.listPaths()[0])
		for stripe, group := range layout.Primaries {
			for position := 5; position < placement.GroupSize && group != 3; position++ {
				replaced = append(replaced, layout.GetNode(stripe, position))
			}
		}
		c.killNodes(replaced...)
		for _, id := range replaced {
			c.replaceNode(id)
		}
		c.waitForRemedy("`sharevault node force-recovery --accept-data-loss`", 0, 1, 2)

		_, err := maintenance.ForceRecovery(t.Context(), c.collector, catchup.EvidenceGap{AbsentGroups: []placement.GroupID{0, 1, 2, 3}}, waitTimeout)
		require.ErrorContains(t, err, "needs --accept-data-loss")
		// An overloaded machine can add an absent group to the gap for one attempt.
		waitUntil(t, "the forced recovery has finished", func() error {
			_, err := maintenance.ForceRecovery(t.Context(), c.collector, catchup.EvidenceGap{LacksDisks: true}, waitTimeout)
			return err
		})
		c.waitUntilServing()
		c.verifySecrets(c.client, secrets)
		c.createSecrets("later", 4, smallSecretSize)
	})
}

// The runbook of docs/operations/blocked-recovery.md, on the built program.
func TestClusterRestartsWithoutALostSite(t *testing.T) {
	b := buildBinaryOnDisk(t)
	b.runDevUp("--sites", "5")
	b.getStatus(exitSuccess)
	putSecret := func(path string) {
		waitUntil(t, "a put is acknowledged", func() error {
			if result := b.runCommand([]byte(path), "put", path); result.exitCode != exitSuccess {
				return errors.New(result.stderr.String())
			}
			return nil
		})
	}
	putSecret("before")
	for _, site := range []string{"site:0", "site:1", "site:2", "site:3", "site:4"} {
		b.expectExitCode(exitSuccess, "dev", "kill", site)
	}
	for _, site := range []string{"site:0", "site:1", "site:2", "site:3"} {
		b.expectExitCode(exitSuccess, "dev", "restart", site)
	}
	const remedy = "node force-recovery --without-group 4"
	waitUntil(t, "the status names the remedy", func() error {
		if report := b.getStatus(exitFailure); !namesRemedy(&report, "`sharevault "+remedy+"`", 0, 1, 2, 3) {
			return errors.New(report.Groups[0].Problem)
		}
		return nil
	})
	require.ErrorContains(t, b.checkCommand("node", "force-recovery"), "expected --without-group")
	require.ErrorContains(t, b.checkCommand("node", "force-recovery", "--without-group", "5"), "expected 0 to 4")
	require.ErrorContains(t, b.checkCommand("node", "force-recovery", "--without-group", "3"), "has not recovered")
	// An overloaded machine can add an absent group to the gap for one attempt, which is refused too.
	commands := []string{remedy, "rebalance --lost-group 4 --force", "node replace 4/0 --id lost --powered-off"}
	for _, command := range commands {
		waitUntil(t, command+" asks for consent", func() error {
			err := b.checkCommand(strings.Fields(command)...)
			if require.Error(t, err); !strings.Contains(err.Error(), mapsync.ErrRollbackRisk.Error()) {
				return err
			}
			return nil
		})
	}
	b.expectExitCode(exitUnavailable, "get", "before", "--timeout", "1s")

	waitUntil(t, "the forced recovery has finished", func() error {
		return b.checkCommand(append(strings.Fields(remedy), "--accept-data-loss")...)
	})
	require.Equal(t, "before", string(b.expectExitCode(exitSuccess, "get", "before", "--timeout", waitTimeout.String())))
	putSecret("after")
	b.expectExitCode(exitSuccess, "rebalance", "--lost-group", "4")
	b.getStatus(exitSuccess)
	for _, path := range []string{"before", "after"} {
		require.Equal(t, path, string(b.expectExitCode(exitSuccess, "get", path, "--timeout", waitTimeout.String())))
	}
}
