package integration

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
)

// storedHistory is the expected state of the settings and replaced versions of a path in a stored cluster.
type storedHistory struct {
	MaxVersions    int               `json:"max_versions"`
	RequiresCAS    bool              `json:"cas_required"`
	CustomMetadata map[string]string `json:"custom_metadata"`
	Versions       []storedVersion   `json:"replaced_versions"`
}

// storedVersion is a replaced version. Value is nil if the version is destroyed.
type storedVersion struct {
	Version   uint64 `json:"version"`
	Value     []byte `json:"value_base64"`
	IsDeleted bool   `json:"is_deleted,omitempty"`
}

// putStoredHistory writes a path with settings, and with a readable, a deleted and a destroyed replaced version.
func putStoredHistory(b *binary) storedSecret {
	const path = "changed/versions"
	t, vault := b.t, b.openClientWithLongestRetention()
	history := storedHistory{MaxVersions: 5, RequiresCAS: true, CustomMetadata: map[string]string{"owner": "payments"}}
	metadata, err := client.NewCustomMetadata(history.CustomMetadata)
	require.NoError(t, err)
	require.NoError(t, vault.UpdateSettings(t.Context(), path, client.SettingsChange{MaxVersions: &history.MaxVersions, CustomMetadata: &metadata}))
	for index := range 3 {
		replaced := putStoredSecret(t, vault, path, 256+index)
		history.Versions = append(history.Versions, storedVersion{Version: replaced.Version, Value: replaced.Value})
	}
	secret := putStoredSecret(t, vault, path, 300)
	secret.History = &history
	_, err = vault.ApplyToVersions(t.Context(), path, client.ActionDestroy, []uint64{history.Versions[0].Version})
	require.NoError(t, err)
	history.Versions[0].Value = nil
	_, err = vault.ApplyToVersions(t.Context(), path, client.ActionDelete, []uint64{history.Versions[1].Version})
	require.NoError(t, err)
	history.Versions[1].IsDeleted = true
	require.NoError(t, vault.UpdateSettings(t.Context(), path, client.SettingsChange{RequiresCAS: &history.RequiresCAS}))
	require.NoError(t, vault.Close())
	return secret
}

// verifyStoredHistory leaves each version of path as deleted or as readable as it was.
func verifyStoredHistory(ctx context.Context, t *testing.T, vault *client.Client, path string, expected storedHistory) {
	history, err := vault.GetHistory(ctx, path)
	require.NoError(t, err)
	require.Equal(t, expected.MaxVersions, history.Settings.MaxVersions)
	require.Equal(t, expected.RequiresCAS, history.Settings.RequiresCAS)
	require.Equal(t, expected.CustomMetadata, history.Settings.CustomMetadata.GetEntries())
	for _, version := range expected.Versions {
		actual, err := vault.GetVersion(ctx, path, version.Version)
		if version.Value == nil || version.IsDeleted {
			require.ErrorIs(t, err, client.ErrNotFound, "version %d", version.Version)
		}
		if version.IsDeleted {
			_, err = vault.ApplyToVersions(ctx, path, client.ActionUndelete, []uint64{version.Version})
			require.NoError(t, err)
			actual, err = vault.GetVersion(ctx, path, version.Version)
			_, deleteErr := vault.ApplyToVersions(ctx, path, client.ActionDelete, []uint64{version.Version})
			require.NoError(t, deleteErr)
		}
		if version.Value != nil {
			require.NoError(t, err, "version %d", version.Version)
			require.Equal(t, version.Value, actual.Value, "version %d", version.Version)
		}
	}
}
