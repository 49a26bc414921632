package identity

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// A joined certificate has three signatures: a provisioner's on the order, that of the order's token key on the
// key of the new machine, and a collector's on the certificate.

const (
	joinOrderLabel   = "sharevault join order v1\x00"
	joinRequestLabel = "sharevault join request v1\x00"
	// JoinLimitPeriod is the period of [JoinRights.DailyLimit].
	JoinLimitPeriod = 24 * time.Hour
	// minJoinHistoryLength is the number of its node's joins that a certificate lists whatever their age.
	minJoinHistoryLength = 8
	// MaxJoinHistoryLength bounds those that it lists within JoinLimitPeriod.
	MaxJoinHistoryLength = 64
)

// JoinRights are the rights of a provisioner.
type JoinRights struct {
	// groups holds decimal identifiers between commas, so that a [Peer] stays comparable.
	groups string
	// DailyLimit bounds the joins in those groups within [JoinLimitPeriod].
	DailyLimit uint32
}

// NewJoinRights returns the rights to replace dailyLimit nodes of groups a day.
func NewJoinRights(groups []placement.GroupID, dailyLimit uint32) JoinRights {
	numbers := make([]string, len(groups))
	for index, group := range groups {
		numbers[index] = strconv.Itoa(int(group))
	}
	return JoinRights{groups: strings.Join(numbers, ","), DailyLimit: dailyLimit}
}

// CoversGroup reports whether r includes the nodes of group.
func (r JoinRights) CoversGroup(group placement.GroupID) bool {
	return slices.Contains(strings.Split(r.groups, ","), strconv.Itoa(int(group)))
}

// CheckNode returns an error unless p is a provisioner that may replace node.
func (p *Peer) CheckNode(node placement.NodeID) error {
	if !p.JoinRights.CoversGroup(node.Group) {
		return fmt.Errorf("%v may replace the nodes of the groups [%s], but not node %v", *p, p.JoinRights.groups, node)
	}
	return nil
}

// TokenKey is the public key of a join token.
type TokenKey [ed25519.PublicKeySize]byte

// JoinOrder is a provisioner's statement that the machine of Node is off, and that the holder of the private half
// of TokenKey may become Incarnation.
type JoinOrder struct {
	Node        placement.NodeID
	Incarnation placement.Incarnation
	// CertificateName is that of the node's group.
	CertificateName   string
	TokenKey          TokenKey
	ExpiryUnixSeconds uint64
	// provisioner is the signer's certificate in DER form.
	provisioner []byte
	signature   [ed25519.SignatureSize]byte
}

// Code implements [codec.Message].
func (o *JoinOrder) Code(c *codec.Codec) {
	codec.Uint(c, &o.Node.Group)
	codec.Index(c, &o.Node.Member, placement.GroupSize)
	codec.Uint(c, &o.Incarnation)
	c.String(&o.CertificateName)
	c.Array(o.TokenKey[:])
	codec.Uint(c, &o.ExpiryUnixSeconds)
	c.Bytes(&o.provisioner)
	c.Array(o.signature[:])
}

// GetExpiry returns the last time at which o permits a join.
func (o *JoinOrder) GetExpiry() time.Time { return time.Unix(int64(o.ExpiryUnixSeconds), 0) }

// GetPeer returns the identity that o grants.
func (o *JoinOrder) GetPeer() Peer {
	return Peer{Role: RoleNode, Name: o.CertificateName, Node: o.Node, Incarnation: o.Incarnation}
}

func (o *JoinOrder) getSignedMessage() []byte {
	unsigned := *o
	clear(unsigned.signature[:])
	return append([]byte(joinOrderLabel), codec.Encode(&unsigned)...)
}

// SignOrder signs the exported fields of o.
func (o *JoinOrder) SignOrder(provisioner *Snapshot) {
	o.provisioner = provisioner.Certificate.Raw
	copy(o.signature[:], provisioner.SignMessage(o.getSignedMessage()))
}

// JoinRequest binds an order to the key that the new machine has generated.
type JoinRequest struct {
	Order      JoinOrder
	MachineKey [ed25519.PublicKeySize]byte
	signature  [ed25519.SignatureSize]byte
}

// NewJoinRequest signs machineKey with tokenKey, the private key of the token of order.
func NewJoinRequest(order JoinOrder, tokenKey ed25519.PrivateKey, machineKey ed25519.PublicKey) *JoinRequest {
	request := &JoinRequest{Order: order}
	copy(request.MachineKey[:], machineKey)
	copy(request.signature[:], ed25519.Sign(tokenKey, request.getSignedMessage()))
	return request
}

// Code implements [codec.Message].
func (r *JoinRequest) Code(c *codec.Codec) {
	r.Order.Code(c)
	c.Array(r.MachineKey[:])
	c.Array(r.signature[:])
}

func (r *JoinRequest) getSignedMessage() []byte {
	return slices.Concat([]byte(joinRequestLabel), codec.Encode(&r.Order), r.MachineKey[:])
}

