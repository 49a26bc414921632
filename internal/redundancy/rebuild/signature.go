package rebuild

import (
	"crypto/ed25519"
	"crypto/x509"
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// The labels version the signed formats, and separate them from every other use
// of a certificate's key.
const (
	orderLabel = "sharevault rebuild order v1\x00"
	keyLabel   = "sharevault rebuild ephemeral key v1\x00"
)

// Signed is a payload with its signer's certificate in DER form.
type Signed struct{ Payload, Certificate, Signature []byte }

// Code implements [codec.Message].
func (s *Signed) Code(c *codec.Codec) {
	c.Bytes(&s.Payload)
	c.Bytes(&s.Certificate)
	c.Bytes(&s.Signature)
}

func signPayload(credentials *identity.Credentials, prefix string, payload []byte) Signed {
	return Signed{
		Payload: payload, Certificate: credentials.GetTLSCertificate().Leaf.Raw,
		Signature: ed25519.Sign(credentials.GetSigningKey(), slices.Concat([]byte(prefix), payload)),
	}
}

// parseSigner returns the signer that the certificate names. It verifies nothing.
func (s *Signed) parseSigner() (identity.Peer, error) {
	certificate, err := x509.ParseCertificate(s.Certificate)
	if err != nil {
		return identity.Peer{}, err
	}
	return identity.ParsePeer(certificate)
}

// verifySigner returns the signer if an authority of credentials certifies it.
func (s *Signed) verifySigner(credentials *identity.Credentials, prefix string) (identity.Peer, error) {
	certificate, err := x509.ParseCertificate(s.Certificate)
	if err != nil {
		return identity.Peer{}, fmt.Errorf("parse the signer's certificate: %w", err)
	}
	signer, err := credentials.VerifyPeer(certificate, x509.ExtKeyUsageClientAuth)
	if err != nil {
		return identity.Peer{}, fmt.Errorf("verify the signer's certificate: %w", err)
	}
	if err := certificate.CheckSignature(x509.PureEd25519, slices.Concat([]byte(prefix), s.Payload), s.Signature); err != nil {
		return identity.Peer{}, fmt.Errorf("signature of %v is invalid: %w", signer, err)
	}
	return signer, nil
}

// SignNodeKey signs an ephemeral public key for the purpose that prefix names.
func SignNodeKey(credentials *identity.Credentials, prefix string, publicKey []byte) *Signed {
	return new(signPayload(credentials, prefix, publicKey))
}

// VerifyNodeKey returns the node that called [SignNodeKey] with prefix.
func (s *Signed) VerifyNodeKey(credentials *identity.Credentials, prefix string) (identity.Peer, error) {
	signer, err := s.verifySigner(credentials, prefix)
	if err == nil && signer.Role != identity.RoleNode {
		return identity.Peer{}, fmt.Errorf("signer is %v, expected the role %v", signer, identity.RoleNode)
	}
	return signer, err
}

// isWorker reports whether peer may order verified rebuilds. Such a client can read every secret anyway.
func isWorker(peer *identity.Peer) bool {
	return peer.Role == identity.RoleClient && peer.Rights.AllowsEverywhere(access.WorkerPermissions)
}

// verifyOrder returns the order in s and its signer, who is an operator or a worker.
func (s *Signed) verifyOrder(credentials *identity.Credentials) (*Order, identity.Peer, error) {
	signer, err := s.verifySigner(credentials, orderLabel)
	if err != nil {
		return nil, signer, err
	}
	isOperator, order := signer.Role == identity.RoleOperator, new(Order)
	if !isOperator && !isWorker(&signer) {
		return nil, signer, fmt.Errorf("signer is %v, expected the role operator or a client with all rights", signer)
	}
	if err := codec.Decode(s.Payload, order); err != nil {
		return nil, signer, err
	}
	if order.AllowsUnverified && !isOperator {
		return nil, signer, fmt.Errorf("signer %v allows unverified items, which needs the role operator", signer)
	}
	return order, signer, nil
}

// getKeyPrefix binds an ephemeral key to one order.
func getKeyPrefix(id OrderID) string { return keyLabel + string(id[:]) }

// SignOrder returns the request that delivers order under the signature of signer.
func SignOrder(signer *identity.Credentials, order *Order) *AuthorizeRequest {
	return &AuthorizeRequest{signPayload(signer, orderLabel, codec.Encode(order))}
}
