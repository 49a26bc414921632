package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/wayward-custody/sharevault/internal/network/tcp"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	// ProtocolName is the ALPN name of the wire format. It includes the version.
	ProtocolName = "sharevault/5"
	// dialTimeout is short, so that the kernel's SYN backoff does not delay
	// the reconnection after a partition. It excludes name resolution.
	dialTimeout = time.Second
	// handshakeTimeout is long, so that an overloaded node does not repeat handshakes.
	handshakeTimeout = 10 * time.Second
)

// A secureConn is a connection after its handshake.
type secureConn struct {
	tlsConn  *tls.Conn
	socket   *socket
	isServer bool
	// localChallenge and peerChallenge are what each side signs in a renewal.
	localChallenge, peerChallenge []byte

	// The stream's mutex guards the remaining fields. Only the reader changes peer
	// and certificate, so it reads them without the mutex.
	peer        identity.Peer
	certificate *x509.Certificate
	// presented is the local certificate that the peer knows.
	presented *identity.Snapshot
}

// newTLSConfig returns the settings common to both sides. Only the hybrid
// post-quantum key exchange is permitted.
func newTLSConfig(credentials *identity.Snapshot) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519MLKEM768},
		Certificates:                []tls.Certificate{credentials.GetTLSCertificate()},
		NextProtos:                  []string{ProtocolName},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

func newServerTLSConfig(credentials *identity.Snapshot) *tls.Config {
	config := newTLSConfig(credentials)
	config.ClientAuth, config.VerifyConnection = tls.RequireAnyClientCert, credentials.VerifyClient
	return config
}

// newClientTLSConfig replaces the host name check, because a node's certificate
// names no host. The dialer compares the certificate's identity after the handshake.
func newClientTLSConfig(credentials *identity.Snapshot) *tls.Config {
	config := newTLSConfig(credentials)
	config.InsecureSkipVerify = true //nolint:gosec // VerifyConnection verifies the chain.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := credentials.VerifyPeer(state.PeerCertificates[0], x509.ExtKeyUsageServerAuth)
		return err
	}
	return config
}

// performHandshake secures conn as its server or its dialer. It closes conn on error.
func performHandshake(ctx context.Context, conn tcp.Conn, isServer bool, credentials *identity.Snapshot) (*secureConn, error) {
	socket, err := newSocket(conn)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	secure := &secureConn{socket: socket, isServer: isServer, presented: credentials}
	if isServer {
		secure.tlsConn = tls.Server(socket, newServerTLSConfig(credentials))
	} else {
		secure.tlsConn = tls.Client(socket, newClientTLSConfig(credentials))
	}
	if err = secure.tlsConn.HandshakeContext(ctx); err == nil {
		state := secure.tlsConn.ConnectionState()
		secure.certificate = state.PeerCertificates[0]
		secure.peer, err = identity.ParsePeer(secure.certificate)
		if state.NegotiatedProtocol != ProtocolName {
			err = errors.Join(err, fmt.Errorf("peer negotiated protocol %q, expected %q", state.NegotiatedProtocol, ProtocolName))
		}
	}
	if err == nil {
		err = checkExpiry(secure.peer, secure.certificate)
	}
	if err == nil {
		secure.localChallenge, err = secure.getRenewalChallenge(isServer)
	}
	if err == nil {
		secure.peerChallenge, err = secure.getRenewalChallenge(!isServer)
	}
	if err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("TLS handshake with %s: %w", conn.RemoteAddr(), err)
	}
	socket.isBuffered = true
	return secure, nil
}
