package identity

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
)

// Credentials holds one peer's certificate and private key, and the
// authorities that it trusts. It is immutable.
type Credentials struct {
	peer        Peer
	certificate *x509.Certificate
	key         ed25519.PrivateKey
	authorities *x509.CertPool
}

// LoadCredentials reads three PEM files. It verifies that the key matches the
// certificate and that a certificate in authorityFile signed it.
func LoadCredentials(authorityFile, certificateFile, keyFile string) (*Credentials, error) {
	authorityPEM, err := os.ReadFile(authorityFile)
	if err != nil {
		return nil, fmt.Errorf("read authority certificate: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(authorityPEM) {
		return nil, fmt.Errorf("authority file %s contains no PEM certificate", authorityFile)
	}
	certificate, key, err := loadKeyPair(certificateFile, keyFile)
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{certificate: certificate, authorities: authorities}
	if credentials.peer, err = credentials.VerifyPeer(certificate, x509.ExtKeyUsageClientAuth); err != nil {
		return nil, fmt.Errorf("verify certificate %s with authority %s: %w", certificateFile, authorityFile, err)
	}
	// VerifyPeer accepts only Ed25519 certificates, and key matches certificate.
	credentials.key, _ = key.(ed25519.PrivateKey)
	return credentials, nil
}

// Save writes the certificate and the private key as PEM files with mode 0600.
func (c *Credentials) Save(certificateFile, keyFile string) error {
	return saveKeyPair(certificateFile, keyFile, c.certificate, c.key)
}

// GetPeer returns the identity in the certificate.
func (c *Credentials) GetPeer() Peer { return c.peer }

// GetSigningKey returns the certificate's private key. The caller must not modify it.
func (c *Credentials) GetSigningKey() ed25519.PrivateKey { return c.key }

// GetTLSCertificate returns the certificate and the key for a [tls.Config].
func (c *Credentials) GetTLSCertificate() tls.Certificate {
	return tls.Certificate{Certificate: [][]byte{c.certificate.Raw}, PrivateKey: c.key, Leaf: c.certificate}
}

// GetAuthorities returns the trusted authorities. The caller must not modify them.
func (c *Credentials) GetAuthorities() *x509.CertPool { return c.authorities }

// VerifyPeer returns the identity in certificate if a trusted authority signed
// it, it is within its validity period, and it permits usage.
func (c *Credentials) VerifyPeer(certificate *x509.Certificate, usage x509.ExtKeyUsage) (Peer, error) {
	if _, err := certificate.Verify(x509.VerifyOptions{Roots: c.authorities, KeyUsages: []x509.ExtKeyUsage{usage}}); err != nil {
		return Peer{}, err
	}
	return ParsePeer(certificate)
}

// String describes the identity, so that formatting c never prints the key.
func (c *Credentials) String() string { return "credentials of " + c.peer.String() }
