package integration

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/redundancy/degraded"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// With two sites down, the share of a dead home has no source but a degraded read.
func TestDegradedReadsStoreNothingAndAreLogged(t *testing.T) {
	recorder := new(capture)
	runCluster(t, clusterOptions{repairDelay: noRepair, capture: recorder}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("accounts", 40, smallSecretSize)
		c.waitUntilSettled(secrets)
		dead := []placement.NodeID{{Group: 0, Member: 0}, {Group: 1, Member: 0}, {Group: 1, Member: 1}}
		c.killNodes(slices.Concat(dead, listSiteNodes(2), listSiteNodes(3))...)
		c.waitForReport("both groups have a new epoch", func(report *status.Report) bool {
			return len(report.Groups[0].Members) == placement.GroupSize-1 &&
				len(report.Groups[1].Members) == placement.GroupSize-2
		})
		stored := c.readDisks(c.listRunningNodes()...)
		earlierCount := len(recorder.listMessages(t))
		c.verifySecrets(c.client, secrets)
		require.NotZero(t, embedded.GetCoordinator(c.client).GetReadCounts().DegradedCount)
		require.Equal(t, stored, c.readDisks(c.listRunningNodes()...))

		received := map[msglog.Digest]bool{}
		var terms [][]byte
		for _, message := range recorder.listMessages(t)[earlierCount:] {
			require.NotEqual(t, protocol.TypeContribute, message.messageType)
			if message.messageType != protocol.TypeReadTerms {
				continue
			}
			var notice degraded.TermNotice
			require.NoError(t, codec.Decode(message.body, &notice))
			require.Equal(t, message.sender.Node.Group, message.receiver.Group)
			for _, term := range notice.Terms {
				require.False(t, slices.ContainsFunc(terms, func(data []byte) bool { return bytes.Equal(data, term.Data) }))
				terms = append(terms, term.Data)
				layout := c.clusterMap.GetLayout(notice.Key)
				stripe, _ := layout.FindStripe(message.receiver.Group)
				material := msglog.Material{WriteID: term.WriteID, Stripe: uint8(stripe)}
				for layout.Positions[stripe][material.Slot] != message.sender.Node.Member {
					material.Slot++
				}
				received[material.HashPayload(term.Data)] = true
			}
		}
		require.NotEmpty(t, received)
		c.waitUntilTermsAreLogged(received)
		c.verifyNoViolation()
	})
}

func (c *cluster) waitUntilTermsAreLogged(unlogged map[msglog.Digest]bool) {
	waitUntil(c.t, "each received term is in the log of its sender", func() error {
		c.visitLogRecords(func(_ *msglog.Header, record *msglog.Record) {
			if record.Kind == msglog.KindMaterial && record.Material.Purpose == msglog.PurposeReadTerm {
				require.NotZero(c.t, record.Material.Sequence)
				delete(unlogged, record.Material.Digest)
			}
		})
		if len(unlogged) > 0 {
			return fmt.Errorf("%d terms are not logged", len(unlogged))
		}
		return nil
	})
}
