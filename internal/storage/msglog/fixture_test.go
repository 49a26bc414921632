package msglog

import (
	"bytes"
	"errors"
	"io"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

var (
	testNode   = identity.Peer{Role: identity.RoleNode, Node: placement.NodeID{Group: 59, Member: 3}, Incarnation: 2}
	testClient = identity.Peer{Role: identity.RoleClient, Name: "gateway"}
	testEpoch  = placement.Epoch{Number: 1_800_000_000_000, Nonce: 1<<63 + 5}
)

func newOptions(t testing.TB) Options {
	authority, err := identity.NewAuthority()
	require.NoError(t, err)
	credentials, err := authority.Issue(testNode)
	require.NoError(t, err)
	return Options{Directory: t.TempDir(), Credentials: credentials, CheckpointInterval: time.Hour}
}

func openWriter(t testing.TB, options Options) *Writer {
	w, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = w.Close() })
	return w
}

func newItem(index int) *Material {
	material := &Material{
		Peer: testClient, Key: placement.KeyID{1}, WriteID: sharing.WriteID{byte(index), byte(index >> 8), 1}, Stripe: 3, Slot: 6, Form: sharing.Form{Coefficient: 1},
	}
	material.SetPayload(make([]byte, 1088))
	return material
}

// listSampleRecords returns records of every kind that a caller appends.
func listSampleRecords() []Record {
	repair := sharing.RepairSpec{
		Epoch: testEpoch, RepairID: [16]byte{7}, WriteID: sharing.WriteID{8}, Stripe: 2, TargetSlot: 4, Target: sharing.Participant{Member: 3, Incarnation: 2},
		Helpers: []sharing.Helper{{Slot: 0}, {Participant: sharing.Participant{Member: 1, Incarnation: 1}, Slot: 1}, {Slot: 5}},
	}
	rebuild := sharing.RebuildSpec{RebuildID: [16]byte{9}, Target: sharing.Holder{Stripe: 1}, Helpers: []sharing.Holder{{Node: testNode.Node, Stripe: 3, Slot: 2}}}
	getForm := func(spec codec.Message) sharing.Form {
		form := sharing.Form{Coefficient: 0xbeef, SpecDigest: sharing.HashSpec(codec.Encode(spec))}
		form.AddMask(1, sharing.MaskID{1})
		form.AddMask(2, sharing.MaskID{2})
		return form
	}
	dialed := identity.Peer{Role: identity.RoleNode, Node: placement.NodeID{Group: 65535, Member: 9}}
	event := EpochEvent{Epoch: testEpoch, Members: placement.AllMembers, Incarnations: [10]placement.Incarnation{1, 2}, Member: 4, KeyFingerprint: [8]byte{5}}
	return []Record{
		{Kind: KindMessage, Message: Message{Peer: testClient, Type: protocol.TypeRead, Size: 35, Count: 1}},
		{Kind: KindMessage, Message: Message{IsSent: true, IsReply: true, Peer: testClient, Type: protocol.TypeRead, Size: 1200, Count: 1, Epoch: testEpoch}},
		{Kind: KindMessage, Message: Message{IsReply: true, IsFailure: true, Peer: dialed, Type: protocol.TypeBind, Count: 1}},
		{Kind: KindMessage, Message: Message{IsSent: true, Peer: dialed, Type: protocol.TypeContribute, Size: 8 << 20, Count: 1, Epoch: testEpoch}},
		{Kind: KindMaterial, Material: *newItem(1)},
		{Kind: KindMaterial, Material: *newItem(1)},
		{Kind: KindMaterial, Material: Material{Purpose: PurposeRepair, IsSent: true, Peer: testNode, Form: getForm(&repair), Repair: repair, Digest: Digest{3}}},
		{Kind: KindMaterial, Material: Material{Purpose: PurposeRebuild, Peer: testNode, WriteID: sharing.WriteID{4}, Form: getForm(&rebuild), Rebuild: rebuild}},
		{Kind: KindMaterial, Material: *newItem(2)},
		{Kind: KindPromise, Epoch: event},
		{Kind: KindConfirmation, Epoch: event},
		{Kind: KindInstall, Epoch: event},
		{Kind: KindRepairCommit, RepairCommit: RepairCommit{Spec: repair, Confirmed: 7, Digest: Digest{6}}},
		{Kind: KindReplicatedCheckpoint, CheckpointOwner: testNode, Checkpoint: Checkpoint{Position: Position{BlockCount: 9, Hash: Hash{1}}, Signature: [64]byte{2}}},
	}
}