// VerifySigners returns the provisioner if its certificate is valid at instant and covers the node, and both
// signatures hold. It ignores the expiry of the order.
func (r *JoinRequest) VerifySigners(authorities *x509.CertPool, instant time.Time) (*x509.Certificate, Peer, error) {
	order := &r.Order
	certificate, provisioner, err := verifySigner(authorities, order.provisioner, RoleProvisioner, instant)
	switch {
	case err != nil:
	case order.Incarnation < 2:
		err = fmt.Errorf("join order has incarnation %d, expected at least 2", order.Incarnation)
	case certificate.CheckSignature(x509.PureEd25519, order.getSignedMessage(), order.signature[:]) != nil:
		err = fmt.Errorf("join order has an invalid signature of %v", provisioner)
	case !ed25519.Verify(order.TokenKey[:], r.getSignedMessage(), r.signature[:]):
		err = errors.New("join request has an invalid signature of its token")
	default:
		err = provisioner.CheckNode(order.Node)
	}
	return certificate, provisioner, err
}

// TokenID identifies the tokens of one replacement.
type TokenID [8]byte

// GetID returns a prefix of k.
func (k TokenKey) GetID() TokenID { return TokenID(k[:]) }

// Join is one use of a join token.
type Join struct {
	TokenID     TokenID
	UnixSeconds uint64
}

// Code implements [codec.Message].
func (j *Join) Code(c *codec.Codec) {
	c.Array(j.TokenID[:])
	codec.Uint(c, &j.UnixSeconds)
}

// GetTime returns the time of j.
func (j *Join) GetTime() time.Time { return time.Unix(int64(j.UnixSeconds), 0) }

type joinProof struct {
	request JoinRequest
	// history holds the joins of the node, from this one backward.
	history []Join
}

// Code implements [codec.Message].
func (p *joinProof) Code(c *codec.Codec) {
	p.request.Code(c)
	codec.List(c, &p.history, (*Join).Code)
	c.Require(len(p.history) >= 1 && len(p.history) <= MaxJoinHistoryLength)
}

// ListJoins returns the latest joins of the node of a verified certificate, from its own backward.
// It returns none if certificate is nil, or an authority has signed its original.
func ListJoins(certificate *x509.Certificate) []Join {
	if certificate == nil {
		return nil
	}
	proof, err := parseCountersignature(GetOriginalCertificate(certificate))
	if err != nil || proof == nil || proof.join == nil {
		return nil
	}
	return proof.join.history
}

// ListJoinSigners returns the certificates of the provisioner and the collector that have enrolled the node of
// certificate, or none if an authority has signed its original. It verifies nothing.
func ListJoinSigners(certificate *x509.Certificate) (signers []*x509.Certificate) {
	proof, err := parseCountersignature(GetOriginalCertificate(certificate))
	if err != nil || proof == nil || proof.join == nil {
		return nil
	}
	for _, encoded := range [][]byte{proof.join.request.Order.provisioner, proof.collector} {
		if signer, err := x509.ParseCertificate(encoded); err == nil {
			signers = append(signers, signer)
		}
	}
	return signers
}

// CertifyJoin returns, as a collector, the certificate for request. previous is the certificate of the node's
// previous incarnation, or nil.
func (s *Snapshot) CertifyJoin(request *JoinRequest, previous *x509.Certificate) (*x509.Certificate, error) {
	template := newTemplate(getCommonName(RoleNode), DefaultLifetime)
	joinedAt := template.NotAfter.Add(-DefaultLifetime)
	history := []Join{{TokenID: request.Order.TokenKey.GetID(), UnixSeconds: uint64(joinedAt.Unix())}}
	for _, earlier := range ListJoins(previous) {
		isCounted := joinedAt.Sub(earlier.GetTime()) < JoinLimitPeriod
		if len(history) < minJoinHistoryLength || isCounted && len(history) < MaxJoinHistoryLength {
			history = append(history, earlier)
		}
	}
	proof := countersignature{join: &joinProof{request: *request, history: history}}
	return s.countersignCertificate(template, request.Order.GetPeer(), request.MachineKey[:], proof)
}

// verifyCertificate checks the provisioner at the time of the join, so certificate outlives the provisioner's.
func (p *joinProof) verifyCertificate(authorities *x509.CertPool, certificate *x509.Certificate) error {
	joinedAt, order := p.history[0].GetTime(), &p.request.Order
	if _, _, err := p.request.VerifySigners(authorities, joinedAt); err != nil {
		return err
	}
	if joinedAt.After(order.GetExpiry()) || certificate.NotAfter.After(joinedAt.Add(DefaultLifetime)) {
		return fmt.Errorf("certificate of %v has a join time after the expiry of its order, or a lifetime above %v",
			order.GetPeer(), DefaultLifetime)
	}
	return checkSubject(certificate, order.GetPeer(), p.request.MachineKey[:])
}
