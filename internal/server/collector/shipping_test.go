package collector

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/logship"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

func TestOpenSegmentsAreShippedAndFinishedOnesDeleted(t *testing.T) {
	f, volume, link := newFixture(t, 2), t.TempDir(), filepath.Join(t.TempDir(), msglog.NodeDirectoryName)
	require.NoError(t, os.Symlink(volume, link))
	require.NoError(t, os.Mkdir(filepath.Join(volume, "lost+found"), 0))
	log := f.openLog(testNode, link)
	f.appendItems(log, 50)
	for _, c := range f.collectors {
		f.waitForItems(c, 50)
	}
	f.waitUntil("one local segment remains", func() bool { return len(f.listSegments(volume)) == 1 })

	// The latest segment outlasts its life, so that the next one can name it.
	require.NoError(t, log.Close())
	next := f.openLog(testNode, link)
	f.appendItems(next, 1)
	f.waitForItems(f.collectors[0], 51)
	segments := f.listSegments(f.collectors[0].directory)
	reader, err := msglog.OpenReader(segments[len(segments)-1])
	require.NoError(t, err)
	defer reader.Close()
	require.Equal(t, log.GetChain(), reader.GetHeader().Predecessor.Chain)
	f.waitUntil("the first life is deleted", func() bool { return f.listSegments(volume)[0].Chain == next.GetChain() })
}

func TestCollectorCatchesUpAfterAnOutageAndATornWrite(t *testing.T) {
	f, directory := newFixture(t, 2), t.TempDir()
	log, failing := f.openLog(testClient, directory), f.collectors[1]
	// No write follows a seal, so only an unsealed copy can be torn.
	itemCount := 5
	for ; ; itemCount += 5 {
		f.appendItems(log, 5)
		f.waitForItems(failing, itemCount)
		if failing.stopServer(); !f.isLastSegmentSealed(failing.directory) {
			break
		}
		f.startCollector(failing, identity.RoleCollector)
	}
	f.appendItems(log, 50)
	f.waitForItems(f.collectors[0], itemCount+50)
	f.waitUntil("the backlog is reported", func() bool { return log.GetBacklogBytes() > 50*50 })

	segments := f.listSegments(failing.directory)
	content, err := os.ReadFile(segments[len(segments)-1].File)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(segments[len(segments)-1].File, append(content, 0, 0, 0), 0o600))
	f.startCollector(failing, identity.RoleCollector)
	f.waitUntil("the backlog is empty", func() bool { return log.GetBacklogBytes() == 0 })
	f.waitForItems(failing, itemCount+50)
	require.NoError(t, log.Close())
	f.waitUntil("no local segment remains", func() bool {
		require.NoError(t, f.flushDirectory(testClient, directory))
		return len(f.listSegments(directory)) == 0
	})
}

func (f *fixture) isLastSegmentSealed(directory string) bool {
	segments := f.listSegments(directory)
	reader, err := msglog.OpenReader(segments[len(segments)-1])
	require.NoError(f.t, err)
	defer reader.Close()
	for err == nil {
		err = reader.ReadRecord(new(msglog.Record))
	}
	require.ErrorIs(f.t, err, io.EOF)
	return reader.GetSummary().Seal != msglog.SealNone
}

// flushDirectory runs a process of owner that ships at least once.
func (f *fixture) flushDirectory(owner identity.Peer, directory string) error {
	log := f.openLog(owner, directory)
	require.NoError(f.t, log.Sync(f.t.Context()))
	return log.Close()
}

func TestOneCopySufficesOnlyAfterTheRetentionTime(t *testing.T) {
	f, directory := newFixture(t, 2), t.TempDir()
	f.collectors[1].stopServer()
	old, _ := f.createSegment(testClient, directory)
	recent, _ := f.createSegment(testClient, directory)
	require.NoError(t, os.Chtimes(filepath.Join(directory, old), time.Time{}, time.Now().Add(-49*time.Hour)))
	f.openLog(testClient, directory)
	f.waitUntil("the old segment is deleted", func() bool { return f.listSegments(directory)[0].GetName() != old })
	f.waitForItems(f.collectors[0], 6)
	require.FileExists(t, filepath.Join(directory, recent))
}

