package migrate

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

func TestDestroyedCopyAfterAReturnToSnapshotsIsRestored(t *testing.T) {
	c := newMockCluster(t)
	c.applyChanges("a=1", "a=2", "a=leaked")
	backup := c.takeFileBackup()
	c.wipeDisks()
	c.applyChanges("a=1", "a=leaked", "a=3", "a=4", "a=5", "a=6")
	c.destroyVersion("a", 2)
	history, err := c.GetHistory(t.Context(), "a")
	require.NoError(t, err)
	// Unlike a wipe, a snapshot of version 1 keeps the incarnation.
	source := func(ctx context.Context, start Position, emit func(Record) error) error {
		return backup(ctx, start, func(record Record) error {
			record.original.Revision.Incarnation = history.Revision.Incarnation
			return emit(record)
		})
	}
	lines := listResults(t, Importer{Store: c, ShouldOverwrite: true}, source)
	knownbugtest.ExpectSymptom(t, "restore-revives-copy-after-snapshots", describeStore(t, c) == "a=leaked", "results %q", lines)
}

func TestIncrementOfFormat3AcceptsAnotherRecipient(t *testing.T) {
	c := newMockCluster(t)
	c.takeBackup("full", "", "a=1")
	c.convertToFormat3("full", 0)
	otherKey, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	exporter := c.newExporter("full")
	exporter.Recipients = []age.Recipient{otherKey.Recipient()}
	_, err = exporter.WriteDirectory(t.Context(), c.getDirectory("second"))
	knownbugtest.ExpectSymptom(t, "unchecked-backup-arguments", err == nil, "the export returned %v", err)
}

func TestShardWithoutTheOtherSegmentsAcceptsAnUnmatchedSelection(t *testing.T) {
	c := newMockCluster(t)
	c.takeBackup("full", "", "a=1")
	require.NoError(t, os.Remove(getSegmentFile(c.getDirectory("full"), SegmentCount-1, segmentSuffix)))
	source := c.openSource(ChainOptions{Shard: parseShard(t, "1/2"), Selection: Selection{"typo"}})
	_, _, _, err := runImport(t, Importer{Store: c}, source, Position{})
	knownbugtest.ExpectSymptom(t, "unchecked-backup-arguments", err == nil, "the import returned %v", err)
}

func TestSharedWrongClockHidesADeletionAfterAWipe(t *testing.T) {
	c := newMockCluster(t)
	c.takeBackup("first", "", "a=1")
	c.wipeDisks()
	c.getNodeTime = func(placement.NodeID) time.Time { return time.Now().Add(-year) }
	c.takeBackup("slow-clocks", "", "a=2", "delete a")
	require.Empty(t, c.describeRestore(ChainOptions{}, "slow-clocks"))
	lines := listResults(t, Importer{}, c.openSource(ChainOptions{}, "first", "slow-clocks"))
	knownbugtest.ExpectSymptom(t, "restore-misorders-chains", slices.Equal(lines, []string{"create a"}), "results %q", lines)
}
