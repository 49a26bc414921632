package integration

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
)

// replaceValue makes content the committed value of path, as any number of nodes could without
// a writer key: they hold 28 items of a write that no client made, and a state that names it.
func (c *cluster) replaceValue(path string, writeID sharing.WriteID, content []byte) {
	c.storeItems(c.getCoordinator().GetPool(), path, writeID, newBallot().Time, content)
	c.announceValue(path, register.Value{Version: 2, WriteID: writeID, Locations: c.getHomeLocations(path)})
}

// storeItems splits content and stores its 28 items at their homes, without a ballot.
func (c *cluster) storeItems(pool *transport.Pool, path string, writeID sharing.WriteID, birth register.Timestamp, content []byte) {
	layout := c.getLayout(path)
	split, err := sharing.SplitSecret(seedtest.GetStream(c.t), path, writeID, content)
	require.NoError(c.t, err)
	for stripe, items := range split.Items {
		for slot, data := range items {
			header := register.ItemHeader{Key: layout.Key, WriteID: writeID, Birth: birth, Stripe: uint8(stripe), Slot: sharing.Slot(slot)}
			c.callForReply(pool, layout.GetNode(stripe, slot), &register.StoreRequest{
				PrepareRequest: register.PrepareRequest{Path: path},
				Item:           register.Item{ItemHeader: header, Digests: split.Digests[stripe], Data: data},
			}, new(register.Vote))
		}
	}
}

// announceHandoff has the voters of path expect each stripe of writeID from group.
func (c *cluster) announceHandoff(path string, writeID sharing.WriteID, group placement.GroupID) {
	value := register.Value{Version: 2, WriteID: writeID, Locations: c.getHomeLocations(path)}
	for stripe := range value.Locations {
		value.Locations[stripe].IsHandedOff, value.Locations[stripe].HandoffGroup = true, group
	}
	c.announceValue(path, value)
}

// announceValue tells the voters of path that value is chosen.
func (c *cluster) announceValue(path string, value register.Value) {
	layout := c.getLayout(path)
	ballot := newBallot()
	state := register.State{Value: value, Decisions: []register.Decision{{Birth: ballot.Time, Version: value.Version}}}
	pool, notice := c.getCoordinator().GetPool(), newCommitNotice(path, ballot, state)
	for _, primary := range layout.Primaries {
		for _, voter := range listSiteNodes(int(primary)) {
			pool.Notify(voter, uint8(notice.GetType()), transport.PriorityClient, codec.Encode(notice))
		}
	}
	waitUntil(c.t, "the voters have the false state", func() error {
		return c.readDisks(c.listNodes()...).checkRecords(c.clusterMap, map[string]register.Value{path: value})
	})
}

func TestReadRefusesAValueThatANodeWrote(t *testing.T) {
	runCluster(t, clusterOptions{hasHandoffSite: true}, func(t *testing.T, c *cluster) {
		ring, value := c.loadWriterKeys(), generateValue(smallSecretSize)
		for name, forge := range map[string]func(path string, writeID sharing.WriteID) []byte{
			"no-envelope": func(string, sharing.WriteID) []byte { return []byte("forged") },
			"own-key": func(path string, writeID sharing.WriteID) []byte {
				return writerkey.NewRing().SealValue(path, writeID, value)
			},
			"altered-value": func(path string, writeID sharing.WriteID) []byte {
				return append(ring.SealValue(path, writeID, value), '!')
			},
			"other-path":  func(_ string, writeID sharing.WriteID) []byte { return ring.SealValue("other", writeID, value) },
			"other-write": func(path string, _ sharing.WriteID) []byte { return ring.SealValue(path, sharing.WriteID{}, value) },
		} {
			path, writeID := "app/"+name, sharing.WriteID(generateValue(len(sharing.WriteID{})))
			c.writeSecrets(c.client, secretSet{path: generateValue(smallSecretSize)})
			c.replaceValue(path, writeID, forge(path, writeID))
			waitUntil(t, "the read rejects the value", func() error {
				secret, err := c.client.Get(t.Context(), path)
				if err == nil {
					t.Fatalf("Get of %s returned %d bytes that no client wrote", path, len(secret.Value))
				}
				if errors.Is(err, client.ErrUnauthenticated) {
					return nil
				}
				return err
			})
			// A put restores the path.
			c.writeSecrets(c.client, secretSet{path: value})
			c.verifySecrets(c.client, secretSet{path: value})
		}
	})
}

func TestHomeRefusesAReturnThatDiffersFromItsItem(t *testing.T) {
	const path = "app/a"
	runCluster(t, clusterOptions{hasHandoffSite: true}, func(t *testing.T, c *cluster) {
		layout := c.getLayout(path)
		group := c.clusterMap.ListHandoffGroups(layout.Key)[0]
		pool := c.openPeerPool(getNodePeer(placement.NodeID{Group: group, Member: placement.GetPositions(layout.Key, group)[0]}))
		first, second := c.createStoreRequest(path, 0, 0), c.createStoreRequest(path, 0, 0)
		first.Item.Birth = newBallot().Time
		second.Item.ItemHeader = first.Item.ItemHeader
		second.Item.Digests[0] = sharing.HashItem(second.Item.WriteID, 0, 0, second.Item.Data)
		c.announceHandoff(path, first.Item.WriteID, group)
		for index, request := range []*register.StoreRequest{first, second, first} {
			var vote register.Vote
			if c.callForReply(pool, layout.GetNode(0, 0), request, &vote); vote.IsReady != (request == first) {
				t.Errorf("return %d is acknowledged: %t, expected %t", index, vote.IsReady, request == first)
			}
		}
	})
}

func TestClientRequiresWriterKeys(t *testing.T) {
	if _, err := embedded.OpenConfig(new(config.Client)); err == nil || !strings.Contains(err.Error(), "writer_key_file is required") {
		t.Errorf("OpenConfig returned %v, expected an error that names writer_key_file", err)
	}
}
