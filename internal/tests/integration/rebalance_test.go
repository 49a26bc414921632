package integration

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/audit"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/mapservice"
	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/store/storetest"
)

// memoryMapService is the map service of an in-process cluster.
type memoryMapService struct {
	mutex    sync.Mutex
	version  uint64
	document []byte
	// beforeSet, if set, runs once before the next update.
	beforeSet func()
}

func (s *memoryMapService) Get(context.Context) (uint64, []byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.version, s.document, nil
}

func (s *memoryMapService) CompareAndSet(_ context.Context, expectedVersion uint64, document []byte) error {
	if run := s.beforeSet; run != nil {
		s.beforeSet = nil
		run()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if expectedVersion != s.version {
		return mapservice.ErrConflict
	}
	s.version, s.document = s.version+1, document
	return nil
}

// mapOperator changes the map of a cluster. It has its own map file, so the first nodes
// and all clients start with version 0 throughout.
type mapOperator struct {
	*cluster
	settings *config.Client
	service  *memoryMapService
}

func (c *cluster) newMapOperator() *mapOperator {
	o := &mapOperator{cluster: c, settings: c.createClientConfig(identity.RoleOperator, ""), service: new(memoryMapService)}
	o.settings.MapFile = c.getFile("operator.json")
	require.NoError(c.t, config.SaveMap(o.settings.MapFile, c.clusterMap))
	return o
}

// addGroup starts a group with empty disks in site, which may be the next new one.
func (o *mapOperator) addGroup(site int) placement.GroupID {
	return o.addGroupInRegion(site, fmt.Sprintf("region%d", site))
}

// addGroupInRegion is [mapOperator.addGroup] with the region of a new site.
func (o *mapOperator) addGroupInRegion(site int, region string) placement.GroupID {
	added, id := *o.clusterMap, placement.GroupID(len(o.clusterMap.Groups))
	added.Published = &placement.Extent{SiteCount: len(added.Sites), GroupCount: len(added.Groups)}
	if site == len(added.Sites) {
		added.Sites = append(slices.Clip(added.Sites), placement.Site{Name: fmt.Sprintf("site%d", site), Region: region})
	}
	group, members, nodeMapFile := placement.Group{Site: site}, listSiteNodes(int(id)), o.getFile(fmt.Sprintf("group-%d.json", id))
	for _, member := range members {
		group.Addresses[member.Member] = netip.AddrPortFrom(o.getNodeAddress(member), publicPort).String()
		o.nodes[member] = &testNode{id: member, disk: storetest.NewFS(), mapFile: nodeMapFile}
		o.renewIdentity(o.nodes[member])
	}
	added.Groups = append(slices.Clip(added.Groups), group)
	require.NoError(o.t, errors.Join(config.SaveMap(nodeMapFile, &added), config.SaveMap(o.settings.MapFile, &added)))
	o.startNodes(members...)
	registerCleanup(o.t, func() { o.killNodes(members...) })
	return id
}

func (o *mapOperator) runSession(use func(*rebalance.Session) error) error {
	session, err := rebalance.OpenSession(o.t.Context(), o.settings, o.service)
	require.NoError(o.t, err)
	err = use(session)
	o.clusterMap, o.coordinator = session.GetMap(), nil
	require.NoError(o.t, session.Close())
	return err
}

// runUntil interrupts a run once isInterrupted, which may be nil, is true for its report.
func (o *mapOperator) runUntil(change rebalance.Change, isInterrupted func(*rebalance.Report) bool) (report *rebalance.Report) {
	o.t.Helper()
	ctx, cancel := context.WithCancel(o.t.Context())
	defer cancel()
	options := rebalance.Options{
		Change: change, BytesPerSecond: rebalance.DefaultBytesPerSecond, BatchRangeCount: placement.RangeCount / 2, StallTimeout: waitTimeout,
		OnProgress: func(report *rebalance.Report) {
			if isInterrupted != nil && isInterrupted(report) {
				cancel()
			}
		},
	}
	err := o.runSession(func(session *rebalance.Session) (err error) {
		report, err = session.Run(ctx, options)
		return err
	})
	if isInterrupted == nil && err != nil || isInterrupted != nil && !errors.Is(err, context.Canceled) {
		o.t.Fatalf("rebalancing returned %v with the report %+v", err, report)
	}
	return report
}

func (c *cluster) verifyAllPaths(vault *client.Client, prefix string, secrets secretSet) {
	c.t.Helper()
	page, err := vault.List(c.t.Context(), client.ListOptions{Prefix: prefix, IsRecursive: true})
	if require.NoError(c.t, err); !slices.Equal(page.Paths, secrets.listPaths()) {
		c.t.Fatalf("the listing of %s has %d paths, expected %d", prefix, len(page.Paths), len(secrets))
	}
}

// verifyAudit stops every node, and requires that the logs prove each claim. The only exception is the
// time between the stop of each of lostGroups and its removal, which is a gap in the claims about nodes.
func (c *cluster) verifyAudit(lostGroups ...placement.GroupID) {
	c.t.Helper()
	c.killNodes(slices.Collect(maps.Keys(c.nodes))...)
	for _, claim := range c.runAudit(c.t).Claims {
		if len(lostGroups) == 0 || claim.Name == audit.ClaimSecrecy || claim.Name == audit.ClaimOneStripe {
			require.Equal(c.t, audit.StatusProved, claim.Status, "%+v", claim)
			continue
		}
		require.Equal(c.t, audit.StatusGap, claim.Status, "%+v", claim)
		require.Len(c.t, claim.Findings, len(lostGroups))
		for index, group := range lostGroups {
			require.Contains(c.t, claim.Findings[index], fmt.Sprintf("no log covers 7 or more members of group %d ", group))
		}
	}
}

func TestAddSiteAndDrainAnotherUnderLoad(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets, operator := c.createSecrets("grow", 60, smallSecretSize), c.newMapOperator()
		stored, initial := maps.Clone(secrets), c.clusterMap
		load := c.startLoad(c.client, c.openClient(""))

		operator.addGroup(placement.StripeCount)
		report := operator.runUntil(rebalance.Change{}, nil)
		if report.FinishedMoveCount != 819 || report.RefreshedSecretCount != 0 {
			t.Fatalf("report = %+v, expected a fifth of the 4096 stripes to move, and no refresh", report)
		}
		for path, value := range c.readValues(stored) {
			if key := initial.HashPath(path); (value.Locations == register.GetHomeLocations(initial.GetPrimaries(key))) != (c.clusterMap.GetRangeVersion(key.GetRange()) == 0) {
				t.Fatalf("path %s has the locations %+v, expected a change only if its key range moved", path, value.Locations)
			}
		}
		c.verifyAllPaths(c.openClient(""), "grow", stored)

		// The only site that can take a stripe of site 0 has held another of the same write.
		report = operator.runUntil(rebalance.Change{Drained: rebalance.Selection{Sites: []string{"site0"}}}, nil)
		if !slices.Equal(report.RemovedGroups, []placement.GroupID{0}) || report.RefreshedSecretCount == 0 {
			t.Fatalf("report = %+v, expected refreshes and the removal of group 0", report)
		}
		if items := c.readDisks(listSiteNodes(0)...).items; len(items) > 0 {
			t.Fatalf("the drained group has items of %d writes", len(items))
		}
		load.waitForProgress()
		load.verifyNoRefusal(secrets)
		c.killNodes(listSiteNodes(0)...)
		c.waitUntilSettled(secrets)

		// A client that starts with the first map writes to the present groups.
		staleClient, rewritten := c.openClient(""), stored.generateNextVersions()
		c.writeSecrets(staleClient, rewritten)
		maps.Copy(secrets, rewritten)
		c.waitUntilSettled(secrets)
		c.killNodes(append(listSiteNodes(1), listSiteNodes(2)...)...)
		c.verifySecrets(c.openClient(""), secrets)
		maps.DeleteFunc(rewritten, func(_ string, value []byte) bool { return value == nil })
		c.verifyAllPaths(c.openClient(""), "grow", rewritten)
		c.verifyAudit()
	})
}

