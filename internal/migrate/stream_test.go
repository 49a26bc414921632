package migrate

import (
	"io"
	"math"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func TestSpoolIsRepeatableEncryptedAndUnnamed(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	text := backupHeader + "\n" + generateLines(5000)
	stream, err := OpenStream(strings.NewReader(text))
	require.NoError(t, err)
	defer stream.Close()
	for range 2 {
		reader, err := stream.OpenReader()
		require.NoError(t, err)
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, text, string(content))
	}
	stored, err := io.ReadAll(io.NewSectionReader(stream.spool, 0, math.MaxInt64))
	require.NoError(t, err)
	require.NotContains(t, string(stored), "SECRET")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestBackupInUTF16IsSpooled(t *testing.T) {
	encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(backupHeader + "\n" + generateLines(5000))
	require.NoError(t, err)
	stream, err := OpenStream(strings.NewReader(encoded))
	require.NoError(t, err)
	defer stream.Close()
	require.True(t, stream.IsSpooled())
}
