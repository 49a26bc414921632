package integration

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/audit"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// itemName names one item of one write.
type itemName struct {
	writeID sharing.WriteID
	stripe  int
	slot    sharing.Slot
}

// loggedPayload is a record of material for a node, and the captured bytes that it describes.
type loggedPayload struct {
	msglog.Material
	sender   identity.Peer
	receiver placement.NodeID
	data     []byte
}

func (p *loggedPayload) getItemName() itemName { return itemName{p.WriteID, int(p.Stripe), p.Slot} }

// evidenceFixture is a stopped cluster that has stored, handed off, returned,
// repaired and rebuilt items.
type evidenceFixture struct {
	*cluster
	secrets  secretSet
	operator *identity.Credentials
	messages []capturedMessage
	// items and paths come from the requests of the client.
	items map[itemName][]byte
	paths map[sharing.WriteID]string
	// sends holds the logged sends whose bytes were captured.
	sends []*loggedPayload
}

func (c *cluster) getArchiveDirectory(id placement.NodeID) string {
	return c.getFile(filepath.Join("archive", id.String()))
}

// replaceWithArchives replaces nodes, and keeps their message logs.
func (f *evidenceFixture) replaceWithArchives(ids ...placement.NodeID) {
	f.killNodes(ids...)
	for _, id := range ids {
		source := filepath.Join(f.nodes[id].settings.DataDirectory, msglog.NodeDirectoryName)
		f.declareLog(id, false)
		require.NoError(f.t, os.MkdirAll(filepath.Dir(f.getArchiveDirectory(id)), 0o700))
		require.NoError(f.t, os.Rename(source, f.getArchiveDirectory(id)))
	}
	f.replaceNodes(ids...)
}

func (f *evidenceFixture) declareLog(id placement.NodeID, isLoss bool) {
	_, err := audit.Declare(audit.Declaration{
		Subject: identity.Peer{Role: identity.RoleNode, Node: id}, IsLoss: isLoss, Operator: f.operator,
		LogDirectories: []string{f.directory}, OutputDirectory: f.getFile("statements"),
	})
	require.NoError(f.t, err)
}

func newEvidenceFixture(t *testing.T) (f *evidenceFixture, replaced []placement.NodeID) {
	c := startCluster(t, clusterOptions{hasHandoffSite: true, capture: new(capture)})
	f = &evidenceFixture{cluster: c, operator: c.issueCredentials(identity.Peer{Role: identity.RoleOperator}), secrets: c.createSecrets("stored", 4, smallSecretSize)}
	handedOff := generateSecrets("handoff", 1, smallSecretSize)
	path := handedOff.listPaths()[0]
	layout := c.getLayout(path)
	absentSite := listSiteNodes(int(layout.Primaries[0]))
	c.killNodes(absentSite...)
	c.writeSecrets(c.client, handedOff)
	f.secrets[path] = handedOff[path]
	c.startNodes(absentSite...)
	c.waitUntilSettled(f.secrets)
	// Share 3 occurs in pieces 1 and 2 only, so this loss needs a rebuild and then local repair.
	replaced = []placement.NodeID{layout.GetNode(2, 3), layout.GetNode(2, 5), layout.GetNode(2, 6)}
	f.replaceWithArchives(replaced...)
	c.waitUntilUndecodable(1)
	c.runRebuild()
	c.waitUntilSettled(f.secrets)
	c.verifySecrets(c.client, f.secrets)
	require.NoError(t, c.client.Close())
	c.killNodes(c.listNodes()...)

	f.messages, f.items, f.paths = c.options.capture.listMessages(t), map[itemName][]byte{}, map[sharing.WriteID]string{}
	for _, message := range f.messages {
		var request register.StoreRequest
		if message.messageType == protocol.TypeStore && message.sender.Role == identity.RoleClient && codec.Decode(message.body, &request) == nil {
			f.items[itemName{request.Item.WriteID, int(request.Item.Stripe), request.Item.Slot}], f.paths[request.Item.WriteID] = request.Item.Data, request.Path
		}
	}
	return f, replaced
}

func (f *evidenceFixture) readLoggedPayloads() (payloads []*loggedPayload, isWitnessed map[msglog.Digest]bool) {
	isWitnessed = map[msglog.Digest]bool{}
	segments, err := msglog.ListSegments(f.directory)
	require.NoError(f.t, err)
	for _, segment := range segments {
		reader, err := msglog.OpenReader(segment)
		require.NoError(f.t, err)
		owner := reader.GetHeader().Owner
		var record msglog.Record
		for err = reader.ReadRecord(&record); err == nil; err = reader.ReadRecord(&record) {
			switch material := record.Material; {
			case record.Kind == msglog.KindWitnessedSend && owner.Node != record.Sender.Node &&
				owner.Node != material.Peer.Node:
				isWitnessed[material.Digest] = true
			case record.Kind != msglog.KindMaterial || material.Purpose == msglog.PurposeRead:
			case material.IsSent:
				payloads = append(payloads, &loggedPayload{Material: material, sender: owner, receiver: material.Peer.Node})
			default:
				payloads = append(payloads, &loggedPayload{Material: material, sender: material.Peer, receiver: owner.Node})
			}
		}
		if !errors.Is(err, io.EOF) {
			f.t.Fatal(err)
		}
		require.NoError(f.t, reader.Close())
	}
	return payloads, isWitnessed
}

