package migrate

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
)

func (v *mockVault) runImport(t *testing.T) (ImportCounts, Position, []string, error) {
	source, err := v.openSource(t, VaultOptions{})
	require.NoError(t, err)
	return runImport(t, Importer{Limits: testLimits, Store: new(clienttest.MemoryStore)}, source.ReadRecords, Position{})
}

func TestVaultImportNamesDamagedPathsAndCopiesTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		vault := &mockVault{
			paths: slices.Concat([]string{"a", "b", "c/1", "d/1", "e"}, generatePaths("f", 1000)), deniedPrefix: "metadata/d/",
			hasInternalError: func(path string) bool { return path == "data/b" || path == "metadata/c/" || path == "metadata/e" },
		}
		counts, finished, failures, err := vault.runImport(t)
		require.NoError(t, err)
		require.Equal(t, ImportCounts{Created: 1001, Damaged: 3, Denied: 1}, counts)
		require.Regexp(t, `^"b": .*status 500.*\|"c/": list .*status 500.*\|"d/": list .*denied.*\|"e": `,
			strings.Join(failures, "|"))
		require.Equal(t, "a", finished.LastPath, "a resumed import must read the damaged secret again")
	})
}

func TestVaultStorageOutageIsNoDamage(t *testing.T) {
	for outageDuration, expected := range map[time.Duration]error{30 * time.Second: nil, time.Hour: client.ErrUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			var requestCount atomic.Int64
			outageEnd := time.Now().Add(outageDuration)
			vault := &mockVault{paths: generatePaths("", 1000), hasInternalError: func(string) bool {
				return requestCount.Add(1) > 500 && time.Now().Before(outageEnd)
			}}
			counts, _, failures, err := vault.runImport(t)
			require.ErrorIs(t, err, expected)
			require.Empty(t, failures)
			require.Equal(t, expected == nil, counts.Created == 1000)
		})
	}
}
