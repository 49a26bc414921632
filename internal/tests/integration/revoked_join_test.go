package integration

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/admin/keyadmin"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

func (c *cluster) openKeyOperator() *keyadmin.Operator {
	operator, err := keyadmin.OpenOperator(c.createClientConfig(identity.RoleOperator, ""))
	require.NoError(c.t, err)
	registerCleanup(c.t, operator.Close)
	return operator
}

// stolenJoinKeys holds the keys of a provisioner of site 1 and of a collector.
type stolenJoinKeys struct {
	*provisioner
	collectorKey *identity.Snapshot
}

func (c *cluster) createStolenJoinKeys() stolenJoinKeys {
	address, files := c.startEnrollmentServiceWithFiles(0)
	credentials, err := files.LoadCredentials()
	require.NoError(c.t, err)
	return stolenJoinKeys{c.newProvisioner(1, 4, time.Hour, address), credentials.GetSnapshot()}
}

func (s stolenJoinKeys) revokeKeys(certificates ...*x509.Certificate) {
	operator := s.openKeyOperator()
	for _, certificate := range certificates {
		waitUntil(s.t, "the nodes confirm the revocation", func() error {
			_, err := operator.RevokeKeys(s.t.Context(), revocation.GetPublicKey(certificate))
			return err
		})
	}
}

// forgeJoin returns the credentials of the next incarnation of node, without a request to any server.
func (s stolenJoinKeys) forgeJoin(node placement.NodeID) *identity.Credentials {
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(s.t, err)
	order := identity.JoinOrder{
		Node: node, Incarnation: s.nodes[node].incarnation + 1, TokenKey: identity.TokenKey(publicKey),
		CertificateName: s.clusterMap.Groups[node.Group].CertificateName, ExpiryUnixSeconds: 1 << 40,
	}
	order.SignOrder(s.pool.GetCredentials().GetSnapshot())
	certificate, err := s.collectorKey.CertifyJoin(identity.NewJoinRequest(order, key, publicKey), nil)
	require.NoError(s.t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(s.t, err)
	files := config.TLS{AuthorityFile: s.getFile("ca.pem"), CertificateFile: s.getFile("forged.pem"), KeyFile: s.getFile("forged.key")}
	require.NoError(s.t, os.WriteFile(files.CertificateFile, identity.EncodeCertificate(certificate), 0o600))
	require.NoError(s.t, os.WriteFile(files.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
	credentials, err := files.LoadCredentials()
	require.NoError(s.t, err)
	return credentials
}

func TestRevokedKeysEnrolNoNodeAndEndNoEarlierJoin(t *testing.T) {
	for _, revokedRole := range []identity.Role{identity.RoleProvisioner, identity.RoleCollector} {
		t.Run(revokedRole.String(), func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
				secrets, stolen := c.createSecrets("app", 3, smallSecretSize), c.createStolenJoinKeys()
				joined, victim := placement.NodeID{Group: 1, Member: 3}, placement.NodeID{Group: 1, Member: 4}
				absent := placement.NodeID{Group: 1, Member: 5}
				c.killNodes(absent)
				c.destroyNodes(joined)
				c.startJoinedNode(stolen.requireToken(joined, "first"))
				stolen.revokeKeys(map[identity.Role]*x509.Certificate{
					identity.RoleProvisioner: stolen.pool.GetCredentials().GetSnapshot().Certificate,
					identity.RoleCollector:   stolen.collectorKey.Certificate,
				}[revokedRole])
				// The absent node learns of the revocation before it learns of the join.
				operator := c.openKeyOperator()
				orders, err := operator.ListRevocations(t.Context())
				require.NoError(t, err)
				denylist, err := revocation.OpenDenylist(c.collector.GetPool().GetCredentials(),
					filepath.Join(c.nodes[absent].settings.DataDirectory, revocation.DenylistFileName))
				require.NoError(t, err)
				require.NoError(t, denylist.AddOrders(orders...))
				c.startNodes(absent)
				c.waitUntilHealthy()
				waitUntil(t, "all nodes have the revocation", func() error {
					delivery, err := operator.RevokeKeys(t.Context(), orders[0].Subject)
					if len(delivery.UnconfirmedNodes) > 0 {
						return fmt.Errorf("unconfirmed nodes are %v", delivery.UnconfirmedNodes)
					}
					return err
				})

				forged := stolen.forgeJoin(victim)
				thief := transport.NewPool(forged, c.clusterMap.GetAddress, transport.PoolOptions{})
				registerCleanup(t, thief.Close)
				courier := c.openPeerPool(c.createRestrictedPeer("read:app"))
				offer := &revocation.Request{Certificate: forged.GetSnapshot().Certificate.Raw}
				for _, id := range c.listNodes() {
					_, err := thief.Call(t.Context(), id, uint8(protocol.TypeRevocations), transport.PriorityClient, codec.Encode(offer))
					require.Error(t, err, "node %v has accepted the forged node", id)
					var reply revocation.Reply
					c.callForReply(courier, id, offer, &reply)
					require.Len(t, reply.Certificates, 1, "node %v must hold only the earlier join", id)
				}
				c.requireIncarnations()
				c.waitUntilHealthy()
				c.verifySecrets(c.client, secrets)
			})
		})
	}
}

