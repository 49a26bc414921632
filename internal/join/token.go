package join

import (
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"sharevault/internal/codec"
	"sharevault/internal/config"
	"sharevault/internal/identity"
	"sharevault/internal/placement"
	"sharevault/internal/provision"
)

const (
	// tokenPrefix includes the format version.
	tokenPrefix = "svjoin1."
	// DefaultTokenLifetime is the usual time from a token's creation to its expiry.
	DefaultTokenLifetime = time.Hour
	// MaxTokenLifetime is the longest that a collector accepts.
	MaxTokenLifetime = 24 * time.Hour
)

// Token lets one machine become the next incarnation of a node. It is a secret.
type Token struct {
	Order identity.JoinOrder
	// Name is the base name of the node's files.
	Name string
	seed [ed25519.SeedSize]byte
	// authorityPEM and mapDigest authenticate the cluster to the new machine.
	authorityPEM       []byte
	mapDigest          [sha256.Size]byte
	collectorAddresses []string
}

// Format prints a placeholder, so that no format verb prints the token.
func (Token) Format(state fmt.State, _ rune) { _, _ = fmt.Fprint(state, "[redacted]") }

func codeString(text *string, c *codec.Codec) {
	content := []byte(*text)
	c.Bytes(&content)
	*text = string(content)
}

// Code implements [codec.Message].
func (t *Token) Code(c *codec.Codec) {
	t.Order.Code(c)
	codeString(&t.Name, c)
	c.Array(t.seed[:])
	c.Bytes(&t.authorityPEM)
	c.Array(t.mapDigest[:])
	codec.List(c, &t.collectorAddresses, codeString)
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
	if !hasPrefix || err != nil || codec.Decode(content, token) != nil || strings.ContainsAny(token.Name, "/.") {
		return nil, errors.New("the join token is malformed, expected the whole output of `sharevault node join-token`")
	}
	return token, nil
}

func (t *Token) getKey() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(t.seed[:]) }

// computeMapDigest covers the fields that decide where a node sends items. No unsigned map changes them.
func computeMapDigest(clusterMap *placement.Map) ([sha256.Size]byte, error) {
	content, err := json.Marshal(&placement.Map{
		Version: clusterMap.Version, Salt: clusterMap.Salt, Sites: clusterMap.Sites, Groups: clusterMap.Groups,
		Ranges: clusterMap.Ranges, Moves: clusterMap.Moves,
	})
	return sha256.Sum256(content), err
}

// TokenOptions describes one replacement.
type TokenOptions struct {
	Provisioner *config.Client
	// Selector names one node, as for [provision.FindNodes].
	Selector string
	// ChangeID makes all tokens of repeated calls interchangeable, so that one machine in all can join.
	ChangeID string
	Lifetime time.Duration
}

// CreateToken signs, as a provisioner, that the node's machine is off. It changes nothing in the cluster.
func CreateToken(ctx context.Context, options TokenOptions) (*Token, error) {
	if err := provision.ValidateChangeID(options.ChangeID); err != nil {
		return nil, err
	}
	if options.Lifetime <= 0 || options.Lifetime > MaxTokenLifetime {
		return nil, fmt.Errorf("--ttl is %v, expected a positive duration of at most %v",
			options.Lifetime, MaxTokenLifetime)
	}
	credentials, err := options.Provisioner.TLS.LoadCredentials()
	if err != nil {
		return nil, err
	}
	token, err := prepareToken(options)
	if err != nil {
		return nil, err
	}
	provisioner, order := credentials.GetSnapshot(), &token.Order
	derivation := hmac.New(sha256.New, credentials.GetSigningKey().Seed())
	derivation.Write(fmt.Appendf(nil, "sharevault join token v1\x00%v\x00%s", order.Node, options.ChangeID))
	copy(token.seed[:], derivation.Sum(nil))
	copy(order.TokenKey[:], token.getKey().Public().(ed25519.PublicKey))

	latest, err := fetchLatestCertificate(ctx, provisioner, token)
	if err != nil {
		return nil, err
	}
	if order.Incarnation, _, err = findIncarnation(latest, order.TokenKey); err != nil {
		return nil, err
	}
	order.ExpiryUnixSeconds = uint64(time.Now().Add(options.Lifetime).Unix())
	order.SignOrder(provisioner)
	return token, nil
}

// prepareToken sets the fields that follow from the provisioner's files.
func prepareToken(options TokenOptions) (*Token, error) {
	clusterMap, err := config.LoadMap(options.Provisioner.MapFile)
	if err != nil {
		return nil, err
	}
	nodes, err := provision.FindNodes(clusterMap, options.Selector)
	if err != nil {
		return nil, err
	}
	if len(nodes) > 1 {
		return nil, fmt.Errorf("%q names the nodes %v, expected one; each needs its own token", options.Selector, nodes)
	}
	token := &Token{
		Order: identity.JoinOrder{Node: nodes[0]}, Name: provision.GetNodeName(clusterMap, nodes[0]),
		collectorAddresses: options.Provisioner.CollectorAddresses,
	}
	if token.authorityPEM, err = os.ReadFile(options.Provisioner.TLS.AuthorityFile); err != nil {
		return nil, err
	}
	token.mapDigest, err = computeMapDigest(clusterMap)
	return token, err
}

// fetchLatestCertificate verifies the reply, so that a collector cannot choose the incarnation.
func fetchLatestCertificate(ctx context.Context, provisioner *identity.Snapshot, t *Token) (*x509.Certificate, error) {
	body, err := json.Marshal(CheckRequest{Node: t.Order.Node, TokenKey: t.Order.TokenKey})
	if err != nil {
		return nil, err
	}
	var reply CheckReply
	caller := collectorClient{addresses: t.collectorAddresses, provisioner: provisioner}
	if err := caller.callAny(ctx, CheckPath, body, &reply); err != nil || len(reply.Latest) == 0 {
		return nil, err
	}
	latest, peer, err := parseCertificate(provisioner.Authorities, reply.Latest)
	if err == nil && (peer.Role != identity.RoleNode || peer.Node != t.Order.Node) {
		err = fmt.Errorf("the collector sent the certificate of %v, expected one of node %v", peer, t.Order.Node)
	}
	return latest, err
}

func parseCertificate(authorities *x509.CertPool, encoded []byte) (*x509.Certificate, identity.Peer, error) {
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, identity.Peer{}, fmt.Errorf("parse the certificate in the collector's reply: %w", err)
	}
	peer, err := identity.VerifyIssuer(authorities, certificate)
	return certificate, peer, err
}
