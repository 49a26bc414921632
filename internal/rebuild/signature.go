package rebuild

import (
	"crypto/ed25519"
	"crypto/x509"
	"fmt"
	"slices"

	"sharevault/internal/codec"
	"sharevault/internal/identity"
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

// verifySigner returns the signer if an authority of credentials certifies it for role.
func (s *Signed) verifySigner(credentials *identity.Credentials, prefix string, role identity.Role) (identity.Peer, error) {
	certificate, err := x509.ParseCertificate(s.Certificate)
	if err != nil {
		return identity.Peer{}, fmt.Errorf("parse the signer's certificate: %w", err)
	}
	signer, err := credentials.VerifyPeer(certificate, x509.ExtKeyUsageClientAuth)
	if err != nil {
		return identity.Peer{}, fmt.Errorf("verify the signer's certificate: %w", err)
	}
	if signer.Role != role {
		return identity.Peer{}, fmt.Errorf("signer is %v, expected the role %v", signer, role)
	}
	if err := certificate.CheckSignature(x509.PureEd25519, slices.Concat([]byte(prefix), s.Payload), s.Signature); err != nil {
		return identity.Peer{}, fmt.Errorf("signature of %v is invalid: %w", signer, err)
	}
	return signer, nil
}

// getKeyPrefix binds an ephemeral key to one order.
func getKeyPrefix(id OrderID) string { return keyLabel + string(id[:]) }

// SignOrder returns the request that delivers order under the operator's signature.
func SignOrder(operator *identity.Credentials, order *Order) *AuthorizeRequest {
	return &AuthorizeRequest{signPayload(operator, orderLabel, codec.Encode(order))}
}
