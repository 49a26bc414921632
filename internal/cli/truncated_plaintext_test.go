package cli

import (
	"strings"
	"testing"

	"sharevault/internal/knownbugtest"
)

func TestDecryptedBackupTruncatedAtALineEndIsValid(t *testing.T) {
	lines := []string{
		`{"format":"sharevault-backup","format_version":1}` + "\n",
		`{"path":"a/1","value":"1"}` + "\n",
		`{"path":"a/2","value":"2"}` + "\n",
	}
	var output strings.Builder
	root := newRootCommand()
	root.SetArgs([]string{"import", "-", "--check", "--dir", t.TempDir()})
	root.SetIn(strings.NewReader(strings.Join(lines[:2], "")))
	root.SetOut(&output)
	err := root.ExecuteContext(t.Context())
	knownbugtest.ExpectSymptom(t, "truncated-backup-on-stdin-overwrites-secrets", err == nil, "output is %q, error %v", output.String(), err)
}
