package integration

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/admin/maintenance"
	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/cluster/enrollment"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

func TestJoinTokenAdmitsOneMachine(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets, node := generateSecrets("app", 5, smallSecretSize), placement.NodeID{Group: 1, Member: 3}
		c.writeSecrets(c.client, secrets)
		first, second := c.startEnrollmentService(0), c.startEnrollmentService(1)
		p := c.newProvisioner(1, 4, time.Hour, first)
		_, err := p.createToken(node, "first", time.Hour)
		require.ErrorContains(t, err, "is running")

		c.destroyNodes(node)
		token, superseded := p.requireToken(node, "first"), p.requireToken(node, "other")
		c.requireIncarnations()
		bundle := c.startJoinedNode(token)
		c.waitUntilHealthy()
		c.verifySecrets(c.client, secrets)
		_, err = provision.JoinNode(t.Context(), token, bundle)
		require.NoError(t, err, "the same machine may repeat its join")
		requireCleanupOfKilledJoin(t, token, bundle)

		c.destroyNodes(node)
		repeated := p.requireToken(node, "first")
		require.EqualValues(t, 2, repeated.Order.Incarnation)
		for _, replayed := range []*enrollment.Token{token, repeated, superseded} {
			for _, address := range []string{first, second} {
				replayed.CollectorAddresses = []string{address}
				require.ErrorIs(t, c.redeemToken(replayed), enrollment.ErrConflict)
			}
		}
		c.startJoinedNode(p.requireToken(node, "second"))
		c.waitUntilHealthy()
		_, err = p.createToken(node, "first", time.Hour)
		require.ErrorContains(t, err, "use a new --id")
		require.ErrorIs(t, c.redeemToken(token), enrollment.ErrConflict)
		c.requireIncarnations()
		c.verifySecrets(c.client, secrets)
	})
}

func TestJoinRefusesInvalidCredentials(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		const shortLifetime = 10 * time.Second
		dead, foreign, running := placement.NodeID{
			Group: 1,
		}, placement.NodeID{
			Group: 2,
		}, placement.NodeID{
			Group:  1,
			Member: 1,
		}
		c.killNodes(dead, foreign)
		address := c.startEnrollmentService(0)
		p, expiring := c.newProvisioner(1, 4, time.Hour, address), c.newProvisioner(1, 4, shortLifetime, address)
		ofExpiredProvisioner, token := expiring.requireToken(dead, "id"), p.requireToken(dead, "id")
		expired, err := p.createToken(dead, "id", time.Second)
		require.NoError(t, err)
		time.Sleep(shortLifetime)
		_, err = p.createToken(foreign, "id", time.Hour)
		require.ErrorIs(t, err, enrollment.ErrDenied)
		ofTwoSites := c.newProvisionerWithRights(identity.NewJoinRights([]placement.GroupID{1, 2}, 4), time.Hour)
		forged, ofOperator := *token, *token
		forged.Order.ExpiryUnixSeconds++
		ofOperator.Order.SignOrder(c.collector.GetCredentials().GetSnapshot())
		for expected, invalid := range map[string]*enrollment.Token{
			"the token's expiry is":         expired,
			"certificate has expired":       ofExpiredProvisioner,
			"but not node 2/0":              p.redirectToken(token, foreign),
			"of different sites":            ofTwoSites.redirectToken(token, foreign),
			"node 1/1 is running":           p.redirectToken(token, running),
			"invalid signature":             &forged,
			"expected the role provisioner": &ofOperator,
		} {
			require.ErrorContains(t, c.redeemToken(invalid), expected)
		}
		for _, messageType := range []protocol.Type{protocol.TypeRead, protocol.TypeStore, protocol.TypeStatus} {
			_, err = p.pool.Call(t.Context(), running, uint8(messageType), transport.PriorityClient, nil)
			require.ErrorContains(t, err, "may not send")
		}

		c.startNodes(dead, foreign)
		c.waitUntilHealthy()
		require.ErrorContains(t, c.redeemToken(token), "node 1/0 is running")
		c.revokeKey(p.pool.GetCredentials())
		c.killNodes(dead)
		require.ErrorContains(t, c.redeemToken(token), "is revoked")
		_, err = p.createToken(dead, "id", time.Hour)
		require.Error(t, err)
		c.requireIncarnations()
	})
}

