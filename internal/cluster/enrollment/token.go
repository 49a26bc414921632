package enrollment

import (
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	// tokenPrefix includes the format version.
	tokenPrefix  = "svjoin1."
	tokenKeyInfo = "sharevault join token v1\x00%v\x00%s"
	// DefaultTokenLifetime is the usual time from the creation of a token to its expiry.
	DefaultTokenLifetime = time.Hour
	maxTokenLifetime     = 24 * time.Hour
)

// Token lets one machine become the next incarnation of a node. It is a secret.
type Token struct {
	Order              identity.JoinOrder
	CollectorAddresses []string
	// Authorities, mapVersion and mapDigest authenticate the cluster to the new machine.
	Authorities []*x509.Certificate
	mapVersion  uint64
	mapDigest   [sha256.Size]byte
	seed        [ed25519.SeedSize]byte
}

// Format prints a placeholder, so that no format verb prints the token.
func (Token) Format(state fmt.State, _ rune) { _, _ = fmt.Fprint(state, "[redacted]") }

// Code implements [codec.Message].
func (t *Token) Code(c *codec.Codec) {
	t.Order.Code(c)
	codec.List(c, &t.CollectorAddresses, func(address *string, c *codec.Codec) { c.String(address) })
	codec.List(c, &t.Authorities, func(authority **x509.Certificate, c *codec.Codec) {
		var encoded []byte
		if *authority != nil {
			encoded = (*authority).Raw
		}
		if c.Bytes(&encoded); *authority == nil {
			var err error
			*authority, err = x509.ParseCertificate(encoded)
			c.Require(err == nil)
		}
	})
	codec.Uint(c, &t.mapVersion)
	c.Array(t.mapDigest[:])
	c.Array(t.seed[:])
}

// EncodeToken returns the token as one line of text.
func (t *Token) EncodeToken() string {
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(codec.Encode(t))
}

// ParseToken is the inverse of [Token.EncodeToken]. No error quotes text.
func ParseToken(text string) (*Token, error) {
	encoded, hasPrefix := strings.CutPrefix(strings.TrimSpace(text), tokenPrefix)
	content, err := base64.RawURLEncoding.DecodeString(encoded)
	token := new(Token)
	if !hasPrefix || err != nil || codec.Decode(content, token) != nil {
		return nil, errors.New("the join token is malformed, expected the line that `sharevault node replace` printed")
	}
	return token, nil
}

// computeMapDigest omits the fields that `init` changes in a map file without a new version.
func computeMapDigest(clusterMap *placement.Map) [sha256.Size]byte {
	return sha256.Sum256(mapsync.EncodeMap(&placement.Map{
		Version: clusterMap.Version, Salt: clusterMap.Salt, Sites: clusterMap.Sites, Groups: clusterMap.Groups,
		Ranges: clusterMap.Ranges, Moves: clusterMap.Moves,
	}))
}

// TokenOptions describes one replacement.
type TokenOptions struct {
	Node placement.NodeID
	// ChangeID makes the tokens of repeated calls interchangeable, so that one machine in all can join.
	ChangeID           string
	Lifetime           time.Duration
	CollectorAddresses []string
}

// CreateToken signs, as the provisioner of pool, that the node's machine is off. It changes nothing in the cluster.
func CreateToken(
	ctx context.Context, pool *transport.Pool, clusterMap *placement.Map, options TokenOptions,
) (*Token, error) {
	if options.Lifetime < time.Second || options.Lifetime > maxTokenLifetime {
		return nil, fmt.Errorf("--ttl is %v, expected 1s to %v", options.Lifetime, maxTokenLifetime)
	}
	if len(options.CollectorAddresses) == 0 {
		return nil, errors.New("a join needs a collector, but the configuration has no collector_addresses")
	}
	provisioner, node := pool.GetCredentials().GetSnapshot(), options.Node
	token := &Token{
		Order: identity.JoinOrder{Node: node}, CollectorAddresses: options.CollectorAddresses,
		Authorities: provisioner.AuthorityCertificates,
		mapVersion:  clusterMap.Version, mapDigest: computeMapDigest(clusterMap),
	}
	order, derivation := &token.Order, hmac.New(sha256.New, pool.GetCredentials().GetSigningKey().Seed())
	derivation.Write(fmt.Appendf(nil, tokenKeyInfo, node, options.ChangeID))
	token.seed = [ed25519.SeedSize]byte(derivation.Sum(nil))
	order.TokenKey = identity.TokenKey(ed25519.NewKeyFromSeed(token.seed[:]).Public().(ed25519.PublicKey))

	evidence, err := inspectNode(ctx, pool, clusterMap, provisioner.Peer, node, order.TokenKey, func() error { return nil })
	if err != nil {
		return nil, err
	}
	var isUsed bool
	if order.Incarnation, isUsed, err = evidence.findIncarnation(node, order.TokenKey); err == nil && !isUsed {
		err = evidence.checkLimits(clusterMap, provisioner.Peer.JoinRights, node, time.Now())
	}
	if err != nil {
		return nil, err
	}
	order.CertificateName = clusterMap.Groups[node.Group].CertificateName
	order.ExpiryUnixSeconds = uint64(time.Now().Add(options.Lifetime).Unix())
	order.SignOrder(provisioner)
	return token, nil
}

// Grant holds the verified result of a join.
type Grant struct {
	Certificate  *x509.Certificate
	Map          *placement.Map
	NodeTemplate config.NodeTemplate
}

// RedeemToken obtains a certificate for machineKey, and revokes the old machine. It may be repeated with the same key.
func (t *Token) RedeemToken(ctx context.Context, machineKey ed25519.PrivateKey) (*Grant, error) {
	applicant, err := identity.NewApplicant(t.Authorities, machineKey)
	if err != nil {
		return nil, err
	}
	request := identity.NewJoinRequest(
		t.Order,
		ed25519.NewKeyFromSeed(t.seed[:]),
		machineKey.Public().(ed25519.PublicKey),
	)
	certificate, received, err := requestCertificate(
		ctx, applicant, t.Order.GetPeer(), t.CollectorAddresses, joinPath, codec.Encode(request))
	if err != nil {
		return nil, err
	}
	clusterMap, err := config.DecodeMap(received.Map)
	if err == nil {
		err = t.verifyMap(applicant.Authorities, clusterMap)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: the cluster map of the collector: %w", ErrUnavailable, err)
	}
	return &Grant{Certificate: certificate, Map: clusterMap, NodeTemplate: received.NodeTemplate}, nil
}

// verifyMap accepts the provisioner's map, or a later one that an operator has signed.
func (t *Token) verifyMap(authorities *x509.CertPool, clusterMap *placement.Map) error {
	switch {
	case computeMapDigest(clusterMap) == t.mapDigest:
		return nil
	case clusterMap.Version <= t.mapVersion || !clusterMap.HasGroup(t.Order.Node.Group):
		return fmt.Errorf("its version %d is neither the provisioner's map of version %d nor a successor",
			clusterMap.Version, t.mapVersion)
	default:
		return mapsync.VerifyMap(authorities, clusterMap)
	}
}
