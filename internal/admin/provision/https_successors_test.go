package provision

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/security/identity"
)

func TestOnlyCollectorsReceiveHTTPSSuccessors(t *testing.T) {
	options := createExample(t)
	bundles, err := filepath.Glob(GetBundleDirectory(options.Directory, "*"))
	require.NoError(t, err)
	for _, bundle := range bundles {
		hasCollector := slices.ContainsFunc(readUnitList(bundle), func(unit string) bool {
			return strings.HasPrefix(unit, "sharevault-collector@")
		})
		require.Equal(t, hasCollector, hasFile(filepath.Join(bundle, httpsSuccessorsFile)), bundle)
	}

	// An earlier release wrote no such file.
	file := filepath.Join(options.Directory, httpsSuccessorsFile)
	require.NoError(t, os.Remove(file))
	_, err = WriteFiles(options)
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(options.Directory, AuthorityKeyFile)))
	result, err := WriteFiles(options)
	require.NoError(t, err)
	require.Empty(t, result.ChangedHosts)
	candidates, err := identity.LoadCertificates(file)
	require.NoError(t, err)
	for _, name := range []string{"gateway-0", "monitor-0"} {
		current, err := identity.LoadCertificate(GetTLSFiles(options.Directory, name+httpsSuffix).CertificateFile)
		require.NoError(t, err)
		require.NotEmpty(t, identity.ListHTTPSSuccessors(candidates, current, name))
	}
}
