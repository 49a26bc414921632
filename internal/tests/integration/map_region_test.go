package integration

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
)

func TestSecretsSurviveTheLossOfACorrectedRegion(t *testing.T) {
	runCluster(t, clusterOptions{hasHandoffSite: true}, func(t *testing.T, c *cluster) {
		secrets, operator := c.createSecrets("region", 40, smallSecretSize), c.newMapOperator()
		require.NoError(t, operator.runSession(func(session *rebalance.Session) error {
			next := session.GetMap().CreateSuccessor()
			for index, site := range next.Sites[:3] {
				require.NoError(t, next.SetSite(index, placement.Site{Name: site.Name, Region: "west"}))
			}
			return session.Publish(t.Context(), next)
		}))
		require.Positive(t, c.clusterMap.CountRangesBeyondRegionLimit())

		report := operator.runUntil(rebalance.Change{}, nil)
		require.Positive(t, report.MovedStripeCount)
		require.Zero(t, c.clusterMap.CountRangesBeyondRegionLimit())
		for site := range 3 {
			c.killNodes(listSiteNodes(site)...)
		}
		c.verifySecrets(c.openClient(""), secrets)
	})
}

// watchRegionLimit reads the locations of secrets until the result is called. That returns an error if a region
// held 3 stripes of one secret.
func (c *cluster) watchRegionLimit(secrets secretSet) (stopWatching func() error) {
	ctx, cancel := context.WithCancel(c.t.Context())
	reader, clusterMap := embedded.GetCoordinator(c.openClient("")), c.clusterMap
	var watchers errgroup.Group
	for path := range secrets {
		watchers.Go(func() error {
			for ; ctx.Err() == nil; time.Sleep(pollInterval) {
				result, stripeCounts := reader.Read(ctx, path, false), map[string]int{}
				for _, location := range result.Value.Locations {
					region := clusterMap.GetRegion(location.GetHolder())
					if stripeCounts[region]++; result.IsAnswered && stripeCounts[region] > 2 {
						return fmt.Errorf("path %s has the locations %+v", path, result.Value.Locations)
					}
				}
			}
			return nil
		})
	}
	return func() error {
		cancel()
		return watchers.Wait()
	}
}

// Group 4 holds a stripe for group 1, which is lost while the stripe of group 0 moves to the region of group 4.
// No further site can take either, so one refresh moves both.
func TestMoveBesideALostPrimaryGroupKeepsTheRegionLimit(t *testing.T) {
	runCluster(t, clusterOptions{regions: "bbacaa"}, func(t *testing.T, c *cluster) {
		var path string
		var layout *placement.Layout
		isSuitable := func() bool {
			return slices.Equal(slices.Sorted(slices.Values(layout.Primaries[:])), []placement.GroupID{0, 1, 3, 5}) &&
				c.clusterMap.ListHandoffGroups(layout.Key)[0] == 4
		}
		for number := 0; layout == nil || !isSuitable(); number++ {
			require.Less(t, number, 100*placement.RangeCount, "no key range has these primary groups")
			path = fmt.Sprint("handed-off/", number)
			layout = c.getLayout(path)
		}
		secrets := c.createSecrets("other", 8, smallSecretSize)
		handedOff := secretSet{path: generateValue(smallSecretSize)}
		c.killNodes(listSiteNodes(1)...)
		c.writeSecrets(c.client, handedOff)
		lostStripe, _ := layout.FindStripe(1)
		require.EqualValues(t, 4, c.readValues(handedOff)[path].Locations[lostStripe].HandoffGroup)
		operator, stopWatching := c.newMapOperator(), c.watchRegionLimit(handedOff)
		movedStripe, _ := layout.FindStripe(0)
		operator.publishChange(func(next *placement.Map) { next.StartMove(layout.Key.GetRange(), movedStripe, 2) })

		err := operator.runSession(func(session *rebalance.Session) error {
			_, err := session.Run(t.Context(), rebalance.Options{
				Change:         rebalance.Change{Lost: rebalance.Selection{Groups: []placement.GroupID{1}}},
				BytesPerSecond: rebalance.DefaultBytesPerSecond, BatchRangeCount: placement.RangeCount,
				StallTimeout: waitTimeout,
			})
			return err
		})
		require.NoError(t, stopWatching())
		require.NoError(t, err)
		secrets[path] = handedOff[path]
		c.waitUntilSettled(secrets)
		c.killNodes(slices.Concat(listSiteNodes(2), listSiteNodes(4), listSiteNodes(5))...)
		c.verifySecrets(c.openClient(""), secrets)
	})
}
