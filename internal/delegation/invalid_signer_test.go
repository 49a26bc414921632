package delegation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/access"
	"sharevault/internal/identity"
	"sharevault/internal/knownbugtest"
	"sharevault/internal/register"
	"sharevault/internal/signing"
)

// An honest relay refuses the connection of an expired or revoked client. A worker checks neither.
func TestWorkerRunsACommandOfAnExpiredSigner(t *testing.T) {
	w := newTestWorker(t)
	rights, err := access.ParseRights("delete:app")
	require.NoError(t, err)
	credentials, err := w.authority.IssueWithLifetime(identity.Peer{Role: identity.RoleClient, Name: "test", Rights: rights}, time.Hour)
	require.NoError(t, err)
	now := register.Timestamp(credentials.GetSnapshot().Certificate.NotAfter.Add(24 * time.Hour).UnixMicro())
	w.GetWallTime = func() register.Timestamp { return now }
	request := register.SubmitRequest{Path: testPath, Command: register.Command{Kind: register.CommandDelete}}
	request.Nonce.Time = now
	request.Sign(signing.NewAuthenticator(credentials))
	commands := w.runTask(request)
	knownbugtest.ExpectSymptom(t, "k29-invalid-key-through-a-liar", len(commands) == 1, "the worker ran %d commands", len(commands))
}
