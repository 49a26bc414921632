package writerkey

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	keySize = 32
	idLabel = "sharevault writer key ID v1"
	// blockType is the PEM type of each key. It includes the format version.
	blockType     = "SHAREVAULT WRITER KEY V1"
	idHeader      = "Key-ID"
	activeHeader  = "Active"
	ageHeader     = "Age-Unknown"
	createdHeader = "Ring-Created"
	clusterHeader = "Ring-Cluster"
	// firstHeader is absent from the rings of earlier releases, which ignore it.
	firstHeader = "Ring-First"
)

// KeyID is the public name of a key.
type KeyID [8]byte

func (id KeyID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText returns the ID in hexadecimal.
func (id KeyID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// ParseKeyID parses the result of [KeyID.String].
func ParseKeyID(text string) (KeyID, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(KeyID{}) {
		return KeyID{}, fmt.Errorf("writer key ID has %d characters, expected %d hexadecimal digits", len(text), 2*len(KeyID{}))
	}
	return KeyID(decoded), nil
}

type key struct {
	id     KeyID
	secret [keySize]byte
	// isAgeUnknown marks a restored key, which may be older than those before it.
	isAgeUnknown bool
}

func newKey(secret [keySize]byte) key {
	digest := sha256.Sum256(append([]byte(idLabel), secret[:]...))
	return key{id: KeyID(digest[:]), secret: secret}
}

// Ring holds the keys that a reader accepts, of which a writer uses the active
// one. It is immutable.
type Ring struct {
	keys     []key
	activeID KeyID
	origin
}

// origin describes the creation of a ring, and rotations keep it. It is zero in a ring of an earlier release.
type origin struct {
	createdAt time.Time
	cluster   ClusterID
	// isFirst is true if the ring was created together with cluster.
	isFirst bool
}

// NewRing returns a ring with one random key.
func NewRing() *Ring {
	ring, id := new(Ring).AddKey()
	ring.activeID, ring.createdAt = id, time.Now().UTC()
	return ring
}

// Format prints a placeholder, so that no format verb prints a key.
func (Ring) Format(state fmt.State, _ rune) { _, _ = fmt.Fprint(state, "[redacted]") }

// GetActiveID returns the ID of the key that seals values.
func (r *Ring) GetActiveID() KeyID { return r.activeID }

// ListIDs returns the IDs of all keys, oldest first.
func (r *Ring) ListIDs() []KeyID {
	ids := make([]KeyID, len(r.keys))
	for index := range r.keys {
		ids[index] = r.keys[index].id
	}
	return ids
}

func (r *Ring) findKey(id KeyID) *key {
	for index := range r.keys {
		if r.keys[index].id == id {
			return &r.keys[index]
		}
	}
	return nil
}

// AddKey returns r with one more random key, which is not active, and its ID.
func (r *Ring) AddKey() (*Ring, KeyID) {
	var secret [keySize]byte
	_, _ = rand.Read(secret[:]) // Never fails.
	added := newKey(secret)
	return &Ring{keys: append(slices.Clone(r.keys), added), activeID: r.activeID, origin: r.origin}, added.id
}

// RestoreKeys returns r with the keys that only saved has, and their IDs. Those that saved shows to be
// older than the active key become the oldest. The others become the newest, so that no value leaves them.
func (r *Ring) RestoreKeys(saved *Ring) (*Ring, []KeyID) {
	missing := Ring{keys: slices.DeleteFunc(slices.Clone(saved.keys), func(k key) bool { return r.findKey(k.id) != nil })}
	var missingCount, olderCount int
	for _, k := range saved.keys {
		if r.findKey(k.id) == nil {
			missingCount++
		} else if !k.isAgeUnknown && !r.IsOlderKey(r.activeID, k.id) {
			olderCount = missingCount
		}
	}
	for index := olderCount; index < missingCount; index++ {
		missing.keys[index].isAgeUnknown = true
	}
	keys := slices.Concat(missing.keys[:olderCount], r.keys, missing.keys[olderCount:])
	return &Ring{keys: keys, activeID: r.activeID, origin: r.origin}, missing.ListIDs()
}

// ActivateKey returns r with id as its active key.
func (r *Ring) ActivateKey(id KeyID) (*Ring, error) {
	if r.findKey(id) == nil {
		return nil, fmt.Errorf("%w: key ID is %v", ErrUnknownKey, id)
	}
	activated := &Ring{keys: slices.Clone(r.keys), activeID: id, origin: r.origin}
	activated.findKey(id).isAgeUnknown = false
	return activated, nil
}

// RemoveKey returns r without id, which must not be the active key.
func (r *Ring) RemoveKey(id KeyID) (*Ring, error) {
	switch {
	case r.findKey(id) == nil:
		return nil, fmt.Errorf("%w: key ID is %v", ErrUnknownKey, id)
	case id == r.activeID:
		return nil, fmt.Errorf("writer key %v is active; activate another key first", id)
	}
	return &Ring{keys: slices.DeleteFunc(slices.Clone(r.keys), func(k key) bool { return k.id == id }), activeID: r.activeID, origin: r.origin}, nil
}

func (r *Ring) encodeKeys() (content []byte) {
	for _, k := range r.keys {
		headers := map[string]string{idHeader: k.id.String()}
		if k.id == r.activeID {
			headers[activeHeader] = "true"
		}
		if k.isAgeUnknown {
			headers[ageHeader] = "true"
		}
		if !r.createdAt.IsZero() {
			headers[createdHeader] = r.createdAt.Format(time.RFC3339Nano)
		}
		if r.cluster != "" {
			headers[clusterHeader] = string(r.cluster)
		}
		if r.isFirst {
			headers[firstHeader] = "true"
		}
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: blockType, Headers: headers, Bytes: k.secret[:]})...)
	}
	return content
}

// decodeRing rejects a damaged block, which [pem.Decode] alone would skip.
func decodeRing(content []byte) (*Ring, error) {
	ring, activeCount := new(Ring), 0
	block, rest := pem.Decode(content)
	for ; block != nil; block, rest = pem.Decode(rest) {
		if block.Type != blockType || len(block.Bytes) != keySize {
			return nil, fmt.Errorf("PEM block %d is not of type %q with %d bytes", len(ring.keys)+1, blockType, keySize)
		}
		decoded := newKey([keySize]byte(block.Bytes))
		if block.Headers[idHeader] != decoded.id.String() {
			return nil, fmt.Errorf("PEM block %d is damaged: its key does not match its %s", len(ring.keys)+1, idHeader)
		}
		if text, exists := block.Headers[createdHeader]; exists && ring.createdAt.UnmarshalText([]byte(text)) != nil {
			return nil, fmt.Errorf("PEM block %d is damaged: its %s is not an RFC 3339 time", len(ring.keys)+1, createdHeader)
		}
		decoded.isAgeUnknown, ring.isFirst = block.Headers[ageHeader] == "true", block.Headers[firstHeader] == "true"
		ring.keys, ring.cluster = append(ring.keys, decoded), ClusterID(block.Headers[clusterHeader])
		if block.Headers[activeHeader] == "true" {
			ring.activeID = decoded.id
			activeCount++
		}
	}
	if len(bytes.TrimSpace(rest)) > 0 || bytes.Count(content, []byte("-----BEGIN")) != len(ring.keys) {
		return nil, errors.New("a PEM block is incomplete or damaged")
	}
	if activeCount != 1 {
		return nil, fmt.Errorf("%d keys are active, expected 1", activeCount)
	}
	return ring, nil
}
