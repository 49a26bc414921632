package integration

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

func TestReadSucceedsWithAnyEightShareHoldersDestroyed(t *testing.T) {
	t.Parallel()
	// These are all the ways to spread 8 losses over 4 stripes, up to their order.
	for index, lossCounts := range [][placement.StripeCount]int{
		{4, 4, 0, 0}, {0, 4, 3, 1}, {2, 0, 4, 2}, {1, 1, 2, 4}, {3, 0, 2, 3}, {1, 3, 3, 1}, {2, 3, 1, 2}, {2, 2, 2, 2},
	} {
		t.Run(fmt.Sprint(lossCounts), func(t *testing.T) {
			runCluster(t, clusterOptions{repairDelay: noRepair}, func(_ *testing.T, c *cluster) {
				secrets := c.createSecrets("accounts", 1, smallSecretSize)
				layout, random := c.getLayout(secrets.listPaths()[0]), rand.New(rand.NewPCG(uint64(index), 0))
				var holders []placement.NodeID
				for stripe, lossCount := range lossCounts {
					for _, slot := range random.Perm(placement.SharesPerStripe)[:lossCount] {
						holders = append(holders, layout.GetNode(stripe, slot))
					}
				}
				c.destroyNodes(holders...)
				c.verifySecrets(c.client, secrets)
				c.verifySecrets(c.openClient(""), secrets)
			})
		})
	}
}

func TestReadRefusesWithSevenShares(t *testing.T) {
	runCluster(t, clusterOptions{}, func(_ *testing.T, c *cluster) {
		secrets := c.createSecrets("accounts", 1, smallSecretSize)
		c.waitUntilSettled(secrets)
		path := secrets.listPaths()[0]
		layout := c.getLayout(path)
		// Each damaged group keeps 6 members, too few for an epoch that may repair.
		var holders, spares []placement.NodeID
		for slot := range placement.SharesPerStripe {
			holders = append(holders, layout.GetNode(0, slot), layout.GetNode(1, slot))
		}
		for spare := range placement.SpareCount {
			spares = append(spares, layout.GetNode(2, placement.SlotsPerStripe+spare))
		}
		c.setPartitions(c.listAddresses(spares...))
		c.waitForReport("the spares have left the epoch", func(report *status.Report) bool {
			return report.Groups[layout.Primaries[2]].Nodes[layout.Positions[2][0]].Members.Count() == placement.MinActiveMemberCount
		})
		c.destroyNodes(holders...)
		c.verifySecrets(c.client, secrets)

		c.destroyNodes(layout.GetNode(2, 0))
		// Until then, a degraded read supplies the eighth share.
		c.waitForReport("the group has no active epoch", func(report *status.Report) bool {
			return report.Groups[layout.Primaries[2]].Nodes[layout.Positions[2][1]].Members.Count() < placement.MinActiveMemberCount
		})
		c.verifyRefusal(c.client, path)

		c.setPartitions()
		c.verifySecrets(c.client, secrets)
	})
}

// alterShares returns an interceptor that replaces the share in each read reply.
func alterShares(alter func(register.Share) []register.Share, alteredCount *atomic.Int64) func(*exchange) {
	return func(e *exchange) {
		var reply register.ReadReply
		if e.getType() == protocol.TypeRead && codec.Decode(e.reply, &reply) == nil && len(reply.Shares) > 0 {
			reply.Shares = alter(reply.Shares[0])
			e.reply = codec.Encode(&reply)
			alteredCount.Add(1)
		}
		e.deliverReply()
	}
}

func TestReadToleratesWrongShares(t *testing.T) {
	runCluster(t, clusterOptions{hasProxies: true}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("accounts", 24, smallSecretSize)
		paths := map[sharing.WriteID]string{}
		for path, value := range c.readValues(secrets) {
			paths[value.WriteID] = path
		}
		// forgeShares returns the 16 shares of another secret, with a valid tag for the same write.
		forgeShares := func(genuine register.Share) (forged []register.Share) {
			random, envelope := rand.NewChaCha8([32]byte{}), make([]byte, writerkey.Overhead+smallSecretSize)
			split, err := sharing.SplitSecret(random, paths[genuine.WriteID], genuine.WriteID, envelope)
			// A reader never combines shares of different lengths.
			if err != nil || len(split.Items[0][0]) != len(genuine.Data) {
				t.Errorf("the forged split has the error %v, or another item size than %d", err, len(genuine.Data))
				return nil
			}
			for stripe := range uint8(placement.StripeCount) {
				for slot := range sharing.Slot(placement.SharesPerStripe) {
					forged = append(forged, register.Share{WriteID: genuine.WriteID, Stripe: stripe, Slot: slot, Data: split.Items[stripe][slot]})
				}
			}
			return forged
		}
		alterations := map[string]func(register.Share) []register.Share{
			"flipped bit": func(share register.Share) []register.Share {
				share.Data[len(share.Data)/2] ^= 1
				return []register.Share{share}
			},
			"truncated": func(share register.Share) []register.Share {
				share.Data = share.Data[:len(share.Data)-1]
				return []register.Share{share}
			},
			"position of another node": func(share register.Share) []register.Share {
				share.Stripe = (share.Stripe + 1) % placement.StripeCount
				return []register.Share{share}
			},
			"omitted":                   func(register.Share) []register.Share { return nil },
			"16 forged shares":          forgeShares,
			"genuine and forged shares": func(share register.Share) []register.Share { return slices.Insert(forgeShares(share), 0, share) },
		}
		for name, alter := range alterations {
			t.Logf("every share of site 0: %s", name)
			var alteredCount atomic.Int64
			c.interceptReplies(alterShares(alter, &alteredCount))
			// A reader asks the nearest sites first, and a new client has measured none.
			waitUntil(t, "a read receives an altered share", func() error {
				c.verifySecrets(c.openClient(""), secrets)
				if alteredCount.Load() == 0 {
					return errors.New("no read has asked site 0")
				}
				return nil
			})
		}

		t.Log("8 correct shares and 4 wrong ones remain")
		c.killNodes(listSiteNodes(1)...)
		for _, alter := range alterations {
			c.interceptReplies(alterShares(alter, new(atomic.Int64)))
			c.verifySecrets(c.client, secrets)
		}

		t.Log("4 correct shares and 4 senders of forged shares remain")
		c.killNodes(listSiteNodes(2)...)
		c.interceptReplies(alterShares(forgeShares, new(atomic.Int64)))
		c.verifyRefusal(c.client, secrets.listPaths()[0])
	})
}
