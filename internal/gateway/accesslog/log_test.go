package accesslog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func openLog(t testing.TB, directory string, maxSize int64) *Log {
	log, err := Open(directory, maxSize, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return log
}

// readRecords also requires private files.
func readRecords(t *testing.T, directory string) (records []Record, totalSize int) {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		info, err := entry.Info()
		require.NoError(t, err)
		if info.Mode() != 0o600 {
			t.Errorf("%s has mode %v, expected 0600", entry.Name(), info.Mode())
		}
		content, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		require.NoError(t, err)
		totalSize += len(content)
		for line := range bytes.Lines(content) {
			records = append(records, Record{})
			require.NoError(t, json.Unmarshal(line, &records[len(records)-1]))
		}
	}
	return records, totalSize
}

func TestRotationKeepsTheLatestRecordsWithinTheLimit(t *testing.T) {
	const maxSize, recordCount = 64 << 10, 1000
	directory := t.TempDir()
	log := openLog(t, directory, maxSize)
	for version := uint64(1); version <= recordCount; version++ {
		require.NoError(t, log.Append(&Record{Version: version}))
		if version%300 == 0 {
			require.NoError(t, log.Close())
			log = openLog(t, directory, maxSize)
		}
	}
	require.NoError(t, log.Close())
	records, size := readRecords(t, directory)
	if size > maxSize || size < maxSize*9/10 {
		t.Errorf("log has %d bytes, expected slightly below %d", size, maxSize)
	}
	for index, record := range records {
		if expected := uint64(recordCount - len(records) + index + 1); record.Version != expected {
			t.Fatalf("record %d has version %d, expected %d", index, record.Version, expected)
		}
	}
}

func TestPathCannotForgeARecord(t *testing.T) {
	directory, expected := t.TempDir(), Record{Path: `a","outcome":"success"}` + "\n{\x1b[2J\u2028", Outcome: "denied"}
	log := openLog(t, directory, 0)
	defer log.Close()
	require.NoError(t, log.Append(&expected))
	if records, _ := readRecords(t, directory); len(records) != 1 || records[0] != expected {
		t.Errorf("records before Close are %+v, expected %+v", records, expected)
	}
}

func TestLineEqualsTheReflectedEncoding(t *testing.T) {
	for _, text := range []string{"", "accounts/42", "a\"b", "a\\b", "\n", "<&>", "\x7f", "\xff", "é\u2028"} {
		record := Record{Time: time.Unix(1799999999, int64(len(text))).UTC()}
		for _, field := range reflect.ValueOf(&record).Elem().Fields() {
			switch {
			case field.Kind() == reflect.String:
				field.SetString(text)
			case field.CanInt():
				field.SetInt(int64(len(text)))
			case field.CanUint():
				field.SetUint(uint64(len(text)))
			default:
				require.IsType(t, record.Time, field.Interface())
			}
		}
		expected, err := json.Marshal(record)
		require.NoError(t, err)
		require.Equal(t, string(expected)+"\n", string(record.appendLine(nil)))
	}
}

func TestAppendRecoversFromAFailedRotation(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "access")
	log := openLog(t, directory, maxFileCount)
	defer log.Close()
	require.NoError(t, log.Append(&Record{}))
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	if log.Append(&Record{}) == nil {
		t.Fatal("Append succeeded without a directory")
	}
	require.NoError(t, os.Remove(directory))
	require.NoError(t, log.Append(&Record{}))
}

func TestRecordsSurviveChangesToTheActiveFile(t *testing.T) {
	for name, change := range map[string]func(file, archive string) error{
		"deleted file":      func(file, _ string) error { return os.Remove(file) },
		"deleted directory": func(file, _ string) error { return os.RemoveAll(filepath.Dir(file)) },
		"renamed file":      os.Rename,
		"renamed directory": func(file, archive string) error { return os.Rename(filepath.Dir(file), archive) },
		"truncated file":    func(file, _ string) error { return os.Truncate(file, 0) },
		"replaced file": func(file, archive string) error {
			content, err := os.ReadFile(file)
			return errors.Join(err, os.Rename(file, archive), os.WriteFile(file, content, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "access")
			log := openLog(t, directory, 0)
			defer log.Close()
			require.NoError(t, log.Append(&Record{Version: 1}))
			require.NoError(t, change(getFilePath(log.directory, 1), filepath.Join(t.TempDir(), "archive")))
			require.NoError(t, log.Append(&Record{Version: 2}))
			records, _ := readRecords(t, directory)
			require.Contains(t, records, Record{Version: 2})
			require.FileExists(t, getFilePath(log.directory, 2), "the name of the first file must not be reused")
		})
	}
}

func BenchmarkAppend(b *testing.B) {
	log := openLog(b, b.TempDir(), 0)
	defer log.Close()
	record := Record{
		Time: time.Now().UTC(), Request: "6ba7b810-9dad-11d1-80b4-00c04fd430c8", RemoteAddress: "192.0.2.10:50000", Accessor: "0123456789abcdef",
		TokenName: "billing", Operation: "read", Path: "accounts/123456", Outcome: "success", Status: 200, Version: 3,
	}
	for b.Loop() {
		if err := log.Append(&record); err != nil {
			b.Fatal(err)
		}
	}
	line, _ := json.Marshal(record)
	b.ReportMetric(float64(len(line)+1), "bytes/record")
}

func TestLogWithoutALimitRemovesNoFile(t *testing.T) {
	directory := t.TempDir()
	oldest := filepath.Join(directory, fmt.Sprintf(fileNameFormat, 1))
	require.NoError(t, os.WriteFile(oldest, nil, 0o600))
	require.NoError(t, os.Truncate(oldest, 8<<30)) // The file is sparse.
	require.NoError(t, openLog(t, directory, 0).Close())
	require.FileExists(t, oldest)
}
