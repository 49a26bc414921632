package integration

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/audit"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/gateway/accesslog"
	"github.com/wayward-custody/sharevault/internal/redundancy/assignment"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

// shortRepairDelay shortens the tests in which many members die in turn.
const shortRepairDelay = 200 * time.Millisecond

// startRenewal runs the service of a gateway as peer, until stopRenewal or the end of the test.
func (c *cluster) startRenewal(peer identity.Peer) (stopRenewal func()) {
	opened, err := coordinator.Open(c.createPeerConfig(peer))
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(c.t.Context())
	result := make(chan error)
	go func() {
		options := refresh.RenewalOptions{MinSpareCount: refresh.DefaultMinSpareCount, MaxSecretsPerSecond: refresh.GetDefaultRenewalRate()}
		result <- refresh.NewSession(opened).RenewSpares(ctx, assignment.Start(ctx, opened), options, slog.New(slog.NewTextHandler(c.t.Output(), nil)))
	}()
	stopRenewal = sync.OnceFunc(func() {
		cancel()
		require.NoError(c.t, errors.Join(<-result, opened.Close()))
	})
	registerCleanup(c.t, stopRenewal)
	return stopRenewal
}

func hasSpareMargin(report *status.Report, minimum int) bool {
	return report.IsHealthy && report.UnverifiedStripeCount == 0 && report.SpareMargin != nil && *report.SpareMargin >= minimum
}

// waitUntilRenewed waits until the running nodes hold all items of secrets, and every stripe has a spare.
func (c *cluster) waitUntilRenewed(secrets secretSet) {
	c.t.Helper()
	c.waitForReport("every stripe is whole and has a spare", func(report *status.Report) bool { return hasSpareMargin(report, 1) })
	waitUntil(c.t, "the running nodes hold every item", func() error {
		values := c.readValues(secrets)
		return c.readDisks(c.listRunningNodes()...).checkWholeWrites(values)
	})
}

// verifyNoViolation stops the cluster, and requires that the audit finds no violation. The only exception is the
// integrity of the logs of destroyedNodes, whose loss no operator has declared.
func (c *cluster) verifyNoViolation(destroyedNodes ...placement.NodeID) {
	require.NoError(c.t, c.client.Close())
	c.killNodes(c.listNodes()...)
	for _, claim := range c.runAudit(c.t).Claims {
		if claim.Status != audit.StatusViolated {
			continue
		}
		require.Equal(c.t, audit.ClaimLogIntegrity, claim.Name, "%+v", claim)
		require.NotEmpty(c.t, claim.Findings)
		for _, finding := range claim.Findings {
			isSubject := func(id placement.NodeID) bool { return strings.HasPrefix(finding, "node "+id.String()) }
			require.True(c.t, slices.ContainsFunc(destroyedNodes, isSubject), "the log of no destroyed node explains %q", finding)
		}
	}
}

func TestSparesOutlastTheDeathOfEveryMember(t *testing.T) {
	runCluster(t, clusterOptions{repairDelay: shortRepairDelay}, func(_ *testing.T, c *cluster) {
		secrets := c.createSecrets("accounts", 60, smallSecretSize)
		// These dealers may not read, so they cannot make up for a death that finds no spare.
		stopFirst := c.startRenewal(c.createRestrictedPeer("write:*"))
		stopSecond := c.startRenewal(c.createRestrictedPeer("write:*"))
		for index, id := range listSiteNodes(0) {
			if index == placement.GroupSize/2 {
				stopFirst()
			}
			c.killNodes(id)
			c.waitUntilRenewed(secrets)
			c.replaceNode(id)
			c.waitUntilRenewed(secrets)
		}
		c.verifySecrets(c.client, secrets)
		stopSecond()
		c.verifyNoViolation(listSiteNodes(0)...)
	})
}

