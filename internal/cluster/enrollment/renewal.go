package enrollment

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	// A server renews between these parts of its certificate's lifetime. The alert comes in the last third.
	minRenewalFraction = 0.4
	maxRenewalFraction = 0.65
	// renewalCheckInterval is the period at which a server compares its certificate with the clock.
	renewalCheckInterval = 2 * time.Second
	// An attempt follows a random delay of at most an attemptDivisor-th of the remaining time, and maxAttemptDelay.
	attemptDivisor  = 20
	maxAttemptDelay = 20 * time.Minute
)

// GetRenewalTime returns the time at which the holder of certificate renews it. It depends on the signature, so
// certificates that were issued together are renewed apart, and a restart does not change it.
func GetRenewalTime(certificate *x509.Certificate) time.Time {
	digest := sha256.Sum256(certificate.Signature)
	position := float64(binary.BigEndian.Uint32(digest[:])) / math.MaxUint32
	fraction := minRenewalFraction + position*(maxRenewalFraction-minRenewalFraction)
	return certificate.NotAfter.Add(-time.Duration((1 - fraction) * float64(identity.GetLifetime(certificate))))
}

// RunRenewals keeps the certificate of a server valid until ctx ends. The server adopts each renewal from its file.
func RunRenewals(ctx context.Context, files config.TLS, collectorAddresses []string, logger *slog.Logger) {
	credentials, err := files.LoadCredentials()
	if err != nil || len(collectorAddresses) == 0 {
		return // The server reports the error of its own load.
	}
	for timing.SleepFor(ctx, renewalCheckInterval) == nil {
		_ = credentials.ReloadFiles() // The server reports this error too.
		current := credentials.GetSnapshot()
		if time.Now().Before(GetRenewalTime(current.Certificate)) || !identity.IsRenewable(current.Certificate) ||
			!identity.IsInValidityPeriod(current.Certificate) {
			continue
		}
		if timing.SleepFor(ctx, drawAttemptDelay(time.Until(current.Certificate.NotAfter))) != nil {
			return
		}
		if renewed, err := RenewCertificate(ctx, current, files.CertificateFile, collectorAddresses); err == nil {
			logger.Info("certificate renewed", "expires_at", renewed.NotAfter)
		} else if ctx.Err() == nil {
			logger.Warn("certificate was not renewed", "expires_at", current.Certificate.NotAfter, "error", err)
		}
	}
}

// drawAttemptDelay spreads the servers that are due together, as after an upgrade or an outage of the collectors.
// remaining is the time until the expiry.
func drawAttemptDelay(remaining time.Duration) time.Duration {
	return rand.N(min(max(remaining/attemptDivisor, time.Millisecond), maxAttemptDelay))
}

// RenewCertificate obtains a renewal of the certificate of current, and saves it beside certificateFile.
func RenewCertificate(
	ctx context.Context, current *identity.Snapshot, certificateFile string, collectorAddresses []string,
) (*x509.Certificate, error) {
	renewed, _, err := requestCertificate(ctx, current, current.Peer, collectorAddresses, renewalPath, nil)
	if err != nil {
		return nil, err
	}
	// The file may hold the only valid certificate.
	if !identity.GetOriginalCertificate(renewed).Equal(identity.GetOriginalCertificate(current.Certificate)) ||
		!identity.IsInValidityPeriod(renewed) || !renewed.NotAfter.After(current.Certificate.NotAfter) {
		return nil, errors.New("the collector's certificate does not extend the current one; compare the clocks")
	}
	file := certificateFile + identity.RenewedSuffix
	return renewed, atomicfile.WriteWithAttributes(file, certificateFile, identity.EncodeCertificate(renewed))
}

func (s *Service) verifyRenewable(caller *x509.Certificate) (identity.Peer, error) {
	peer, err := s.Pool.GetCredentials().GetSnapshot().VerifyPeer(caller, x509.ExtKeyUsageClientAuth)
	if err != nil {
		return identity.Peer{}, fmt.Errorf("%w: %w", ErrDenied, err)
	}
	if !identity.IsRenewable(caller) {
		return peer, fmt.Errorf("%w: only the authority renews the certificate of %v", ErrDenied, peer)
	}
	return peer, nil
}

// renewCertificate refuses a certificate that has expired, or whose identity is revoked, replaced or removed.
func (s *Service) renewCertificate(
	ctx context.Context, caller *x509.Certificate, _ []byte,
) (identity.Peer, *reply, error) {
	collector := s.Pool.GetCredentials().GetSnapshot()
	peer, err := s.verifyRenewable(caller)
	if err != nil {
		return peer, nil, err
	}
	// The check of a node calls every node.
	if _, isActive := s.activeKeys.LoadOrStore(revocation.GetPublicKey(caller), true); isActive {
		return identity.Peer{}, nil, fmt.Errorf("%w: another renewal of %v is in progress", ErrUnavailable, peer)
	}
	defer s.activeKeys.Delete(revocation.GetPublicKey(caller))
	// What a gateway signs depends on the authorities of both certificates, and must end with just one.
	issuerID := identity.GetOriginalCertificate(collector.Certificate).AuthorityKeyId
	switch {
	case peer.Role == identity.RoleNode:
		err = s.checkIncarnation(ctx, peer, caller)
	case !bytes.Equal(identity.GetOriginalCertificate(caller).AuthorityKeyId, issuerID):
		err = fmt.Errorf("%w: the collector has another authority than %v; finish the rotation", ErrUnavailable, peer)
	default:
		err = s.checkServer(ctx, peer, caller)
	}
	if err != nil {
		return peer, nil, err
	}
	renewed, err := collector.CertifyRenewal(caller)
	if err != nil {
		return peer, nil, err
	}
	return peer, &reply{Certificate: renewed.Raw}, nil
}

// checkServer is [Service.checkIncarnation] for a server that is not a node.
func (s *Service) checkServer(ctx context.Context, server identity.Peer, certificate *x509.Certificate) error {
	if err := s.checkRevocation(ctx, server, certificate); err != nil {
		return err
	}
	survey := revocation.SurveyNodes(ctx, s.Pool, s.Map.Get(), placement.NodeID{}, nil) // Any subject gives the clocks.
	if err := survey.CheckClock(); err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return nil
}

// checkIncarnation asks a majority, which includes a node of each reservation.
func (s *Service) checkIncarnation(ctx context.Context, node identity.Peer, certificate *x509.Certificate) error {
	clusterMap := s.Map.Get()
	if !clusterMap.HasGroup(node.Node.Group) {
		return fmt.Errorf("%w: the collector's cluster map has no group %d", ErrUnavailable, node.Node.Group)
	}
	if clusterMap.IsRemoved(node.Node.Group) || node.IsForeignNode(clusterMap) {
		return fmt.Errorf("%w: the group of %v is not in the cluster", ErrDenied, node)
	}
	survey := revocation.SurveyNodes(ctx, s.Pool, clusterMap, node.Node, nil)
	latest := revocation.FindLatestEvidence(survey.Evidence)
	if latest.Incarnation > node.Incarnation || latest.Incarnation == node.Incarnation &&
		revocation.GetPublicKey(latest.Certificate) != revocation.GetPublicKey(certificate) {
		return fmt.Errorf("%w: %v is replaced", ErrDenied, node)
	}
	if err := cmp.Or(survey.CheckMajority(), survey.CheckClock()); err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return nil
}
