package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
)

// A joined certificate is a node certificate that the authority has not signed. It is valid only with three
// signatures: a provisioner's on the order, the order's token key's on the node's key, and a collector's on the
// certificate. Every verifier checks all three, so no single online key issues a certificate.

const (
	joinOrderLabel   = "sharevault join order v1\x00"
	joinRequestLabel = "sharevault join request v1\x00"
	// MaxJoinHistoryLength bounds the joins that a certificate lists.
	MaxJoinHistoryLength = 8
	// maxJoinedCertificateSize keeps a collector from signing evidence that no reply of a node can hold.
	maxJoinedCertificateSize = 16 << 10
)

// joinExtensionID identifies version 1 of [joinExtension]. Its arc is that of RFC 5612, for private examples.
var joinExtensionID = asn1.ObjectIdentifier{1, 3, 6, 1, 4, 1, 32473, 1, 1}

// TokenKey is the public key of a join token.
type TokenKey [ed25519.PublicKeySize]byte

// JoinOrder is a provisioner's statement that the machine of Node is off, and that the
// holder of the private half of TokenKey may become Incarnation.
type JoinOrder struct {
	Node              placement.NodeID
	Incarnation       placement.Incarnation
	TokenKey          TokenKey
	ExpiryUnixSeconds uint64
	// Provisioner is the signer's certificate in DER form.
	Provisioner []byte
	Signature   [ed25519.SignatureSize]byte
}

// Code implements [codec.Message].
func (o *JoinOrder) Code(c *codec.Codec) {
	codec.Uint(c, &o.Node.Group)
	codec.Index(c, &o.Node.Member, placement.GroupSize)
	codec.Uint(c, &o.Incarnation)
	c.Array(o.TokenKey[:])
	codec.Uint(c, &o.ExpiryUnixSeconds)
	c.Bytes(&o.Provisioner)
	c.Array(o.Signature[:])
}

// GetExpiry returns the last time at which o permits a join.
func (o *JoinOrder) GetExpiry() time.Time { return time.Unix(int64(o.ExpiryUnixSeconds), 0) }

// GetPeer returns the identity that o grants.
func (o *JoinOrder) GetPeer() Peer {
	return Peer{Role: RoleNode, Node: o.Node, Incarnation: o.Incarnation}
}

func (o *JoinOrder) getSignedMessage() []byte {
	unsigned := *o
	clear(unsigned.Signature[:])
	return append([]byte(joinOrderLabel), codec.Encode(&unsigned)...)
}

// SignOrder sets the provisioner and the signature of o.
func (o *JoinOrder) SignOrder(provisioner *Snapshot) {
	o.Provisioner = provisioner.Certificate.Raw
	copy(o.Signature[:], provisioner.SignMessage(o.getSignedMessage()))
}

// JoinRequest binds an order to the key that the new machine generated.
type JoinRequest struct {
	Order     JoinOrder
	NodeKey   [ed25519.PublicKeySize]byte
	Signature [ed25519.SignatureSize]byte
}

// NewJoinRequest signs the certificate key nodeKey with the private key of the order's token.
func NewJoinRequest(order JoinOrder, tokenKey ed25519.PrivateKey, nodeKey ed25519.PublicKey) *JoinRequest {
	request := &JoinRequest{Order: order}
	copy(request.NodeKey[:], nodeKey)
	copy(request.Signature[:], ed25519.Sign(tokenKey, request.getSignedMessage()))
	return request
}

// Code implements [codec.Message].
func (r *JoinRequest) Code(c *codec.Codec) {
	r.Order.Code(c)
	c.Array(r.NodeKey[:])
	c.Array(r.Signature[:])
}

func (r *JoinRequest) getSignedMessage() []byte {
	return slices.Concat([]byte(joinRequestLabel), codec.Encode(&r.Order), r.NodeKey[:])
}

// VerifySigners returns the provisioner's certificate if it is valid at instant and covers the
// node, and both signatures hold. It ignores the expiry of the order.
func (r *JoinRequest) VerifySigners(authorities *x509.CertPool, instant time.Time) (*x509.Certificate, error) {
	order := &r.Order
	certificate, provisioner, err := verifySigner(authorities, order.Provisioner, RoleProvisioner, instant)
	switch {
	case err != nil:
		return nil, err
	case !provisioner.Groups.Contains(order.Node.Group):
		return nil, fmt.Errorf("%v covers the groups %s, but not node %v", provisioner, provisioner.Groups, order.Node)
	case order.Incarnation < 2:
		return nil, fmt.Errorf("join order has incarnation %d, expected at least 2", order.Incarnation)
	case certificate.CheckSignature(x509.PureEd25519, order.getSignedMessage(), order.Signature[:]) != nil:
		return nil, fmt.Errorf("join order has an invalid signature of %v", provisioner)
	case !ed25519.Verify(order.TokenKey[:], r.getSignedMessage(), r.Signature[:]):
		return nil, errors.New("join request has an invalid signature of its token")
	}
	return certificate, nil
}