func TestClientRefusesAForgedJoinAndUsesAnEarlierOne(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		stolen, joined := c.createStolenJoinKeys(), placement.NodeID{Group: 1, Member: 0}
		c.destroyNodes(joined)
		c.startJoinedNode(stolen.requireToken(joined, "first"))
		c.waitUntilHealthy()
		stolen.revokeKeys(stolen.pool.GetCredentials().GetSnapshot().Certificate, stolen.collectorKey.Certificate)
		// The forged machines would suffice to vouch for each other.
		dead := listSiteNodes(1)[1:]
		c.killNodes(dead...)
		for _, node := range dead {
			server, err := transport.Listen(c.nodes[node].settings.ListenAddress, stolen.forgeJoin(node), func(request *transport.Request) {
				if protocol.Type(request.Type) == protocol.TypeRevocationOrders {
					request.Reply(codec.Encode(new(revocation.OrderReply)))
				} else {
					request.Reply(codec.Encode(new(revocation.Reply)))
				}
			}, transport.ServerOptions{})
			require.NoError(t, err)
			registerCleanup(t, server.Close)
		}
		settings := c.createClientConfig(identity.RoleClient, "")
		require.NoError(t, os.RemoveAll(settings.GetRevocationFile()))
		opened, err := coordinator.Open(settings)
		require.NoError(t, err)
		registerCleanup(t, func() { require.NoError(t, opened.Close()) })
		callNode := func(node placement.NodeID) error {
			return rpc.CallNode(t.Context(), opened.GetPool(), node, transport.PriorityClient, new(revocation.Request), new(revocation.Reply))
		}
		for _, node := range dead {
			require.ErrorContains(t, callNode(node), "a revoked key has enrolled this server")
			require.Less(t, opened.GetPool().GetIncarnation(node), placement.Incarnation(2))
		}
		require.NoError(t, callNode(joined))
	})
}

func TestPublicKeyOfANodeIsNotRevoked(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		running, stopped := placement.NodeID{Group: 0, Member: 1}, placement.NodeID{Group: 0, Member: 2}
		joined := placement.NodeID{Group: 1, Member: 3}
		c.destroyNodes(joined)
		c.startJoinedNode(c.newProvisioner(1, 4, time.Hour, c.startEnrollmentService(0)).requireToken(joined, "first"))
		c.killNodes(stopped, joined)
		certificates := map[placement.NodeID]*x509.Certificate{}
		for _, node := range []placement.NodeID{running, stopped, joined} {
			var err error
			certificates[node], err = identity.LoadCertificate(c.nodes[node].settings.TLS.CertificateFile)
			require.NoError(t, err)
		}
		operator, issued := c.openKeyOperator(), []*x509.Certificate{certificates[stopped]}
		for node, certificate := range certificates {
			_, err := operator.RevokePublicKeys(t.Context(), issued, revocation.GetPublicKey(certificate))
			require.ErrorContains(t, err, "replace a node", "node %v", node)
		}
		_, err := operator.RevokePublicKeys(t.Context(), issued, revocation.PublicKey{1})
		require.NoError(t, err)
		orders, err := operator.ListRevocations(t.Context())
		require.NoError(t, err)
		require.Len(t, orders, 1)
	})
}
