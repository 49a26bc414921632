package migrate

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
)

func TestChainRestoresEachPointInTimeWithoutDestroyedSecrets(t *testing.T) {
	c := newMockCluster(t)
	first := c.takeBackup("full", "", "a=1", "b=1", "c=1", "d=1", "e=1", "sys/tokens=1")
	second := c.takeBackup("second", "full", "a=2", "delete b", "delete c", "f=1")
	c.takeBackup("third", "second", "undelete b", "destroy d", "destroy e")
	c.takeBackup("fourth", "third", "e=2")
	require.Equal(t, "a=2 b=1 e=2 f=1", c.describeRestore(ChainOptions{}))
	require.Equal(t, "a=2 b=1 e=2 f=1", c.describeRestore(ChainOptions{}, "third", "full", "fourth", "second", "full"))
	require.Equal(t, "a=2 f=1", c.describeRestore(ChainOptions{AsOf: second}))
	require.Equal(t, "a=1 b=1 c=1", c.describeRestore(ChainOptions{AsOf: first}))
	require.Equal(t, "a=1 b=1 c=1 d=1 e=1", c.describeRestore(ChainOptions{AsOf: first, RestoresDestroyed: true}))
	require.Equal(t, "b=1", c.describeRestore(ChainOptions{Selection: Selection{"b"}}))
	_, err := c.openChain(ChainOptions{AsOf: first.Add(-time.Hour)})
	require.ErrorContains(t, err, "at which the earliest backup finished")

	// A later chain shows what was destroyed after the end of this one.
	c.takeBackup("next-chain/full", "", "destroy a")
	require.NoError(t, os.Symlink("full", c.getDirectory("next-chain/latest")))
	require.NoError(t, os.Symlink("..", c.getDirectory("next-chain/loop")))
	require.Equal(t, "b=1 c=1", c.describeRestore(ChainOptions{AsOf: first}))
}

func TestRestoreKeepsWhatTheClusterHasDestroyed(t *testing.T) {
	c := newMockCluster(t)
	c.takeBackup("full", "", "deleted=1", "destroyed=1")
	c.applyChanges("delete deleted", "destroy destroyed")
	chain, err := c.openChain(ChainOptions{})
	require.NoError(t, err)
	lines := listResults(t, Importer{Store: c, ShouldOverwrite: true, ShouldRestore: true}, chain.ReadRecords)
	require.Contains(t, lines[2], "--restore-destroyed")
	require.Equal(t, "deleted=1", describeStore(t, c))
	listResults(t, Importer{Store: c, ShouldRestoreDestroyed: true}, chain.ReadRecords)
	require.Equal(t, "deleted=1 destroyed=1", describeStore(t, c))
}

// The clock of a bubble starts in 2000.
func TestClockThatWasSetBackHidesNoIncrement(t *testing.T) {
	c := newMockCluster(t)
	c.takeBackup("full", "", "a=1")
	synctest.Test(t, func(*testing.T) { c.takeBackup("second", "full", "a=2") })
	require.Equal(t, "a=2", c.describeRestore(ChainOptions{}))
}

// rewriteSegment passes the lines of a file through edit, and encrypts them again.
func (c *mockCluster) rewriteSegment(content []byte, edit func(lines []string) []string) []byte {
	decrypted, err := age.Decrypt(bytes.NewReader(content), c.key)
	require.NoError(c.t, err)
	plaintext, err := io.ReadAll(decrypted)
	require.NoError(c.t, err)
	var output bytes.Buffer
	encrypted, err := age.Encrypt(&output, c.key.Recipient())
	require.NoError(c.t, err)
	_, err = io.WriteString(encrypted, strings.Join(edit(slices.Collect(strings.Lines(string(plaintext)))), ""))
	require.NoError(c.t, err)
	require.NoError(c.t, encrypted.Close())
	return output.Bytes()
}