func TestGrowthResumesAfterFailures(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets, operator := c.createSecrets("resume", 60, smallSecretSize), c.newMapOperator()
		source := listSiteNodes(0)
		rollBackDisks, load := c.copyDisks(source[:2]...), c.startLoad(c.client)
		target := listSiteNodes(int(operator.addGroup(0)))

		operator.runUntil(rebalance.Change{}, func(report *rebalance.Report) bool { return report.Phase == rebalance.PhaseInheriting })
		c.cutPower(nil, target...)
		load.waitForProgress()
		c.startNodes(target...)
		operator.runUntil(rebalance.Change{}, func(report *rebalance.Report) bool { return report.MovedStripeCount >= 5 })

		// These nodes return with version 0 of the map, and the service has lost its state.
		rollBackDisks()
		c.startNodes(source[:2]...)
		c.destroyNodes(target[0])
		operator.service = new(memoryMapService)
		// Another command publishes a map before the next batch is stored.
		operator.service.beforeSet = func() {
			session, err := rebalance.OpenSession(t.Context(), operator.settings, operator.service)
			require.NoError(t, err)
			require.NoError(t, errors.Join(session.Publish(t.Context(), session.GetMap().CreateSuccessor()), session.Close()))
		}
		operator.runUntil(rebalance.Change{}, nil)
		if counts := c.clusterMap.CountRanges(); !slices.Equal(counts, []int{512, 1024, 1024, 1024, 512}) {
			t.Fatalf("the groups have %v key ranges, expected the two of site 0 to share its 1024", counts)
		}
		// The slots of the dead member went to spares.
		for path, value := range c.readValues(secrets) {
			if slices.ContainsFunc(value.Locations[:], func(location register.StripeLocation) bool { return location.IsHandedOff }) {
				t.Fatalf("path %s has the locations %+v, expected no handoff", path, value.Locations)
			}
		}
		c.replaceNode(target[0])
		load.verifyHistories(secrets)
		c.waitUntilSettled(secrets)

		// The new group loses its disks, and its map file gives it no key range.
		c.replaceNodes(target...)
		c.waitUntilServing()
		c.runRebuild()
		c.waitUntilSettled(secrets)
		c.killNodes(append(listSiteNodes(1), listSiteNodes(2)...)...)
		c.verifySecrets(c.client, secrets)
	})
}