func TestDailyLimitHoldsAcrossCollectorsAndCredentials(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		const dailyLimit = 2
		p, nodes := c.newProvisioner(1, dailyLimit, time.Hour, c.startEnrollmentService(0)), listSiteNodes(1)[:3]
		c.destroyNodes(nodes...)
		var tokens []*enrollment.Token
		for _, node := range nodes {
			tokens = append(tokens, p.requireToken(node, "id"))
		}
		failures := make([]error, len(tokens))
		rpc.RunAll(len(tokens), func(index int) { failures[index] = c.redeemToken(tokens[index]) })
		refused := slices.IndexFunc(failures, func(err error) bool { return err != nil })
		require.ErrorIs(t, failures[refused], enrollment.ErrLimited)
		require.NoError(t, errors.Join(failures[refused+1:]...))

		other := c.newProvisioner(1, dailyLimit, time.Hour, c.startEnrollmentService(1))
		_, err := other.createToken(nodes[refused], "id", time.Hour)
		require.ErrorIs(t, err, enrollment.ErrLimited)
		tokens[refused].CollectorAddresses = other.collectorAddresses
		require.ErrorIs(t, c.redeemToken(tokens[refused]), enrollment.ErrLimited)
	})
}

func TestSimultaneousJoinsKeepTheLimit(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		addresses, nodes := []string{c.startEnrollmentService(0), c.startEnrollmentService(1)}, listSiteNodes(1)[:3]
		p := c.newProvisioner(1, 1, time.Hour, addresses...)
		c.destroyNodes(nodes...)
		var tokens []*enrollment.Token
		for index, node := range nodes {
			tokens = append(tokens, p.requireToken(node, "id"))
			tokens[index].CollectorAddresses = []string{addresses[index%len(addresses)]}
		}
		failures := make([]error, len(tokens))
		rpc.RunAll(len(tokens), func(index int) { failures[index] = c.redeemToken(tokens[index]) })
		joinCount := 0
		for index, err := range failures {
			if err == nil {
				joinCount++
				continue
			}
			for _, address := range addresses {
				tokens[index].CollectorAddresses = []string{address}
				require.ErrorIs(t, c.redeemToken(tokens[index]), enrollment.ErrLimited)
			}
		}
		require.Equal(t, 1, joinCount)
	})
}

func (p *provisioner) listAbsentNodes(minAbsence time.Duration) (names []string) {
	for _, node := range maintenance.ListNodes(p.t.Context(), p.pool, p.clusterMap) {
		if node.UnreachableSeconds != nil && *node.UnreachableSeconds >= int64(minAbsence/time.Second) {
			names = append(names, node.Node)
		}
	}
	return names
}

func TestOutageOfARegionReplacesNothing(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		const minAbsence = 8 * time.Second
		// Each site is a region.
		p, nodes := c.newProvisioner(1, 100, time.Hour, c.startEnrollmentService(0)), listSiteNodes(1)
		c.killNodes(nodes[0])
		token := p.requireToken(nodes[0], "id")
		require.Empty(t, p.listAbsentNodes(minAbsence))
		time.Sleep(minAbsence + enrollment.ObservationInterval)
		require.Equal(t, []string{"1/0"}, p.listAbsentNodes(minAbsence))

		requireNoReplacement := func(deadNodes []placement.NodeID) {
			require.Empty(t, p.listAbsentNodes(0))
			for _, node := range deadNodes {
				_, err := p.createToken(node, "id", time.Hour)
				require.ErrorIs(t, err, enrollment.ErrUnavailable)
				require.ErrorContains(t, c.redeemToken(p.redirectToken(token, node)), "expected 7")
			}
			c.requireIncarnations()
		}
		c.killNodes(nodes...)
		time.Sleep(minAbsence)
		requireNoReplacement(nodes)
		c.startNodes(nodes[4:]...)
		time.Sleep(minAbsence)
		requireNoReplacement(nodes[:4])

		// The outage does not count toward the absence of the members that are last to return.
		c.startNodes(nodes[3])
		waitUntil(t, "the group confirms three absences", func() error {
			require.Empty(t, p.listAbsentNodes(2*minAbsence))
			if absent := p.listAbsentNodes(0); len(absent) != 3 {
				return fmt.Errorf("the absent nodes are %v", absent)
			}
			return nil
		})
		c.startJoinedNode(token)
		c.requireIncarnations()
	})
}

