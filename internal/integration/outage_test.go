package integration

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"sharevault/client"
	"sharevault/internal/history"
	"sharevault/internal/register"
	"sharevault/internal/status"
)

func TestOneSiteDown(t *testing.T) {
	c := startCluster(t, clusterOptions{hasHandoffSite: true})
	secrets, rewritten := c.createSecrets("accounts", 30, smallSecretSize), c.createSecrets("rewritten", 30, smallSecretSize)
	c.killNodes(listSiteNodes(0)...)
	c.verifySecrets(c.client, secrets)

	// The second round supersedes writes that are handed off.
	for _, next := range []secretSet{generateSecrets("rewritten", len(rewritten), smallSecretSize), rewritten.generateNextVersions(), generateSecrets("new", 30, smallSecretSize)} {
		c.writeSecrets(c.client, next)
		maps.Copy(secrets, next)
	}
	c.verifySecrets(c.client, secrets)
	checkError(t, c.readDisks(c.listRunningNodes()...).checkWholeWrites(c.readValues(generateSecrets("new", 30, 1))))
	c.waitForReport("stripes are handed off", func(report *status.Report) bool { return report.HandedOffStripeCount > 0 })

	c.startNodes(listSiteNodes(0)...)
	c.waitUntilSettled(secrets)
	for path, value := range c.readValues(secrets) {
		if value.HasSecret() && slices.ContainsFunc(value.Locations[:], func(location register.StripeLocation) bool { return location.IsHandedOff }) {
			t.Errorf("path %s is still handed off: %+v", path, value.Locations)
		}
	}
	if report := c.getReport(); report.HandoffReturnBytes == 0 || report.RepairBytesBetweenSites != 0 {
		t.Errorf("counters are %+v, expected handoff returns and no repair between sites", report.Counters)
	}
	c.killNodes(append(listSiteNodes(1), listSiteNodes(2)...)...)
	c.verifySecrets(c.client, secrets)
}

func TestTwoSitesDown(t *testing.T) {
	c := startCluster(t, clusterOptions{hasHandoffSite: true})
	secrets := c.createSecrets("accounts", 60, smallSecretSize)
	c.killNodes(listSiteNodes(0)...)
	handedOff := generateSecrets("outage", 30, smallSecretSize)
	c.writeSecrets(c.client, handedOff)
	maps.Copy(secrets, handedOff)
	c.killNodes(listSiteNodes(1)...)
	c.verifySecrets(c.client, secrets)

	// A new client has yet to learn which nodes are down, so its first writes send items.
	for _, vault := range []*client.Client{c.openClient(""), c.client} {
		c.runForSecrets(secrets, func(ctx context.Context, path string, _ []byte) error {
			if _, err := vault.Put(ctx, path, generateValue(smallSecretSize)); !errors.Is(err, client.ErrUnavailable) || ctx.Err() != nil {
				return fmt.Errorf("put with 3 sites returned %w, expected ErrUnavailable before the deadline", err)
			}
			return nil
		})
		c.verifySecrets(c.client, secrets)
	}

	c.startNodes(append(listSiteNodes(0), listSiteNodes(1)...)...)
	c.waitUntilHealthy()
	c.verifySecrets(c.client, secrets)
	secrets = secrets.generateNextVersions()
	c.writeSecrets(c.client, secrets)
	c.verifySecrets(c.client, secrets)
}

// etcd issue 741: a node on the minority side answered from its local state.
func TestMinorityNeverReturnsStaleRead(t *testing.T) {
	const path = "accounts/partitioned"
	c := startCluster(t, clusterOptions{hasHandoffSite: true})
	layout, load := c.getLayout(path), c.newLoad()
	minoritySite := int(layout.Primaries[0])
	minorityClient, majorityClient := c.openSiteClient(minoritySite), c.openSiteClient(int(layout.Primaries[2]))
	runUntilAnswered := func(vault *client.Client, kind history.Kind) {
		waitUntil(t, "the "+string(kind)+" is answered", func() error {
			if result := load.runOperation(t.Context(), vault, path, history.Operation{Kind: kind}); result.Outcome == history.Refused || result.Outcome == history.Indeterminate {
				return fmt.Errorf("the outcome is %s", result.Outcome)
			}
			return nil
		})
	}
	runUntilAnswered(minorityClient, history.Put)
	runUntilAnswered(minorityClient, history.Get)

	// The minority has 7 share positions, the most that leaves the majority a write quorum.
	minority := append(listSiteNodes(minoritySite), layout.GetNode(1, 0), layout.GetNode(1, 1), layout.GetNode(1, 2))
	c.setPartitions(append(c.listAddresses(minority...), c.block.GetSiteClientAddress(minoritySite)))
	for _, kind := range []history.Kind{history.Put, history.Delete} {
		runUntilAnswered(majorityClient, kind)
		for _, operation := range []history.Operation{{Kind: history.Get}, {Kind: history.CheckAndSet, ExpectedVersion: 1}} {
			if result := load.runOperation(t.Context(), minorityClient, path, operation); result.Outcome != history.Refused {
				t.Fatalf("the minority answered %v, expected a refusal", result)
			}
		}
	}
	c.setPartitions()
	runUntilAnswered(minorityClient, history.Get)
	load.verifyHistories(secretSet{})
}
