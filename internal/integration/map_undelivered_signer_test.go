package integration

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/identity"
	"sharevault/internal/keyadmin"
	"sharevault/internal/knownbugtest"
	"sharevault/internal/mapsync"
	"sharevault/internal/rebalance"
	"sharevault/internal/revocation"
)

func TestUndeliveredMapOfARevokedOperatorBlocksRebalance(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	signer, err := c.createPeerConfig(identity.Peer{Role: identity.RoleOperator, Name: "former"}).TLS.LoadCredentials()
	require.NoError(t, err)
	operator, undelivered := c.newMapOperator(), c.clusterMap.CreateSuccessor()
	mapsync.SignMap(signer, undelivered)
	require.NoError(t, operator.service.CompareAndSet(t.Context(), 0, mapsync.EncodeMap(undelivered)))
	revoker, err := keyadmin.OpenOperator(operator.settings)
	require.NoError(t, err)
	registerCleanup(t, revoker.Close)
	_, err = revoker.RevokeKeys(t.Context(), revocation.GetPublicKey(signer.GetSnapshot().Certificate))
	require.NoError(t, err)

	err = operator.runSession(func(session *rebalance.Session) error {
		_, err := session.Run(t.Context(), rebalance.Options{
			BytesPerSecond: rebalance.DefaultBytesPerSecond, BatchRangeCount: rebalance.DefaultBatchRangeCount, StallTimeout: waitTimeout,
		})
		return err
	})
	knownbugtest.ExpectSymptom(t, "revoked-signer-blocks-rebalance", errors.Is(err, mapsync.ErrNoQuorum), "the run returned %v", err)
}
