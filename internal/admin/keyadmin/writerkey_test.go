package keyadmin

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
)

// keyedVault has one value under each key of ring. Its path is the ID of the key.
type keyedVault struct {
	ring           *writerkey.Ring
	rewrittenPaths []string
}

func (v *keyedVault) ScanPaths(_ context.Context, options client.ScanOptions) (page client.ScanPage, err error) {
	if options.Prefix == "" {
		for _, id := range v.ring.ListIDs() {
			page.Paths = append(page.Paths, client.ScannedPath{Path: id.String()})
		}
	}
	return page, nil
}

func (v *keyedVault) RewriteValue(
	_ context.Context, path string, _ uint64, shouldRewrite client.RewriteFilter,
) (usage client.KeyUsage, err error) {
	usage.WriterKeyID = path
	if usage.IsRewritten, err = shouldRewrite(usage); usage.IsRewritten {
		v.rewrittenPaths = append(v.rewrittenPaths, path)
	}
	return usage, err
}

// createSavedRing returns a ring of three keys, of which the second is active.
func createSavedRing(t *testing.T) (*writerkey.Ring, []writerkey.KeyID) {
	ring, secondID := writerkey.NewRing().AddKey()
	ring, _ = ring.AddKey()
	ring, err := ring.ActivateKey(secondID)
	require.NoError(t, err)
	return ring, ring.ListIDs()
}

func TestRewriteMovesNoValueToAnOlderKey(t *testing.T) {
	ring, ids := createSavedRing(t)
	vault := &keyedVault{ring: ring}
	_, err := ScanValues(t.Context(), vault, ScanOptions{RewriteRing: ring})
	require.Equal(t, []string{ids[0].String()}, vault.rewrittenPaths)
	require.ErrorContains(t, err, ids[2].String()+" is newer than the active key")
}

func TestSavedRingWithARemovedActiveKeyOnlySuppliesKeys(t *testing.T) {
	saved, ids := createSavedRing(t)
	file := filepath.Join(t.TempDir(), "writer.keys")
	current, err := saved.ActivateKey(ids[2])
	require.NoError(t, err)
	removeKey := func(id writerkey.KeyID) {
		current, err = current.RemoveKey(id)
		require.NoError(t, err)
		require.NoError(t, current.SaveCopy(file))
	}
	removeKey(ids[0])
	require.NoError(t, CheckRewriteRing(GetSavedRingFile(file, ids[0]), saved))
	removeKey(ids[1])
	require.ErrorContains(t, CheckRewriteRing(GetSavedRingFile(file, ids[0]), saved), "add --from")
	require.NoError(t, CheckRewriteRing(file, current))

	current, restoredIDs := current.RestoreKeys(saved)
	require.Equal(t, ids[:2], restoredIDs)
	require.Equal(t, ids, current.ListIDs())
	require.Equal(t, ids[2], current.GetActiveID())
}
