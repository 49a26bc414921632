package token

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset/signedsettest"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// The horizon was written while the clocks of the operator and the nodes were a day fast.
func TestFutureHorizonDropsNoNewTokenAndRestoresNoRevokedOne(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		revokedText, revoked := f.createToken(time.Hour)
		time.Sleep(5 * RefreshInterval)
		disks := f.CopyDisks(signedsettest.ListNodes(0)...)
		f.revokeToken(revoked)
		horizon := signedset.CreateHorizon(0, uint64(time.Now().Add(24*time.Hour).UnixMilli()))
		require.NoError(t, writeContents(t.Context(), f.operator.Store.OpenSignedSet(), horizon))
		text, record := f.createToken(time.Hour)
		shortText, _ := f.createToken(time.Minute)
		f.RestartNodes(disks)
		verifier := f.startVerifier(testGateway, 0)
		f.requireVerdict(verifier, text, nil)
		f.requireVerdict(verifier, shortText, nil)
		f.requireVerdict(verifier, revokedText, ErrUnknown)

		f.revokeToken(record)
		time.Sleep(time.Minute)
		require.NoError(t, f.operator.SignTable(t.Context()))
		time.Sleep(2 * RefreshInterval)
		f.requireVerdict(verifier, text, ErrUnknown)
		require.Len(t, verifier.replica.ListEntries(signedset.KindToken), 1, "only the revocation has not expired")
	})
}

func TestCreationFailsIfTheNodesRegardTheTokenAsExpired(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		f.SetInterceptor(func(_ placement.NodeID, callServer signedsettest.ServerCall) (*signedset.Reply, error) {
			reply, err := callServer()
			if err == nil {
				reply.UnixMilliseconds += uint64((24 * time.Hour).Milliseconds())
			}
			return reply, err
		})
		_, _, err := f.operator.CreateToken(t.Context(), "expired", access.GetFullRights(), time.Hour)
		require.ErrorContains(t, err, "longer lifetime")
		text, _ := f.createToken(25 * time.Hour)
		f.requireVerdict(f.startVerifier(testGateway, 0), text, nil)
	})
}