func TestDamagedChainIsRefused(t *testing.T) {
	c := newMockCluster(t)
	c.takeBackup("full", "", "a=1")
	c.takeBackup("second", "full", "a=2")
	c.takeBackup("third", "second", "a=3")
	segment := int(c.clusterMap.HashPath("a").GetRange()) / rangesPerSegment
	getFile := func(name string) string { return getSegmentFile(c.getDirectory(name), segment, segmentSuffix) }
	second, third := getFile("second"), getFile("third")
	neighbor := getSegmentFile(c.getDirectory("third"), segment^1, segmentSuffix)
	originals := map[string][]byte{}
	for _, file := range []string{second, third, neighbor} {
		var err error
		originals[file], err = os.ReadFile(file)
		require.NoError(t, err)
	}
	content, flipped := originals[third], bytes.Clone(originals[third])
	flipped[len(flipped)-40] ^= 1
	type files = map[string][]byte
	editLines := func(edit func([]string) []string) files { return files{third: c.rewriteSegment(content, edit)} }
	for name, testCase := range map[string]struct {
		replacements  files
		expectedError string
	}{
		"missing file":       {files{third: nil}, "is incomplete"},
		"empty file":         {files{third: {}}, "truncated or damaged"},
		"truncated file":     {files{third: content[:len(content)-1]}, "truncated or damaged"},
		"extended file":      {files{third: append(bytes.Clone(content), 0)}, "truncated or damaged"},
		"flipped bit":        {files{third: flipped}, "truncated or damaged"},
		"exchanged segments": {files{third: originals[neighbor], neighbor: content}, "holds segment"},
		"exchanged backups":  {files{third: originals[second], second: content}, "an earlier or a later one"},
		"outdated copy":      {files{third: originals[second]}, "the same segment"},
		"no trailer":         {editLines(func(lines []string) []string { return lines[:2] }), "lacks its last line"},
		"no record":          {editLines(func(lines []string) []string { return slices.Delete(lines, 1, 2) }), "its 0 records"},
		"no header":          {editLines(func(lines []string) []string { return lines[1:] }), "not the header"},
		"late record":        {editLines(func(lines []string) []string { return append(lines, lines[1]) }), "data follows"},
	} {
		for file, replacement := range testCase.replacements {
			if require.NoError(t, os.Remove(file)); replacement != nil {
				require.NoError(t, os.WriteFile(file, replacement, 0o600))
			}
		}
		_, err := c.openChain(ChainOptions{})
		require.ErrorContains(t, err, testCase.expectedError, name)
		for file := range testCase.replacements {
			require.NoError(t, os.WriteFile(file, originals[file], 0o600))
		}
	}
	for _, names := range [][]string{{"full", "third"}, {"second", "third"}} {
		_, err := c.openChain(ChainOptions{}, names...)
		require.ErrorContains(t, err, "missing link", names)
	}
	require.Contains(t, describeFile(string(content), FileOptions{Identities: []age.Identity{c.key}}), "import its directory")
	require.Equal(t, "a=3", c.describeRestore(ChainOptions{}))
}

func TestIncrementNeedsAnIntactIndexOfItsCluster(t *testing.T) {
	c := newMockCluster(t)
	c.takeBackup("full", "", "a=1")
	exportIncrement := func(exporter *DirectoryExporter) error {
		_, err := exporter.WriteDirectory(t.Context(), c.getDirectory("second"))
		require.NoDirExists(t, c.getDirectory("second"))
		return err
	}
	foreign := c.newExporter("full")
	foreign.ClusterID = "other"
	require.ErrorContains(t, exportIncrement(foreign), "a backup of cluster test")
	require.ErrorContains(t, exportIncrement(c.newExporter("full/00.age")), "is a file")
	index := getSegmentFile(c.getDirectory("full"), 7, indexSuffix)
	require.NoError(t, os.Truncate(index, 100))
	require.ErrorContains(t, exportIncrement(c.newExporter("full")), "truncated or damaged")
	require.NoError(t, os.Remove(index))
	require.ErrorContains(t, exportIncrement(c.newExporter("full")), "no complete backup")
}

func generateChanges(count int) (changes []string) {
	for _, path := range generatePaths("p", count) {
		changes = append(changes, path+"=1")
	}
	return changes
}

func TestShardsResumeAnExportAndRestoreIt(t *testing.T) {
	const secretCount = 200
	c := newMockCluster(t)
	c.applyChanges(generateChanges(secretCount)...)
	directory, shards := c.getDirectory("full"), make([]bulk.Shard, 2)
	require.NoError(t, shards[0].Set("1/2"))
	require.NoError(t, shards[1].Set("2/2"))
	exporter := c.newExporter("")
	exporter.Shard = shards[0]
	_, err := exporter.WriteDirectory(t.Context(), directory)
	require.NoError(t, err)
	_, err = exporter.WriteDirectory(t.Context(), directory)
	require.ErrorContains(t, err, "holds a complete backup")

	ctx, cancel := context.WithCancel(t.Context())
	exporter.Shard, exporter.OnProgress = shards[1], func(*bulk.Progress) { cancel() }
	_, err = exporter.WriteDirectory(ctx, directory)
	require.ErrorIs(t, err, context.Canceled)
	_, err = c.openChain(ChainOptions{})
	require.ErrorContains(t, err, "is incomplete")

	// A process was killed between the two renames of a segment.
	index := getSegmentFile(directory, 0, indexSuffix)
	require.NoError(t, os.Rename(index, index+partialSuffix))
	summary, err := c.newExporter("").WriteDirectory(t.Context(), directory)
	require.NoError(t, err)
	require.GreaterOrEqual(t, summary.ResumedSegmentCount, SegmentCount/2)
	require.Less(t, summary.Counts[OutcomeExported], secretCount)
	names, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	require.Len(t, names, 2*SegmentCount)
	_, err = c.newExporter("full").WriteDirectory(t.Context(), directory)
	require.ErrorContains(t, err, "holds another backup")

	store, createdCount := new(clienttest.MemoryStore), 0
	for _, shard := range shards {
		chain, err := c.openChain(ChainOptions{Shard: shard})
		require.NoError(t, err)
		counts, _, _, err := runImport(t, Importer{Store: store}, chain.ReadRecords, Position{RecordCount: 10})
		require.NoError(t, err)
		require.Equal(t, ImportCounts{Created: counts.Created}, counts)
		createdCount += counts.Created
	}
	require.Equal(t, secretCount, createdCount)
	require.Equal(t, describeStore(t, c), describeStore(t, store))
}

