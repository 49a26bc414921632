package readlog

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
)

// writeSegment returns a segment in which a node sends one share of each of keyCount random keys.
func writeSegment(t testing.TB, keyCount int) (segment msglog.Segment, keys []placement.KeyID) {
	authority, err := identity.NewAuthority()
	require.NoError(t, err)
	credentials, err := authority.Issue(identity.Peer{Role: identity.RoleNode, Incarnation: 1})
	require.NoError(t, err)
	options := msglog.Options{Directory: t.TempDir(), Credentials: credentials, Logger: slog.New(slog.DiscardHandler)}
	writer, err := msglog.Open(options)
	require.NoError(t, err)
	keys, stream := make([]placement.KeyID, keyCount), seedtest.GetStream(t)
	for index := range keys {
		_, _ = stream.Read(keys[index][:])
		reader := identity.Peer{Role: identity.RoleClient, Name: []string{"even", "odd"}[index%2]}
		writer.AppendSentShare(reader, keys[index], msglog.KeyClassOther, &register.Share{Digest: new(sharing.Digest)})
	}
	require.NoError(t, writer.Close())
	segments, err := msglog.ListSegments(options.Directory)
	require.NoError(t, err)
	return segments[0], keys
}

func createWriter(t testing.TB, availableBytes *int64) *Writer {
	return &Writer{
		Directory: filepath.Join(t.TempDir(), DirectoryName),
		getSpace:  func(string) (int64, int64, error) { return *availableBytes, 100 << 30, nil },
	}
}

func readExtracts(t *testing.T, writer *Writer) (extracts []*Extract) {
	list, err := writer.listFiles()
	require.NoError(t, err)
	for _, path := range list.paths {
		require.NoError(t, VisitExtracts(path, time.Time{}, func(extract *Extract) error {
			extracts = append(extracts, extract)
			return nil
		}))
	}
	return extracts
}

func TestEachReadSurvivesARestartAfterATornWrite(t *testing.T) {
	segment, keys := writeSegment(t, 500)
	writer := createWriter(t, new(int64(50<<30)))
	require.NoError(t, writer.AddSegments(t.Context(), []string{segment.File, "statement", segment.File}))
	list, err := writer.listFiles()
	require.NoError(t, err)
	require.NoError(t, os.Truncate(list.paths[0], list.totalSize-1))
	writer.activePath = ""
	require.NoError(t, writer.AddSegments(t.Context(), []string{segment.File}))
	extracts := readExtracts(t, writer)
	require.Len(t, extracts, 2)
	for index, key := range keys {
		reads, err := extracts[1].FindReads(key)
		require.NoError(t, err)
		require.Len(t, reads, 1)
		require.Equal(t, []string{"even", "odd"}[index%2], reads[0].Reader.Name)
	}
	reads, err := extracts[1].FindReads(placement.KeyID{})
	require.NoError(t, err)
	require.Empty(t, reads)
}

func TestOldestFilesYieldToTheSizeLimitAndToAFullDisk(t *testing.T) {
	segment, _ := writeSegment(t, 1)
	extract, err := ExtractSegment(segment)
	require.NoError(t, err)
	availableBytes := int64(50 << 30)
	writer := createWriter(t, &availableBytes)
	writer.MaxSize = 3 * int64(len(encodeFrame(extract)))
	for range 5 {
		require.NoError(t, writer.AddSegments(t.Context(), []string{segment.File}))
		require.NoError(t, writer.RemoveOldestFiles())
	}
	list, err := writer.listFiles()
	require.NoError(t, err)
	require.Len(t, list.paths, 3)
	require.EqualValues(t, 5, list.lastNumber)

	availableBytes = 1 << 20
	require.ErrorContains(t, writer.AddSegments(t.Context(), []string{segment.File}), "nearly full")
	require.NoError(t, writer.RemoveOldestFiles())
	require.Empty(t, readExtracts(t, writer))
}

// BenchmarkExtractSegment has the shares that a node sends in 2 minutes at the design load.
func BenchmarkExtractSegment(b *testing.B) {
	const shareCount = 32_000
	segment, _ := writeSegment(b, shareCount)
	var frame []byte
	for b.Loop() {
		extract, err := ExtractSegment(segment)
		require.NoError(b, err)
		frame = encodeFrame(extract)
	}
	b.ReportMetric(float64(len(frame))/shareCount, "bytes/share")
}
