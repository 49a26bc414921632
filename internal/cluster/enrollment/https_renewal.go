package enrollment

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// httpsCheckInterval is the period at which a server compares its HTTPS certificate with the clock.
const httpsCheckInterval = time.Minute

// RunHTTPSRenewals keeps the certificate in httpsFile valid until ctx ends, if the cluster's authority has issued it.
// settings are those of the server's own identity.
func RunHTTPSRenewals(ctx context.Context, settings *config.Client, httpsFile string, logger *slog.Logger) {
	credentials, err := settings.TLS.LoadCredentials()
	if err != nil || len(settings.CollectorAddresses) == 0 {
		return // The server reports the error of its own load.
	}
	for delay := time.Duration(0); timing.SleepFor(ctx, delay) == nil; {
		_ = credentials.ReloadFiles() // The server reports this error too.
		caller := credentials.GetSnapshot()
		current, err := identity.LoadHTTPSLeaf(httpsFile)
		if delay = httpsCheckInterval; err != nil || time.Now().Before(GetRenewalTime(current)) ||
			!identity.IsRenewable(caller.Certificate) || !identity.IsHTTPSRenewable(caller.AuthorityCertificates, current) {
			continue
		}
		if renewed, err := RenewHTTPSCertificate(ctx, caller, httpsFile, settings.CollectorAddresses); err == nil {
			logger.Info("HTTPS certificate renewed", "expires_at", renewed.NotAfter)
		} else if ctx.Err() == nil {
			logger.Warn("HTTPS certificate was not renewed", "expires_at", current.NotAfter, "error", err)
			delay += drawAttemptDelay(time.Until(current.NotAfter))
		}
	}
}

// RenewHTTPSCertificate obtains the successor of the certificate of httpsFile, and saves it beside that file.
func RenewHTTPSCertificate(
	ctx context.Context, caller *identity.Snapshot, httpsFile string, collectorAddresses []string,
) (*x509.Certificate, error) {
	current, err := identity.LoadHTTPSLeaf(httpsFile)
	if err != nil {
		return nil, err
	}
	verifySuccessor := func(certificate *x509.Certificate) error {
		if !identity.IsHTTPSRenewable(caller.AuthorityCertificates, certificate) ||
			!identity.IsHTTPSSuccessor(certificate, current) || !identity.IsInValidityPeriod(certificate) {
			return errors.New("its certificate is not a valid successor of the current one; compare the clocks")
		}
		return nil
	}
	renewed, _, err := askCollectors(ctx, caller, collectorAddresses, httpsRenewalPath, current.Raw, verifySuccessor)
	if err != nil {
		return nil, err
	}
	file := httpsFile + identity.RenewedSuffix
	return renewed, atomicfile.WriteWithAttributes(file, httpsFile, identity.EncodeCertificate(renewed))
}

// releaseHTTPSSuccessor answers only the server that the successor names, and only while its key is not revoked.
func (s *Service) releaseHTTPSSuccessor(
	ctx context.Context, caller *x509.Certificate, body []byte,
) (identity.Peer, *reply, error) {
	peer, err := s.verifyRenewable(caller)
	if err != nil {
		return peer, nil, err
	}
	current, err := x509.ParseCertificate(body)
	if err != nil || peer.Role != identity.RoleClient && peer.Role != identity.RoleMonitor {
		return peer, nil, fmt.Errorf("%w: expected the HTTPS certificate of a gateway or monitor", ErrDenied)
	}
	candidates, loadErr := identity.LoadCertificates(s.HTTPSSuccessorsFile)
	successor := identity.FindStartedSuccessor(identity.ListHTTPSSuccessors(candidates, current, peer.Name))
	if successor == nil {
		return peer, nil, errors.Join(loadErr, fmt.Errorf("%w: the collector has no successor for %v; run `init` with "+
			"the authority's key, and install the collector's bundle", ErrUnavailable, peer))
	}
	if err := s.checkServer(ctx, peer, caller); err != nil {
		return peer, nil, err
	}
	return peer, &reply{Certificate: successor.Raw}, nil
}
