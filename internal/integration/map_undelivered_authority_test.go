package integration

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/config"
	"sharevault/internal/devcluster"
	"sharevault/internal/mapservice"
	"sharevault/internal/mapsync"
)

func TestAuthorityRetirementAwaitsAnUndeliveredMap(t *testing.T) {
	f := &keyFixture{binary: buildBinary(t)}
	f.runDevUp("--sites", "4")
	settings, err := config.LoadClient(f.getFile("operator.toml"))
	require.NoError(t, err)
	credentials, err := settings.TLS.LoadCredentials()
	require.NoError(t, err)
	initial, err := config.LoadMap(settings.MapFile)
	require.NoError(t, err)
	undelivered := initial.CreateSuccessor()
	mapsync.SignMap(credentials, undelivered)
	service := mapservice.NewClient(credentials, settings.MapServiceAddresses)
	require.NoError(t, service.CompareAndSet(t.Context(), 0, mapsync.EncodeMap(undelivered)))

	keyFile := devcluster.GetAuthorityKeyFile(f.directory)
	require.NoError(t, os.Rename(keyFile, f.getFile("old-ca.key")))
	f.runStep("keys", "authority", "add", keyFile)
	time.Sleep(2 * time.Second) // The runbook's wait for every process to trust the new authority.
	f.runStep(append([]string{"certificate", "renew"}, f.listFiles("keys", "*.pem")...)...)
	f.repeatStep("keys", "sign")
	f.expectFailure("run `rebalance` to deliver", "keys", "authority", "retire")
	f.repeatStep("rebalance", "--json")
	f.repeatStep("keys", "sign")
	f.repeatStep("keys", "authority", "retire")
	f.repeatStep("rebalance", "--json")
}
