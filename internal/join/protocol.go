// Package join replaces a node's machine without the authority's key. A provisioner signs a join
// token, the new machine generates its keys, and a collector countersigns within limits.
//
// No party keeps state for this: the nodes' evidence of replacements records which tokens were used, and when.
package join

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"sharevault/internal/codec"
	"sharevault/internal/identity"
	"sharevault/internal/placement"
	"sharevault/internal/provision"
)

// The requests of a collector.
const (
	// CheckPath takes a [CheckRequest] from a provisioner, and returns a [CheckReply].
	CheckPath = "/v1/join-checks"
	// JoinPath takes an encoded [redemption] from anyone, and returns a [Reply].
	JoinPath = "/v1/joins"
	// ServerName is the TLS server name with which a machine without a certificate reaches JoinPath.
	ServerName = "join.sharevault.invalid"
	// MaxRequestSize bounds the body of both requests.
	MaxRequestSize = 8 << 10
)

// Classes of errors.
var (
	// ErrDenied reports an invalid, expired or revoked credential or token.
	ErrDenied = errors.New("join denied")
	// ErrConflict reports a used token or ID, or an old machine that runs.
	ErrConflict = errors.New("join conflict")
	// ErrLimited reports a reached limit. The request can be repeated later.
	ErrLimited = errors.New("join limit reached")
	// ErrUnavailable reports that no collector could decide. The request can be repeated.
	ErrUnavailable = errors.New("join service unavailable")
)

// StatusCodes maps the final classes of errors to HTTP.
var StatusCodes = map[error]int{
	ErrDenied: http.StatusForbidden, ErrConflict: http.StatusConflict, ErrLimited: http.StatusTooManyRequests,
}

// CheckRequest asks whether a token with TokenKey could replace Node now.
type CheckRequest struct {
	Node     placement.NodeID  `json:"node"`
	TokenKey identity.TokenKey `json:"token_key"`
}

// CheckReply is the positive answer to a [CheckRequest].
type CheckReply struct {
	// Latest is the certificate of the node's latest incarnation, unless that is the first.
	Latest []byte `json:"latest,omitempty"`
}

const keyProofLabel = "sharevault join key proof v1\x00"

// redemption is a request with a signature under its node key. The request alone authorizes no
// reply, because the joined certificate shows it to every peer that dials the node.
type redemption struct {
	request  identity.JoinRequest
	keyProof [ed25519.SignatureSize]byte
}

func newRedemption(request *identity.JoinRequest, nodeKey ed25519.PrivateKey) *redemption {
	r := &redemption{request: *request}
	copy(r.keyProof[:], ed25519.Sign(nodeKey, r.getSignedMessage()))
	return r
}

// Code implements [codec.Message].
func (r *redemption) Code(c *codec.Codec) {
	r.request.Code(c)
	c.Array(r.keyProof[:])
}

func (r *redemption) getSignedMessage() []byte {
	return append([]byte(keyProofLabel), codec.Encode(&r.request)...)
}

func (r *redemption) hasValidProof() bool {
	return ed25519.Verify(r.request.NodeKey[:], r.getSignedMessage(), r.keyProof[:])
}

// Reply holds what a new machine needs.
type Reply struct {
	Certificate []byte                 `json:"certificate"`
	Map         json.RawMessage        `json:"map"`
	Settings    provision.NodeSettings `json:"settings"`
}

// findIncarnation returns the incarnation that the token with key grants, and whether latest has used
// that token. latest is nil for a node that was never replaced.
func findIncarnation(
	latest *x509.Certificate, key identity.TokenKey,
) (incarnation placement.Incarnation, isUsed bool, err error) {
	if latest == nil {
		return 2, false, nil
	}
	peer, err := identity.ParsePeer(latest)
	index := slices.IndexFunc(identity.ListJoins(latest), func(join identity.Join) bool { return join.TokenKey == key })
	switch {
	case err != nil:
		return 0, false, err
	case index < 0:
		return peer.Incarnation + 1, false, nil
	case index == 0:
		return peer.Incarnation, true, nil
	default:
		return 0, false, fmt.Errorf("%w: this --id belongs to a machine before %v; use a new --id", ErrConflict, peer)
	}
}
