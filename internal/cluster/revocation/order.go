package revocation

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	// orderLabel versions an order, and separates it from every other use of an operator's key.
	orderLabel         = "sharevault revocation order v1\x00"
	maxCertificateSize = 1536
)

// PublicKey is the key in a peer's certificate. A renewal keeps it, so a revocation
// of the key covers all renewals.
type PublicKey [ed25519.PublicKeySize]byte

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText returns the key in hexadecimal.
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText is [ParsePublicKey].
func (k *PublicKey) UnmarshalText(text []byte) (err error) {
	*k, err = ParsePublicKey(string(text))
	return err
}

// ParsePublicKey parses the result of [PublicKey.String].
func ParsePublicKey(text string) (PublicKey, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(PublicKey{}) {
		return PublicKey{}, fmt.Errorf("public key has %d characters, expected %d hexadecimal digits", len(text), 2*len(PublicKey{}))
	}
	return PublicKey(decoded), nil
}

// GetPublicKey returns the key of certificate, or zero if it is not an Ed25519 key.
func GetPublicKey(certificate *x509.Certificate) (key PublicKey) {
	actual, _ := certificate.PublicKey.(ed25519.PublicKey)
	copy(key[:], actual)
	return key
}

// IsRevocable reports whether an [Order] affects certificates of role. A node's
// identity ends by replacement.
func IsRevocable(role identity.Role) bool {
	return role != identity.RoleNode
}

// Order is an operator's signed, permanent revocation of one key.
type Order struct {
	Subject PublicKey
	// Signer is the operator's certificate in DER form.
	Signer    []byte
	Signature [ed25519.SignatureSize]byte
}

// OrderID identifies an order by its subject and a certificate: that of its signer in a
// [Denylist], and that of the signer's authority in an exchange.
type OrderID [16]byte

// SignOrder returns the revocation of subject by operator.
func SignOrder(operator *identity.Snapshot, subject PublicKey) Order {
	order := Order{Subject: subject, Signer: operator.Certificate.Raw}
	copy(order.Signature[:], operator.SignMessage(order.getSignedMessage()))
	return order
}

// Code implements [codec.Message].
func (o *Order) Code(c *codec.Codec) {
	c.Array(o.Subject[:])
	c.Bytes(&o.Signer)
	c.Require(len(o.Signer) <= maxCertificateSize)
	c.Array(o.Signature[:])
}

// codeOrders omits the signer of an order if that of the previous one equals it. It is most of an order's size.
func codeOrders(c *codec.Codec, orders *[]Order) {
	var previous []byte
	codec.List(c, orders, func(order *Order, c *codec.Codec) {
		hasPreviousSigner := func() bool { return len(previous) > 0 && bytes.Equal(order.Signer, previous) }
		isRepeated := hasPreviousSigner()
		if c.Bool(&isRepeated); isRepeated {
			c.Array(order.Subject[:])
			c.Array(order.Signature[:])
			if order.Signer == nil { // Only a decoder modifies order.
				order.Signer = previous
			}
		} else {
			order.Code(c)
		}
		c.Require(isRepeated == hasPreviousSigner())
		previous = order.Signer
	})
}

func compareSigners(a, b Order) int { return bytes.Compare(a.Signer, b.Signer) }

func (o *Order) getSignedMessage() []byte { return append([]byte(orderLabel), o.Subject[:]...) }

func (o *Order) getID() OrderID { return computeOrderID(o.Subject, o.Signer) }

func computeOrderID(subject PublicKey, certificate []byte) OrderID {
	digest := sha256.Sum256(slices.Concat(subject[:], certificate))
	return OrderID(digest[:])
}

// verifySignature returns the signer's certificate without verifying its issuer.
func (o *Order) verifySignature() (*x509.Certificate, error) {
	certificate, err := x509.ParseCertificate(o.Signer)
	if err != nil {
		return nil, err
	}
	return certificate, certificate.CheckSignature(x509.PureEd25519, o.getSignedMessage(), o.Signature[:])
}

// VerifySigner returns the operator that signed o, if one of authorities certifies
// it. The operator may be expired or revoked: a revocation must not lapse.
func (o *Order) VerifySigner(authorities *x509.CertPool) (identity.Peer, error) {
	certificate, err := o.verifySignature()
	if err != nil {
		return identity.Peer{}, err
	}
	signer, err := identity.VerifyIssuer(authorities, certificate)
	if err == nil && signer.Role != identity.RoleOperator {
		err = fmt.Errorf("signer is %v, expected an operator", signer)
	}
	return signer, err
}
