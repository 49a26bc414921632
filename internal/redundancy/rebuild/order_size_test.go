package rebuild

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const lostSlots sharing.SlotSet = 0b1111

// installLargestCertificates gives each node a certificate that was joined with the longest history, and then renewed.
func (c *memoryCluster) installLargestCertificates() {
	issueSnapshot := func(peer identity.Peer) *identity.Snapshot {
		credentials, err := c.authority.Issue(peer)
		require.NoError(c.t, err)
		return credentials.GetSnapshot()
	}
	var groups []placement.GroupID
	for group := range c.clusterMap.Groups {
		groups = append(groups, placement.GroupID(group))
	}
	provisioner := issueSnapshot(identity.Peer{Role: identity.RoleProvisioner, JoinRights: identity.NewJoinRights(groups, 4)})
	collector, directory := issueSnapshot(identity.Peer{Role: identity.RoleCollector}), c.t.TempDir()
	authorityFile, certificateFile, keyFile := filepath.Join(directory, "ca"), filepath.Join(directory, "crt"), filepath.Join(directory, "key")
	require.NoError(c.t, os.WriteFile(authorityFile, identity.EncodeCertificates(collector.AuthorityCertificates), 0o600))
	key, err := identity.EnsureCertificateKey(keyFile)
	require.NoError(c.t, err)
	publicKey, _ := key.Public().(ed25519.PublicKey)
	var joined *x509.Certificate
	addJoin := func(node placement.NodeID) {
		order := identity.JoinOrder{
			Node: node, Incarnation: 2, TokenKey: identity.TokenKey(publicKey), ExpiryUnixSeconds: uint64(time.Now().Add(time.Hour).Unix()),
		}
		order.SignOrder(provisioner)
		joined, err = collector.CertifyJoin(identity.NewJoinRequest(order, key, publicKey), joined)
		require.NoError(c.t, err)
	}
	for range identity.MaxJoinHistoryLength {
		addJoin(placement.NodeID{})
	}
	for node, service := range c.services {
		addJoin(node)
		renewed, err := collector.CertifyRenewal(joined)
		require.NoError(c.t, err)
		require.NoError(c.t, os.WriteFile(certificateFile, identity.EncodeCertificate(renewed), 0o600))
		options := service.ServiceOptions
		options.Credentials, err = identity.LoadCredentials(authorityFile, certificateFile, keyFile)
		require.NoError(c.t, err)
		options.Call = c.createCaller(options.Credentials.GetPeer())
		c.services[node] = NewService(options)
	}
}

// writeUndecodableStripes writes count secrets whose stripe in group 0 lacks lostSlots.
func (c *memoryCluster) writeUndecodableStripes(count int) {
	for index := 0; len(c.writes) < count; index++ {
		key := c.clusterMap.HashPath(fmt.Sprint(index))
		if stripe, isPrimary := c.clusterMap.FindStripe(key, 0); isPrimary {
			c.removeItems(c.writeSecret(fmt.Sprint(index), 1), stripe, lostSlots)
		}
	}
}

// orderCounts describes the orders of a worker.
type orderCounts struct {
	openedCounts, authorizedCounts map[OrderID]int
}

// runLimitedRound runs a round for group 0 under the request limit of a client.
func (c *memoryCluster) runLimitedRound() (*Report, orderCounts) {
	counts := orderCounts{map[OrderID]int{}, map[OrderID]int{}}
	c.intercept = func(call exchange) error {
		if call.sender.Role != identity.RoleClient || call.reply != nil {
			return nil
		}
		if len(codec.Encode(call.request)) > transport.MaxClientBodySize {
			return transport.ErrBodyTooLarge
		}
		switch request := call.request.(type) {
		case *OpenRequest:
			counts.openedCounts[request.ID]++
		case *AuthorizeRequest:
			counts.authorizedCounts[OrderID(request.Payload)]++
		}
		return nil
	}
	return c.newWorker(DefaultWorkerBytesPerSecond).runRound(c.t.Context(), 0), counts
}

