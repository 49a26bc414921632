package refresh

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"io"
	"sync"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebuild"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	maskKeyLabel = "sharevault refresh mask key v2"
	// keySignatureLabel separates the signature of a key from every other use of a certificate.
	keySignatureLabel = "sharevault refresh public key v1\x00"
	// maxCachedKeyCount bounds the pairwise keys of a node. Each start of a peer adds one.
	maxCachedKeyCount = 4096
)

// participant is a helper or a new holder with its X25519 key, which the dealer relays.
type participant struct {
	node      placement.NodeID
	publicKey [32]byte
	// signature has the same key. It is nil unless [StripeTermsRequest.HasSignedKeys].
	signature *rebuild.Signed
}

// Code implements [codec.Message].
func (p *participant) Code(c *codec.Codec) {
	codec.Uint(c, &p.node.Group)
	codec.Index(c, &p.node.Member, placement.GroupSize)
	c.Array(p.publicKey[:])
	codec.Optional(c, &p.signature, (*rebuild.Signed).Code)
}

// KeyAuthority signs the key of a node, and verifies those of its peers.
type KeyAuthority struct {
	Credentials *identity.Credentials
	// IsRevoked reports whether a later incarnation has replaced a node.
	IsRevoked func(*identity.Peer) bool
}

// verifyKey returns an error unless the present incarnation of p's node has signed its key.
func (a *KeyAuthority) verifyKey(p *participant) error {
	if p.signature == nil {
		return fmt.Errorf("the key of node %v has no signature", p.node)
	}
	signer, err := p.signature.VerifyNodeKey(a.Credentials, keySignatureLabel)
	if err != nil {
		return fmt.Errorf("the key of node %v: %w", p.node, err)
	}
	if signer.Node != p.node || string(p.signature.Payload) != string(p.publicKey[:]) || a.IsRevoked(&signer) {
		return fmt.Errorf("the key of node %v has the signature of %v, which is replaced or is for another key", p.node, signer)
	}
	return nil
}

// maskKeys holds a node's X25519 key, which it creates at the first use and keeps only in memory, and the
// keys that it shares with others.
type maskKeys struct {
	mutex        sync.Mutex
	privateKey   *ecdh.PrivateKey
	pairwiseKeys map[[32]byte][32]byte
}

func (k *maskKeys) getPrivateKey(random io.Reader) (privateKey *ecdh.PrivateKey, err error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.privateKey != nil {
		return k.privateKey, nil
	}
	var seed [32]byte
	defer clear(seed[:])
	if _, err := io.ReadFull(random, seed[:]); err != nil {
		return nil, fmt.Errorf("create the mask key: %w", err)
	}
	k.privateKey, err = ecdh.X25519().NewPrivateKey(seed[:])
	return k.privateKey, err
}

// derivePairwiseKeys returns the key that the node shares with each of participants. The caller clears the result.
func (k *maskKeys) derivePairwiseKeys(random io.Reader, participants []participant) (map[placement.NodeID][32]byte, error) {
	privateKey, err := k.getPrivateKey(random)
	if err != nil {
		return nil, err
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.pairwiseKeys == nil || len(k.pairwiseKeys) >= maxCachedKeyCount {
		k.pairwiseKeys = map[[32]byte][32]byte{}
	}
	keys := make(map[placement.NodeID][32]byte, len(participants))
	for _, peer := range participants {
		key, isCached := k.pairwiseKeys[peer.publicKey]
		if !isCached {
			if key, err = derivePairwiseKey(privateKey, peer.publicKey); err != nil {
				return nil, fmt.Errorf("derive the mask key for node %v: %w", peer.node, err)
			}
			k.pairwiseKeys[peer.publicKey] = key
		}
		keys[peer.node] = key
	}
	return keys, nil
}

func derivePairwiseKey(privateKey *ecdh.PrivateKey, peerKey [32]byte) ([32]byte, error) {
	publicKey, err := ecdh.X25519().NewPublicKey(peerKey[:])
	if err != nil {
		return [32]byte{}, err
	}
	secret, err := privateKey.ECDH(publicKey)
	if err != nil {
		return [32]byte{}, err
	}
	defer clear(secret)
	key, err := hkdf.Key(sha256.New, secret, nil, maskKeyLabel, sha256.Size)
	if err != nil {
		return [32]byte{}, err
	}
	defer clear(key)
	return [32]byte(key), nil
}
