package integration

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebuild"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

// runRebuild requires that a rebuild makes every stripe whole without a mismatch.
func (c *cluster) runRebuild() *rebuild.Report {
	c.t.Helper()
	options := rebuild.Options{BytesPerSecond: rebuild.DefaultBytesPerSecond, StallTimeout: waitTimeout}
	report, err := rebuild.Run(c.t.Context(), c.createClientConfig(identity.RoleOperator, ""), options)
	require.NoError(c.t, err)
	if !report.IsWhole || report.MismatchCount > 0 || report.UnverifiedStripeCount > 0 {
		c.t.Fatalf("rebuild report = %+v, expected whole and verified stripes", report)
	}
	return report
}

// replaceNodes destroys all of ids before it starts their replacements.
func (c *cluster) replaceNodes(ids ...placement.NodeID) {
	c.destroyNodes(ids...)
	for _, id := range ids {
		c.replaceNode(id)
	}
}

func (c *cluster) waitUntilUndecodable(stripeCount int) {
	c.t.Helper()
	c.waitForReport("the lost stripes are undecodable", func(report *status.Report) bool {
		return report.IsServing && report.UndecodableStripeCount >= uint64(stripeCount)
	})
}

func TestRebuildRestoresReplacedSiteUnderLoad(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("site", 24, smallSecretSize)
		for path, value := range c.createSecrets("largest", 1, client.MaxSecretSize) {
			secrets[path] = value
		}
		lostCount := len(secrets)
		c.replaceNodes(listSiteNodes(0)...)
		c.waitUntilUndecodable(lostCount)

		load := c.startLoad(c.client)
		if report := c.runRebuild(); report.RebuiltStripeCount < lostCount {
			t.Fatalf("rebuilt %d stripes, expected at least %d", report.RebuiltStripeCount, lostCount)
		}
		load.verifyHistories(secrets)
		counters := c.waitUntilHealthy().Counters
		if counters.OperatorRebuildItemCount < uint64(lostCount*placement.SlotsPerStripe) || counters.OperatorRebuildBytes == 0 || counters.RepairBytesBetweenSites != 0 {
			t.Fatalf("counters = %+v, expected rebuild traffic and no repair between sites", counters)
		}
		if report := c.runRebuild(); report.ContributionBytes != 0 {
			t.Fatalf("a second rebuild moved %d bytes, expected 0", report.ContributionBytes)
		}

		// Local repair accepts an item only if the rebuilt digests are right.
		c.replaceNodes(listSiteNodes(0)[:2]...)
		if counters := c.waitUntilHealthy().Counters; counters.DigestMismatchCount != 0 {
			t.Fatalf("local repair of rebuilt stripes had %d digest mismatches", counters.DigestMismatchCount)
		}
		c.waitUntilSettled(secrets)
		c.killNodes(append(listSiteNodes(1), listSiteNodes(2)...)...)
		c.verifySecrets(c.client, secrets)
	})
}

// noticelessEnvironment drops every notice, as a client that crashes after its accepts.
type noticelessEnvironment struct{ register.Environment }

func (noticelessEnvironment) Notify(placement.NodeID, protocol.Request) {}

// No node learns of the commit before the worker of the rebuild runs a ballot.
func TestRebuildRestoresAWriteThatIsDecidedAfterItsScan(t *testing.T) {
	for name, writerSkew := range map[string]time.Duration{"equal_clocks": 0, "fast_writer_clock": 50 * time.Second} {
		t.Run(name, func(t *testing.T) { verifyRebuildOfUndecidedWrite(t, writerSkew) })
	}
}

func verifyRebuildOfUndecidedWrite(t *testing.T, writerSkew time.Duration) {
	runCluster(t, clusterOptions{lacksWorker: true}, func(t *testing.T, c *cluster) {
		secret, attemptCount := generateValue(smallSecretSize), 0
		var path string
		waitUntil(t, "a put without commit notices is acknowledged", func() error {
			path, attemptCount = fmt.Sprint("undecided/", attemptCount), attemptCount+1
			result := c.runWriter(t.Context(), path, secret, time.Now().Add(writerSkew),
				func(environment register.Environment) register.Environment { return noticelessEnvironment{environment} })
			if result.Status != register.StatusApplied {
				return fmt.Errorf("status is %d", result.Status)
			}
			return nil
		})
		c.replaceNodes(listSiteNodes(0)...)
		c.waitForReport("every group serves", func(report *status.Report) bool { return report.IsServing })
		require.GreaterOrEqual(t, c.runRebuild().StripeCount, placement.StripeCount, "whole stripes in the last scan")

		// RebuiltStripeCount omits a stripe after one late reply. Only a rebuild can have put this one on the disks.
		secrets, disks := secretSet{path: secret}, c.readDisks(c.listNodes()...)
		c.verifySecrets(c.openClient(""), secrets)
		require.NoError(t, disks.checkWholeWrites(c.readValues(secrets)))
	})
}

