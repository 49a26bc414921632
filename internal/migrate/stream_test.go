package migrate

import (
	"io"
	"math"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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