func TestShardsDivideAFile(t *testing.T) {
	store, createdCount := new(clienttest.MemoryStore), 0
	for _, text := range []string{"1/3", "2/3", "3/3"} {
		var options FileOptions
		require.NoError(t, options.Shard.Set(text))
		counts, _, _, err := runImport(t, Importer{Store: store}, newTextSource(generateLines(90), options), Position{})
		require.NoError(t, err)
		require.InDelta(t, 30, counts.Created, 15)
		require.Zero(t, counts.Unchanged)
		createdCount += counts.Created
	}
	require.Equal(t, 90, createdCount)
}

func TestExportAndImportKeepTheirRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMockCluster(t)
		c.applyChanges(generateChanges(101)...)
		exporter, startTime := c.newExporter(""), time.Now()
		exporter.Throttle = bulk.NewThrottle(bulk.Limits{Concurrency: 8, Rate: 10})
		_, err := exporter.WriteDirectory(t.Context(), c.getDirectory("full"))
		require.NoError(t, err)
		require.InDelta(t, 10, time.Since(startTime).Seconds(), 0.5)
		chain, err := c.openChain(ChainOptions{})
		require.NoError(t, err)
		importer := Importer{Limits: exporter.Limits, Store: new(clienttest.MemoryStore)}
		_, _, _, err = runImport(t, importer, chain.ReadRecords, Position{})
		require.NoError(t, err)
		require.InDelta(t, 20, time.Since(startTime).Seconds(), 0.5)
	})
}

func TestSkippedSecretIsNamedUntilAnIncrementHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMockCluster(t)
		c.takeBackup("full", "", "a=1", "b=1")
		c.applyChanges("a=2", "b=2")
		c.unreadablePaths.Store("a", nil)
		exporter := c.newExporter("full")
		exporter.RetryTimeout = time.Minute
		_, err := exporter.WriteDirectory(t.Context(), c.getDirectory("second"))
		require.ErrorIs(t, err, client.ErrUnavailable)
		var omissions []error
		exporter.OnUnreadable = func(err error) { omissions = append(omissions, err) }
		_, err = exporter.WriteDirectory(t.Context(), c.getDirectory("second"))
		require.NoError(t, err)
		require.Len(t, omissions, 1)
		// A run that completes the directory must not report it as free of omissions.
		otherSegment := int(c.clusterMap.HashPath("a").GetRange())/rangesPerSegment ^ 1
		for _, suffix := range []string{segmentSuffix, indexSuffix} {
			require.NoError(t, os.Remove(getSegmentFile(c.getDirectory("second"), otherSegment, suffix)))
		}
		summary, err := exporter.WriteDirectory(t.Context(), c.getDirectory("second"))
		require.NoError(t, err)
		require.Equal(t, 1, summary.EarlierUnreadableCount)
		chain, err := c.openChain(ChainOptions{})
		require.NoError(t, err)
		store := new(clienttest.MemoryStore)
		counts, _, _, err := runImport(t, Importer{Store: store}, chain.ReadRecords, Position{})
		require.NoError(t, err)
		require.Equal(t, ImportCounts{Created: 2, Damaged: 1}, counts)
		require.Equal(t, "a=1 b=2", describeStore(t, store))

		c.unreadablePaths.Clear()
		c.takeBackup("third", "second")
		chain, err = c.openChain(ChainOptions{})
		require.NoError(t, err)
		require.ElementsMatch(t, []string{"create a", "create b"}, listResults(t, Importer{}, chain.ReadRecords))
		require.Equal(t, "a=2 b=2", c.describeRestore(ChainOptions{}))
	})
}
