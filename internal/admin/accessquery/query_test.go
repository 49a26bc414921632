package accessquery

import (
	"bytes"
	"compress/gzip"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/audit/readlog"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

func TestQueryNamesEachReaderBeforeAndAfterPruningAndARestart(t *testing.T) {
	runWithLogs(t, func(t *testing.T, f *fixture) {
		f.sendShares("early", testPath)
		f.readThroughGateway("early")
		time.Sleep(step)
		f.stopNodes()
		time.Sleep(step)
		since := time.Now()
		time.Sleep(step)
		for node := range f.clusterMap.AllNodes() {
			f.startNode(node)
		}
		for range 2 {
			f.readThroughGateway("billing")
			time.Sleep(step)
		}
		f.logRequest("stolen", "denied")
		f.sendShares("library", testPath)
		f.sendShares("other", testPath+"0")
		expected := []string{"billing success 2", "stolen denied 1", "gateway-0 8", "library 8"}
		for range 2 {
			report := f.runQuery(since)
			require.Empty(t, report.Gaps)
			require.Equal(t, expected, listReaders(report))
			require.WithinDuration(t, since.Add(3*step), report.Recipients[1].First, recordDelay)
			time.Sleep(step)
			f.pruneSegments()
		}
		require.Empty(t, f.runQuery(f.startedAt.Add(-time.Hour)).Gaps, "nothing precedes the first life of a node")
	})
}

func TestReadWithoutAnOutcomeIsListedAsStarted(t *testing.T) {
	runWithLogs(t, func(t *testing.T, f *fixture) {
		f.logRequest("finished", "started")
		f.logRequest("finished", "success")
		time.Sleep(time.Second)
		f.logRequest("interrupted", "started")
		require.Equal(t, []string{"finished success 1", "interrupted started 1"}, listReaders(f.runQuery(f.startedAt)))
	})
}

func TestShareWithoutARequestIsAGap(t *testing.T) {
	runWithLogs(t, func(t *testing.T, f *fixture) {
		f.readThroughGateway("billing")
		f.sendTerm()
		time.Sleep(step)
		require.Empty(t, f.runQuery(f.startedAt).Gaps)
		f.sendTerm()
		f.requireGap(f.startedAt, "degraded reads have served a client that no node names")
		f.logRequest("stolen", "denied")
		f.sendShares("gateway-0", testPath)
		f.requireGap(f.startedAt, "gateway-0 has received shares without a record")
	})
}

func TestMissingOrDamagedAccessLogIsAGapOnlyInItsPeriod(t *testing.T) {
	runWithLogs(t, func(t *testing.T, f *fixture) {
		var times []time.Time
		for range 4 {
			f.logRequest("billing", "denied")
			time.Sleep(step)
			times = append(times, time.Now())
		}
		require.NoError(t, os.Remove(f.getAccessFile(2)))
		f.requireGap(times[0], "lacks the files 2 to 2")
		require.NoError(t, os.Remove(f.getAccessFile(1)))
		f.requireGap(times[0], "lacks the files 1 to 2")
		require.Empty(t, f.runQuery(times[2]).Gaps)
		require.NoError(t, os.WriteFile(f.getAccessFile(3), []byte("\x00\x00\x00\n"), 0o600))
		f.requireGap(times[2], "is unreadable or damaged")
		require.Empty(t, f.runQuery(times[3]).Gaps)
	})
}

func TestLogsOfEightHoldersMustBeMissingForAGap(t *testing.T) {
	runWithLogs(t, func(t *testing.T, f *fixture) {
		const message = "have no complete log"
		time.Sleep(step)
		f.sendShares("library", testPath)
		time.Sleep(2 * step)
		since := time.Now()
		for index, node := range listHolders() {
			segments, err := msglog.ListSegments(f.getNodeDirectory(node))
			require.NoError(t, err)
			if index == placement.ShareThreshold-1 {
				report := f.runQuery(f.startedAt)
				require.Empty(t, report.Gaps)
				require.Equal(t, []string{"library 1"}, listReaders(report))
			}
			// The second segment has the read.
			require.NoError(t, []func(string) error{os.Remove, func(file string) error {
				info, _ := os.Stat(file)
				return os.Truncate(file, info.Size()/2)
			}}[index%2](segments[1].File))
		}
		f.requireGap(f.startedAt, message)
		require.Empty(t, f.runQuery(since).Gaps)
		f.stopNodes()
		time.Sleep(step)
		f.requireGap(since, message)
	})
}

func TestLostDamagedOrForeignReadLogIsAGap(t *testing.T) {
	runWithLogs(t, func(t *testing.T, f *fixture) {
		time.Sleep(step)
		f.pruneSegments()
		require.Empty(t, f.runQuery(f.startedAt).Gaps)
		authorities := f.authorities
		f.authorities = x509.NewCertPool()
		f.requireGap(f.startedAt, "not that of a node of this cluster")
		f.authorities = authorities

		files, err := filepath.Glob(filepath.Join(f.directory, readlog.DirectoryName, "*"))
		require.NoError(t, err)
		content, err := os.ReadFile(files[0])
		require.NoError(t, err)
		content[100] ^= 1
		require.NoError(t, os.WriteFile(files[0], content, 0o600))
		f.requireGap(f.startedAt, "is damaged")
		require.NoError(t, os.Remove(files[0]))
		f.requireGap(f.startedAt, "have no complete log")
	})
}

func TestOnlyAClosedAndLinkedLifeCoversTheTimeUntilTheNext(t *testing.T) {
	first := span{incarnation: 1, Span: readlog.Span{
		End: msglog.Position{Chain: msglog.ChainID{1}, BlockCount: 5}, Seal: msglog.SealClosed,
		StartUnixMicroseconds: 10, EndUnixMicroseconds: 20,
	}}
	second := span{incarnation: 1, Span: readlog.Span{
		End: msglog.Position{Chain: msglog.ChainID{2}}, Predecessor: new(first.End),
		StartUnixMicroseconds: 30, EndUnixMicroseconds: 40,
	}}
	for name, testCase := range map[string]struct {
		changeSpans func(first, second *span)
		expected    []interval
	}{
		"restart":                  {func(_, _ *span) {}, nil},
		"crash":                    {func(first, _ *span) { first.Seal = msglog.SealNone }, []interval{{20, 30}}},
		"wipe":                     {func(_, second *span) { second.Predecessor = nil }, []interval{{20, 30}}},
		"lost life":                {func(_, second *span) { second.Predecessor = new(msglog.Position) }, []interval{{20, 30}}},
		"omission":                 {func(_, second *span) { second.HasOmission = true }, []interval{{20, 40}}},
		"omission before the stop": {func(first, _ *span) { first.HasOmission = true }, []interval{{0, 30}}},
		"replacement":              {func(first, _ *span) { first.incarnation = 2 }, []interval{{0, 10}}},
	} {
		spans := []span{second, first}
		testCase.changeSpans(&spans[1], &spans[0])
		require.Equal(t, testCase.expected, listUncovered(spans, nil, interval{0, 40}), name)
	}
}

func TestOneSiteAndThreeRacksHideNoRead(t *testing.T) {
	require.False(t, canHideRead([]int{1, 10, 1, 1, 1, 1, 1}))
	require.True(t, canHideRead([]int{1, 10, 1, 2, 1}))
	require.True(t, canHideRead([]int{2, 2, 0, 2, 2}))
}

func TestRequestAtOneGatewayExplainsNoShareOfAnother(t *testing.T) {
	runWithLogs(t, func(_ *testing.T, f *fixture) {
		f.readThroughGateway("billing")
		f.sendShares("gateway-1", testPath)
		f.requireGap(f.startedAt, "gateway-1 has received shares without a record")
	})
}

func TestCopyOfAnAccessLogThatPrecedesAReadIsAGap(t *testing.T) {
	runWithLogs(t, func(_ *testing.T, f *fixture) {
		f.readThroughGateway("billing")
		time.Sleep(10 * time.Second)
		f.sendShares("gateway-0", testPath)
		f.requireGap(f.startedAt, "gateway-0 has received shares without a record")
	})
}

func TestDeclaredLossRevokesTheLinkOfARestart(t *testing.T) {
	runWithLogs(t, func(t *testing.T, f *fixture) {
		restartNodes := func() (stoppedAt time.Time) {
			time.Sleep(step)
			f.stopNodes()
			stoppedAt = time.Now()
			time.Sleep(step)
			for node := range f.clusterMap.AllNodes() {
				f.startNode(node)
			}
			time.Sleep(step)
			return stoppedAt
		}
		restartNodes()
		copiedAt := restartNodes()
		require.Empty(t, f.runQuery(f.startedAt).Gaps)
		f.declareLosses(time.Time{})
		require.Len(t, f.runQuery(f.startedAt).Gaps, 2, "without a time, each restart may be a restore")
		f.declareLosses(copiedAt)
		gaps := f.runQuery(f.startedAt).Gaps
		require.Len(t, gaps, 1)
		require.Contains(t, gaps[0], "from "+formatTime(copiedAt)+" to "+formatTime(copiedAt.Add(step)))
		require.Empty(t, f.runQuery(copiedAt.Add(step)).Gaps)
	})
}

func TestRemovedGroupsNeedLogsUntilTheirRemoval(t *testing.T) {
	runWithLogs(t, func(t *testing.T, f *fixture) {
		time.Sleep(step)
		f.stopNodes()
		stoppedAt := time.Now()
		time.Sleep(step)
		for group := range f.clusterMap.Groups {
			f.clusterMap.Groups[group].State = placement.GroupRemoved
		}
		f.requireGap(stoppedAt, "no collector's audit state dates the removal of group 1")
		f.runAuditRound()
		removedAt := time.Now()
		time.Sleep(step)
		f.requireGap(stoppedAt, "to "+formatTime(removedAt)+", nodes that can hold 8 shares have no complete log")
		require.Empty(t, f.runQuery(removedAt).Gaps)
	})
}

func TestOutdatedMapIsAGap(t *testing.T) {
	runWithLogs(t, func(_ *testing.T, f *fixture) {
		time.Sleep(step)
		f.clusterMap.Groups = f.clusterMap.Groups[:1]
		f.requireGap(f.startedAt, "pass the latest map")
	})
}

func TestReadBehindAStalledDiskIsAGapInItsPeriod(t *testing.T) {
	runWithLogs(t, func(t *testing.T, f *fixture) {
		time.Sleep(step)
		f.flushDelay.Store(int64(step))
		time.Sleep(2 * time.Second)
		f.flushDelay.Store(0)
		stalledAt := time.Now()
		f.sendShares("library", testPath)
		time.Sleep(3 * step)
		options := f.getOptions(stalledAt)
		options.Until = stalledAt.Add(time.Second)
		report, err := RunQuery(t.Context(), options)
		require.NoError(t, err)
		require.Contains(t, fmt.Sprint(report.Gaps), "have no complete log")
		require.Equal(t, []string{"library 8"}, listReaders(f.runQuery(stalledAt)))
		require.Empty(t, f.runQuery(stalledAt.Add(2*step)).Gaps)
	})
}

func TestCompressedAccessLogOutranksAnEarlierCopy(t *testing.T) {
	runWithLogs(t, func(t *testing.T, f *fixture) {
		f.logRequest("billing", "success")
		content, err := os.ReadFile(f.getAccessFile(1))
		require.NoError(t, err)
		var compressed bytes.Buffer
		compressor := gzip.NewWriter(&compressed)
		_, err = compressor.Write(content)
		require.NoError(t, errors.Join(err, compressor.Close(),
			os.WriteFile(f.getAccessFile(1)+".gz", compressed.Bytes(), 0o600), os.Truncate(f.getAccessFile(1), 0)))
		require.Equal(t, []string{"billing success 1"}, listReaders(f.runQuery(f.startedAt)))
	})
}
