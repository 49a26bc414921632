package integration

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/failover"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/redundancy/delegation"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	// failoverTarget is the virtual time after an outage within which all writes must succeed.
	failoverTarget = 15 * time.Second
	// recoveryTimeout is below the default, because each virtual second of 60 nodes costs CPU time.
	recoveryTimeout = 2 * time.Second
)

// failoverCluster has 3 regions of 2 sites, and a gateway's client and workers in each region.
type failoverCluster struct {
	*cluster
	regionClients [3]*client.Client
}

func runFailoverCluster(t *testing.T, goal placement.SurvivalGoal, test func(*testing.T, *failoverCluster)) {
	t.Helper()
	options := clusterOptions{regions: "aabbcc", survivalGoal: goal, lacksWorker: true}
	runCluster(t, options, func(t *testing.T, base *cluster) {
		c := &failoverCluster{cluster: base}
		for region := range c.regionClients {
			c.regionClients[region] = c.openSiteClient(2 * region)
			opened := embedded.GetCoordinator(c.regionClients[region])
			registerCleanup(t, delegation.StartWorker(opened))
			ctx, cancel := context.WithCancel(context.Background())
			tasks := timing.NewTaskGroup(timing.System)
			worker := opened.NewFailoverWorker(slog.New(slog.DiscardHandler))
			worker.Timeouts.Recovery = recoveryTimeout
			tasks.StartTask(func() { worker.Run(ctx) })
			registerCleanup(t, func() {
				cancel()
				tasks.WaitForTasks()
			})
		}
		if goal == placement.GoalRegion {
			c.waitForState(suspension.PhaseClosed)
		}
		test(t, c)
	})
}

func listSitesNodes(sites ...int) (nodes []placement.NodeID) {
	for _, site := range sites {
		nodes = append(nodes, listSiteNodes(site)...)
	}
	return nodes
}

func (c *failoverCluster) surveyNodes() failover.Survey {
	surveyor := failover.Surveyor{Pool: c.getCoordinator().GetCaller(), Runtime: timing.System}
	return surveyor.SurveyNodes(c.t.Context(), c.clusterMap, c.clusterMap.AllNodes(), new(suspension.Request), nil)
}

// waitForState waits until the highest state is armed, and has phase and suspends exactly sites.
func (c *failoverCluster) waitForState(phase suspension.Phase, sites ...int) {
	c.t.Helper()
	var expected placement.SiteSet
	for _, site := range sites {
		expected = expected.Add(site)
	}
	waitUntil(c.t, fmt.Sprintf("the state is %v for the sites %v", phase, sites), func() error {
		if state := c.surveyNodes().GetWitnessed().State; !state.IsArmed() || state.Phase != phase ||
			state.Sites != expected {
			return fmt.Errorf("it is %v for the sites %b, armed: %t", state.Phase, state.Sites, state.IsArmed())
		}
		return nil
	})
}

// waitForPairMerges waits until each running node outside the suspended sites has merged its partners.
func (c *failoverCluster) waitForPairMerges() {
	c.t.Helper()
	waitUntil(c.t, "the pairs have merged", func() error {
		survey := c.surveyNodes()
		state := survey.GetWitnessed().State
		for _, id := range c.listRunningNodes() {
			status := survey[id.Group][id.Member]
			if !state.IsSuspended(c.clusterMap, id.Group) && (status == nil || status.Merged.Term != state.Term) {
				return fmt.Errorf("node %v has not", id)
			}
		}
		return nil
	})
}

func (c *failoverCluster) isolateSites(sites ...int) {
	addresses := c.listAddresses(listSitesNodes(sites...)...)
	for _, site := range sites {
		addresses = append(addresses, c.block.GetSiteClientAddress(site))
	}
	c.setPartitions([][]netip.Addr{addresses}...)
}

// writeOnce requires each put or delete to succeed at its first attempt.
func (c *failoverCluster) writeOnce(vault *client.Client, secrets secretSet) {
	c.t.Helper()
	c.runForSecrets(secrets, func(ctx context.Context, path string, value []byte) error {
		if value == nil {
			return vault.Delete(ctx, path)
		}
		_, err := vault.Put(ctx, path, value)
		return err
	})
}

// selectPairSecrets returns those of secrets that have a primary group in each of two sites.
func (c *failoverCluster) selectPairSecrets(secrets secretSet, first, second placement.GroupID) secretSet {
	selected := maps.Clone(secrets)
	maps.DeleteFunc(selected, func(path string, _ []byte) bool {
		primaries := c.getLayout(path).Primaries
		return !slices.Contains(primaries[:], first) || !slices.Contains(primaries[:], second)
	})
	require.NotEmpty(c.t, selected)
	return selected
}

func (c *failoverCluster) verifyListing(vault *client.Client, prefix string, secrets secretSet) {
	c.t.Helper()
	page, err := vault.List(c.t.Context(), client.ListOptions{Prefix: prefix, IsRecursive: true})
	require.NoError(c.t, err)
	isDeleted := func(path string) bool { return secrets[path] == nil }
	require.Equal(c.t, slices.DeleteFunc(secrets.listPaths(), isDeleted), page.Paths)
}

