package integration

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/enrollment"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/network/transport"
)

// All processes of a test share one clock, so substitutes for the nodes report another.
func TestCollectorWithAFastClockIssuesNoCertificate(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		const lead = 200 * 24 * time.Hour
		var slowSiteCount atomic.Int64
		c.killNodes(c.listNodes()...)
		for id, n := range c.nodes {
			credentials, err := n.settings.TLS.LoadCredentials()
			require.NoError(t, err)
			server, err := transport.Listen(n.settings.ListenAddress, credentials, func(request *transport.Request) {
				now := time.Now()
				if int64(id.Group) < slowSiteCount.Load() {
					now = now.Add(-lead)
				}
				if protocol.Type(request.Type) == protocol.TypeRevocationOrders {
					request.Reply(codec.Encode(new(revocation.OrderReply)))
				} else {
					request.Reply(codec.Encode(&revocation.Reply{UnixSeconds: uint64(now.Unix())}))
				}
			}, transport.ServerOptions{})
			require.NoError(t, err)
			registerCleanup(t, server.Close)
		}
		addresses, node := []string{c.startEnrollmentService(0)}, placement.NodeID{Group: 1}
		for _, files := range []config.TLS{c.nodes[node].settings.TLS, c.createGatewayConfig().TLS} {
			credentials, err := files.LoadCredentials()
			require.NoError(t, err)
			time.Sleep(time.Second) // A renewal must expire later, in whole seconds.
			slowSiteCount.Store(int64(len(c.clusterMap.Sites) - 1))
			_, err = enrollment.RenewCertificate(t.Context(), credentials.GetSnapshot(), files.CertificateFile, addresses)
			require.ErrorContains(t, err, "have a clock")
			_, err = c.newProvisioner(1, 4, time.Hour, addresses...).createToken(node, "first", time.Hour)
			require.ErrorContains(t, err, "have a clock")
			slowSiteCount.Store(1)
			_, err = enrollment.RenewCertificate(t.Context(), credentials.GetSnapshot(), files.CertificateFile, addresses)
			require.NoError(t, err)
		}
	})
}
