package identity

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"time"
)

func newBaseTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.X25519MLKEM768}, SessionTicketsDisabled: true,
	}
}

// NewTLSConfig returns the configuration of mutual TLS 1.3 with a hybrid key exchange, for a server.
func (s *Snapshot) NewTLSConfig(protocols ...string) *tls.Config {
	config := newBaseTLSConfig()
	config.Certificates, config.NextProtos = []tls.Certificate{s.GetTLSCertificate()}, protocols
	config.ClientAuth, config.VerifyConnection = tls.RequireAnyClientCert, s.VerifyClient
	return config
}

// VerifyClient is the [tls.Config.VerifyConnection] of a server that requires a certificate. The
// built-in verification would refuse a joined certificate.
func (s *Snapshot) VerifyClient(state tls.ConnectionState) error {
	return VerifyCertificate(s.Authorities, state.PeerCertificates[0], x509.ExtKeyUsageClientAuth, time.Time{})
}

// NewDialConfig is [Snapshot.NewTLSConfig] for a client that expects a holder of role at address.
func (s *Snapshot) NewDialConfig(address string, role Role, protocols ...string) *tls.Config {
	config := NewAnonymousDialConfig(s.Authorities, address, role)
	config.Certificates, config.NextProtos = []tls.Certificate{s.GetTLSCertificate()}, protocols
	return config
}

// NewAnonymousDialConfig is [Snapshot.NewDialConfig] for a client without a certificate.
func NewAnonymousDialConfig(authorities *x509.CertPool, address string, role Role) *tls.Config {
	config := newBaseTLSConfig()
	config.InsecureSkipVerify = true //nolint:gosec // VerifyConnection verifies the chain and role.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		verifier := &Snapshot{Authorities: authorities}
		peer, err := verifier.VerifyPeer(state.PeerCertificates[0], x509.ExtKeyUsageServerAuth)
		if err == nil && peer.Role != role {
			return fmt.Errorf("%s is %v, expected the role %v", address, peer, role)
		}
		return err
	}
	return config
}