func TestConcurrentJoinsAndAnOperatorReserveOneKey(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		addresses, node := []string{
			c.startEnrollmentService(0),
			c.startEnrollmentService(1),
		}, placement.NodeID{
			Group: 1,
		}
		p := c.newProvisioner(1, 100, time.Hour, addresses...)
		c.destroyNodes(node)
		for round := range 3 {
			token := p.requireToken(node, fmt.Sprint(round))
			issued, err := c.authority.Issue(token.Order.GetPeer())
			require.NoError(t, err)
			offered := revocation.Evidence{
				Incarnation: token.Order.Incarnation,
				Certificate: issued.GetSnapshot().Certificate,
			}
			var successCount atomic.Int32
			rpc.RunAll(3, func(index int) {
				var err error
				if copied := *token; index < len(addresses) {
					copied.CollectorAddresses = addresses[index : index+1]
					err = c.redeemToken(&copied)
				} else {
					time.Sleep(time.Duration(round) * pollInterval / 10)
					err = revocation.ReserveIncarnation(t.Context(), c.collector.GetPool(), c.clusterMap, node, offered)
				}
				if err == nil {
					successCount.Add(1)
				}
			})
			require.LessOrEqual(t, successCount.Load(), int32(1), "round %d", round)
		}
		c.startJoinedNode(p.requireToken(node, "last"))
		c.waitUntilHealthy()
	})
}

func TestNodeJoinsAfterARotationOfTheAuthority(t *testing.T) {
	runCluster(t, clusterOptions{lacksWorker: true}, func(t *testing.T, c *cluster) {
		node, authorityFile := placement.NodeID{Group: 1}, c.getFile("ca.pem")
		c.destroyNodes(node)
		c.startJoinedNode(c.newProvisioner(1, 4, time.Hour, c.startEnrollmentService(0)).requireToken(node, "first"))
		c.waitUntilHealthy()

		require.NoError(t, identity.AddAuthority(authorityFile, c.getFile("ca-2.key")))
		var err error
		c.authority, err = identity.LoadAuthority(authorityFile, c.getFile("ca-2.key"))
		require.NoError(t, err)
		files, err := filepath.Glob(c.getFile("[A-Z2-7]*.pem"))
		require.NoError(t, err)
		time.Sleep(2 * time.Second) // The runbook's wait for every process to trust the new authority.
		for _, file := range append(files, c.nodes[node].settings.TLS.CertificateFile) {
			_, err = c.authority.RenewCertificate(authorityFile, file, 0)
			require.NoError(t, err)
		}
		time.Sleep(2 * time.Second)
		require.NoError(t, identity.RetireAuthorities(authorityFile))
		time.Sleep(2 * time.Second)
		waitUntil(t, "a majority has evidence under the new authority", func() error {
			survey := revocation.SurveyNodes(t.Context(), c.collector.GetPool(), c.clusterMap, node, nil)
			if len(survey.Evidence) < survey.MajorityCount {
				return fmt.Errorf("%d nodes have it", len(survey.Evidence))
			}
			return nil
		})

		c.destroyNodes(node)
		c.startJoinedNode(c.newProvisioner(1, 4, time.Hour, c.startEnrollmentService(1)).requireToken(node, "second"))
		require.EqualValues(t, 3, c.nodes[node].incarnation)
		c.waitUntilHealthy()
	})
}

// requireCleanupOfKilledJoin turns the finished join in bundle into one that was killed in each write of a key.
func requireCleanupOfKilledJoin(t *testing.T, token *enrollment.Token, bundle string) {
	name, err := provision.JoinNode(t.Context(), token, bundle)
	require.NoError(t, err)
	files, killed := provision.GetTLSFiles(bundle, name), t.TempDir()
	key, err := os.ReadFile(files.KeyFile)
	require.NoError(t, err)
	keyDirectory, order := filepath.Join(killed, provision.KeyDirectory), &token.Order
	pending := fmt.Sprintf("join-%d-%d-%d.pending", order.Node.Group, order.Node.Member, order.Incarnation)
	for _, file := range []string{pending, "." + pending + ".1", "." + name + ".key.2", "." + name + ".nodekey.3"} {
		require.NoError(t, atomicfile.Write(filepath.Join(keyDirectory, file), key))
	}
	_, err = provision.JoinNode(t.Context(), token, killed)
	require.NoError(t, err)
	remaining, err := filepath.Glob(filepath.Join(keyDirectory, ".*.[0-9]*"))
	require.NoError(t, err)
	require.Empty(t, remaining)
}
