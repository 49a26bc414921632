package identity

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
)

// A countersigned certificate is signed by a collector instead of an authority. Its extension holds the proof that
// limits it to one identity and key: a provisioner's order for a join, or the original certificate for a renewal.
// Every verifier checks that proof, so the key of a collector alone creates no identity.

// maxCountersignedSize keeps a collector from signing a certificate that no message can hold.
const maxCountersignedSize = 8 << 10

// countersignatureID identifies version 1 of [countersignature]. Its arc is the one that RFC 5612 reserves.
var countersignatureID = asn1.ObjectIdentifier{1, 3, 6, 1, 4, 1, 32473, 1, 1}

// countersignature has either join or original.
type countersignature struct {
	// collector is the signer's original certificate. Both certificates are in DER form.
	collector, original []byte
	join                *joinProof
}

// Code implements [codec.Message].
func (s *countersignature) Code(c *codec.Codec) {
	c.Bytes(&s.collector)
	c.Bytes(&s.original)
	codec.Optional(c, &s.join, (*joinProof).Code)
	c.Require((s.join == nil) == (len(s.original) > 0))
}

// parseCountersignature returns nil if certificate has no such extension.
func parseCountersignature(certificate *x509.Certificate) (*countersignature, error) {
	for _, extension := range certificate.Extensions {
		if extension.Id.Equal(countersignatureID) {
			var content []byte
			if _, err := asn1.Unmarshal(extension.Value, &content); err != nil {
				return nil, err
			}
			parsed := new(countersignature)
			return parsed, codec.Decode(content, parsed)
		}
	}
	return nil, nil
}

// countersignCertificate completes template for peer and key, and verifies the result.
func (s *Snapshot) countersignCertificate(
	template *x509.Certificate, peer Peer, key ed25519.PublicKey, proof countersignature,
) (*x509.Certificate, error) {
	signer := GetOriginalCertificate(s.Certificate)
	proof.collector = signer.Raw
	content, err := asn1.Marshal(codec.Encode(&proof))
	if err != nil {
		return nil, err
	}
	template.URIs, template.ExtKeyUsage = []*url.URL{peer.formatURI()}, listKeyUsages(peer.Role)
	template.ExtraExtensions = []pkix.Extension{{Id: countersignatureID, Value: content}}
	encoded, err := x509.CreateCertificate(rand.Reader, template, signer, key, s.key)
	if err != nil {
		return nil, fmt.Errorf("sign certificate: %w", err)
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, err
	}
	return certificate, verifyChain(s.Authorities, certificate)
}

// verifyCertificate accepts an expired collector, which renews its own certificate too.
func (s *countersignature) verifyCertificate(authorities *x509.CertPool, certificate *x509.Certificate) error {
	if size := len(certificate.Raw); size > maxCountersignedSize {
		return fmt.Errorf("countersigned certificate has %d bytes, expected at most %d", size, maxCountersignedSize)
	}
	collector, _, err := verifySigner(authorities, s.collector, RoleCollector, time.Time{})
	if err != nil {
		return err
	}
	err = collector.CheckSignature(certificate.SignatureAlgorithm, certificate.RawTBSCertificate, certificate.Signature)
	if err != nil {
		return err
	}
	if s.join != nil {
		return s.join.verifyCertificate(authorities, certificate)
	}
	return verifyRenewal(authorities, s.original, certificate)
}

// verifySigner accepts only a certificate that an authority has signed itself. It must be valid at instant,
// unless that is zero.
func verifySigner(
	authorities *x509.CertPool, encoded []byte, role Role, instant time.Time,
) (*x509.Certificate, Peer, error) {
	certificate, err := x509.ParseCertificate(encoded)
	if err == nil {
		instant = cmp.Or(instant, certificate.NotAfter)
		err = errors.Join(checkEncoding(certificate),
			verifyDirectChain(authorities, certificate, x509.ExtKeyUsageClientAuth, instant))
	}
	if err != nil {
		return nil, Peer{}, fmt.Errorf("verify the certificate of the %v: %w", role, err)
	}
	signer, err := ParsePeer(certificate)
	if err == nil && signer.Role != role {
		err = fmt.Errorf("signer is %v, expected the role %v", signer, role)
	}
	return certificate, signer, err
}

// checkSubject returns an error unless certificate names peer and key.
func checkSubject(certificate *x509.Certificate, peer Peer, key ed25519.PublicKey) error {
	actual, err := ParsePeer(certificate)
	if err == nil && (actual != peer || !key.Equal(certificate.PublicKey)) {
		err = fmt.Errorf("certificate of %v differs in its identity or key from its proof for %v", actual, peer)
	}
	return err
}

// VerifyCertificate returns nil if certificate is valid for usage at instant, or now if that is zero, and one of
// authorities has signed it or the proof of its countersignature.
func VerifyCertificate(
	authorities *x509.CertPool, certificate *x509.Certificate, usage x509.ExtKeyUsage, instant time.Time,
) error {
	proof, err := parseCountersignature(certificate)
	if err != nil {
		return fmt.Errorf("parse the countersignature: %w", err)
	}
	if proof != nil {
		if err := proof.verifyCertificate(authorities, certificate); err != nil {
			return err
		}
		// As its own root, certificate has only its validity period and usages checked.
		authorities = newCertificatePool([]*x509.Certificate{certificate})
	}
	return verifyDirectChain(authorities, certificate, usage, instant)
}

func verifyDirectChain(
	authorities *x509.CertPool, certificate *x509.Certificate, usage x509.ExtKeyUsage, instant time.Time,
) error {
	options := x509.VerifyOptions{Roots: authorities, KeyUsages: []x509.ExtKeyUsage{usage}, CurrentTime: instant}
	_, err := certificate.Verify(options)
	return err
}
