package migrate

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
)

func TestDryRunPredictsTheImportAndWritesNothing(t *testing.T) {
	source := newTextSource("path,value\nnew,1\nequal,1\nother,1\ndeleted,1\n", FileOptions{})
	for _, testCase := range []struct {
		importer Importer
		expected string
	}{
		{Importer{}, "keep-different other|keep-deleted deleted"},
		{Importer{ShouldOverwrite: true}, "overwrite other|keep-deleted deleted"},
		{Importer{ShouldRestore: true}, "keep-different other|restore deleted"},
	} {
		store, importer := new(clienttest.MemoryStore), testCase.importer
		importer.Store = store
		listResults(t, importer, newTextSource("path,value\nequal,1\nother,2\ndeleted,1\n", FileOptions{}))
		require.NoError(t, store.Delete(t.Context(), "deleted"))
		dryRun := importer
		dryRun.CheckDryRunWrite = func(string, access.Permission) error { return nil }
		predicted := listResults(t, dryRun, source)
		require.Equal(t, "create new|unchanged equal|"+testCase.expected, strings.Join(predicted[:4], "|"))
		require.Equal(t, predicted, listResults(t, importer, source))
		_, err := store.Get(t.Context(), "deleted")
		require.Equal(t, importer.ShouldRestore, err == nil)
	}
}

// deletingStore deletes each secret just after it is read.
type deletingStore struct{ *clienttest.MemoryStore }

func (s deletingStore) GetWithHistory(ctx context.Context, path string) (client.Secret, client.History, error) {
	secret, history, err := s.MemoryStore.GetWithHistory(ctx, path)
	if err == nil {
		err = s.Delete(ctx, path)
	}
	return secret, history, err
}

func TestOverwriteKeepsAConcurrentDelete(t *testing.T) {
	store := deletingStore{newFilledStore(t, 1)}
	lines := listResults(t, Importer{Store: store, ShouldOverwrite: true},
		newTextSource("path,value\na/00000,2\n", FileOptions{}))
	require.Equal(t, "keep-deleted a/00000", lines[0])
}

func TestFileSelectionMatchesWholeSegmentsAndResumes(t *testing.T) {
	const text = "path,value\nab,1\na,2\nb/a,3\na/b,4\n"
	options := FileOptions{Selection: Selection{"a"}}
	require.Equal(t, "a=2|a/b=4|", describeFile(text, options))
	require.Contains(t, describeFile(text, FileOptions{Selection: Selection{"a", "c"}}), `--select "c" matches no path`)
	require.Contains(t, describeFile(text+"/a/c,5\n", options), "line 6: invalid path")
	store := new(clienttest.MemoryStore)
	_, err := store.Put(t.Context(), "a", []byte("2"))
	require.NoError(t, err)
	counts, _, _, err := runImport(t, Importer{Store: store}, newTextSource(text, options), Position{RecordCount: 1})
	require.NoError(t, err)
	require.Equal(t, ImportCounts{Resumed: 1, Created: 1}, counts)
	_, err = store.Get(t.Context(), "a/b")
	require.NoError(t, err)
}

func TestPrefixThatCouldSelectIsRefused(t *testing.T) {
	for text, expected := range map[string]error{
		`{"path":"b","version":1,"created_time":"2027-01-01T00:00:00Z","value_base64":"MQ=="}`: ErrAmbiguousPrefix,
		"path,value\nb,1\na/b,2\n": ErrAmbiguousPrefix,
		"path,value\nb,1\nab,2\n":  nil,
	} {
		importer := Importer{Limits: testLimits, Prefix: "a/", MayPrefixSelect: true}
		_, _, err := importer.ValidateSource(t.Context(), newTextSource(text, FileOptions{}))
		require.Equal(t, expected, err, text)
		importer.MayPrefixSelect = false
		_, _, err = importer.ValidateSource(t.Context(), newTextSource(text, FileOptions{}))
		require.NoError(t, err)
	}
}
