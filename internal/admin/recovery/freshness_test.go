package recovery

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/admin/recovery/recoverytest"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// One accept is no quorum, so the second put was never acknowledged.
func TestRecoveryPrefersAnUnacknowledgedVersion(t *testing.T) {
	cluster := recoverytest.NewCluster(t)
	first, holders := cluster.Put(testPath, register.State{}, oldSecret), cluster.ListShareHolders(testPath)
	cluster.Accept(testPath, first, cluster.StoreShares(testPath, newSecret, len(holders)), holders[:1])
	cluster.Stop()
	result := openNodes(t, cluster, holders, cluster.Map).RecoverSecret(t.Context(), testPath, sharing.WriteID{})
	require.NoError(t, result.Err)
	knownbugtest.ExpectSymptom(t, "recover-cannot-verify-freshness", bytes.Equal(result.Secret, newSecret), "the result is %q", result.Secret)
}
