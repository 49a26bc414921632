package integration

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/enrollment"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

func (c *cluster) createGatewayConfig() *config.Client {
	peer := getTestPeer(identity.RoleClient)
	settings := c.createPeerConfig(peer)
	credentials, err := c.authority.IssueRenewable(peer)
	require.NoError(c.t, err)
	require.NoError(c.t, credentials.Save(settings.TLS.CertificateFile, settings.TLS.KeyFile))
	return settings
}

func TestServersOutliveTheirOriginalCertificates(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		const lifetime = 20 * time.Second
		address, collectorFiles := c.startEnrollmentServiceWithFiles(0)
		gateway := c.createGatewayConfig()
		servers := []config.TLS{collectorFiles, gateway.TLS}
		for _, n := range c.nodes {
			servers = append(servers, n.settings.TLS)
		}
		ctx, cancel := context.WithCancel(t.Context())
		var renewals sync.WaitGroup
		defer renewals.Wait()
		defer cancel()
		for _, files := range servers {
			_, err := c.authority.RenewCertificate(files.AuthorityFile, files.CertificateFile, lifetime)
			require.NoError(t, err)
			renewals.Go(func() { enrollment.RunRenewals(ctx, files, []string{address}, slog.New(slog.DiscardHandler)) })
		}
		vault := c.openConfiguredClient(gateway)
		before, err := c.collector.Collect(t.Context())
		require.NoError(t, err)
		time.Sleep(2 * lifetime)

		after, err := c.collector.Collect(t.Context())
		require.NoError(t, err)
		for index, group := range after.Groups {
			require.Equal(t, before.Groups[index].Epoch, group.Epoch, "a renewal must end no epoch")
		}
		secrets := generateSecrets("app", 3, smallSecretSize)
		c.writeSecrets(vault, secrets)
		// The renewal is not on the data disk.
		c.destroyNodes(placement.NodeID{})
		c.startNodes(placement.NodeID{})
		c.waitUntilHealthy()
		c.verifySecrets(c.client, secrets)
	})
}

func TestRenewalRefusesEndedIdentitiesAndClients(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		addresses := []string{c.startEnrollmentService(0)}
		loadCredentials := func(files config.TLS) *identity.Credentials {
			credentials, err := files.LoadCredentials()
			require.NoError(t, err)
			return credentials
		}
		renewCertificate := func(credentials *identity.Credentials, files config.TLS) error {
			time.Sleep(time.Second) // A renewal must expire later, in whole seconds.
			_, err := enrollment.RenewCertificate(
				t.Context(),
				credentials.GetSnapshot(),
				files.CertificateFile,
				addresses,
			)
			return err
		}
		for _, role := range []identity.Role{identity.RoleClient, identity.RoleOperator, identity.RoleMonitor} {
			files := c.createCertificate(getTestPeer(role))
			require.ErrorContains(t, renewCertificate(loadCredentials(files), files), "only the authority renews")
		}
		for _, files := range []config.TLS{
			c.createGatewayConfig().TLS, c.createCertificate(identity.Peer{Role: identity.RoleMapServer}),
			c.createCertificate(identity.Peer{Role: identity.RoleCollector}),
		} {
			require.NoError(t, renewCertificate(loadCredentials(files), files))
			c.revokeKey(loadCredentials(files))
			require.ErrorContains(t, renewCertificate(loadCredentials(files), files), "is revoked")
		}

		files := c.createGatewayConfig().TLS
		_, err := c.authority.RenewCertificate(files.AuthorityFile, files.CertificateFile, 2*time.Second)
		require.NoError(t, err)
		expiring := loadCredentials(files)
		time.Sleep(2 * time.Second)
		require.ErrorContains(t, renewCertificate(expiring, files), "has expired")

		node := placement.NodeID{Group: 1}
		files = c.nodes[node].settings.TLS
		require.NoError(t, renewCertificate(loadCredentials(files), files))
		c.destroyNodes(node)
		c.startJoinedNode(c.newProvisioner(1, 4, time.Hour, addresses...).requireToken(node, "id"))
		require.ErrorContains(t, renewCertificate(loadCredentials(files), files), "is replaced")
		files = c.nodes[node].settings.TLS
		require.NoError(t, renewCertificate(loadCredentials(files), files), "a joined node renews too")
		c.killNodes(node)
		c.startNodes(node)
		c.waitUntilHealthy()
	})
}
