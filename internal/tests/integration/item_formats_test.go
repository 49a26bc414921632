package integration

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

// createSecretsOfEachFormat writes one secret of each of sizes in each format, and returns their item sizes too.
func (c *cluster) createSecretsOfEachFormat(sizes ...int) (secrets secretSet, itemSizes map[string]int) {
	secrets, itemSizes = secretSet{}, map[string]int{}
	defaultClient, settings := c.client, c.createClientConfig(identity.RoleClient, "")
	settings.ItemFormat = sharing.FormatShamir
	shamirClient := c.openConfiguredClient(settings)
	for _, format := range []sharing.Format{sharing.FormatShamir, sharing.FormatCompact} {
		if c.client = defaultClient; format == sharing.FormatShamir {
			c.client = shamirClient
		}
		for _, size := range sizes {
			created := c.createSecrets(fmt.Sprintf("%s/%d", format, size), 1, size)
			maps.Copy(secrets, created)
			itemSizes[created.listPaths()[0]] = format.GetItemSize(writerkey.Overhead + size)
		}
	}
	c.waitUntilSettled(secrets)
	c.verifySecrets(shamirClient, secrets)
	return secrets, itemSizes
}

func TestOneClusterServesBothFormats(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets, itemSizes := c.createSecretsOfEachFormat(1, 99, 100, 700, 1400, 4096, 64<<10)
		dealer := c.openOperatorSession().GetDealer()
		for path, itemSize := range itemSizes {
			previous := c.readShares(path)[0].Data
			c.refreshPath(dealer, path)
			c.waitUntilSettled(secrets)
			refreshed := c.readShares(path)[0].Data
			require.Len(t, refreshed, itemSize, path)
			require.NotEqual(t, previous[:16], refreshed[:16], path)
			isCompact := itemSize%128 != 0
			require.Equal(t, isCompact, slices.Equal(previous[16:itemSize/2], refreshed[16:itemSize/2]), "body of %s", path)
		}

		c.replaceNode(placement.NodeID{Group: 0, Member: 0})
		c.waitUntilSettled(secrets)
		c.replaceNodes(listSiteNodes(1)...)
		c.waitUntilUndecodable(len(secrets))
		c.runRebuild()
		c.waitUntilSettled(secrets)

		// Only the repaired and the rebuilt stripe remain.
		c.killNodes(slices.Concat(listSiteNodes(2), listSiteNodes(3))...)
		c.verifySecrets(c.client, secrets)
		c.verifyNoViolation(append(listSiteNodes(1), placement.NodeID{Group: 0, Member: 0})...)
	})
}

func TestDegradedReadsServeBothFormats(t *testing.T) {
	runCluster(t, clusterOptions{repairDelay: noRepair}, func(t *testing.T, c *cluster) {
		secrets, _ := c.createSecretsOfEachFormat(1400)
		dead := slices.Concat(listSiteNodes(2), listSiteNodes(3))
		for path := range secrets {
			layout := c.getLayout(path)
			stripe, _ := layout.FindStripe(0)
			dead = append(dead, layout.GetNode(stripe, 0))
		}
		dead = slices.Compact(dead)
		c.killNodes(dead...)
		c.waitForReport("group 0 has a new epoch", func(report *status.Report) bool {
			return len(report.Groups[0].Members) == 3*placement.GroupSize-len(dead)
		})
		c.verifySecrets(c.client, secrets)
		require.GreaterOrEqual(t, int(embedded.GetCoordinator(c.client).GetReadCounts().DegradedCount), len(secrets))
		c.verifyNoViolation()
	})
}

// Even if every node reports a false item size, a holder adds only a delta that suits its own item.
func TestFalseItemSizesDestroyNoSecret(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets, itemSizes := c.createSecretsOfEachFormat(1400)
		session := c.openOperatorSession()
		for path, itemSize := range itemSizes {
			for _, falseSize := range []int{sharing.GetItemSize(0), 128, 256} {
				var dealCount atomic.Int64
				dealer, original := session.GetDealer(), c.readValues(secrets)[path]
				dealer.Call = func(ctx context.Context, node placement.NodeID, request protocol.Request,
					reply codec.Message,
				) error {
					err := session.GetDealer().Call(ctx, node, request, reply)
					if located, isLocate := reply.(*refresh.LocateReply); isLocate && located.ItemSize != 0 {
						located.ItemSize = uint32(falseSize)
					} else if request.GetType() == protocol.TypeRefreshDeal {
						dealCount.Add(1)
					}
					return err
				}
				if itemSize%128 != 0 && falseSize%128 != 0 {
					c.refreshPath(dealer, path) // All compact items take deltas of one size.
				} else {
					waitUntil(t, "the holders refuse the deltas", func() error {
						_, err := dealer.RefreshPath(t.Context(), refresh.Target{Path: path})
						if require.ErrorIs(t, err, refresh.ErrUnavailable); dealCount.Load() == 0 {
							return err
						}
						return nil
					})
					require.Equal(t, original, c.readValues(secrets)[path])
				}
				c.waitUntilSettled(secrets)
				c.verifySecrets(c.client, secrets)
			}
		}
	})
}