func TestRenewalRestoresItemsThatNoSpareCanTake(t *testing.T) {
	runCluster(t, clusterOptions{repairDelay: shortRepairDelay}, func(t *testing.T, c *cluster) {
		secrets, members := c.createSecrets("accounts", 40, smallSecretSize), listSiteNodes(0)
		deletedPath := secrets.listPaths()[0] // A soft-deleted secret keeps its items, and needs spares too.
		require.NoError(t, c.client.Delete(t.Context(), deletedPath))
		// Each member is down until spares have taken its slots. Nothing renews them yet.
		for _, id := range members {
			c.killNodes(id)
			c.waitForReport("repair has placed what it can", func(report *status.Report) bool {
				return report.SpareMargin != nil && report.AwaitingRepairCount == report.AwaitingReplacementCount
			})
			c.startNodes(id)
			c.waitUntilHealthy()
		}
		report := c.waitUntilHealthy()
		require.Equal(t, uint64(len(secrets)), report.NoSpareStripeCount)
		require.Contains(t, report.Groups[0].DescribeState(), "whole, but 40 stripes have no eligible spare")
		require.Contains(t, report.DescribeSpares(), "the next death may not be repaired")

		c.killNodes(members[len(members)-1])
		c.waitForReport("items have no spare", func(report *status.Report) bool {
			return report.SpareMargin != nil && report.AwaitingReplacementCount > 0 && report.AwaitingRepairCount == report.AwaitingReplacementCount
		})
		operator, failures := c.openOperatorSession(), []error{}
		for path := range secrets {
			_, err := operator.RefreshPath(t.Context(), refresh.Target{Path: path, MayRestoreItems: true})
			failures = append(failures, err)
		}
		require.ErrorContains(t, errors.Join(failures...), "restore an item without the right to read")
		require.NotZero(t, c.getReport().AwaitingReplacementCount)

		stopRenewal := c.startRenewal(getTestPeer(identity.RoleClient))
		c.waitUntilRenewed(secrets)
		// The restored items now help to repair others.
		c.killNodes(members[0])
		c.waitUntilRenewed(secrets)
		require.Zero(t, c.getReport().DigestMismatchCount)
		waitUntil(t, "the secret is undeleted", func() error { return c.client.Undelete(t.Context(), deletedPath) })
		c.verifySecrets(c.client, secrets)
		stopRenewal()
		c.verifyNoViolation()
	})
}

// waitForSettledMargins returns the counts of the stripes of group with 0, 1 and 2 spares, once two
// healthy reports a second apart agree. Nodes update the counts some time after a commit.
func (c *cluster) waitForSettledMargins(group placement.GroupID) (counts [3]uint64) {
	getCounts := func() [3]uint64 {
		report := c.waitUntilHealthy().Groups[group]
		return [3]uint64{report.NoSpareStripeCount, report.OneSpareStripeCount, report.TwoSpareStripeCount}
	}
	waitUntil(c.t, "the spare margins are settled", func() error {
		earlier := getCounts()
		time.Sleep(time.Second)
		if counts = getCounts(); counts != earlier {
			return fmt.Errorf("the counts changed from %v to %v", earlier, counts)
		}
		return nil
	})
	return counts
}

func TestPlannedRestartsUseNoSpare(t *testing.T) {
	runCluster(t, clusterOptions{repairDelay: shortRepairDelay}, func(t *testing.T, c *cluster) {
		members := listSiteNodes(0)
		c.killNodes(members...)
		for _, id := range members {
			c.nodes[id].shouldDrain = true
		}
		c.startNodes(members...)
		c.waitUntilHealthy()
		secrets := c.createSecrets("accounts", 40, smallSecretSize)
		// A writer uses a spare for a home that is late, so the margin may start below 3.
		before := c.waitForSettledMargins(0)
		for _, id := range members {
			c.nodes[id].cancel()
			<-c.nodes[id].exited
			c.killNodes(id)
			c.waitForReport("the group has checked its stripes", func(report *status.Report) bool { return report.SpareMargin != nil })
			time.Sleep(4 * shortRepairDelay)
			c.nodes[id].shouldDrain = false
			c.startNodes(id)
			c.waitUntilHealthy()
		}
		require.Equal(t, before, c.waitForSettledMargins(0))

		c.killNodes(members[0])
		c.waitUntilRenewed(secrets)
		c.verifySecrets(c.client, secrets)
	})
}

func TestWritesAndRefreshesUseOneSpareForADeadHome(t *testing.T) {
	runCluster(t, clusterOptions{repairDelay: shortRepairDelay}, func(t *testing.T, c *cluster) {
		refreshed, dead := c.createSecrets("refreshed", 20, smallSecretSize), placement.NodeID{Group: 1, Member: 4}
		c.killNodes(dead)
		c.waitUntilRenewed(refreshed)
		written, dealer := generateSecrets("written", 20, smallSecretSize), c.openOperatorSession().GetDealer()
		c.writeSecrets(c.client, written)
		for path := range refreshed {
			c.refreshPath(dealer, path)
		}
		c.replaceNode(dead)

		// Only a late home makes a writer use another spare, which the value then records.
		var expected [placement.SpareCount + 1]uint64
		for _, secrets := range []secretSet{refreshed, written} {
			for path, value := range c.readValues(secrets) {
				layout := c.getLayout(path)
				stripe, _ := layout.FindStripe(dead.Group)
				position, eligibleCount, receiverCount := layout.Positions[stripe].FindPosition(dead.Member), 0, 0
				for _, slots := range value.Locations[stripe].PrimarySpares {
					switch slots {
					case 0:
						eligibleCount++
					case 1 << position:
						receiverCount++
					}
				}
				expected[eligibleCount]++
				require.Equal(t, position < placement.SlotsPerStripe, receiverCount > 0, "%s has the value %+v", path, value)
				if value.RefreshedAt != 0 {
					require.Equal(t, placement.SpareCount-min(receiverCount, 1), eligibleCount, "%s has the value %+v", path, value)
				}
			}
		}
		c.waitForReport(fmt.Sprint("the counts by eligible spares are ", expected), func(report *status.Report) bool {
			group := &report.Groups[dead.Group]
			return report.IsHealthy && [3]uint64{group.NoSpareStripeCount, group.OneSpareStripeCount, group.TwoSpareStripeCount} == [3]uint64(expected[:])
		})
	})
}