func appendRecords(t testing.TB, w *Writer, records []Record) {
	for _, record := range records {
		switch record.Kind {
		case KindMessage:
			reference := ReferenceNode(record.Message.Peer.Node)
			if record.Message.Peer.Role != identity.RoleNode {
				reference = w.ReferencePeer(record.Message.Peer)
			}
			w.AppendMessage(reference, &record.Message)
		case KindMaterial:
			require.NoError(t, w.AppendMaterial(&record.Material))
		case KindRepairCommit:
			require.NoError(t, w.AppendRepairCommitIf(&record.RepairCommit, func() bool { return true }))
		case KindReplicatedCheckpoint:
			w.AppendReplicatedCheckpoint(record.CheckpointOwner, &record.Checkpoint)
		default:
			w.AppendEpochEvent(record.Kind, &record.Epoch)
		}
	}
}

// createSampleSegment returns a closed segment with the sample records twice, in separate blocks.
func createSampleSegment(t testing.TB) []byte {
	options := newOptions(t)
	w := openWriter(t, options)
	for range 2 {
		appendRecords(t, w, listSampleRecords())
		require.NoError(t, w.Sync(t.Context()))
	}
	require.NoError(t, w.Close())
	content, err := os.ReadFile(listSegments(t, options.Directory)[0].File)
	require.NoError(t, err)
	return content
}

func listSegments(t testing.TB, directories ...string) []Segment {
	segments, err := ListSegments(directories...)
	require.NoError(t, err)
	return segments
}

// parsedSegment omits the writer's own checkpoints from records.
type parsedSegment struct {
	Header
	Summary
	records []Record
}

func parseSegment(content []byte) (parsed parsedSegment, err error) {
	reader, err := NewReader(bytes.NewReader(content))
	if err != nil {
		return parsed, err
	}
	for err == nil {
		var record Record
		if err = reader.ReadRecord(&record); err == nil && record.Kind != KindCheckpoint {
			parsed.records = append(parsed.records, record)
		}
	}
	if parsed.Header, parsed.Summary = *reader.GetHeader(), reader.GetSummary(); errors.Is(err, io.EOF) {
		err = nil
	}
	return parsed, err
}

// readSegments parses the segments of directories, and checks that each continues the one before.
func readSegments(t testing.TB, directories ...string) (segments []parsedSegment, records []Record) {
	t.Helper()
	for index, segment := range listSegments(t, directories...) {
		content, err := os.ReadFile(segment.File)
		require.NoError(t, err)
		parsed, err := parseSegment(content)
		require.NoError(t, err)
		if segment.Index > 0 && (parsed.Start != segments[index-1].End || segments[index-1].Seal != SealRotated) {
			t.Fatalf("segment %d starts at %v, but the previous one ends with %+v", segment.Index, parsed.Start, segments[index-1].Summary)
		}
		segments, records = append(segments, parsed), append(records, parsed.records...)
	}
	return segments, records
}

// faultyDisk injects faults into the segment files of a writer.
type faultyDisk struct {
	isFull, isCreationFailing, isNextSyncFailing atomic.Bool
	syncCount                                    atomic.Int64
	// beforeSync, if set, runs at the start of each sync.
	beforeSync func()
}

type faultyFile struct {
	segmentFile
	disk                    *faultyDisk
	syncedSize, writtenSize int64
}

func (d *faultyDisk) createFile(directory, name string, header []byte) (segmentFile, error) {
	if d.isFull.Load() || d.isCreationFailing.Load() {
		return nil, syscall.ENOSPC
	}
	file, err := createSegmentFile(directory, name, header)
	return &faultyFile{segmentFile: file, disk: d, syncedSize: int64(len(header))}, err
}

// WriteAt writes half of data to a full disk.
func (f *faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.disk.isFull.Load() {
		size, err := f.segmentFile.WriteAt(data[:len(data)/2], offset)
		return size, errors.Join(err, syscall.ENOSPC)
	}
	f.writtenSize = offset + int64(len(data))
	return f.segmentFile.WriteAt(data, offset)
}

// Sync loses the unsynced bytes when it fails, as Linux may.
func (f *faultyFile) Sync() error {
	if f.disk.syncCount.Add(1); f.disk.beforeSync != nil {
		f.disk.beforeSync()
	}
	if f.disk.isNextSyncFailing.Swap(false) {
		_, err := f.segmentFile.WriteAt(make([]byte, f.writtenSize-f.syncedSize), f.syncedSize)
		return errors.Join(err, syscall.EIO)
	}
	f.syncedSize = f.writtenSize
	return nil
}

func waitUntil(t testing.TB, description string, isComplete func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isComplete(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}
