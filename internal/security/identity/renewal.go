package identity

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"time"
)

const (
	// RenewedSuffix follows the name of a certificate file in the name of the file of its latest renewal.
	RenewedSuffix = ".renewed"
	// serverCommonName marks the certificate of a gateway or monitor, whose roles other holders have too.
	serverCommonName = "sharevault server"
)

// GetOriginalCertificate returns the certificate that certificate renews, or else certificate. It verifies nothing.
func GetOriginalCertificate(certificate *x509.Certificate) *x509.Certificate {
	if proof, err := parseCountersignature(certificate); err == nil && proof != nil {
		if original, err := x509.ParseCertificate(proof.original); err == nil {
			return original
		}
	}
	return certificate
}

// GetLifetime returns the time from the issuance of certificate to its expiry.
func GetLifetime(certificate *x509.Certificate) time.Duration {
	return certificate.NotAfter.Sub(certificate.NotBefore) - maxClockSkew
}

// IsRenewable reports whether certificate belongs to a server. Any other ends at the time that the authority chose.
func IsRenewable(certificate *x509.Certificate) bool {
	original := GetOriginalCertificate(certificate)
	peer, err := ParsePeer(original)
	return err == nil && (isListener(peer.Role) || original.Subject.CommonName == serverCommonName)
}

// CertifyRenewal returns, as a collector, a certificate with the identity, key and lifetime of the original of current.
func (s *Snapshot) CertifyRenewal(current *x509.Certificate) (*x509.Certificate, error) {
	original := GetOriginalCertificate(current)
	peer, err := ParsePeer(original)
	if err != nil {
		return nil, err
	}
	key, _ := original.PublicKey.(ed25519.PublicKey) // ParsePeer has checked the type.
	template := newTemplate(original.Subject.CommonName, GetLifetime(original))
	return s.countersignCertificate(template, peer, key, countersignature{original: original.Raw})
}

func verifyRenewal(authorities *x509.CertPool, encodedOriginal []byte, certificate *x509.Certificate) error {
	original, err := x509.ParseCertificate(encodedOriginal)
	if err != nil {
		return err
	}
	if GetOriginalCertificate(original) != original {
		return errors.New("the original of a renewed certificate is itself a renewal")
	}
	peer, err := VerifyIssuer(authorities, original)
	switch {
	case err != nil:
		return fmt.Errorf("verify the original certificate: %w", err)
	case !IsRenewable(original):
		return fmt.Errorf("only the authority renews the certificate of %v", peer)
	case GetLifetime(certificate) > GetLifetime(original):
		return fmt.Errorf("renewed certificate has a lifetime of %v, expected at most %v",
			GetLifetime(certificate), GetLifetime(original))
	}
	key, _ := original.PublicKey.(ed25519.PublicKey) // VerifyIssuer has checked the type.
	return checkSubject(certificate, peer, key)
}

// selectCertificate returns the renewal beside certificateFile if it is valid and continues original, and else original.
func selectCertificate(
	authorities *x509.CertPool, certificateFile string, original *x509.Certificate,
) *x509.Certificate {
	renewed, err := LoadCertificate(certificateFile + RenewedSuffix)
	if err != nil || !continuesCertificate(renewed, original) ||
		VerifyCertificate(authorities, renewed, x509.ExtKeyUsageClientAuth, time.Time{}) != nil {
		return original
	}
	return renewed
}

// continuesCertificate reports whether renewed may stand for original. A new certificate ends the renewals of the
// previous one, unless it has already expired, as in an old bundle, and a renewal of it would grant the same.
func continuesCertificate(renewed, original *x509.Certificate) bool {
	if GetOriginalCertificate(renewed).Equal(original) {
		return true
	}
	peer, err := ParsePeer(original)
	key, _ := original.PublicKey.(ed25519.PublicKey)
	return err == nil && time.Now().After(original.NotAfter) && IsRenewable(original) && checkSubject(renewed, peer, key) == nil
}