func TestOnlyADealerThatMayReadHandlesItemsOrReservedPaths(t *testing.T) {
	const reservedPath = "sys/record"
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets, table := c.createSecrets("accounts", 1, smallSecretSize), secretSet{reservedPath: generateValue(smallSecretSize)}
		operator, err := embedded.OpenConfig(c.createClientConfig(identity.RoleOperator, ""))
		require.NoError(t, err)
		registerCleanup(t, func() { _ = operator.Close() })
		c.writeSecrets(operator, table)
		getDealer := func(rights string) *refresh.Dealer {
			return c.openRefreshSession(c.createPeerConfig(c.createRestrictedPeer(rights))).GetDealer()
		}
		c.refreshPath(getDealer("read+write+delete:*"), reservedPath)
		c.verifySecrets(operator, table)
		for _, rights := range []string{"write:*", "read+write:*"} {
			_, err = getDealer(rights).RefreshPath(t.Context(), refresh.Target{Path: reservedPath})
			require.ErrorContains(t, err, denialMessage)
		}

		path := secrets.listPaths()[0]
		home, write := c.getLayout(path).GetNode(0, 0), refresh.ListedWrite{Path: path, WriteID: c.readValues(secrets)[path].WriteID}
		chosen := &refresh.DealRequest{Path: path, Header: register.ItemHeader{Key: c.getLayout(path).Key, WriteID: sharing.WriteID{1}}, Delta: make([]byte, 128)}
		for _, dealer := range []*refresh.Dealer{c.openOperatorSession().GetDealer(), getDealer("write:*"), getDealer("read:*")} {
			require.ErrorContains(t, dealer.Call(t.Context(), home, &refresh.FetchRequest{ListedWrite: write}, new(register.Item)), denialMessage)
			require.ErrorContains(t, dealer.Call(t.Context(), home, chosen, new(refresh.DealReply)), denialMessage)
		}
		restricted := getDealer("read+write:accounts")
		require.ErrorContains(t, restricted.Call(t.Context(), home, new(refresh.MarginRequest), new(refresh.MarginReply)), denialMessage)
		require.ErrorContains(t, restricted.Call(t.Context(), home, new(assignment.Heartbeat), new(assignment.HeartbeatReply)), denialMessage)
	})
}

func TestGatewayRenewsSparesByDefault(t *testing.T) {
	const pathPrefix = "never-read"
	b := buildBinary(t)
	b.runDevUp()
	b.getStatus(exitSuccess)
	writer, secrets := b.newLibraryInterface(), generateSecrets(pathPrefix, 40, smallSecretSize)
	for path, value := range secrets {
		waitUntil(t, "the library writes "+path, func() error { return writer.putSecret(path, value) })
	}
	waitUntilRenewed := func() {
		waitUntil(t, "every stripe is whole and has a spare", func() error {
			var report status.Report
			output := b.runCommand(nil, "status", "--json").stdout.Bytes()
			if require.NoError(t, json.Unmarshal(output, &report)); !hasSpareMargin(&report, 1) {
				return errors.New(report.DescribeSpares())
			}
			return nil
		})
	}
	// Any 6 members include 3 homes of each stripe.
	for member := range 6 {
		b.expectExitCode(exitSuccess, "dev", "kill", fmt.Sprint("rack:0/", member))
		waitUntilRenewed()
		b.expectExitCode(exitSuccess, "dev", "restart", fmt.Sprint("rack:0/", member))
		waitUntilRenewed()
	}
	require.Contains(t, string(b.expectExitCode(exitSuccess, "status", "--wait-healthy", waitTimeout.String())), "of 3 spares eligible")
	verifyInterfaces(t, map[string]secretInterface{"library": writer}, secrets)
	b.expectExitCode(exitSuccess, "dev", "down")

	accessLogs, err := filepath.Glob(filepath.Join(b.directory, "*", "*", "access-*"))
	require.NoError(t, err)
	require.NotEmpty(t, accessLogs)
	for _, file := range accessLogs {
		content, err := accesslog.ReadFile(file)
		require.NoError(t, err)
		require.False(t, strings.Contains(string(content), pathPrefix), "%s names a refreshed path", file)
	}
}
