package signing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/access"
	"sharevault/internal/knownbugtest"
	"sharevault/internal/register"
)

// A dealer whose deltas are no sharing of zero destroys the value.
func TestClientWithoutWriteAccessMayRefreshAReservedPath(t *testing.T) {
	const path = access.ReservedPrefix + "/tokens"
	rights := Rights{new(newClientPeer(t, "read+write:*"))}
	require.Zero(t, rights.GetPermissions(path)&ChangePermissions)
	mayRefresh := rights.MayRefresh(path) && rights.MaySubmit(path, &register.Command{Kind: register.CommandRefresh})
	knownbugtest.ExpectSymptom(t, "k34-false-refresh-of-the-token-table", mayRefresh, "read+write:* may refresh %s", path)
}