// matchPayloads requires a logged send of every captured payload, and a captured
// payload for every logged receipt.
func (f *evidenceFixture) matchPayloads(t *testing.T) {
	logged, isWitnessed := f.readLoggedPayloads()
	for _, message := range f.messages {
		for _, data := range message.listPayloads(t) {
			isLogged := len(data) == 0
			for _, record := range logged {
				if record.receiver == message.receiver && record.sender.Role == message.sender.Role && record.sender.Node == message.sender.Node &&
					int(record.Size) == len(data) && record.Digest == record.HashPayload(data) {
					record.data, isLogged = data, isLogged || record.IsSent
				}
			}
			if !isLogged {
				t.Errorf("node %v received a payload of type %d from %v, whose log lacks it", message.receiver, message.messageType, message.sender)
			}
		}
	}
	purposes := map[msglog.Purpose]int{}
	for _, record := range logged {
		if record.data == nil && !record.IsSent {
			t.Errorf("node %v logged a receipt of %+v that was not captured", record.receiver, record.getItemName())
		}
		if record.data != nil && record.IsSent {
			f.sends = append(f.sends, record)
			purposes[record.Purpose]++
			if record.sender.Role == identity.RoleNode && record.sender.Node.Group != record.receiver.Group &&
				!isWitnessed[record.Digest] {
				t.Errorf("%v sent %+v to another group, and no third node logged that", record.sender,
					record.getItemName())
			}
		}
	}
	if len(purposes) != 4 {
		t.Fatalf("captured payloads by purpose = %v, expected stores, returns, repairs and rebuilds", purposes)
	}
	t.Logf("%d messages; payloads by purpose: %v", len(f.messages), purposes)
}

// computeRepairMasks returns the sum of the masks of a repair contribution, from its helper's real keys.
func (f *evidenceFixture) computeRepairMasks(t *testing.T, send *loggedPayload) ([]byte, sharing.Form) {
	view := f.options.capture.getView(t, send.sender.Node, send.Repair.Epoch)
	masks := make([]byte, len(send.data))
	form, err := sharing.NewContributor(send.sender.Node.Member, view.GetPairwiseKey).WriteContribution(&send.Repair, make([]byte, len(masks)), masks)
	require.NoError(t, err)
	return masks, form
}

// verifyForms requires that each payload is the linear form that its record names.
func (f *evidenceFixture) verifyForms(t *testing.T) {
	// The keys of a rebuild are ephemeral, so only the sum of its masks can be checked.
	rebuildMasks := map[string][][]byte{}
	for _, send := range f.sends {
		masks := addItems(send.data, multiplyItem(send.Coefficient, f.items[send.getItemName()]))
		if isMasked := !bytes.Equal(masks, make([]byte, len(masks))); isMasked != (send.Partners != 0) || isMasked != send.Purpose.IsContribution() {
			t.Errorf("payload of purpose %d has the logged partners %b, but differs from its multiple of %+v: %t", send.Purpose, send.Partners, send.getItemName(), isMasked)
		}
		switch send.Purpose {
		case msglog.PurposeRepair:
			if expectedMasks, expectedForm := f.computeRepairMasks(t, send); !bytes.Equal(masks, expectedMasks) || !reflect.DeepEqual(send.Form, expectedForm) {
				t.Errorf("contribution of %v to %+v is not its logged form", send.sender, send.Repair)
			}
		case msglog.PurposeRebuild:
			spec := string(codec.Encode(&send.Rebuild))
			rebuildMasks[spec] = append(rebuildMasks[spec], masks)
		default:
		}
	}
	completeCount := 0
	for _, masks := range rebuildMasks {
		if sum, err := sharing.SumContributions(masks); err == nil && len(masks) == placement.ShareThreshold {
			if completeCount++; !bytes.Equal(sum, make([]byte, len(sum))) {
				t.Error("the terms of a rebuild do not sum to their logged forms")
			}
		}
	}
	if completeCount == 0 {
		t.Error("no rebuild has 8 captured terms")
	}
}

