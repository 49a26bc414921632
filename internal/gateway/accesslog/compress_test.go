package accesslog

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
)

// listVersions returns the versions in the records of the path "a".
func listVersions(t *testing.T, directory string) (versions []uint64) {
	files, err := ListFiles(directory)
	require.NoError(t, err)
	for _, file := range files {
		records, err := file.FindRecords("a")
		require.NoError(t, err)
		for _, record := range records {
			versions = append(versions, record.Version)
		}
	}
	return versions
}

func listNames(t *testing.T, directory string) (names []string) {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		info, err := entry.Info()
		require.NoError(t, err)
		require.EqualValues(t, 0o600, info.Mode())
		names = append(names, entry.Name()[len("access-v1-000000000"):])
	}
	return names
}

func TestCompressionReplacesOnlyClosedFilesAndKeepsEachRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		crashed := openLog(t, directory, 0)
		require.NoError(t, crashed.Append(&Record{Path: "a", Version: 1}))
		require.NoError(t, crashed.Close())
		// A crash has interrupted a record and two compressions.
		for suffix, content := range map[string]string{"": `{"time":"20`, partialSuffix: "x", compressedSuffix: "x"} {
			file, err := os.OpenFile(getFilePath(directory, 1)+suffix, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
			require.NoError(t, err)
			_, err = file.WriteString(content)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
		other, log := openLog(t, directory, 0), openLog(t, directory, 0)
		log.maxFileSize = 1
		log.StartCompression()
		for _, version := range []uint64{3, 4} {
			require.NoError(t, log.Append(&Record{Path: "a", Version: version}))
		}
		synctest.Wait()
		require.NoError(t, other.Append(&Record{Path: "a", Version: 2}))
		require.NoError(t, other.Append(&Record{Path: "a/b", Version: 9}))
		require.Equal(t, []string{"1.jsonl.gz", "2.jsonl", "3.jsonl.gz", "4.jsonl"}, listNames(t, directory))
		require.Equal(t, []uint64{1, 2, 3, 4}, listVersions(t, directory))
		require.NoError(t, other.Close())
		require.NoError(t, log.Close())
	})
}

func TestFailedCompressionKeepsTheOriginal(t *testing.T) {
	directory := t.TempDir()
	log := openLog(t, directory, 0)
	require.NoError(t, log.Append(&Record{Path: "a", Version: 1, Subject: string(make([]byte, chunkSize/4))}))
	require.NoError(t, log.Close())
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, log.compressFile(ctx, getFilePath(directory, 1)), context.Canceled)
	require.Equal(t, []string{"1.jsonl"}, listNames(t, directory))
	log.syncFile = func(*os.File) error { return os.ErrInvalid }
	require.ErrorIs(t, log.compressFile(t.Context(), getFilePath(directory, 1)), os.ErrInvalid)
	require.FileExists(t, getFilePath(directory, 1))
	require.Equal(t, []uint64{1}, listVersions(t, directory))
}

func TestClosedFileIsCompressedDespiteAnotherReference(t *testing.T) {
	directory := t.TempDir()
	log := openLog(t, directory, 0)
	log.maxFileSize = 1
	for _, version := range []uint64{1, 2} {
		require.NoError(t, log.Append(&Record{Path: "a", Version: version}))
		duplicate, err := unix.Dup(int(log.file.Fd()))
		require.NoError(t, err)
		defer unix.Close(duplicate)
	}
	require.NoError(t, log.compressFile(t.Context(), getFilePath(directory, 1)))
	require.ErrorIs(t, log.compressFile(t.Context(), getFilePath(directory, 2)), unix.EWOULDBLOCK)
	require.NoError(t, log.Close())
	require.NoError(t, log.compressFile(t.Context(), getFilePath(directory, 2)))
	require.Equal(t, []uint64{1, 2}, listVersions(t, directory))
}

func TestSizeLimitCountsCompressedFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxSize, recordCount = 16 << 10, 400
		directory := t.TempDir()
		log := openLog(t, directory, maxSize)
		log.StartCompression()
		for version := range uint64(recordCount) {
			require.NoError(t, log.Append(&Record{Path: "a", Version: version + 1}))
			synctest.Wait()
		}
		require.NoError(t, log.Close())
		paths, err := filepath.Glob(filepath.Join(directory, "*"))
		require.NoError(t, err)
		var totalSize int64
		for _, path := range paths {
			info, err := os.Stat(path)
			require.NoError(t, err)
			totalSize += info.Size()
		}
		require.InDelta(t, maxSize*95/100, totalSize, maxSize*5/100)
		versions := listVersions(t, directory)
		require.EqualValues(t, recordCount-len(versions)+1, versions[0])
		require.EqualValues(t, recordCount, versions[len(versions)-1])
	})
}

// BenchmarkCompression includes the pauses. Its records name 40 million paths, 200 connections and 200 tokens.
func BenchmarkCompression(b *testing.B) {
	random, now, directory := seedtest.GetRandom(b), time.Now().UTC(), b.TempDir()
	var content []byte
	for len(content) < 16<<20 {
		client := random.IntN(200)
		now = now.Add(time.Duration(random.IntN(1e6)))
		content = (&Record{
			Time: now, Request: fmt.Sprintf("%08x-%04x-%04x-%04x-%012x",
				random.Uint32(), random.IntN(1<<16), random.IntN(1<<16), random.IntN(1<<16), random.Uint64()>>16),
			RemoteAddress: fmt.Sprintf("192.0.2.%d:%d", client, 40000+97*client), TokenName: "billing",
			Accessor: fmt.Sprintf("%016x", uint64(client)*0x9e3779b97f4a7c15), Operation: "read",
			Path: fmt.Sprint("accounts/", random.IntN(40e6)), Outcome: "success", Status: 200, Version: 3,
		}).appendLine(content)
	}
	log, path := openLog(b, directory, 0), getFilePath(directory, 0)
	defer log.Close()
	b.SetBytes(int64(len(content)))
	for b.Loop() {
		require.NoError(b, os.WriteFile(path, content, 0o600))
		require.NoError(b, log.compressFile(b.Context(), path))
	}
	info, err := os.Stat(path + compressedSuffix)
	require.NoError(b, err)
	b.ReportMetric(float64(len(content))/float64(info.Size()), "ratio")
}
