package migrate

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
)

const year = 365 * 24 * time.Hour

// runWithHostClock calls export while the host's clock differs by offset, of up to 20 years, from those of the nodes.
func (c *mockCluster) runWithHostClock(offset time.Duration, export func()) {
	trueTime := time.Now()
	c.getNodeTime = func(placement.NodeID) time.Time { return trueTime }
	defer func() { c.getNodeTime = nil }()
	synctest.Test(c.t, func(*testing.T) {
		time.Sleep(time.Until(trueTime.Add(offset)))
		export()
	})
}

// runWithSiteClock calls export while the clocks of site are wrong by offset.
func (c *mockCluster) runWithSiteClock(site int, offset time.Duration, export func()) {
	c.getNodeTime = func(node placement.NodeID) time.Time {
		if c.clusterMap.GetSite(node.Group) == site {
			return time.Now().Add(offset)
		}
		return time.Now()
	}
	defer func() { c.getNodeTime = nil }()
	export()
}

func parseShard(t *testing.T, text string) (shard bulk.Shard) {
	require.NoError(t, shard.Set(text))
	return shard
}

func TestBackupsBelowLinksAndBackupsAreFound(t *testing.T) {
	c, otherDisk := newMockCluster(t), t.TempDir()
	c.takeBackup("full", "", "a=1")
	c.takeBackup("full/nested", "full", "a=2")
	require.Equal(t, "a=2", c.describeRestore(ChainOptions{}))
	require.NoError(t, os.Symlink(otherDisk, c.getDirectory("link")))
	c.takeBackup("link/full", "", "a=3")
	require.NoError(t, os.WriteFile(c.getDirectory("link/single.age"), nil, 0o600))
	require.Equal(t, "a=3", c.describeRestore(ChainOptions{}))
	chain, err := c.openChain(ChainOptions{})
	require.NoError(t, err)
	require.Equal(t, []string{c.getDirectory("link/single.age")}, chain.IgnoredFiles)
}

func TestBackupThatFinishesLastHidesNoNewerSegment(t *testing.T) {
	c, paths := newMockCluster(t), generatePaths("p", 40)
	putAll := func(value string) {
		for _, path := range paths {
			c.applyChanges(path + "=" + value)
		}
	}
	putAll("old")
	c.takeBackup("chain/full", "")
	exporter := c.newExporter("")
	exporter.Shard = parseShard(t, "1/2")
	_, err := exporter.WriteDirectory(t.Context(), c.getDirectory("slow"))
	require.NoError(t, err)
	putAll("new")
	c.takeBackup("chain/second", "chain/full")
	c.takeBackup("slow", "")
	require.Equal(t, describeStore(t, c), c.describeRestore(ChainOptions{}))
}

func TestOneWrongClockHidesNoChain(t *testing.T) {
	for _, offset := range []time.Duration{-year, year} {
		c := newMockCluster(t)
		c.takeBackup("first", "", "a=1")
		c.applyChanges("a=2")
		c.runWithHostClock(offset, func() { c.takeBackup("host", "") })
		require.Equal(t, "a=2", c.describeRestore(ChainOptions{}))
		for site := range c.clusterMap.Sites {
			name := string(rune('a' + site))
			c.runWithSiteClock(site, offset, func() { c.takeBackup(name, "", "a="+name) })
			require.Equal(t, "a="+name, c.describeRestore(ChainOptions{}))
		}
	}
}

func TestEvidentlyWrongTimeDecidesNothing(t *testing.T) {
	c := newMockCluster(t)
	takeBackupAt := func(offset time.Duration, name, previousName, change string) {
		c.getNodeTime = func(placement.NodeID) time.Time { return time.Now().Add(offset) }
		c.takeBackup(name, previousName, change)
	}
	takeBackupAt(year, "future", "", "a=1")
	require.Equal(t, "a=1", c.describeRestore(ChainOptions{}))
	takeBackupAt(0, "right", "", "a=2")
	_, err := c.openChain(ChainOptions{})
	require.ErrorContains(t, err, "after the present")
	require.Equal(t, "a=2", c.describeRestore(ChainOptions{AsOf: time.Now()}))

	takeBackupAt(0, "new", "", "a=3")
	takeBackupAt(-year, "past", "new", "a=4")
	_, err = c.openChain(ChainOptions{}, "right", "new", "past")
	require.ErrorContains(t, err, "dated before its predecessor")
	require.Equal(t, "a=4", c.describeRestore(ChainOptions{}, "new", "past"))
}

