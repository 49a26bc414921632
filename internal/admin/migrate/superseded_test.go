package migrate

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
)

// observedStore calls onPut after each imported put.
type observedStore struct {
	Store
	onPut func()
}

func (s *observedStore) PutImported(
	ctx context.Context, path string, value []byte, original client.Metadata, condition client.Condition,
) (client.Metadata, error) {
	defer s.onPut()
	return s.Store.PutImported(ctx, path, value, original, condition)
}

func TestNoReadOrExportReturnsAnEarlierVersionDuringItsImport(t *testing.T) {
	vault, importer := historyVault{versions: map[string]string{"a": "rrr"}}, newVersionImporter(t, 3)
	store := importer.Store
	var readVersions, exportedVersions []uint64
	importer.Store = &observedStore{Store: store, onPut: func() {
		if secret, err := store.Get(t.Context(), "a"); err == nil {
			readVersions = append(readVersions, secret.Version)
		}
		if record, err := readBackupRecord(t.Context(), store, "a"); err == nil {
			exportedVersions = append(exportedVersions, record.Version)
		}
	}}
	require.Equal(t, "create a", vault.importSecrets(t, importer))
	require.Equal(t, []uint64{3}, readVersions)
	require.Equal(t, []uint64{3}, exportedVersions)
}