func TestRebuildRestoresUndecodableTripleLoss(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("triple", 1, smallSecretSize)
		layout := c.getLayout(secrets.listPaths()[0])
		// Share 3 occurs in pieces 1 and 2 only.
		const stripe = 2
		c.replaceNodes(layout.GetNode(stripe, 3), layout.GetNode(stripe, 5), layout.GetNode(stripe, 6))
		c.waitUntilUndecodable(1)
		report := c.runRebuild()
		if expectedBytes := int64(placement.ShareThreshold * sharing.GetItemSize(writerkey.Overhead+smallSecretSize)); report.RebuiltItemCount != 1 || report.ContributionBytes%expectedBytes != 0 {
			t.Fatalf("rebuild report = %+v, expected 1 item from sums of %d bytes", report, expectedBytes)
		}
		c.waitUntilSettled(secrets)
		c.killNodes(append(listSiteNodes(int(layout.GetNode(0, 0).Group)), listSiteNodes(int(layout.GetNode(1, 0).Group))...)...)
		c.verifySecrets(c.client, secrets)
	})
}

// A replaced handoff group regains no record by catch-up, so it does not know of its loss.
func TestRebuildRestoresReplacedHandoffSite(t *testing.T) {
	runCluster(t, clusterOptions{hasHandoffSite: true}, func(t *testing.T, c *cluster) {
		secrets := generateSecrets("handoff", 1, smallSecretSize)
		path := secrets.listPaths()[0]
		primarySite := listSiteNodes(int(c.getLayout(path).GetNode(0, 0).Group))
		c.killNodes(primarySite...)
		c.writeSecrets(c.client, secrets)
		location := c.readValues(secrets)[path].Locations[0]
		if !location.IsHandedOff {
			t.Fatal("stripe 0 is not handed off although its primary site is down")
		}
		c.replaceNodes(listSiteNodes(int(location.HandoffGroup))...)
		c.startNodes(primarySite...)
		c.waitUntilServing()
		if report := c.runRebuild(); report.RebuiltItemCount != placement.SlotsPerStripe {
			t.Fatalf("rebuilt %d items, expected %d", report.RebuiltItemCount, placement.SlotsPerStripe)
		}
		c.waitUntilSettled(secrets)
		c.verifySecrets(c.client, secrets)
	})
}

// orderFixture prepares orders that rebuild slot 0 of stripe 0 of one secret.
type orderFixture struct {
	*cluster
	operator     *identity.Credentials
	operatorPool *transport.Pool
	layout       *placement.Layout
	task         rebuild.Task
}

func (c *cluster) issueCredentials(peer identity.Peer) *identity.Credentials {
	credentials, err := c.authority.Issue(peer)
	require.NoError(c.t, err)
	c.credentials.Store(peer, credentials)
	return credentials
}

func newOrderFixture(t *testing.T) *orderFixture {
	c := startCluster(t, clusterOptions{})
	secrets := c.createSecrets("order", 1, smallSecretSize)
	path := secrets.listPaths()[0]
	f := &orderFixture{cluster: c, layout: c.getLayout(path), operator: c.issueCredentials(identity.Peer{Role: identity.RoleOperator})}
	f.operatorPool = c.openPool(f.operator.GetPeer())
	f.task = rebuild.Task{WriteName: sharing.WriteName{Key: c.clusterMap.HashPath(path), WriteID: c.readValues(secrets)[path].WriteID}, Slots: 1}
	for stripe := 1; stripe <= 2; stripe++ {
		for slot := range placement.SharesPerStripe {
			f.task.Sources = append(f.task.Sources, rebuild.Source{Node: f.layout.GetNode(stripe, slot), Stripe: uint8(stripe), Slot: sharing.Slot(slot)})
		}
	}
	waitUntil(t, "the helper has committed the write", func() error {
		var inventory rebuild.Inventory
		require.NoError(t, f.callHelper(f.operatorPool, &rebuild.DescribeRequest{Writes: []sharing.WriteName{f.task.WriteName}}, &inventory))
		entry := inventory.Entries[0]
		if !entry.Value.IsCurrent(f.task.WriteID) {
			return errors.New("the helper has another value")
		}
		f.task.Birth, f.task.Digests = entry.Item.Birth, &entry.Item.Digests
		return nil
	})
	return f
}

func (f *orderFixture) sendRequest(pool *transport.Pool, id placement.NodeID, request protocol.Request, reply codec.Message) error {
	body, refusal := f.callNode(pool, id, request.GetType(), codec.Encode(request))
	if refusal != nil {
		return refusal
	}
	return codec.Decode(body, reply)
}

func (f *orderFixture) callHelper(pool *transport.Pool, request protocol.Request, reply codec.Message) error {
	return f.sendRequest(pool, f.task.Sources[0].Node, request, reply)
}