func TestExportMixesNoRecipients(t *testing.T) {
	c := newMockCluster(t)
	otherKey, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	own, other := c.key.Recipient(), otherKey.Recipient()
	export := func(name, previousName, shard string, recipients ...age.Recipient) error {
		exporter := c.newExporter(previousName)
		exporter.Shard, exporter.Recipients = parseShard(t, shard), recipients
		_, err := exporter.WriteDirectory(t.Context(), c.getDirectory(name))
		return err
	}
	c.applyChanges("a=1")
	require.NoError(t, export("full", "", "1/2", own))
	require.ErrorContains(t, export("full", "", "1/1", other), "other recipients")
	require.ErrorContains(t, export("full", "", "2/2", other), "other recipients")
	require.NoError(t, export("full", "", "1/1", own, own))
	require.ErrorContains(t, export("second", "full", "1/1", own, other), "take a full backup")
	require.NoError(t, export("second", "full", "1/1", own))
	require.Equal(t, "a=1", c.describeRestore(ChainOptions{}))
}

func TestEachShardRefusesAnUnmatchedSelection(t *testing.T) {
	c := newMockCluster(t)
	c.takeBackup("full", "", "a=1")
	store := new(clienttest.MemoryStore)
	importShard := func(shard string, selection ...string) (*Chain, error) {
		chain, err := c.openChain(ChainOptions{Shard: parseShard(t, shard), Selection: selection})
		require.NoError(t, err)
		_, _, _, err = runImport(t, Importer{Store: store}, chain.ReadRecords, Position{})
		return chain, err
	}
	for _, shard := range []string{"1/2", "2/2"} {
		_, err := importShard(shard, "a", "typo")
		require.ErrorContains(t, err, `"typo" matches no path`)
		_, err = importShard(shard, "a")
		require.NoError(t, err)
	}
	require.Equal(t, "a=1", describeStore(t, store))
	require.NoError(t, os.Remove(getSegmentFile(c.getDirectory("full"), SegmentCount-1, segmentSuffix)))
	chain, err := importShard("1/2", "typo")
	require.NoError(t, err)
	require.Equal(t, Selection{"typo"}, chain.UncheckedSelection)
}

func TestRangesWithoutAQuorumAreSavedAndNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMockCluster(t)
		c.takeBackup("full", "", "changed=1", "kept=1")
		c.applyChanges("changed=2", "created=1")
		c.isNodeDown = func(node placement.NodeID) bool { return c.clusterMap.GetSite(node.Group) > 0 }
		exporter := c.newExporter("full")
		exporter.RetryTimeout, exporter.OnUnreadable = time.Second, func(err error) { t.Error(err) }
		summary, err := exporter.WriteDirectory(t.Context(), c.getDirectory("second"))
		require.NoError(t, err)
		require.Len(t, summary.UnlistedRanges, placement.RangeCount)
		store := new(clienttest.MemoryStore)
		counts, _, _, err := runImport(t, Importer{Store: store}, c.openSource(ChainOptions{}), Position{})
		require.NoError(t, err)
		require.Equal(t, ImportCounts{Created: 3, Damaged: SegmentCount}, counts)
		require.Equal(t, describeStore(t, c), describeStore(t, store))

		c.isNodeDown = nil
		c.takeBackup("third", "second")
		counts, _, _, err = runImport(t, Importer{Store: store}, c.openSource(ChainOptions{}), Position{})
		require.NoError(t, err)
		require.Equal(t, ImportCounts{Unchanged: 3}, counts)
	})
}

func TestBackupOfAWipedClusterHidesNoSecret(t *testing.T) {
	c := newMockCluster(t)
	c.takeBackup("chain/full", "", "a=1", "destroyed=1")
	beforeWipe := c.takeBackup("daily", "", "a=2", "b=1", "destroy destroyed")
	c.wipeDisks()
	c.takeBackup("chain/second", "chain/full", "c=1")
	require.Equal(t, "a=2 b=1 c=1", c.describeRestore(ChainOptions{}))

	c.takeBackup("new-chain", "")
	counts, _, failures, err := runImport(t, Importer{Store: new(clienttest.MemoryStore)}, c.openSource(ChainOptions{}), Position{})
	require.NoError(t, err)
	require.Equal(t, ImportCounts{Created: 1, Damaged: 2}, counts)
	require.Contains(t, failures[0], "restore it with --as-of")
	require.Equal(t, "a=2 b=1", c.describeRestore(ChainOptions{AsOf: beforeWipe}))
}

