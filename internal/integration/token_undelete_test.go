package integration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/access"
	"sharevault/internal/identity"
	"sharevault/internal/token"
)

func TestLibraryUndeleteSignsTheTokenTable(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	settings := c.createClientConfig(identity.RoleOperator, "")
	operator := c.openConfiguredClient(settings)
	credentials, err := settings.TLS.LoadCredentials()
	require.NoError(t, err)
	registry := token.Registry{Store: operator, Credentials: credentials}
	rights, err := access.ParseRights("read:app")
	require.NoError(t, err)
	_, record, err := registry.CreateToken(t.Context(), "reader", rights, 0)
	require.NoError(t, err)
	deleted, err := operator.Get(t.Context(), token.TablePath)
	require.NoError(t, err)

	// A gateway that saw the deletion accepts only a later version.
	require.NoError(t, operator.Delete(t.Context(), token.TablePath))
	require.NoError(t, operator.Undelete(t.Context(), token.TablePath))
	restored, err := operator.Get(t.Context(), token.TablePath)
	require.NoError(t, err)
	require.Greater(t, restored.Version, deleted.Version)
	records, err := registry.ListTokens(t.Context())
	require.NoError(t, err)
	require.Equal(t, []token.Record{record}, records)

	// The signature of a replayed table names another version, so it must not be renewed.
	replayed, err := operator.Put(t.Context(), token.TablePath, deleted.Value)
	require.NoError(t, err)
	require.NoError(t, operator.Delete(t.Context(), token.TablePath))
	require.ErrorContains(t, operator.Undelete(t.Context(), token.TablePath), "not a token table that an operator signed")
	restored, err = operator.Get(t.Context(), token.TablePath)
	require.NoError(t, err)
	require.Equal(t, replayed.Version, restored.Version)
}