func (c *memoryCluster) requireAllRebuilt(report *Report) {
	require.Equal(c.t, len(c.writes), report.RebuiltStripeCount, "last error: %s", report.LastError)
	for key, w := range c.writes {
		stripe, _ := c.clusterMap.FindStripe(key, 0)
		require.True(c.t, sharing.IsDecodable(stripe, c.getStoredSlots(w, stripe)), "local repair can complete the stripe")
	}
	for node, service := range c.services {
		require.Empty(c.t, service.sessions, "sessions of node %v", node)
	}
}

func TestWorkerRebuildsScatteredKeysOfALargeCluster(t *testing.T) {
	c := newMemoryClusterOfSize(t, 12, 7)
	c.writeUndecodableStripes(2 * maxTaskCount)
	report, counts := c.runLimitedRound()
	c.requireAllRebuilt(report)
	for _, participantCount := range counts.authorizedCounts {
		require.LessOrEqual(t, participantCount, maxParticipantCount)
	}
}

func TestOrderThatExceedsTheRequestLimitIsDivided(t *testing.T) {
	c := newMemoryClusterOfSize(t, 7, 1)
	c.installLargestCertificates()
	c.writeUndecodableStripes(maxTaskCount)
	report, counts := c.runLimitedRound()
	c.requireAllRebuilt(report)
	require.Greater(t, len(counts.openedCounts), len(counts.authorizedCounts), "an order was opened, and then divided")
}

func TestMembersReportNeighbouringKeys(t *testing.T) {
	c := newMemoryCluster(t)
	c.writeUndecodableStripes(4 * maxDescribeCount)
	ranges := map[placement.RangeIndex]bool{}
	for _, claim := range c.newWorker(DefaultWorkerBytesPerSecond).pollMembers(t.Context(), 0) {
		require.Len(t, claim.Keys, maxLossKeyCount)
		for _, key := range claim.Keys {
			ranges[key.GetRange()] = true
		}
	}
	// The keys are a quarter of all. A random sample would cover over half of the key ranges.
	require.Less(t, len(ranges), placement.RangeCount*2/5)
}

// A participant refuses an order with such a key, and the longest would not fit in any order.
func TestInvalidKeyOfOneHelperStopsNoOrder(t *testing.T) {
	for name, payload := range map[string][]byte{
		"low order": make([]byte, 32), "oversized": bytes.Repeat([]byte{9}, transport.MaxClientBodySize),
	} {
		t.Run(name, func(t *testing.T) {
			c := newMemoryCluster(t)
			c.writeUndecodableStripes(32)
			liar := placement.NodeID{Group: 1}
			c.intercept = func(call exchange) error {
				if open, isOpen := call.request.(*OpenRequest); isOpen && call.reply != nil && call.receiver == liar {
					key, _ := call.reply.(*Signed)
					*key = *SignNodeKey(c.services[liar].Credentials, getKeyPrefix(open.ID), payload)
				}
				return nil
			}
			require.Positive(t, c.newWorker(DefaultWorkerBytesPerSecond).runRound(t.Context(), 0).RebuiltStripeCount)
		})
	}
}

func TestLargeBacklogGetsConcurrentRounds(t *testing.T) {
	c, starts := newMemoryCluster(t), map[placement.KeyID]bool{}
	c.writeUndecodableStripes(4)
	c.intercept = func(call exchange) error {
		if claim, isClaim := call.reply.(*Losses); isClaim {
			request, _ := call.request.(*LossesRequest)
			claim.StripeCount, starts[request.Start] = stripesPerRound, true
		}
		return nil
	}
	w := c.newWorker(DefaultWorkerBytesPerSecond)
	first := w.runRounds(t.Context(), 0, countRounds(nil))
	c.requireAllRebuilt(first)
	c.writeUndecodableStripes(8)
	second := w.runRounds(t.Context(), 0, countRounds(first))
	require.Positive(t, second.RebuiltStripeCount)
	require.Len(t, starts, 1+maxRoundCount, "each round samples other keys")

	first.RebuiltItemCount = 0
	require.Equal(t, 1, countRounds(first), "after a round without progress")
}