func TestSettingsAfterAWipeHideNoSecret(t *testing.T) {
	c := newMockCluster(t)
	c.takeBackup("full", "", "kept=1", "purged=1", "deleted=1")
	c.takeBackup("second", "full", "delete deleted")
	c.wipeDisks()
	for _, path := range []string{"kept", "purged", "deleted", "unwritten"} {
		require.NoError(t, c.UpdateSettings(t.Context(), path, client.SettingsChange{MaxVersions: new(5)}))
		c.addCommits(path)
	}
	c.takeBackup("third", "second", "purge purged")
	store := new(clienttest.MemoryStore)
	counts, _, _, err := runImport(t, Importer{Store: store}, c.openSource(ChainOptions{}), Position{})
	require.NoError(t, err)
	require.Equal(t, ImportCounts{Created: 1, Configured: 2, Deleted: 1}, counts)
	require.Equal(t, "kept=1", describeStore(t, store))
	require.Equal(t, "5 false map[] 1=1", describePath(t, store, "kept"))

	c.takeBackup("new-chain", "")
	counts, _, failures, err := runImport(t, Importer{Store: new(clienttest.MemoryStore)}, c.openSource(ChainOptions{}), Position{})
	require.NoError(t, err)
	require.Equal(t, ImportCounts{Configured: 2, Deleted: 1, Damaged: 1}, counts)
	require.Regexp(t, `"kept".*restore it with --as-of`, failures[0])
}

// convertToFormat3 rewrites the headers of the backup name. offset is the error of the exporting host's clock.
func (c *mockCluster) convertToFormat3(name string, offset time.Duration) {
	directory := c.getDirectory(name)
	for segment := range SegmentCount {
		var lines [][]byte
		file, err := readSegment(getSegmentFile(directory, segment, segmentSuffix), segment, []age.Identity{c.key}, func(line []byte) error {
			lines = append(lines, bytes.TrimSpace(bytes.Clone(line)))
			return nil
		})
		require.NoError(c.t, err)
		index, err := loadSegmentIndex(directory, segment)
		require.NoError(c.t, errors.Join(err, os.Remove(file.name), os.Remove(getSegmentFile(directory, segment, indexSuffix))))
		index.header.FormatVersion, index.header.StartedTime, index.Recipients = 3, index.header.StartedTime.Add(offset), nil
		writer, err := createSegment(directory, &index.header, []age.Recipient{c.key.Recipient()})
		require.NoError(c.t, err)
		for _, line := range lines {
			require.NoError(c.t, writer.appendRecord(line))
		}
		require.NoError(c.t, errors.Join(writer.finishSegment(index, file.trailer.FinishedTime.Add(offset)), writer.Close()))
	}
}

func TestLinkOfFormat3HidesNoLaterBackupOfFormat4(t *testing.T) {
	c := newMockCluster(t)
	c.takeBackup("chain/full", "", "a=1")
	c.convertToFormat3("chain/full", 0)
	c.takeBackup("after-upgrade", "", "a=2", "b=1")
	c.wipeDisks()
	c.takeBackup("chain/second", "chain/full")
	require.Equal(t, "a=2 b=1", c.describeRestore(ChainOptions{}))
}

func TestSingleFileNamesWhatItsExportHasSkipped(t *testing.T) {
	c := newMockCluster(t)
	c.applyChanges("a=1", "b=1")
	c.unreadablePaths.Store("b", true)
	var file bytes.Buffer
	exporter := Exporter{
		Limits: Limits{Concurrency: 1}, Store: c, Recipients: []age.Recipient{c.key.Recipient()},
		OnProgress: func(int) {}, OnUnreadable: func(error) {},
	}
	_, err := exporter.WriteBackup(t.Context(), &file)
	require.NoError(t, err)
	restoreFile := func(selection ...string) (ImportCounts, []string) {
		source := newTextSource(file.String(), FileOptions{Identities: []age.Identity{c.key}, Selection: selection})
		counts, _, failures, err := runImport(t, Importer{Store: new(clienttest.MemoryStore)}, source, Position{})
		require.NoError(t, err)
		return counts, failures
	}
	counts, failures := restoreFile()
	require.Equal(t, ImportCounts{Created: 1, Damaged: 1}, counts)
	require.Contains(t, failures[0], `the export skipped "b"`)
	counts, _ = restoreFile("a")
	require.Equal(t, ImportCounts{Created: 1}, counts)
}
