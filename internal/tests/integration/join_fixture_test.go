package integration

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"log/slog"
	"net/http"
	"net/netip"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
	"github.com/wayward-custody/sharevault/internal/cluster/enrollment"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/tcp"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

func (c *cluster) openConfiguredPool(settings *config.Client) (*placement.LiveMap, *transport.Pool) {
	clusterMap, pool, err := coordinator.OpenPool(settings)
	require.NoError(c.t, err)
	registerCleanup(c.t, pool.Close)
	return clusterMap, pool
}

// startEnrollmentService runs that part of a collector, and returns its address.
func (c *cluster) startEnrollmentService(index uint16) (address string) {
	address, _ = c.startEnrollmentServiceWithFiles(index)
	return address
}

func (c *cluster) startEnrollmentServiceWithFiles(index uint16) (address string, files config.TLS) {
	settings := c.createPeerConfig(identity.Peer{Role: identity.RoleCollector})
	clusterMap, pool := c.openConfiguredPool(settings)
	denylist, err := revocation.OpenDenylist(pool.GetCredentials(), "")
	require.NoError(c.t, err)
	service := &enrollment.Service{
		Map:      clusterMap,
		Pool:     pool,
		Denylist: denylist,

		HTTPSSuccessorsFile: c.getFile(identity.HTTPSSuccessorsFileName),
		Logger:              slog.New(slog.DiscardHandler),
	}
	address = netip.AddrPortFrom(c.block.GetCollectorAddress(), publicPort+index).String()
	listener, err := tcp.ListenStream(address)
	require.NoError(c.t, err)
	server := &http.Server{Handler: service.WrapHandler(http.NotFoundHandler()), ReadHeaderTimeout: waitTimeout}
	go func() {
		_ = server.Serve(tls.NewListener(listener, enrollment.NewTLSConfig(pool.GetCredentials())))
	}()
	registerCleanup(c.t, func() { _ = server.Close() })
	return address, settings.TLS
}

// provisioner is the automation of one site.
type provisioner struct {
	*cluster
	pool               *transport.Pool
	collectorAddresses []string
}

func (c *cluster) newProvisioner(
	site placement.GroupID, dailyLimit uint32, lifetime time.Duration, collectorAddresses ...string,
) *provisioner {
	rights := identity.NewJoinRights([]placement.GroupID{site}, dailyLimit)
	return c.newProvisionerWithRights(rights, lifetime, collectorAddresses...)
}

func (c *cluster) newProvisionerWithRights(
	rights identity.JoinRights, lifetime time.Duration, collectorAddresses ...string,
) *provisioner {
	settings := c.createPeerConfig(identity.Peer{Role: identity.RoleProvisioner, Name: "automation", JoinRights: rights})
	_, err := c.authority.RenewCertificate(settings.TLS.AuthorityFile, settings.TLS.CertificateFile, lifetime)
	require.NoError(c.t, err)
	_, pool := c.openConfiguredPool(settings)
	return &provisioner{cluster: c, pool: pool, collectorAddresses: collectorAddresses}
}

func (p *provisioner) createToken(node placement.NodeID, id string, lifetime time.Duration) (*enrollment.Token, error) {
	token, err := enrollment.CreateToken(p.t.Context(), p.pool, p.clusterMap, enrollment.TokenOptions{
		Node: node, ChangeID: id, Lifetime: lifetime, CollectorAddresses: p.collectorAddresses,
	})
	if err != nil {
		return nil, err
	}
	return enrollment.ParseToken(token.EncodeToken())
}

func (p *provisioner) requireToken(node placement.NodeID, id string) *enrollment.Token {
	p.t.Helper()
	token, err := p.createToken(node, id, enrollment.DefaultTokenLifetime)
	require.NoError(p.t, err)
	return token
}

// redirectToken returns token with the provisioner's signature for node, as if it had skipped its own checks.
func (p *provisioner) redirectToken(token *enrollment.Token, node placement.NodeID) *enrollment.Token {
	redirected := *token
	redirected.Order.Node, redirected.Order.Incarnation = node, p.nodes[node].incarnation+1
	redirected.Order.SignOrder(p.pool.GetCredentials().GetSnapshot())
	return &redirected
}

// redeemToken acts as a machine with a new key.
func (c *cluster) redeemToken(token *enrollment.Token) error {
	_, key, err := ed25519.GenerateKey(nil)
	if err == nil {
		_, err = token.RedeemToken(c.t.Context(), key)
	}
	return err
}

// startJoinedNode joins in a new directory, which it returns, and starts the node with those keys.
func (c *cluster) startJoinedNode(token *enrollment.Token) (bundle string) {
	c.t.Helper()
	bundle, n := c.getFile(rand.Text()), c.nodes[token.Order.Node]
	name, err := provision.JoinNode(c.t.Context(), token, bundle)
	require.NoError(c.t, err)
	settings := *n.settings
	settings.TLS, settings.NodeKeyFile = provision.GetTLSFiles(bundle, name), provision.GetNodeKeyFile(bundle, name)
	settings.TLS.AuthorityFile = c.getFile("ca.pem")
	n.settings, n.incarnation = &settings, token.Order.Incarnation
	c.startNodes(n.id)
	return bundle
}

// requireIncarnations compares the evidence of all nodes with the machines that the test has started.
func (c *cluster) requireIncarnations() {
	c.t.Helper()
	evidence, isComplete := enrollment.FetchEvidence(c.t.Context(), c.collector.GetPool(), c.clusterMap)
	require.True(c.t, isComplete)
	for id, n := range c.nodes {
		require.Equal(c.t, n.incarnation, max(evidence[id].Incarnation, 1), "node %v", id)
	}
}
