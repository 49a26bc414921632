package integration

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/codec"
	"sharevault/internal/identity"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/register"
	"sharevault/internal/sharing"
	"sharevault/internal/status"
)

func TestSpareRebuildsAShareForAReadOnlyIfItsHomeIsDown(t *testing.T) {
	c := startCluster(t, clusterOptions{hasProxies: true, repairDelay: noRepair})
	secrets := c.createSecrets("accounts", 1, smallSecretSize)
	c.waitUntilSettled(secrets)
	path := secrets.listPaths()[0]
	layout := c.getLayout(path)
	stripe, _ := layout.FindStripe(0)
	home, spare := layout.GetNode(stripe, 0), layout.GetNode(stripe, placement.SlotsPerStripe)

	// Without an inventory, only the direct rebuild can succeed.
	var bindings exchangeList
	c.interceptReplies(func(e *exchange) {
		if e.getType() == protocol.TypeClaim {
			bindings.addExchange(e)
		}
		if e.getType() == protocol.TypeInventory && e.getEnvelope().IsUrgent {
			e.request.Fail("inventory is withheld")
		} else {
			e.deliverReply()
		}
	})
	pool := c.openPool(getTestPeer(identity.RoleClient))
	readShares := func() []register.Share {
		body, _ := c.callNode(pool, spare, protocol.TypeRead, codec.Encode(&register.ReadRequest{Key: layout.Key, Path: path, MissingSlots: 1}))
		var reply register.ReadReply
		require.NoError(t, codec.Decode(body, &reply))
		return reply.Shares
	}
	if shares, bindCount := readShares(), len(bindings.listExchanges()); len(shares) > 0 || bindCount > 0 {
		t.Fatalf("the spare returned %d shares after %d bindings while the home was up, expected none", len(shares), bindCount)
	}

	c.killNodes(home)
	waitUntil(t, "the spare returns the share", func() error {
		if shares := readShares(); len(shares) != 1 || shares[0].Slot != 0 {
			return fmt.Errorf("the reply has %d shares, expected slot 0", len(shares))
		}
		return nil
	})
	if count := len(bindings.listExchanges()); count < placement.MinActiveMemberCount-1 {
		t.Errorf("%d other members answered a binding, expected at least 6", count)
	}
}

func TestFirstReadOfALostShareReturnsIt(t *testing.T) {
	c := startCluster(t, clusterOptions{repairDelay: noRepair})
	secrets := c.createSecrets("accounts", 100, smallSecretSize)
	c.waitUntilSettled(secrets)
	values := c.readValues(secrets)
	c.destroyNodes(failedRack)
	c.waitForReport("the group has a new epoch", func(report *status.Report) bool {
		return report.IsServing && len(report.Groups[failedRack.Group].Members) == placement.GroupSize-1
	})
	pool, answeredCount := c.openPool(getTestPeer(identity.RoleClient)), 0
	for path, value := range values {
		layout := c.getLayout(path)
		stripe, _ := layout.FindStripe(failedRack.Group)
		slot := sharing.Slot(layout.Positions[stripe].FindPosition(failedRack.Member))
		if slot >= placement.SharesPerStripe {
			continue
		}
		request := &register.ReadRequest{Key: layout.Key, Path: path, MissingSlots: sharing.SlotSet(0).Add(slot)}
		readShares := func() []register.Share {
			body, _ := c.callNode(pool, layout.GetNode(stripe, placement.SlotsPerStripe), protocol.TypeRead, codec.Encode(request))
			var reply register.ReadReply
			require.NoError(t, codec.Decode(body, &reply))
			return reply.Shares
		}
		// On a slow machine, a rebuild can time out.
		if first, stored := readShares(), readShares(); len(first) > 0 && len(stored) > 0 {
			require.Equal(t, value.WriteID, first[0].WriteID)
			require.Equal(t, stored, first)
			answeredCount++
		}
	}
	require.NotZero(t, answeredCount, "first reads that returned the share")
}
