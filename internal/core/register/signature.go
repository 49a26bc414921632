package register

import (
	"errors"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
)

// SignerID names the certificate of a signer.
type SignerID [8]byte

// Signature is the signature of a client. It is zero in a proposal of record format 1.
type Signature struct {
	Signer SignerID
	Value  [64]byte
}

// Code implements [codec.Message].
func (s *Signature) Code(c *codec.Codec) {
	isPresent := *s != Signature{}
	c.Bool(&isPresent)
	if isPresent {
		c.Array(s.Signer[:])
		c.Array(s.Value[:])
	}
}

// Rights are what a certificate permits in the register protocol.
type Rights interface {
	// MayRead reports whether the holder may read the metadata of path.
	MayRead(path string) bool
	// MayPropose reports whether the holder may run ballots for path.
	MayPropose(path string) bool
	// MaySubmit reports whether a delegate may apply command to path for the holder.
	MaySubmit(path string, command *Command) bool
}

// Verifier checks the signatures of clients.
type Verifier interface {
	// VerifyCertificate returns the IDs by which signatures name certificate, if it is trusted.
	VerifyCertificate(certificate []byte) ([]SignerID, error)
	// VerifySignature returns the rights of certificate if it is trusted and its key signed
	// message. If only the signature is wrong, the error is [ErrFalseSignature]. With
	// [ErrInvalidSigner] it also returns the rights.
	VerifySignature(message []byte, signature *Signature, certificate []byte) (Rights, error)
}

// Authenticator is the identity of a client.
type Authenticator interface {
	Verifier
	// SignMessage returns the signature of message, and the certificate that verifies it.
	SignMessage(message []byte) (signature Signature, certificate []byte)
	// GetRights returns the rights of that certificate.
	GetRights() Rights
}

var (
	// ErrFalseSignature reports a signature that the certificate's key did not make.
	ErrFalseSignature = errors.New("signature does not match its certificate")
	// ErrInvalidSigner reports a true signature that proves nothing, because it may be newer than
	// the expiry or revocation of its certificate.
	ErrInvalidSigner = errors.New("certificate of the signer is expired or revoked")

	errSignerUnauthorized = errors.New("signer lacks the right to the path")
)

// Each label separates one kind of signed message from every other use of a certificate's key.
const (
	proposalLabel   = "sharevault proposal v1\x00"
	submissionLabel = "sharevault submission v1\x00"
	decisionLabel   = "sharevault decision v1\x00"
)

// codeFunc adapts a function to [codec.Message].
type codeFunc func(c *codec.Codec)

func (f codeFunc) Code(c *codec.Codec) { f(c) }

func (p *Proposal) getSignedBytes(path string) []byte {
	return codec.Append([]byte(proposalLabel), codeFunc(func(c *codec.Codec) {
		c.String(&path)
		p.codeUnsigned(c)
	}))
}

// Sign sets the signature of p, a proposal for path, and returns the certificate that verifies it.
func (p *Proposal) Sign(authenticator Authenticator, path string) (certificate []byte) {
	p.Signature, certificate = authenticator.SignMessage(p.getSignedBytes(path))
	return certificate
}

// VerifySignature returns nil if a client that may propose for path signed p. It does not
// show that p is chosen.
func (p *Proposal) VerifySignature(verifier Verifier, path string, certificate []byte) error {
	rights, err := verifier.VerifySignature(p.getSignedBytes(path), &p.Signature, certificate)
	if (err == nil || errors.Is(err, ErrInvalidSigner)) && !rights.MayPropose(path) {
		return errSignerUnauthorized
	}
	return err
}

// Attestation is a signature with the certificate that verifies it.
type Attestation struct {
	Signature   Signature
	Certificate []byte
}

// Code implements [codec.Message].
func (a *Attestation) Code(c *codec.Codec) {
	a.Signature.Code(c)
	c.Bytes(&a.Certificate)
}

// FalseEvidenceNotice tells a node that a member of its group sent a client a false signature.
type FalseEvidenceNotice struct{ Member placement.MemberIndex }

// GetType implements [protocol.Request].
func (*FalseEvidenceNotice) GetType() protocol.Type { return protocol.TypeFalseEvidence }

// Code implements [codec.Message].
func (m *FalseEvidenceNotice) Code(c *codec.Codec) { codec.Index(c, &m.Member, placement.GroupSize) }

// reportFalseEvidence informs the other members of the group of sender if err is [ErrFalseSignature].
func reportFalseEvidence(environment Environment, sender placement.NodeID, err error) {
	if !errors.Is(err, ErrFalseSignature) {
		return
	}
	notice := &FalseEvidenceNotice{Member: sender.Member}
	for member := range placement.AllMembers.Remove(sender.Member).All() {
		environment.Notify(placement.NodeID{Group: sender.Group, Member: member}, notice)
	}
}
