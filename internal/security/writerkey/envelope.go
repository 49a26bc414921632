// Package writerkey authenticates the writer of each value, with keys that clients
// and gateways hold and nodes never do. A node can forge shares and register
// states, but no value that a reader accepts. The keys encrypt nothing, so losing
// them loses no data. docs/reference/sharing-format.md specifies the envelope,
// and specification.go the key ring file.
package writerkey

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// Layout of an envelope: format version (1 byte), key ID, tag, value.
const (
	envelopeVersion = 1
	tagOffset       = 1 + len(KeyID{})
	// Overhead is the length of an envelope less that of its value.
	Overhead = tagOffset + sha256.Size

	tagLabel = "sharevault writer tag v1"
)

var (
	// ErrMalformed reports bytes that are not an envelope of a supported version.
	ErrMalformed = errors.New("value has no writer tag of a supported format")
	// ErrUnknownKey reports an envelope whose key ID is not in the ring.
	ErrUnknownKey = errors.New("writer key is not in the key ring")
	// ErrWrongTag reports an envelope that no holder of its key made for this path and write.
	ErrWrongTag = errors.New("writer tag is wrong")
)

// Envelope is a value with the tag of its writer. It is the secret that package
// sharing splits, so no node sees the tag, and the tag confirms no guess.
type Envelope struct {
	KeyID KeyID
	// Value is unverified until [Ring.VerifyEnvelope] succeeds.
	Value []byte
	tag   []byte
}

// ParseEnvelope returns the fields of encoded, whose memory they share.
func ParseEnvelope(encoded []byte) (Envelope, error) {
	if len(encoded) < Overhead || encoded[0] != envelopeVersion {
		return Envelope{}, ErrMalformed
	}
	return Envelope{KeyID: KeyID(encoded[1:tagOffset]), tag: encoded[tagOffset:Overhead], Value: encoded[Overhead:]}, nil
}

// SealValue returns the envelope of value under the active key. The caller zeroes it.
func (r *Ring) SealValue(path string, writeID sharing.WriteID, value []byte) []byte {
	encoded := make([]byte, 0, Overhead+len(value))
	encoded = append(append(encoded, envelopeVersion), r.activeID[:]...)
	encoded = r.findKey(r.activeID).appendTag(encoded, path, writeID, value)
	return append(encoded, value...)
}

// VerifyEnvelope returns nil if a holder of a key in r sealed envelope for path and
// writeID. writeID is the ID under which the value was first split.
func (r *Ring) VerifyEnvelope(path string, writeID sharing.WriteID, envelope Envelope) error {
	key := r.findKey(envelope.KeyID)
	if key == nil {
		return fmt.Errorf("%w: key ID is %v", ErrUnknownKey, envelope.KeyID)
	}
	expected := key.appendTag(nil, path, writeID, envelope.Value)
	defer clear(expected)
	if !hmac.Equal(expected, envelope.tag) {
		return ErrWrongTag
	}
	return nil
}

func (k *key) appendTag(buffer []byte, path string, writeID sharing.WriteID, value []byte) []byte {
	prefix := make([]byte, 0, len(tagLabel)+len(writeID)+8+len(path))
	prefix = append(append(prefix, tagLabel...), writeID[:]...)
	prefix = append(binary.BigEndian.AppendUint64(prefix, uint64(len(path))), path...)
	mac := hmac.New(sha256.New, k.secret[:])
	mac.Write(prefix)
	mac.Write(value)
	return mac.Sum(buffer)
}