// deriveShares returns the shares of writeID that groups can compute from all bytes
// that their nodes received, with all their keys. It ignores the types of messages.
func (f *evidenceFixture) deriveShares(t *testing.T, writeID sharing.WriteID, groups ...placement.GroupID) (shares []sharing.Share) {
	var known [][]byte
	for _, message := range f.messages {
		if slices.Contains(groups, message.receiver.Group) {
			known = append(known, message.body)
		}
	}
	sums := map[string][][]byte{}
	for _, send := range f.sends {
		if send.WriteID != writeID || !slices.Contains(groups, send.receiver.Group) {
			continue
		}
		switch send.Purpose {
		case msglog.PurposeRepair:
			masks, _ := f.computeRepairMasks(t, send)
			known = append(known, addItems(send.data, masks))
		case msglog.PurposeRebuild:
			spec := string(codec.Encode(&send.Rebuild))
			sums[spec] = append(sums[spec], send.data)
		default:
		}
	}
	for _, terms := range sums {
		if sum, err := sharing.SumContributions(terms); err == nil {
			known = append(known, sum)
		}
	}
	knownBytes := bytes.Join(known, nil)
	for name, data := range f.items {
		if name.writeID != writeID || !name.slot.IsShare() {
			continue
		}
		coefficients := []uint16{1}
		for _, send := range f.sends {
			if send.getItemName() == name {
				coefficients = append(coefficients, send.Coefficient)
			}
		}
		// A part of any multiple of a share counts as the whole share.
		if slices.ContainsFunc(coefficients, func(coefficient uint16) bool { return bytes.Contains(knownBytes, multiplyItem(coefficient, data)[:16]) }) {
			shares = append(shares, sharing.Share{Stripe: name.stripe, Slot: name.slot, Data: data})
		}
	}
	return shares
}

func (f *evidenceFixture) attemptReconstruction(t *testing.T) {
	for path, value := range f.secrets {
		isRecovered := false
		for writeID, writePath := range f.paths {
			if writePath != path {
				continue
			}
			for group := range placement.GroupID(len(f.clusterMap.Groups)) {
				shares := f.deriveShares(t, writeID, group)
				_, err := sharing.CombineShares(path, writeID, shares)
				if !errors.Is(err, sharing.ErrTooFewShares) || slices.ContainsFunc(shares, func(share sharing.Share) bool { return share.Stripe != shares[0].Stripe }) {
					t.Errorf("group %d derives %d shares of %s with the result %v, expected one stripe at most", group, len(shares), path, err)
				}
			}
			// The positive control: the same method succeeds with two groups.
			secret, err := sharing.CombineShares(path, writeID, f.deriveShares(t, writeID, f.getLayout(path).Primaries[1:3]...))
			isRecovered = isRecovered || err == nil && bytes.Equal(secret, f.loadWriterKeys().SealValue(path, writeID, value))
		}
		if !isRecovered {
			t.Errorf("the captures of two groups do not yield %s", path)
		}
		for _, message := range f.messages {
			if bytes.Contains(message.body, value[:16]) {
				t.Errorf("a message of type %d to node %v contains the secret of %s", message.messageType, message.receiver, path)
			}
		}
	}
}

func (c *cluster) runAudit(t *testing.T) *audit.Report {
	authorities, err := identity.LoadAuthorities(c.getFile("ca.pem"))
	require.NoError(t, err)
	report, err := audit.Run(t.Context(), audit.Options{Map: c.clusterMap, Authorities: authorities, LogDirectories: []string{c.directory}})
	require.NoError(t, err)
	return report
}

func TestMessageLogsDescribeWhatNodesReceive(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f, replaced := newEvidenceFixture(t)
		f.matchPayloads(t)
		f.verifyForms(t)
		f.attemptReconstruction(t)

		checkStatuses := func(description string, expectedSecrecy, expectedIntegrity audit.Status) *audit.Report {
			t.Helper()
			report := f.runAudit(t)
			if report.GetClaim(audit.ClaimSecrecy).Status != expectedSecrecy || report.GetClaim(audit.ClaimLogIntegrity).Status != expectedIntegrity {
				t.Fatalf("%s: expected secrecy %s and log integrity %s:\n%s", description, expectedSecrecy, expectedIntegrity, report.FormatText())
			}
			return report
		}
		report := checkStatuses("complete logs", audit.StatusProved, audit.StatusProved)
		if worst := report.Worst; !report.IsProved || worst.Node.Rank != 1 || worst.Group.Rank != 4 || worst.Site.Rank != 4 || report.History.RepairCount == 0 {
			t.Fatalf("expected a proof with ranks 1, 4 and 4, and repairs:\n%s", report.FormatText())
		}
		for index, id := range replaced[:2] {
			require.NoError(t, os.RemoveAll(f.getArchiveDirectory(id)))
			checkStatuses("deleted log", audit.StatusGap, audit.StatusViolated)
			f.declareLog(id, true)
			// Two lost logs in one group leave the site's bound, but not that of its nodes.
			report = checkStatuses("declared loss", audit.StatusReconstructed, []audit.Status{audit.StatusReconstructed, audit.StatusGap}[index])
			if report.IsProved != (index == 0) || report.Worst.Site.Rank != 4 {
				t.Fatalf("with %d lost logs:\n%s", index+1, report.FormatText())
			}
		}
	})
}
