package identity

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHTTPSSuccessorsCoverTheLifeOfTheAuthority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := NewAuthority()
		require.NoError(t, err)
		certificatePEM, keyPEM, err := authority.IssueHTTPS([]string{"vault.example.com", "127.0.0.1"})
		require.NoError(t, err)
		certificateFile, keyFile := filepath.Join(t.TempDir(), "https.pem"), filepath.Join(t.TempDir(), "https.key")
		require.NoError(t, os.WriteFile(certificateFile, certificatePEM, 0o600))
		require.NoError(t, os.WriteFile(keyFile, keyPEM, 0o600))
		getCertificate, err := LoadHTTPSCertificate(certificateFile, keyFile)
		require.NoError(t, err)
		original, err := LoadCertificate(certificateFile)
		require.NoError(t, err)
		successors, err := authority.IssueHTTPSSuccessors(original, "gateway-0")
		require.NoError(t, err)
		require.Nil(t, FindStartedSuccessor(successors))
		require.Empty(t, ListHTTPSSuccessors(successors, original, "gateway-1"))

		options := x509.VerifyOptions{DNSName: "vault.example.com", Roots: x509.NewCertPool()}
		options.Roots.AddCert(authority.certificate)
		getLeaf := func() *x509.Certificate {
			served, err := getCertificate(nil)
			require.NoError(t, err)
			leaf, err := x509.ParseCertificate(served.Certificate[0])
			require.NoError(t, err)
			return leaf
		}
		for range 17 {
			time.Sleep(httpsLifetime / 2)
			successor := FindStartedSuccessor(ListHTTPSSuccessors(successors, getLeaf(), "gateway-0"))
			require.NoError(t, os.WriteFile(certificateFile+RenewedSuffix, EncodeCertificate(successor), 0o600))
			time.Sleep(httpsReloadInterval)
			require.True(t, successor.Equal(getLeaf()))
			_, err = successor.Verify(options)
			require.NoError(t, err)
		}

		authorityFile := filepath.Join(t.TempDir(), "ca.pem")
		require.NoError(t, os.WriteFile(authorityFile, EncodeCertificate(authority.certificate), 0o600))
		shortLived, err := authority.RenewCertificate(authorityFile, certificateFile, time.Hour)
		require.NoError(t, err)
		time.Sleep(httpsReloadInterval)
		require.True(t, shortLived.Equal(getLeaf()), "an operator's lifetime supersedes the renewal")
		require.False(t, IsHTTPSRenewable([]*x509.Certificate{authority.certificate}, shortLived))
	})
}
