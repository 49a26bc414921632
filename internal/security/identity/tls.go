package identity

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"time"
)

// NewTLSConfig returns the configuration of mutual TLS 1.3 with a hybrid key exchange, for a server.
func (s *Snapshot) NewTLSConfig(protocols ...string) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		CurvePreferences:       []tls.CurveID{tls.X25519MLKEM768},
		Certificates:           []tls.Certificate{s.GetTLSCertificate()},
		NextProtos:             protocols,
		SessionTicketsDisabled: true,
		ClientAuth:             tls.RequireAnyClientCert,
		VerifyConnection:       s.VerifyClient,
	}
}

// VerifyClient is the [tls.Config.VerifyConnection] of a server with [tls.RequireAnyClientCert]. The built-in
// verification would refuse a countersigned certificate.
func (s *Snapshot) VerifyClient(state tls.ConnectionState) error {
	return VerifyCertificate(s.Authorities, state.PeerCertificates[0], x509.ExtKeyUsageClientAuth, time.Time{})
}

// NewDialConfig is [Snapshot.NewTLSConfig] for a client that expects a holder of role at address.
func (s *Snapshot) NewDialConfig(address string, role Role, protocols ...string) *tls.Config {
	config := s.NewTLSConfig(protocols...)
	config.InsecureSkipVerify = true //nolint:gosec // VerifyConnection verifies the chain and role.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		peer, err := s.VerifyPeer(state.PeerCertificates[0], x509.ExtKeyUsageServerAuth)
		if err == nil && peer.Role != role {
			return fmt.Errorf("%s is %v, expected the role %v", address, peer, role)
		}
		return err
	}
	return config
}

// NewApplicant returns the credentials of a machine that has key, but no certificate yet. Its certificate
// is self-signed, so its handshake proves only the possession of key.
func NewApplicant(authorities []*x509.Certificate, key ed25519.PrivateKey) (*Snapshot, error) {
	template := newTemplate("sharevault applicant", time.Hour)
	certificate, err := (&Authority{certificate: template, key: key}).signCertificate(template, key.Public())
	return &Snapshot{Certificate: certificate, Authorities: newCertificatePool(authorities), key: key}, err
}
