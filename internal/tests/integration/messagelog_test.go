package integration

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
	"github.com/wayward-custody/sharevault/internal/storage/store/storetest"
)

// visitLogRecords passes each record in the cluster's directory to visit.
func (c *cluster) visitLogRecords(visit func(header *msglog.Header, record *msglog.Record)) {
	segments, err := msglog.ListSegments(c.directory)
	require.NoError(c.t, err)
	for _, segment := range segments {
		reader, err := msglog.OpenReader(segment)
		require.NoError(c.t, err)
		for err == nil {
			var record msglog.Record
			if err = reader.ReadRecord(&record); err == nil {
				visit(reader.GetHeader(), &record)
			}
		}
		if require.NoError(c.t, reader.Close()); !errors.Is(err, io.EOF) {
			c.t.Fatal(err)
		}
	}
}

// transfer names a payload independently of the end that logged it.
type transfer struct {
	sender, receiver placement.NodeID
	purpose          msglog.Purpose
	digest           msglog.Digest
}

func TestBothEndsLogEveryKindOfMaterial(t *testing.T) {
	runCluster(t, clusterOptions{hasHandoffSite: true}, func(t *testing.T, c *cluster) {
		secrets := c.createHandedOffSecrets()
		c.startNodes(listSiteNodes(0)...)
		c.waitUntilSettled(secrets)
		// Each of these loses the items and keeps the log.
		for _, lost := range [][]placement.NodeID{{{Group: 2}}, listSiteNodes(3)} {
			c.stopNodes(lost, func(*storetest.FS) *storetest.FS { return storetest.NewFS() })
			c.startNodes(lost...)
			if len(lost) > 1 {
				c.waitUntilUndecodable(1)
				c.runRebuild()
			}
			c.waitUntilSettled(secrets)
		}
		c.verifySecrets(c.client, secrets)
		waitUntil(t, "each node has replicated a checkpoint", func() error {
			owners := map[placement.NodeID]bool{}
			c.visitLogRecords(func(_ *msglog.Header, record *msglog.Record) {
				if record.Kind == msglog.KindReplicatedCheckpoint {
					owners[record.CheckpointOwner.Node] = true
				}
			})
			if len(owners) < len(c.nodes) {
				return fmt.Errorf("%d of %d nodes have", len(owners), len(c.nodes))
			}
			return nil
		})
		require.NoError(t, c.client.Close())
		c.killNodes(c.listNodes()...)

		sent, received := map[transfer]msglog.Material{}, map[transfer]msglog.Material{}
		kindCounts, purposeCounts := map[msglog.Kind]int{}, map[msglog.Purpose]int{}
		installed, hasEpoch := map[placement.Epoch]bool{}, map[protocol.Type]bool{}
		c.visitLogRecords(func(header *msglog.Header, record *msglog.Record) {
			kindCounts[record.Kind]++
			switch material := record.Material; {
			case record.Kind == msglog.KindInstall:
				installed[record.Epoch.Epoch] = true
			case record.Kind == msglog.KindMessage && installed[record.Message.Epoch]:
				hasEpoch[record.Message.Type] = true
			case record.Kind == msglog.KindMaterial && material.Purpose == msglog.PurposeRead:
				purposeCounts[material.Purpose]++
			case record.Kind == msglog.KindMaterial && material.IsSent:
				sent[transfer{header.Owner.Node, material.Peer.Node, material.Purpose, material.Digest}] = material
			case record.Kind == msglog.KindMaterial:
				purposeCounts[material.Purpose]++
				received[transfer{material.Peer.Node, header.Owner.Node, material.Purpose, material.Digest}] = material
			}
		})
		for name, actual := range received {
			expected := sent[name]
			// Only the sender numbers its batches.
			expected.IsSent, expected.IsRecovered, expected.Peer, expected.Sequence = false, actual.IsRecovered, actual.Peer, 0
			if !reflect.DeepEqual(actual, expected) || actual.Purpose.IsContribution() != (actual.Partners != 0) {
				t.Fatalf("receiver logged %+v, and the sender %+v", actual, sent[name])
			}
		}
		for purpose := msglog.PurposeStore; purpose <= msglog.PurposeRead; purpose++ {
			if purposeCounts[purpose] == 0 {
				t.Errorf("no material has purpose %d", purpose)
			}
		}
		for kind := msglog.KindMessage; kind <= msglog.KindReplicatedCheckpoint; kind++ {
			if kindCounts[kind] == 0 {
				t.Errorf("no record has kind %d", kind)
			}
		}
		for _, messageType := range []protocol.Type{protocol.TypeStore, protocol.TypeAccept, protocol.TypeMembership, protocol.TypeContribute} {
			if !hasEpoch[messageType] {
				t.Errorf("no message of type %d has an installed epoch", messageType)
			}
		}
		segments, err := msglog.ListSegments(c.directory)
		require.NoError(t, err)
		for _, segment := range segments {
			content, err := os.ReadFile(segment.File)
			if require.NoError(t, err); bytes.Contains(content, []byte("accounts")) {
				t.Errorf("%s contains a path", segment.File)
			}
		}
	})
}

func TestClientWithoutLogReadsAndSendsNoItem(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("accounts", 1, smallSecretSize)
		c.waitUntilSettled(secrets) // On a slow machine, createSecrets leaves superseded writes.
		settings := c.createClientConfig(identity.RoleClient, "")
		// A regular file in place of the directory makes each attempt to create a segment fail.
		settings.MessageLogDirectory = c.getFile("blocked")
		require.NoError(t, os.WriteFile(settings.MessageLogDirectory, nil, 0o600))
		vault, err := embedded.OpenConfig(settings)
		require.NoError(t, err)
		defer vault.Close()

		c.verifySecrets(vault, secrets)
		refused := generateSecrets("refused", 1, smallSecretSize)
		path := refused.listPaths()[0]
		if _, err := vault.Put(t.Context(), path, refused[path]); !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "message log") {
			t.Fatalf("error is %v, expected ErrUnavailable because of the message log", err)
		}
		require.NoError(t, c.readDisks(c.listNodes()...).checkNoOtherWrites(c.readValues(secrets)))

		require.NoError(t, os.Remove(settings.MessageLogDirectory))
		c.writeSecrets(vault, refused)
		c.verifySecrets(c.client, refused)
	})
}
