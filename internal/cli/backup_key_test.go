package cli

import (
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"
)

func TestOnlyAClassicalRecipientCausesAWarning(t *testing.T) {
	var generatedKey strings.Builder
	command := newBackupKeyCommand()
	command.SetOut(&generatedKey)
	command.SetArgs([]string{filepath.Join(t.TempDir(), "backup.key")})
	if err := command.Execute(); err != nil {
		t.Fatal(err)
	}
	classical, err := age.GenerateX25519Identity() //nolint:staticcheck // The test needs a key that is not post-quantum.
	if err != nil {
		t.Fatal(err)
	}
	for key, expectsWarning := range map[string]bool{generatedKey.String(): false, classical.Recipient().String(): true} {
		var warning strings.Builder
		recipients, err := (&recipientFlags{texts: []string{key}}).loadRecipients(&warning)
		if err != nil || len(recipients) != 1 || (warning.Len() > 0) != expectsWarning {
			t.Errorf("key %.10s: %d recipients, error %v, warning %q; expected a warning: %t", key, len(recipients), err, &warning, expectsWarning)
		}
	}
}