func TestLostSiteIsRebuiltInTheOthers(t *testing.T) {
	runCluster(t, clusterOptions{hasHandoffSite: true}, func(t *testing.T, c *cluster) {
		secrets, operator := c.createSecrets("lost", 30, smallSecretSize), c.newMapOperator()
		softDeleted := c.createSecrets("soft-deleted", 10, smallSecretSize)
		c.runForSecrets(softDeleted, func(ctx context.Context, path string, _ []byte) error {
			return c.client.Delete(ctx, path)
		})
		// These writes have been in all 5 sites, and some are still handed off to the lost one.
		c.killNodes(listSiteNodes(1)...)
		handedOff := generateSecrets("handed-off", 30, smallSecretSize)
		c.writeSecrets(c.client, handedOff)
		c.killNodes(listSiteNodes(0)...)
		c.startNodes(listSiteNodes(1)...)
		maps.Copy(secrets, handedOff)
		load := c.startLoad(c.client)

		report := operator.runUntil(rebalance.Change{Lost: rebalance.Selection{Groups: []placement.GroupID{0}}}, nil)
		if report.Rebuild == nil || report.Rebuild.RebuiltStripeCount < 30 || report.RefreshedSecretCount == 0 {
			t.Fatalf("report = %+v, expected rebuilt stripes and refreshed secrets", report)
		}
		c.runForSecrets(softDeleted, func(ctx context.Context, path string, _ []byte) error {
			return c.client.Undelete(ctx, path)
		})
		maps.Copy(secrets, softDeleted)
		load.verifyHistories(secrets)
		c.waitUntilSettled(secrets)

		err := operator.runSession(func(session *rebalance.Session) error {
			_, err := session.Run(t.Context(), rebalance.Options{
				Change: rebalance.Change{Lost: rebalance.Selection{Sites: []string{"site1"}}}, BytesPerSecond: 1, BatchRangeCount: 1, StallTimeout: 1,
			})
			return err
		})
		if err == nil || c.clusterMap.IsRemoved(1) {
			t.Fatalf("the loss of one of 4 sites returned %v, expected a refusal", err)
		}
		c.killNodes(append(listSiteNodes(1), listSiteNodes(2)...)...)
		c.verifySecrets(c.openClient(""), secrets)
		c.verifyAudit(0)
	})
}

func TestMemberChangesItsAddress(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets, operator, moved := c.createSecrets("address", 8, smallSecretSize), c.newMapOperator(), listSiteNodes(2)[3]
		address := netip.AddrPortFrom(c.getNodeAddress(moved), backendPort).String()

		// Neither a node's signature nor a change after an operator's makes a map valid.
		pool := c.openPeerPool(getNodePeer(moved))
		for _, peer := range []identity.Peer{getNodePeer(moved), getTestPeer(identity.RoleOperator)} {
			signer, err := c.authority.Issue(peer)
			require.NoError(t, err)
			forged := c.clusterMap.CreateSuccessor()
			if mapsync.SignMap(signer, forged); peer.Role == identity.RoleOperator {
				require.NoError(t, forged.SetAddress(moved, address))
			}
			c.verifyFailure(pool, listSiteNodes(0)[0], &mapsync.Offer{Version: forged.Version, Document: mapsync.EncodeMap(forged)}, "sign")
		}
		c.verifyFailure(pool, listSiteNodes(0)[0], new(rebalance.ScanRequest), denialMessage)

		c.killNodes(moved)
		require.NoError(t, operator.runSession(func(session *rebalance.Session) error {
			next, err := session.CreateSuccessor()
			return errors.Join(err, next.SetAddress(moved, address), session.Publish(t.Context(), next))
		}))
		c.nodes[moved].settings.ListenAddress = address
		c.startNodes(moved)
		c.waitUntilSettled(secrets)
		c.verifySecrets(c.client, secrets)
	})
}