func TestEachRegionFailsOverInTurn(t *testing.T) {
	runFailoverCluster(t, placement.GoalRegion, func(t *testing.T, c *failoverCluster) {
		secrets := c.createSecrets("accounts", 16, smallSecretSize)
		for region, inside := range c.regionClients {
			outside, sites := c.regionClients[(region+1)%3], []int{2 * region, 2*region + 1}
			startedAt := time.Now()
			c.isolateSites(sites...)
			c.verifySecrets(outside, secrets)
			c.waitForState(suspension.PhaseActive, sites...)
			secrets = secrets.generateNextVersions()
			maps.Copy(secrets, generateSecrets(fmt.Sprintf("accounts/new%d", region), 4, smallSecretSize))
			c.writeOnce(outside, secrets)
			require.Less(t, time.Since(startedAt), failoverTarget)
			c.verifySecrets(c.regionClients[(region+2)%3], secrets)
			c.verifyListing(outside, "accounts/", secrets)

			// The region has 8 shares of the previous version of these secrets.
			stale := c.selectPairSecrets(secrets, placement.GroupID(sites[0]), placement.GroupID(sites[1]))
			c.runForSecrets(stale, func(ctx context.Context, path string, _ []byte) error {
				ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
				defer cancel()
				if _, err := inside.Get(ctx, path); !errors.Is(err, client.ErrUnavailable) {
					return fmt.Errorf("a read in the isolated region returned %w, expected ErrUnavailable", err)
				}
				return nil
			})
			if c.setPartitions(); region == 0 {
				t.Log("the region flaps")
				c.isolateSites(sites...)
				secrets = secrets.generateNextVersions()
				c.writeSecrets(outside, secrets)
				c.setPartitions()
			}
			waitUntil(t, "the region reads again", func() error {
				if _, err := inside.Get(t.Context(), stale.listPaths()[0]); errors.Is(err, client.ErrUnavailable) {
					return err
				}
				return nil
			})
			c.verifySecrets(inside, secrets)
			c.waitForState(suspension.PhaseClosed)
		}
		c.waitUntilSettled(secrets)
		c.verifyAudit()
	})
}

func TestSitesFailRestartAndReturnDuringAFailover(t *testing.T) {
	runFailoverCluster(t, placement.GoalRegion, func(t *testing.T, c *failoverCluster) {
		secrets := c.createSecrets("accounts", 16, smallSecretSize)
		writeNextVersions := func() {
			secrets = secrets.generateNextVersions()
			c.writeSecrets(c.client, secrets)
			c.verifySecrets(c.client, secrets)
		}
		rollBackSuspended, rollBackSurvivor := c.copyDisks(listSitesNodes(1, 2)...), c.copyDisks(listSiteNodes(3)...)
		writeNextVersions()

		t.Log("two sites of different regions fail, and then a rack")
		c.killNodes(listSitesNodes(1, 2)...)
		c.waitForState(suspension.PhaseActive, 1, 2)
		rack := placement.NodeID{Group: 0, Member: 3}
		c.destroyNodes(rack)
		writeNextVersions()
		report := c.getReport()
		report.Summarize(time.Now())
		require.Equal(t, []string{"site1", "site2"}, report.Failover.SuspendedSites)
		require.InDelta(t, 1, *report.WritableFraction, 0)

		t.Log("a further site restarts with old disks")
		c.waitForPairMerges()
		rollBackSurvivor()
		c.startNodes(listSiteNodes(3)...)
		c.waitForPairMerges()
		secrets = secrets.generateNextVersions()
		c.writeSecrets(c.client, secrets)
		c.verifySecrets(c.client, secrets)

		t.Log("one of the two returns with old disks, and another fails")
		rollBackSuspended()
		c.startNodes(append(listSiteNodes(1), rack)...)
		c.waitForState(suspension.PhaseClosed, 2)
		c.killNodes(listSiteNodes(4)...)
		c.waitForState(suspension.PhaseActive, 2, 4)
		writeNextVersions()

		c.startNodes(listSitesNodes(2, 4)...)
		c.waitForState(suspension.PhaseClosed)
		c.waitUntilSettled(secrets)
	})
}

func TestSurvivalGoalChangesOnARunningCluster(t *testing.T) {
	runFailoverCluster(t, placement.GoalSite, func(t *testing.T, c *failoverCluster) {
		secrets := c.createSecrets("accounts", 16, smallSecretSize)
		promise := &suspension.Request{Register: suspension.Register{Promise: 1}}
		for _, peer := range []identity.Peer{
			c.createRestrictedPeer("read+write+delete:accounts"), getNodePeer(placement.NodeID{Member: 1}),
		} {
			c.verifyFailure(c.openPeerPool(peer), placement.NodeID{}, promise, "may not")
		}
		operator := c.newMapOperator()
		setGoal := func(goal placement.SurvivalGoal) {
			operator.publishChange(func(next *placement.Map) { require.NoError(t, next.SetSurvivalGoal(goal)) })
		}
		setGoal(placement.GoalRegion)
		c.waitForState(suspension.PhaseClosed)
		c.isolateSites(0, 1)
		c.waitForState(suspension.PhaseActive, 0, 1)
		secrets = secrets.generateNextVersions()
		c.writeOnce(c.regionClients[1], secrets)

		setGoal(placement.GoalSite)
		c.setPartitions()
		waitUntil(t, "no node is armed", func() error {
			for group, statuses := range c.surveyNodes() {
				if slices.ContainsFunc(statuses[:],
					func(s *suspension.Status) bool { return s == nil || s.State.IsArmed() }) {
					return fmt.Errorf("a member of group %d is", group)
				}
			}
			return nil
		})
		c.waitUntilSettled(secrets)
		c.isolateSites(0, 1)
		c.verifySecrets(c.regionClients[0], c.selectPairSecrets(secrets, 0, 1))
	})
}
