package integration

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster"
)

func TestForcedAuthorityRetirementLetsNoOutdatedRingWrite(t *testing.T) {
	f := &keyFixture{binary: buildBinary(t)}
	f.runDevUp("--sites", "4")
	outdated, err := config.LoadClient(f.getFile("client.toml"))
	require.NoError(t, err)
	firstRing, err := os.ReadFile(outdated.WriterKeyFile)
	require.NoError(t, err)
	outdated.WriterKeyFile = f.getFile("outdated.keys")
	require.NoError(t, os.WriteFile(outdated.WriterKeyFile, firstRing, 0o600))
	require.NoError(t, config.Save(f.getFile("outdated.toml"), outdated))
	currentPut := []string{"put", "app/current", "--file", f.getFile("ca.pem")}
	outdatedPut := []string{"put", "app/outdated", "--file", f.getFile("ca.pem"), "--config", f.getFile("outdated.toml")}
	f.runStep("keys", "writer", "activate", f.runStep("keys", "writer", "add"))
	f.repeatStep("keys", "sign")

	keyFile := devcluster.GetAuthorityKeyFile(f.directory)
	require.NoError(t, os.Rename(keyFile, f.getFile("old-ca.key")))
	f.runStep("keys", "authority", "add", keyFile)
	time.Sleep(2 * time.Second) // The runbook's wait for every process to trust the new authority.
	f.runStep(append([]string{"certificate", "renew"}, f.listFiles("keys", "*.pem")...)...)
	f.repeatStep(currentPut...)
	f.expectFailure("lacks the cluster's key", outdatedPut...)

	f.runStep("keys", "authority", "retire", "--force")
	f.expectFailure("no writer key is declared", outdatedPut...)
	f.repeatStep("keys", "sign")
	f.repeatStep(currentPut...)
	f.expectFailure("lacks the cluster's key", outdatedPut...)
}
