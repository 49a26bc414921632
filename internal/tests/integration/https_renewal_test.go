package integration

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/enrollment"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// createAgedHTTPSCertificate saves in file a certificate that the authority issued age ago.
func (c *cluster) createAgedHTTPSCertificate(file string, age time.Duration) *x509.Certificate {
	certificatePEM, keyPEM, err := c.authority.IssueHTTPS([]string{"vault.example.com"})
	require.NoError(c.t, err)
	server, err := tls.X509KeyPair(certificatePEM, keyPEM)
	require.NoError(c.t, err)
	require.NoError(c.t, c.authority.Save(c.getFile("signer.pem"), c.getFile("signer.key")))
	signer, err := tls.LoadX509KeyPair(c.getFile("signer.pem"), c.getFile("signer.key"))
	require.NoError(c.t, err)
	template := server.Leaf
	template.NotBefore, template.NotAfter = template.NotBefore.Add(-age), template.NotAfter.Add(-age)
	encoded, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, template.PublicKey, signer.PrivateKey)
	require.NoError(c.t, err)
	aged, err := x509.ParseCertificate(encoded)
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(file, identity.EncodeCertificate(aged), 0o600))
	return aged
}

func TestGatewayRenewsItsHTTPSCertificateUntilItIsRevoked(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		addresses, file := []string{c.startEnrollmentService(0)}, c.getFile("https.pem")
		aged := c.createAgedHTTPSCertificate(file, 500*24*time.Hour)
		saveSuccessors := func(holderName string) {
			successors, err := c.authority.IssueHTTPSSuccessors(aged, holderName)
			require.NoError(t, err)
			successorsFile := c.getFile(identity.HTTPSSuccessorsFileName)
			require.NoError(t, os.WriteFile(successorsFile, identity.EncodeCertificates(successors), 0o600))
		}
		renewCertificate := func(files config.TLS) error {
			credentials, err := files.LoadCredentials()
			require.NoError(t, err)
			_, err = enrollment.RenewHTTPSCertificate(t.Context(), credentials.GetSnapshot(), file, addresses)
			return err
		}
		gateway := c.createGatewayConfig()
		require.ErrorContains(t, renewCertificate(gateway.TLS), "has no successor")
		saveSuccessors("another gateway")
		require.ErrorContains(t, renewCertificate(gateway.TLS), "has no successor")
		saveSuccessors(clientName)
		require.ErrorIs(t, renewCertificate(c.createCertificate(getTestPeer(identity.RoleClient))), enrollment.ErrDenied)

		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		gateway.CollectorAddresses = addresses
		enrollment.RunHTTPSRenewals(ctx, gateway, file, slog.New(slog.DiscardHandler))
		renewed, err := identity.LoadHTTPSLeaf(file)
		require.NoError(t, err)
		require.True(t, enrollment.GetRenewalTime(renewed).After(time.Now()), "it expires at %v", renewed.NotAfter)
		require.ErrorContains(t, renewCertificate(gateway.TLS), "has no successor", "the next one has not started")

		require.NoError(t, os.Remove(file+identity.RenewedSuffix))
		credentials, err := gateway.TLS.LoadCredentials()
		require.NoError(t, err)
		c.revokeKey(credentials)
		require.ErrorContains(t, renewCertificate(gateway.TLS), "is revoked")
	})
}
