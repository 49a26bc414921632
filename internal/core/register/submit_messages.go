package register

import (
	"errors"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
)

// SubmitRequest passes a command to the delegate, the client that orders the contending
// commands of a key. A node relays the request and its reply, and can forge neither.
type SubmitRequest struct {
	Path    string
	Command Command
	// Nonce binds the reply to this request.
	Nonce Ballot
	// Floor is a ballot time that the delegate should exceed.
	Floor Timestamp
	Attestation
}

// GetType implements [protocol.Request].
func (*SubmitRequest) GetType() protocol.Type { return protocol.TypeSubmit }

// NewReply implements [Call].
func (*SubmitRequest) NewReply() codec.Message { return new(SubmitReply) }

func (m *SubmitRequest) codeUnsigned(c *codec.Codec) {
	access.CodePath(c, &m.Path)
	m.Command.Code(c)
	m.Nonce.Code(c)
	codec.Uint(c, &m.Floor)
}

// Code implements [codec.Message].
func (m *SubmitRequest) Code(c *codec.Codec) {
	m.codeUnsigned(c)
	m.Attestation.Code(c)
}

func (m *SubmitRequest) getSignedBytes() []byte {
	return codec.Append([]byte(submissionLabel), codeFunc(m.codeUnsigned))
}

// Sign sets the attestation of m.
func (m *SubmitRequest) Sign(authenticator Authenticator) {
	m.Signature, m.Certificate = authenticator.SignMessage(m.getSignedBytes())
}

// VerifySignature returns nil if a client that may submit the command signed m.
func (m *SubmitRequest) VerifySignature(verifier Verifier) error {
	rights, err := verifier.VerifySignature(m.getSignedBytes(), &m.Signature, m.Certificate)
	if err == nil && !rights.MaySubmit(m.Path, &m.Command) {
		return errSignerUnauthorized
	}
	return err
}

// LocalSubmission is a [SubmitRequest] for the delegate of the submitter's own process. An
// [Environment] passes it to no node.
type LocalSubmission struct{ *SubmitRequest }

// SubmitReply is the outcome of a submitted command.
type SubmitReply struct {
	Outcome
	// HasNoDelegate is true if the node knows no client that can be the delegate.
	HasNoDelegate bool
	// Value, Fence and Ballot are from the proposal that decided the command.
	Ballot Ballot
	Value  Value
	Fence  Timestamp
	// EvictedVersion is at least the version of each decision that this proposal has evicted.
	EvictedVersion uint64
	// Proposal is that proposal, if the command's kind needs it.
	Proposal *Proposal
	Attestation
}

func (m *SubmitReply) codeUnsigned(c *codec.Codec) {
	codec.Index(c, &m.Status, statusCount)
	codec.Uint(c, &m.Version)
	c.Bool(&m.HasNoDelegate)
	m.Ballot.Code(c)
	m.Value.Code(c)
	codec.Uint(c, &m.Fence)
	codec.Uint(c, &m.EvictedVersion)
	codec.Optional(c, &m.Proposal, (*Proposal).Code)
}

// Code implements [codec.Message].
func (m *SubmitReply) Code(c *codec.Codec) {
	m.codeUnsigned(c)
	m.Attestation.Code(c)
}

// IsDecision reports whether a chosen proposal decided the command.
func (m *SubmitReply) IsDecision() bool {
	return m.Status != StatusUnavailable && m.Status != StatusIndeterminate
}

func (m *SubmitReply) getSignedBytes(request *SubmitRequest) []byte {
	return codec.Append(codec.Append([]byte(decisionLabel), codeFunc(request.codeUnsigned)), codeFunc(m.codeUnsigned))
}

// Sign sets the attestation of m, the reply to request.
func (m *SubmitReply) Sign(authenticator Authenticator, request *SubmitRequest) {
	m.Signature, m.Certificate = authenticator.SignMessage(m.getSignedBytes(request))
}

var errNoDecision = errors.New("reply holds no decision")

// verifyDecision returns nil if m is a decision of request by a client that may propose.
func (m *SubmitReply) verifyDecision(verifier Verifier, request *SubmitRequest) error {
	if m == nil || !m.IsDecision() {
		return errNoDecision
	}
	rights, err := verifier.VerifySignature(m.getSignedBytes(request), &m.Signature, m.Certificate)
	if err == nil && !rights.MayPropose(request.Path) {
		return errSignerUnauthorized
	}
	return err
}
