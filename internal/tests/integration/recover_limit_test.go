package integration

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/admin/recovery/recoverytest"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
)

func TestRecoverFailsAtItsDescriptorLimit(t *testing.T) {
	b := buildBinary(t)
	disks := recoverytest.NewCluster(t)
	disks.Put("live", register.State{}, []byte("secret"))
	disks.Stop()
	ringFile := filepath.Join(t.TempDir(), "ring")
	require.NoError(t, writerkey.CreateRing(ringFile))
	require.NoError(t, disks.WriterKeys.Save(ringFile))
	arguments := append([]string{"recover", "--allow-stale", "--key", disks.KeyDirectory, "--writer-keys", ringFile, "--path", "live"},
		disks.ListDirectories(slices.Collect(disks.Map.AllNodes())...)...)
	require.Equal(t, "secret", string(b.expectExitCode(exitSuccess, arguments...)))

	limited := exec.Command("sh", append([]string{"-c", `ulimit -n 20 && exec "$@"`, "sh", b.executable}, arguments...)...)
	output, _ := limited.CombinedOutput()
	require.Equal(t, exitFailure, limited.ProcessState.ExitCode(), "%s", output)
	require.Contains(t, string(output), "ulimit -n")
}
