package provision

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const year = 365 * 24 * time.Hour

func TestBundlesOfAnOldClusterGetValidCertificates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := createExample(t)
		time.Sleep(2*year + time.Hour)
		offline := options
		offline.AuthorityKeyFile = filepath.Join(t.TempDir(), "absent")
		result, err := WriteFiles(offline)
		require.NoError(t, err)
		require.Contains(t, strings.Join(result.CertificateProblems, "\n"), "gateway-0 cannot start on a new host")

		result, err = WriteFiles(options)
		require.NoError(t, err)
		require.Empty(t, result.CertificateProblems)
		for _, server := range result.Processes {
			bundle := GetBundleDirectory(options.Directory, server.Address.GetHost())
			for _, file := range server.listFiles() {
				if server.Kind != KindNode && filepath.Ext(file) == ".pem" {
					certificate, err := identity.LoadCertificate(filepath.Join(bundle, file))
					require.NoError(t, err)
					require.True(t, identity.IsInValidityPeriod(certificate), file)
				}
			}
		}
	})
}

func TestHTTPSCertificateWithAnotherLifetimeHasSuccessorsOrIsNamed(t *testing.T) {
	options := createExample(t)
	authorityFile := filepath.Join(options.Directory, AuthorityFile)
	authority, err := identity.LoadAuthority(authorityFile, filepath.Join(options.Directory, AuthorityKeyFile))
	require.NoError(t, err)
	file := GetTLSFiles(options.Directory, "gateway-0"+httpsSuffix).CertificateFile
	for lifetime, hasSuccessors := range map[time.Duration]bool{year: true, time.Hour: false} {
		current, err := authority.RenewCertificate(authorityFile, file, lifetime)
		require.NoError(t, err)
		result, err := WriteFiles(options)
		require.NoError(t, err)
		candidates, err := identity.LoadCertificates(filepath.Join(options.Directory, httpsSuccessorsFile))
		require.NoError(t, err)
		successors := identity.ListHTTPSSuccessors(candidates, current, "gateway-0")
		if hasSuccessors {
			require.Empty(t, result.CertificateProblems)
			require.True(t, successors[0].NotBefore.Before(current.NotBefore.Add(lifetime*2/5)), "it starts before the renewal is due")
		} else {
			require.Empty(t, successors)
			require.Contains(t, strings.Join(result.CertificateProblems, "\n"), file+" has no successor")
		}
	}
}

func TestInstallationRefusesAUnitWithoutItsKeys(t *testing.T) {
	h := newTestHost(t, "gateway.west-1.example.com")
	const keyName = "gateway-0.key"
	require.NoError(t, os.Remove(filepath.Join(h.bundle, KeyDirectory, keyName)))
	h.installBundle()
	require.NoError(t, os.Remove(h.getKeyFile(keyName)))
	output, err := h.runScript("")
	require.Error(t, err)
	require.Contains(t, output, "keys/"+keyName)
}
