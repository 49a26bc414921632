package integration

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/retirement"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

const retainedTestVersionCount = 3

// createRetainingPaths returns secrets whose paths keep 3 versions, and has not written them.
func (c *cluster) createRetainingPaths(count int) secretSet {
	secrets := generateSecrets("versioned", count, smallSecretSize)
	c.runForSecrets(secrets, func(ctx context.Context, path string, _ []byte) error {
		return c.configureVersionLimit(ctx, path)
	})
	return secrets
}

func (c *cluster) configureVersionLimit(ctx context.Context, path string) error {
	opened := c.getCoordinator()
	command := register.Command{
		Kind: register.CommandConfigure, Change: register.SettingsChange{MaxVersions: new(uint8(retainedTestVersionCount))},
	}
	result, err := opened.RetryWrite(ctx, command, func(command register.Command) (register.WriterResult, error) {
		command.WriteID = sharing.WriteID(generateValue(len(command.WriteID)))
		return opened.SubmitCommand(ctx, path, command, 0), nil
	})
	if err == nil && result.Status != register.StatusApplied {
		return fmt.Errorf("the change of settings has status %d", result.Status)
	}
	return err
}

// readAllWrites returns each write of secrets under its path and version.
func (c *cluster) readAllWrites(secrets secretSet) map[string]register.Value {
	var mutex sync.Mutex
	values := map[string]register.Value{}
	c.runForSecrets(secrets, func(ctx context.Context, path string, _ []byte) error {
		result := c.getCoordinator().ReadHistory(ctx, path)
		if !result.IsAnswered {
			return errors.New("the read was refused")
		}
		mutex.Lock()
		defer mutex.Unlock()
		for value := range result.State.AllWrites() {
			values[fmt.Sprint(path, "@", value.Version)] = *value
		}
		return nil
	})
	require.Len(c.t, values, retainedTestVersionCount*len(secrets))
	return values
}

// waitUntilAllWritesAreWhole returns them once the running nodes hold all their items, and no others.
func (c *cluster) waitUntilAllWritesAreWhole(secrets secretSet) (values map[string]register.Value) {
	c.t.Helper()
	waitUntil(c.t, "the running nodes hold exactly the items of every version", func() error {
		values = c.readAllWrites(secrets)
		disks := c.readDisks(c.listRunningNodes()...)
		return errors.Join(disks.checkWholeWrites(values), disks.checkNoOtherWrites(values))
	})
	return values
}

func (c *cluster) verifyAllVersions(secrets secretSet) {
	c.runForSecrets(secrets, func(ctx context.Context, path string, _ []byte) error {
		for version := uint64(1); version <= retainedTestVersionCount; version++ {
			if result := c.getCoordinator().ReadVersion(ctx, path, version, false); len(result.Secret) == 0 {
				return fmt.Errorf("version %d is unreadable", version)
			}
		}
		return nil
	})
	c.verifySecrets(c.client, secrets)
}

func TestRetainedVersionsOutlastTheDeathsOfTheirHolders(t *testing.T) {
	runCluster(t, clusterOptions{repairDelay: shortRepairDelay}, func(t *testing.T, c *cluster) {
		secrets, disks := c.createRetainingPaths(6), retiredDisks{}
		for range retainedTestVersionCount {
			c.writeSecrets(c.client, secrets)
		}
		c.startRenewal(c.createRestrictedPeer("write:*"))
		for _, id := range listSiteNodes(0)[:placement.SpareCount+1] {
			disks.killNodes(c, id)
			c.waitUntilAllWritesAreWhole(secrets)
			c.replaceNode(id)
			c.waitForReport("every stripe has a spare", func(report *status.Report) bool { return hasSpareMargin(report, 1) })
		}
		for site := 1; site < placement.StripeCount; site++ {
			disks.retireDisk(c, listSiteNodes(site)[0], true)
		}
		c.startRetirementWorker(nil)
		waitUntil(t, "no version has 3 retired holders", func() error {
			for name, value := range c.readAllWrites(secrets) {
				if count := disks.countItems(value.WriteID); count >= retirement.DueHolderCount {
					return fmt.Errorf("%s has %d", name, count)
				}
			}
			return nil
		})
		c.waitUntilAllWritesAreWhole(secrets)
		c.verifyAllVersions(secrets)
	})
}

func TestHandoffsOfRetainedVersionsReturn(t *testing.T) {
	runCluster(t, clusterOptions{hasHandoffSite: true}, func(t *testing.T, c *cluster) {
		secrets, site := c.createRetainingPaths(10), listSiteNodes(0)
		c.killNodes(site...)
		for range retainedTestVersionCount {
			c.writeSecrets(c.client, secrets)
		}
		countHandoffs := func() (count int) {
			for _, value := range c.readAllWrites(secrets) {
				for _, location := range value.Locations {
					if location.IsHandedOff {
						count++
					}
				}
			}
			return count
		}
		require.Greater(t, countHandoffs(), len(secrets))
		c.startNodes(site...)
		c.waitForReport("all handoffs have returned", func(report *status.Report) bool {
			return report.IsHealthy && countHandoffs() == 0
		})
		c.waitUntilAllWritesAreWhole(secrets)
		c.verifyAllVersions(secrets)
	})
}

func TestLostRetainedStripeIsReportedUntilItsRebuild(t *testing.T) {
	runCluster(t, clusterOptions{repairDelay: noRepair}, func(t *testing.T, c *cluster) {
		secrets := c.createRetainingPaths(1)
		layout := c.getLayout(secrets.listPaths()[0])
		c.writeToHomes(secrets)
		c.replaceNodes(layout.GetNode(0, 3), layout.GetNode(0, 5), layout.GetNode(0, 6)) // An undecodable triple.
		c.waitForReport("the stripe is lost", func(report *status.Report) bool { return report.UndecodableStripeCount == 1 })
		c.writeSecrets(c.client, secrets)
		report := c.waitForReport("only the retained stripe is lost", func(report *status.Report) bool {
			return hasOnlyLostRetainedStripes(report) && report.UndecodableRetainedCount == 1
		})
		require.Contains(t, report.Groups[layout.Primaries[0]].DescribeState(), "1 stripes of retained versions")
		require.False(t, report.IsHealthy)
		c.verifySecrets(c.client, secrets)
		c.runRebuild()
		c.waitUntilHealthy()
	})
}

func hasOnlyLostRetainedStripes(report *status.Report) bool {
	return report.UndecodableRetainedCount > 0 && report.HandedOffStripeCount == 0 &&
		!slices.ContainsFunc(report.Groups, func(group status.Group) bool { return group.Problem != "" })
}