func TestSilentCollectorBlocksNeitherSyncNorClose(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	f, directory := newFixture(t, 0), t.TempDir()
	f.collectors = []*testCollector{{address: silent.Addr().String()}}
	log := f.openLog(testClient, directory)
	f.appendItems(log, 20)
	require.NoError(t, log.Close())
	require.Equal(t, 20, f.countItems(directory))
}

func TestLogIsNotShippedToAnotherRole(t *testing.T) {
	f, directory := newFixture(t, 1), t.TempDir()
	f.collectors[0].stopServer()
	f.startCollector(f.collectors[0], identity.RoleMapServer)
	log := f.openLog(testClient, directory)
	f.appendItems(log, 3)
	f.waitUntil("the backlog is reported", func() bool { return log.GetBacklogBytes() > 0 })
	require.Empty(t, f.listSegments(f.collectors[0].directory))
}

func TestSharedDirectoryKeepsTheFilesOfOthers(t *testing.T) {
	f, directory := newFixture(t, 1), t.TempDir()
	foreign, _ := f.createSegment(testOperator, directory)
	statement := filepath.Join(directory, "1"+logship.StatementExtension)
	require.NoError(t, os.WriteFile(statement, []byte("statement"), 0o600))
	crashed, content := f.createSegment(testClient, directory)
	require.NoError(t, os.Truncate(filepath.Join(directory, crashed), int64(len(content)-1)))
	damaged, content := f.createSegment(testClient, directory)
	content += "bytes of an earlier file"
	require.NoError(t, os.WriteFile(filepath.Join(directory, damaged), []byte(content), 0o600))
	running := f.openLogWith(testClient, directory, msglog.Options{})
	f.appendItems(running, 1)

	f.waitUntil("only the foreign and the open segment remain", func() bool {
		require.NoError(t, f.flushDirectory(testClient, directory))
		return len(f.listSegments(directory)) == 2
	})
	f.appendItems(running, 1)
	f.waitForItems(f.collectors[0], 8)
	for _, file := range []string{foreign, damaged + ".damaged", filepath.Base(statement)} {
		require.FileExists(t, filepath.Join(directory, file))
	}

	f.openLog(testOperator, directory)
	f.waitUntil("the operator has shipped its statement", func() bool {
		files, err := filepath.Glob(filepath.Join(f.collectors[0].directory, statementDirectoryName, "*.statement"))
		return err == nil && len(files) == 1
	})
}

func TestShortClientWithoutMaterialLeavesNoFile(t *testing.T) {
	f, directory := newFixture(t, 1), t.TempDir()
	f.collectors[0].stopServer()
	require.NoError(t, f.openLogWith(testClient, directory, msglog.Options{}).Close())
	require.Empty(t, f.listSegments(directory))
}

func TestLogWaitsForTheCollectorsMap(t *testing.T) {
	f := newFixture(t, 1)
	f.clusterMap = newMap(t, len(f.clusterMap.Groups)+1)
	log := f.openLog(testClient, t.TempDir())
	f.appendItems(log, 3)
	f.waitUntil("the backlog is reported", func() bool { return log.GetBacklogBytes() > 0 })
	require.Empty(t, f.listSegments(f.collectors[0].directory))
	f.collectors[0].auditedMap.Store(f.clusterMap)
	f.waitForItems(f.collectors[0], 3)
}

func TestSegmentOfAnotherClusterStaysWithItsSender(t *testing.T) {
	f, directory := newFixture(t, 1), t.TempDir()
	foreignName, _ := newFixture(t, 0).createSegment(testClient, directory)
	former := newFixture(t, 0)
	former.createSegment(testClient, directory)
	f.createSegment(testClient, directory)
	authorityFile := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, f.authority.Save(authorityFile, filepath.Join(t.TempDir(), "key")))
	require.NoError(t, former.authority.Save(authorityFile+identity.RetiredSuffix, filepath.Join(t.TempDir(), "key")))
	f.collectors[0].authorityFile = authorityFile

	require.NoError(t, f.flushDirectory(testClient, directory))
	require.Len(t, f.listSegments(f.collectors[0].directory), 3, "two of the present authority, with that of the flush, and one of the retired")
	remaining := f.listSegments(directory)
	require.Len(t, remaining, 1)
	require.Equal(t, foreignName, remaining[0].GetName())
}
