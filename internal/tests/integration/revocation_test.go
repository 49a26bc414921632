package integration

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/keyadmin"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// waitForDisconnection waits until each of ids has closed the connection of pool.
// It fails at once if a node answers.
func (c *cluster) waitForDisconnection(pool *transport.Pool, ids ...placement.NodeID) {
	c.t.Helper()
	for _, id := range ids {
		waitUntil(c.t, fmt.Sprintf("node %v closes the connection", id), func() error {
			_, err := pool.Call(c.t.Context(), id, uint8(protocol.TypeRead), transport.PriorityClient, codec.Encode(new(register.ReadRequest)))
			if err == nil {
				c.t.Fatalf("node %v answered a revoked certificate", id)
			}
			if _, isRefusal := errors.AsType[*transport.RemoteError](err); isRefusal {
				return errors.New("the connection is open")
			}
			return nil
		})
	}
}

func TestRevokedCertificateIsRefusedByEveryNode(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("app", 2, smallSecretSize)
		stolen := c.openPeerPool(c.createRestrictedPeer("read:app"))
		subject := revocation.GetPublicKey(stolen.GetCredentials().GetSnapshot().Certificate)
		for _, id := range c.listNodes() {
			c.callForReply(stolen, id, new(register.ReadRequest), new(register.ReadReply))
		}
		stopped, restarted := placement.NodeID{Group: 1, Member: 2}, placement.NodeID{Group: 2, Member: 3}

		// Only an operator's connection delivers an order, even a valid one.
		request := &revocation.OrderRequest{Orders: []revocation.Order{revocation.SignOrder(c.issueCredentials(getTestPeer(identity.RoleOperator)).GetSnapshot(), subject)}}
		c.verifyFailure(stolen, restarted, request, denialMessage)
		c.verifyFailure(c.openPool(getNodePeer(stopped)), restarted, request, denialMessage)

		// The load's certificate has the same name and role, but another key.
		operations := c.startLoad(c.client)
		c.killNodes(stopped)
		operator, err := keyadmin.OpenOperator(c.createClientConfig(identity.RoleOperator, ""))
		require.NoError(t, err)
		registerCleanup(t, operator.Close)
		waitUntil(t, "all running nodes confirm", func() error {
			delivery, err := operator.RevokeKeys(t.Context(), subject)
			if len(delivery.UnconfirmedNodes) != 1 {
				return fmt.Errorf("unconfirmed nodes are %v", delivery.UnconfirmedNodes)
			}
			return err
		})
		revokedAt := time.Now()
		c.waitForDisconnection(stolen, c.listRunningNodes()...)
		t.Logf("all connections are closed %v after the revocation", time.Since(revokedAt))

		c.startNodes(stopped)
		prober := c.openPeerPool(getTestPeer(identity.RoleOperator))
		waitUntil(t, "the stopped node answers reads", func() error {
			var reply register.ReadReply
			if c.callForReply(prober, stopped, new(register.ReadRequest), &reply); !reply.IsReady {
				return errors.New("it is catching up")
			}
			return nil
		})
		var known revocation.OrderReply
		c.callForReply(prober, stopped, new(revocation.OrderRequest), &known)
		require.Len(t, known.Orders, 1, "orders of a node that has caught up")
		c.waitForDisconnection(c.openPool(stolen.GetCredentials().GetPeer()), stopped)
		operations.waitForProgress()
		operations.verifyHistories(secrets)
		c.verifySecrets(c.client, secrets)

		// With all other nodes down, a restarted node has only its own file.
		c.killNodes(c.listNodes()...)
		c.startNodes(restarted)
		c.callForReply(prober, restarted, new(revocation.OrderRequest), new(revocation.OrderReply))
		c.waitForDisconnection(c.openPool(stolen.GetCredentials().GetPeer()), restarted)
	})
}

func TestRevokedClientIsToldOfItsRevocation(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets, peer := c.createSecrets("app", 1, smallSecretSize), c.createRestrictedPeer("read+write+delete:app")
		settings, path := c.createPeerConfig(peer), secrets.listPaths()[0]
		certificate, err := identity.LoadCertificate(settings.TLS.CertificateFile)
		require.NoError(t, err)
		revoked := c.openConfiguredClient(settings)
		c.verifySecrets(revoked, secrets)
		operator, err := keyadmin.OpenOperator(c.createClientConfig(identity.RoleOperator, ""))
		require.NoError(t, err)
		registerCleanup(t, operator.Close)
		_, err = operator.RevokeKeys(t.Context(), revocation.GetPublicKey(certificate))
		require.NoError(t, err)
		time.Sleep(3 * time.Second) // In this virtual time, the nodes close the connections.
		operations := map[string]func(*client.Client) error{
			"get":    func(vault *client.Client) error { _, err := vault.Get(t.Context(), path); return err },
			"put":    func(vault *client.Client) error { _, err := vault.Put(t.Context(), path, []byte("value")); return err },
			"delete": func(vault *client.Client) error { return vault.Delete(t.Context(), path) },
			"list": func(vault *client.Client) error {
				_, err := vault.List(t.Context(), client.ListOptions{Prefix: "app/"})
				return err
			},
		}
		for name, operation := range operations {
			for _, vault := range []*client.Client{revoked, c.openConfiguredClient(settings)} {
				startedAt := time.Now()
				require.ErrorIs(t, operation(vault), client.ErrRevoked, name)
				require.Less(t, time.Since(startedAt), client.DefaultTimeout/2, name)
			}
		}
		c.verifySecrets(c.openConfiguredClient(c.createPeerConfig(peer)), secrets)
	})
}
