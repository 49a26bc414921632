package integration

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

func TestGatewayIsNotReadyWithAnExpiredCertificate(t *testing.T) {
	d := startServingDeployment(t)
	require.NoError(t, d.getHandle("collector-0").Kill()) // It would renew the certificate.
	authorityFile := filepath.Join(d.directory, provision.AuthorityFile)
	authority, err := identity.LoadAuthority(authorityFile, filepath.Join(d.directory, "keys", "ca.key"))
	require.NoError(t, err)
	settings, err := config.LoadGateway(provision.GetConfigFile(d.getHostDirectory(faultyGateway), faultyGateway))
	require.NoError(t, err)
	renewCertificate := func(lifetime time.Duration) (expiresAt time.Time) {
		certificate, err := authority.RenewCertificate(authorityFile, settings.Client.TLS.CertificateFile, lifetime)
		require.NoError(t, err)
		return certificate.NotAfter
	}
	// A slow gateway can miss a short certificate, which is then issued again.
	waitForMatch(t, "^503 .* certificate has expired", func() string {
		time.Sleep(time.Until(renewCertificate(4 * time.Second)))
		return d.requestProbe(string(d.processes[faultyGateway].Address), "/readyz")
	})
	d.waitForProbe(faultyGateway, "/healthz", "^200 ok")
	renewCertificate(time.Hour)
	d.waitForProbe(faultyGateway, "/readyz", "^200 ok")
}
