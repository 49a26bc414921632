package integration

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/admin/keyadmin"
	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

// copyClusterDirectory returns the commands of a second operator.
func (d *deployment) copyClusterDirectory() *binary {
	copied := *d.binary
	copied.directory = d.t.TempDir()
	require.NoError(d.t, os.CopyFS(copied.directory, os.DirFS(d.directory)))
	return &copied
}

func TestOnlyOneClusterDirectoryIssuesAnIncarnation(t *testing.T) {
	const name = "node-1-0-7"
	d := deployCluster(buildBinary(t))
	d.expectExitCode(exitSuccess, "bootstrap")
	require.FileExists(t, filepath.Join(d.directory, provision.KeyDirectory, "disk-losses.json"), "the record of the first disks")
	outdated, concurrent := d.copyClusterDirectory(), d.copyClusterDirectory()
	// The concurrent command has found incarnation 2 unused, and has not reserved it yet.
	authority, err := identity.LoadAuthority(filepath.Join(d.directory, provision.AuthorityFile), filepath.Join(d.directory, provision.AuthorityKeyFile))
	require.NoError(t, err)
	pending, err := authority.Issue(identity.Peer{Role: identity.RoleNode, Node: placement.NodeID{Group: 1, Member: 7}, Incarnation: 2})
	require.NoError(t, err)
	pendingBase := filepath.Join(concurrent.directory, "replacements", name, "pending-2")
	require.NoError(t, pending.Save(pendingBase+".pem", pendingBase+".key"))

	require.NoError(t, d.getHandle(name).Kill())
	d.replaceNode(name, "--id", "first", "--powered-off")
	arguments := []string{"node", "replace", name, "--id", "second", "--powered-off"}
	for _, operator := range []*binary{outdated, concurrent} {
		result := operator.runCommand(nil, arguments...)
		require.Equal(t, exitFailure, result.exitCode)
		require.Contains(t, result.stderr.String(), "another copy of the cluster directory has replaced the node")
		_, peer, err := provision.LoadNodeCertificate(operator.directory, name)
		require.NoError(t, err)
		require.EqualValues(t, 1, peer.Incarnation)
	}

	require.NoError(t, os.Rename(filepath.Join(outdated.directory, "replacements", name, "latest.pem"), provision.GetTLSFiles(outdated.directory, name).CertificateFile))
	for other, server := range d.processes {
		if server.Kind == provision.KindNode && !strings.HasPrefix(other, "node-0-") {
			require.NoError(t, d.getHandle(other).Kill())
		}
	}
	outdated.expectExitCode(exitUnavailable, arguments...)
	require.Contains(t, string(outdated.expectExitCode(exitSuccess, append(arguments, "--without-majority")...)), "has incarnation 3")
}

func TestConfigureGivesEmptiedMapServersTheRevocations(t *testing.T) {
	d := deployCluster(buildBinary(t))
	d.expectExitCode(exitSuccess, "bootstrap")
	d.expectExitCode(exitSuccess, "certificate", "revoke", "--public-key", revocation.PublicKey{1}.String())
	d.emptyMapServers()
	waitUntil(t, "configure forms the map service", func() error { return d.checkCommand("map-service", "configure", "--former-servers-stopped") })
	for _, name := range mapServerNames {
		require.FileExists(t, filepath.Join(d.getHostDirectory(name), "state", name, revocation.DenylistFileName))
	}
}

// The sessions start with an outdated map, as after a timeout of their first fetch.
func TestOperatorCommandsCoverTheGroupsOfALaterMap(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		session, err := keyadmin.OpenOperator(c.createClientConfig(identity.RoleOperator, ""))
		require.NoError(t, err)
		registerCleanup(t, session.Close)
		collector, err := status.OpenCollector(c.createClientConfig(identity.RoleOperator, ""))
		require.NoError(t, err)
		registerCleanup(t, collector.Close)
		publisher := c.newMapOperator()
		publisher.addGroup(placement.StripeCount)
		added, err := config.LoadMapWithAdditions(publisher.settings.MapFile)
		require.NoError(t, err)
		publisher.publishChange(func(next *placement.Map) { next.Sites, next.Groups = added.Sites, added.Groups })

		const nodeCount = (placement.StripeCount + 1) * placement.GroupSize
		waitUntil(t, "the revocation succeeds", func() error {
			delivery, err := session.RevokeKeys(t.Context(), revocation.PublicKey{1})
			require.True(t, err != nil || delivery.NodeCount == nodeCount, "the revocation succeeded on %d nodes", delivery.NodeCount)
			return err
		})
		report, err := collector.Collect(t.Context())
		require.NoError(t, err)
		require.True(t, !report.IsHealthy || report.NodeCount == nodeCount, "a report of %d nodes is healthy", report.NodeCount)
	})
}

func TestAuthorityRetirementChecksTheSignatureOfTheMap(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		c.newMapOperator().publishChange(func(*placement.Map) {})
		settings, keyFile := c.createClientConfig(identity.RoleOperator, ""), c.getFile("ca-2.key")
		require.NoError(t, identity.AddAuthority(settings.TLS.AuthorityFile, keyFile))
		authority, err := identity.LoadAuthority(settings.TLS.AuthorityFile, keyFile)
		require.NoError(t, err)
		_, err = authority.RenewCertificate(settings.TLS.AuthorityFile, settings.TLS.CertificateFile, 0)
		require.NoError(t, err)
		session, err := keyadmin.OpenOperator(settings)
		require.NoError(t, err)
		registerCleanup(t, session.Close)
		waitUntil(t, "the check names the map", func() error {
			err := session.CheckAuthorityRetirement(t.Context(), nil)
			if strings.Contains(fmt.Sprint(err), "cluster map version 1 depends on an old authority") {
				return nil
			}
			return errors.Join(errors.New("the check accepts the map"), err)
		})
	})
}