// verifySigner accepts only a certificate that an authority signed itself.
func verifySigner(
	authorities *x509.CertPool, encoded []byte, role Role, instant time.Time,
) (*x509.Certificate, Peer, error) {
	certificate, err := x509.ParseCertificate(encoded)
	if err == nil {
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

// Join is one use of a join token.
type Join struct {
	TokenKey    TokenKey
	UnixSeconds uint64
}

// Code implements [codec.Message].
func (j *Join) Code(c *codec.Codec) {
	c.Array(j.TokenKey[:])
	codec.Uint(c, &j.UnixSeconds)
}

// GetTime returns the time of j.
func (j *Join) GetTime() time.Time { return time.Unix(int64(j.UnixSeconds), 0) }

type joinExtension struct {
	request JoinRequest
	// collector is the signer's certificate in DER form.
	collector []byte
	// history holds the latest joins of the node, from this one backward.
	history []Join
}

func (e *joinExtension) Code(c *codec.Codec) {
	e.request.Code(c)
	c.Bytes(&e.collector)
	codec.List(c, &e.history, (*Join).Code)
	c.Require(len(e.history) >= 1 && len(e.history) <= MaxJoinHistoryLength)
}

// parseJoinExtension returns nil if certificate has no such extension.
func parseJoinExtension(certificate *x509.Certificate) (*joinExtension, error) {
	for _, extension := range certificate.Extensions {
		if extension.Id.Equal(joinExtensionID) {
			parsed := new(joinExtension)
			var content []byte
			if _, err := asn1.Unmarshal(extension.Value, &content); err != nil {
				return nil, err
			}
			return parsed, codec.Decode(content, parsed)
		}
	}
	return nil, nil
}

// ListJoins returns the latest joins of the node of a verified certificate, from its own backward.
// It returns none if certificate is nil or an authority signed it.
func ListJoins(certificate *x509.Certificate) []Join {
	if certificate == nil {
		return nil
	}
	if extension, err := parseJoinExtension(certificate); err == nil && extension != nil {
		return extension.history
	}
	return nil
}

// CertifyJoin returns the joined certificate for request, signed by the collector s. previous is
// the certificate of the node's previous incarnation, or nil.
func (s *Snapshot) CertifyJoin(request *JoinRequest, previous *x509.Certificate) (*x509.Certificate, error) {
	template := newTemplate("sharevault "+RoleNode.String(), DefaultLifetime)
	joinedAt := template.NotAfter.Add(-DefaultLifetime)
	history := append([]Join{{request.Order.TokenKey, uint64(joinedAt.Unix())}}, ListJoins(previous)...)
	content, err := asn1.Marshal(codec.Encode(&joinExtension{
		request: *request, collector: s.Certificate.Raw, history: history[:min(len(history), MaxJoinHistoryLength)],
	}))
	if err != nil {
		return nil, err
	}
	template.URIs = []*url.URL{request.Order.GetPeer().formatURI()}
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth}
	template.ExtraExtensions = []pkix.Extension{{Id: joinExtensionID, Value: content}}
	nodeKey := ed25519.PublicKey(request.NodeKey[:])
	encoded, err := x509.CreateCertificate(rand.Reader, template, s.Certificate, nodeKey, s.key)
	if err != nil {
		return nil, fmt.Errorf("sign certificate: %w", err)
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, err
	}
	return certificate, verifyChain(s.Authorities, certificate)
}

// verifyCertificate checks the signers at the time of the join, so certificate outlives theirs.
func (e *joinExtension) verifyCertificate(authorities *x509.CertPool, certificate *x509.Certificate) error {
	if size := len(certificate.Raw); size > maxJoinedCertificateSize {
		return fmt.Errorf("joined certificate has %d bytes, expected at most %d", size, maxJoinedCertificateSize)
	}
	joinedAt, order := e.history[0].GetTime(), &e.request.Order
	collector, _, err := verifySigner(authorities, e.collector, RoleCollector, joinedAt)
	if err != nil {
		return err
	}
	if _, err := e.request.VerifySigners(authorities, joinedAt); err != nil {
		return err
	}
	peer, err := ParsePeer(certificate)
	switch {
	case err != nil:
		return err
	case peer != order.GetPeer() || !ed25519.PublicKey(e.request.NodeKey[:]).Equal(certificate.PublicKey):
		return fmt.Errorf("certificate of %v differs from its join request for %v", peer, order.GetPeer())
	case joinedAt.After(order.GetExpiry()) || certificate.NotAfter.After(joinedAt.Add(DefaultLifetime)):
		return fmt.Errorf("certificate of %v has a join time after its order's expiry, or a lifetime above %v",
			peer, DefaultLifetime)
	}
	return collector.CheckSignature(certificate.SignatureAlgorithm, certificate.RawTBSCertificate, certificate.Signature)
}

// VerifyCertificate returns nil if certificate is valid at instant for usage, and either one of
// authorities signed it or it is a joined certificate under them. A zero instant is the present.
func VerifyCertificate(
	authorities *x509.CertPool, certificate *x509.Certificate, usage x509.ExtKeyUsage, instant time.Time,
) error {
	extension, err := parseJoinExtension(certificate)
	if err != nil {
		return fmt.Errorf("parse the join extension: %w", err)
	}
	if extension != nil {
		if err := extension.verifyCertificate(authorities, certificate); err != nil {
			return err
		}
		// As its own root, the certificate has only its validity period and usages checked.
		authorities = x509.NewCertPool()
		authorities.AddCert(certificate)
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
