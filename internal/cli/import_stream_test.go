package cli

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
)

// The directory has no cluster, so only an import that checks its whole input first reports the damage.
func TestDamagedBackupOnStandardInputImportsNothing(t *testing.T) {
	key, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	directory := t.TempDir()
	identityFile := filepath.Join(directory, "backup.key")
	require.NoError(t, os.WriteFile(identityFile, []byte(key.String()), 0o600))
	plaintext := []byte(`{"format":"sharevault-backup","format_version":1}` + "\n")
	for index := range 200 {
		plaintext = fmt.Appendf(plaintext, `{"path":"a/%d","value":"%01000d"}`+"\n", index, index)
	}
	encrypted, err := age.EncryptReader(bytes.NewReader(plaintext), key.Recipient())
	require.NoError(t, err)
	backup, err := io.ReadAll(encrypted)
	require.NoError(t, err)
	importInput := func(input []byte, flags ...string) (string, error) {
		var output bytes.Buffer
		root := newRootCommand()
		root.SetArgs(append([]string{"import", "-", "--identity", identityFile, "--dir", directory}, flags...))
		root.SetIn(bytes.NewReader(input))
		root.SetOut(&output)
		root.SetErr(io.Discard)
		err := root.ExecuteContext(t.Context())
		return output.String(), err
	}
	for expected, input := range map[string][]byte{"truncated or damaged": backup, "1 of 200 records": plaintext} {
		_, err := importInput(input[:len(input)-100], "--overwrite")
		require.ErrorContains(t, err, expected)
		require.ErrorContains(t, err, "nothing was imported")
		output, err := importInput(input, "--check")
		require.NoError(t, err)
		require.Equal(t, "200 records are valid\n", output)
	}
}
