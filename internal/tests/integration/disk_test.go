package integration

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/storage/store/storetest"
	"github.com/wayward-custody/sharevault/internal/testbed/history"
)

// blockSyncs suspends every fsync of a node until the result is called.
func (c *cluster) blockSyncs(id placement.NodeID) (resumeSyncs func()) {
	resumed := make(chan struct{})
	c.nodes[id].disk.SetHook(func(operation storetest.Operation, _ string) error {
		if operation == storetest.OperationSync {
			<-resumed
		}
		return nil
	})
	resumeSyncs = sync.OnceFunc(func() { close(resumed) })
	registerCleanup(c.t, resumeSyncs)
	return resumeSyncs
}

func TestAcknowledgementNeeds28DurableItems(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets := generateSecrets("accounts", 1, smallSecretSize)
		path := secrets.listPaths()[0]
		layout := c.getLayout(path)
		// The home of a piece, and one spare after another, cannot make an item durable.
		var resumeFunctions []func()
		for position := placement.SlotsPerStripe - 1; position < placement.GroupSize-1; position++ {
			resumeFunctions = append(resumeFunctions, c.blockSyncs(layout.GetNode(0, position)))
		}
		// On a slow machine, an attempt can use up the last spare for another slot.
		load := c.newLoad()
		load.runUntilAnswered(c.client, path, history.Put)
		disks, values := c.readDisks(c.listNodes()...), c.readValues(secrets)
		require.NoError(t, disks.checkWholeWrites(values))
		if count := len(disks.items[values[path].WriteID]); count < itemsPerWrite {
			t.Fatalf("%d nodes have a durable item, expected %d", count, itemsPerWrite)
		}

		// Now 27 items and a write quorum can become durable, but not the last item.
		resumeFunctions = append(resumeFunctions, c.blockSyncs(layout.GetNode(0, placement.GroupSize-1)))
		if result := load.runOperation(t.Context(), c.client, path, history.Operation{Kind: history.Put}); result.Outcome != history.Refused {
			t.Fatalf("with 27 durable items, the result is %v, expected a refusal", result)
		}
		for _, resumeSyncs := range resumeFunctions {
			resumeSyncs()
		}
		load.verifyHistories(secrets)
	})
}

// PostgreSQL retried a failed fsync, which succeeded although the pages were lost.
func TestFailedFsyncStopsTheNode(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("accounts", 30, smallSecretSize)
		c.waitUntilSettled(secrets)
		failing := c.nodes[failedRack]
		failing.disk.FailNextSync()
		later := generateSecrets("later", 30, smallSecretSize)
		c.writeSecrets(c.client, later)
		maps.Copy(secrets, later)
		// Repair must not hide an item that was acknowledged and lost.
		disks := c.readDisks(c.listNodes()...)
		require.NoError(t, disks.checkWholeWrites(c.readValues(secrets)))

		select {
		case <-failing.exited:
		case <-time.After(waitTimeout):
			t.Fatal("the node runs on after a failed fsync")
		}
		if !errors.Is(failing.exitError, syscall.EIO) {
			t.Fatalf("the node exited with %v, expected EIO", failing.exitError)
		}
		c.cutPower(nil, c.listNodes()...)
		c.startNodes(c.listNodes()...)
		c.verifySecrets(c.client, secrets)
		c.waitUntilSettled(secrets)
	})
}

func TestFullDiskCostsTimeOnly(t *testing.T) {
	runClusterForEachFormat(t, clusterOptions{}, func(t *testing.T, c *cluster, secretFactor int) {
		secrets := c.createSecrets("accounts", 30, smallSecretSize)
		c.nodes[failedRack].disk.SetFull(true)
		// These writes exceed the space that the store has preallocated.
		large := generateSecrets("large", 30*secretFactor, client.MaxSecretSize)
		c.writeSecrets(c.client, large)
		isFullDiskReported := func(report *status.Report) bool { return report.Groups[0].Nodes[failedRack.Member].IsDiskFull }
		c.waitForReport("the full disk is reported", isFullDiskReported)

		secrets = secrets.generateNextVersions()
		c.writeSecrets(c.client, secrets)
		maps.Copy(secrets, large)
		c.verifySecrets(c.client, secrets)
		require.NoError(t, c.readDisks(c.listNodes()...).checkWholeWrites(c.readValues(secrets)))

		c.killNodes(failedRack)
		c.startNodes(failedRack)
		c.waitForReport("the restarted node reports its full disk", isFullDiskReported)
		c.verifySecrets(c.client, secrets)

		c.nodes[failedRack].disk.SetFull(false)
		c.waitUntilSettled(secrets)
	})
}

func TestScrubRepairsBitRot(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("accounts", 60, 4<<10)
		c.waitUntilSettled(secrets)
		values := c.readValues(secrets)
		c.flipStoreBits(failedRack, rand.New(rand.NewPCG(1, 2)), 30)
		if c.readDisks(failedRack).corruptCount == 0 {
			t.Fatal("no flipped bit is in a current record")
		}
		// No read touches the secrets, so only the node itself can find the damage.
		c.waitForReport("an item is rebuilt", func(report *status.Report) bool {
			return report.Groups[0].Nodes[failedRack.Member].RebuiltItemCount > 0
		})
		waitUntil(t, "the damaged records are replaced", func() error {
			disks := c.readDisks(c.listNodes()...)
			if disks.corruptCount > 0 {
				return fmt.Errorf("%d records are corrupt", disks.corruptCount)
			}
			return errors.Join(disks.checkWholeWrites(values), disks.checkRecords(c.clusterMap, values))
		})
		c.waitUntilHealthy()
		c.verifySecrets(c.client, secrets)
	})
}

func TestDiskUseIsBoundedUnderOverwrites(t *testing.T) {
	const (
		pathCount, roundCount = 8, 40
		// maxDiskBytes is less than half of the 14 MB that the average node receives.
		maxDiskBytes = 6 << 20
	)
	runClusterForEachFormat(t, clusterOptions{}, func(_ *testing.T, c *cluster, secretFactor int) {
		var secrets secretSet
		for range roundCount * secretFactor {
			secrets = generateSecrets("accounts", pathCount, client.MaxSecretSize)
			c.writeSecrets(c.client, secrets)
		}
		c.waitForReport("compaction has bounded every disk", func(report *status.Report) bool {
			for _, group := range report.Groups {
				for _, node := range group.Nodes {
					if node.DiskBytes > maxDiskBytes || node.ItemCount > pathCount {
						return false
					}
				}
			}
			return true
		})
		c.waitUntilSettled(secrets)
		c.verifySecrets(c.client, secrets)
	})
}
