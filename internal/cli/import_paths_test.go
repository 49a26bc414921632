package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImportRefusesTheRootAsItsDirectory(t *testing.T) {
	require.ErrorContains(t, (&importFlags{targetDirectory: "/"}).parsePaths(), "names no directory")
	require.ErrorContains(t, (&importFlags{migrationFlags: migrationFlags{prefix: "/"}}).parsePaths(), "names no directory")
	flags := importFlags{targetDirectory: "copy/"}
	require.NoError(t, flags.parsePaths())
	require.Equal(t, "copy/", flags.targetDirectory)
}