// createOrder returns a valid order whose session is open on all helpers.
func (f *orderFixture) createOrder() *rebuild.Order {
	target := f.layout.GetNode(0, 0)
	order := &rebuild.Order{ExpiresAt: uint64(time.Now().Add(waitTimeout).Unix()), TargetGroup: target.Group, Tasks: []rebuild.Task{f.task}}
	seedtest.FillBytes(f.t, order.ID[:])
	for member := range order.Incarnations {
		order.Incarnations[member] = 1
	}
	for _, source := range f.task.Sources {
		var key rebuild.Signed
		require.NoError(f.t, f.sendRequest(f.operatorPool, source.Node, &rebuild.OpenRequest{ID: order.ID}, &key))
		order.Keys = append(order.Keys, key)
	}
	return order
}

// countTerms returns the number of terms that the first helper sends to requester.
func (f *orderFixture) countTerms(id rebuild.OrderID, requester identity.Peer) (termCount int, err error) {
	f.issueCredentials(requester)
	var reply rebuild.Contributions
	err = f.callHelper(f.openPool(requester), &rebuild.ContributeRequest{OpenRequest: rebuild.OpenRequest{ID: id}}, &reply)
	for _, term := range reply.Terms {
		termCount += min(len(term), 1)
	}
	return termCount, err
}

func TestRebuildHelperActsOnlyUnderValidOrder(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newOrderFixture(t)
		getPeer := func(stripe, slot int, incarnation placement.Incarnation) identity.Peer {
			return identity.Peer{Role: identity.RoleNode, Node: f.layout.GetNode(stripe, slot), Incarnation: incarnation}
		}
		target := getPeer(0, 0, 1)
		foreignAuthority, err := identity.NewAuthority()
		require.NoError(t, err)
		foreignOperator, err := foreignAuthority.Issue(identity.Peer{Role: identity.RoleOperator})
		require.NoError(t, err)

		for _, test := range []struct {
			name          string
			changeOrder   func(*rebuild.Order)
			changeRequest func(*rebuild.AuthorizeRequest)
			signer        *identity.Credentials
			isUndelivered bool
			requester     identity.Peer
			expectedError string
			expectedCount int
		}{
			{name: "valid order", expectedCount: 1},
			{name: "missing order", isUndelivered: true, expectedError: "no rebuild order"},
			{name: "foreign authority", signer: foreignOperator, expectedError: "verify the signer's certificate"},
			{name: "signed by the target", signer: f.issueCredentials(target), expectedError: "expected the role operator"},
			{name: "signed by a client", signer: f.issueCredentials(identity.Peer{Role: identity.RoleClient}), expectedError: "expected the role operator"},
			{name: "changed after signing", changeRequest: func(r *rebuild.AuthorizeRequest) { r.Payload[len(r.Payload)-1] ^= 1 }, expectedError: "is invalid"},
			{name: "expired order", changeOrder: func(o *rebuild.Order) { o.ExpiresAt = uint64(time.Now().Unix() - 1) }, expectedError: "expired"},
			{name: "substituted key", changeOrder: func(o *rebuild.Order) { o.Keys[1].Payload = o.Keys[2].Payload }, expectedError: "is invalid"},
			{name: "key of another session", changeOrder: func(o *rebuild.Order) { o.Keys[1] = f.createOrder().Keys[1] }, expectedError: "is invalid"},
			{name: "helper without a key", changeOrder: func(o *rebuild.Order) { o.Keys = o.Keys[:7] }},
			{name: "other write", changeOrder: func(o *rebuild.Order) { o.Tasks[0].WriteID[0] ^= 1 }},
			{name: "unverifiable task", changeOrder: func(o *rebuild.Order) { o.Tasks[0].Digests = nil }},
			{name: "home of another slot", requester: getPeer(0, 1, 1)},
			{name: "other incarnation", requester: getPeer(0, 0, 2), expectedError: "is not a target"},
			{name: "other group", requester: getPeer(3, 0, 1), expectedError: "is not a target"},
			{name: "group without the stripe", requester: getPeer(3, 0, 1), changeOrder: func(o *rebuild.Order) { o.TargetGroup = f.layout.GetNode(3, 0).Group }},
			{name: "operator as target", requester: identity.Peer{Role: identity.RoleOperator, Name: "other"}, expectedError: "needs the role node"},
		} {
			order, signer, requester := f.createOrder(), f.operator, target
			if test.changeOrder != nil {
				test.changeOrder(order)
			}
			if test.signer != nil {
				signer = test.signer
			}
			if test.requester.Role != 0 {
				requester = test.requester
			}
			request := rebuild.SignOrder(signer, order)
			if test.changeRequest != nil {
				test.changeRequest(request)
			}
			var authorizeError error
			if !test.isUndelivered {
				authorizeError = f.callHelper(f.operatorPool, request, &protocol.Empty{})
			}
			termCount, err := f.countTerms(order.ID, requester)
			err = errors.Join(authorizeError, err)
			if termCount != test.expectedCount || (err == nil) != (test.expectedError == "") || !strings.Contains(fmt.Sprint(err), test.expectedError) {
				t.Errorf("%s: %d terms and error %v, expected %d and %q", test.name, termCount, err, test.expectedCount, test.expectedError)
			}
		}
	})
}
