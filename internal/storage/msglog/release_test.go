package msglog

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

func TestReaderContinuesAfterReleasedBlocks(t *testing.T) {
	options := newOptions(t)
	w := openWriter(t, options)
	appendRecords(t, w, listSampleRecords())
	for index := range 4000 {
		w.AppendErasure(sharing.WriteID{byte(index), 1})
	}
	require.NoError(t, w.Sync(t.Context()))
	segment := listSegments(t, options.Directory)[0]
	openReader := func() *Reader {
		reader, err := OpenReader(segment)
		require.NoError(t, err)
		return reader
	}
	reader := openReader()
	releasedCount := len(readRemainingRecords(t, reader))
	cursor := reader.GetCursor()
	// These records refer to the peers that the released blocks define.
	appendRecords(t, w, listSampleRecords())
	require.NoError(t, w.Close())
	expected := readRemainingRecords(t, openReader())[releasedCount:]

	err := ReleaseBlocks(segment.File, cursor)
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	}
	require.NoError(t, err)
	content, err := os.ReadFile(segment.File)
	require.NoError(t, err)
	require.Equal(t, make([]byte, minReleaseSize), content[:cursor.offset-int64(len(Hash{}))][cursor.offset-int64(len(Hash{}))-minReleaseSize:])

	reader = openReader()
	offset, err := reader.SkipReleasedBlocks(cursor.summary.End.BlockCount - 1)
	require.NoError(t, err)
	require.Zero(t, offset, "a reader must not skip a block that its caller has not read")
	offset, err = reader.SkipReleasedBlocks(cursor.summary.End.BlockCount)
	require.NoError(t, err)
	require.Equal(t, cursor.offset, offset)
	require.Equal(t, expected, readRemainingRecords(t, reader))
}
