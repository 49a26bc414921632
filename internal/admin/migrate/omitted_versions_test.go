package migrate

import (
	"bytes"
	"errors"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

func TestBackupOmitsRetainedAndSoftDeletedVersions(t *testing.T) {
	store, restored := new(clienttest.MemoryStore), new(clienttest.MemoryStore)
	for _, target := range []*clienttest.MemoryStore{store, restored} {
		require.NoError(t, target.UpdatePolicy(t.Context(), client.PolicyChange{MaxVersions: new(3)}))
	}
	for index, path := range []string{"replaced", "replaced", "deleted"} {
		_, err := store.Put(t.Context(), path, []byte{byte(index)})
		require.NoError(t, err)
	}
	require.NoError(t, store.Delete(t.Context(), "deleted"))
	_, err := store.GetVersion(t.Context(), "replaced", 1)
	require.NoError(t, err)

	key, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	exporter := Exporter{Limits: testLimits, Store: store, Recipients: []age.Recipient{key.Recipient()}, OnProgress: func(int) {}}
	var backup bytes.Buffer
	_, err = exporter.WriteBackup(t.Context(), &backup)
	require.NoError(t, err)
	source := newTextSource(backup.String(), FileOptions{Identities: []age.Identity{key}})
	_, _, _, err = runImport(t, Importer{Store: restored, KeepsVersions: true}, source, Position{})
	require.NoError(t, err)

	latest, err := restored.Get(t.Context(), "replaced")
	require.NoError(t, err)
	require.Equal(t, []byte{1}, latest.Value)
	earlier, _ := restored.GetVersion(t.Context(), "replaced", 1) // An error leaves no value.
	_, err = restored.GetHistory(t.Context(), "deleted")
	knownbugtest.ExpectSymptom(t, "backups-omit-versions-and-tokens", !bytes.Equal(earlier.Value, []byte{0}) && errors.Is(err, client.ErrNotFound),
		"version 1 is %v, and the history of the deleted secret has the error %v", earlier.Value, err)
}
