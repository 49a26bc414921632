package sharing

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"io"
)

// Layout of a body: commitment, then the AES-256-GCM encryption of the framed secret.
const (
	compactVersion = 2
	commitmentSize = sha256.Size
	gcmTagSize     = 16
	bodyOverhead   = commitmentSize + frameHeaderSize + gcmTagSize

	commitmentLabel = "sharevault commitment v2"
	bodyKeyLabel    = "sharevault body key v2"
)

// getBodySize returns the length of the body that compact items of itemSize bytes hold.
func getBodySize(itemSize int) int { return threshold * (itemSize - keySize) }

// splitColumns returns the key columns and the body columns in each half of a compact item.
// Both halves have their key columns at the same offsets. Otherwise a GF(2^16) element would pair
// a key column with a public one, and some sets of 4 items would reveal part of the key.
func splitColumns(item []byte) (keyColumns, bodyColumns [2][]byte) {
	for index, half := range splitHalves(item) {
		keyColumns[index], bodyColumns[index] = half[:keySize/2], half[keySize/2:]
	}
	return keyColumns, bodyColumns
}

// scatterColumns fills columns from the start of source, and returns the rest of source.
func scatterColumns(columns [2][]byte, source []byte) []byte {
	source = source[copy(columns[0], source):]
	return source[copy(columns[1], source):]
}

func appendColumns(buffer []byte, columns [2][]byte) []byte {
	return append(append(buffer, columns[0]...), columns[1]...)
}

// writeCompactShares fills shares, the first 8 of a compact split.
func writeCompactShares(shares []byte, random io.Reader, path string, writeID WriteID, secret []byte) error {
	itemSize := len(shares) / threshold
	scratch := acquireScratch(keySize + threshold*keySize + getBodySize(itemSize))
	defer scratch.release()
	key, keyShares, body := scratch.take(keySize), scratch.take(threshold*keySize), scratch.take(getBodySize(itemSize))
	if err := readRandom(random, key); err != nil {
		return err
	}
	if err := writeRandomShares(keyShares, random, key); err != nil {
		return err
	}
	sealBody(body, key, path, writeID, secret)
	for index := range threshold {
		keyColumns, bodyColumns := splitColumns(shares[index*itemSize:][:itemSize])
		keyShares, body = scatterColumns(keyColumns, keyShares), scatterColumns(bodyColumns, body)
	}
	return nil
}

// combineCompactShares returns the framed secret of the items on p, or nil if they are not authentic.
func combineCompactShares(p *polynomial, path string, writeID WriteID) []byte {
	var key [keySize]byte
	defer clear(key[:])
	keyColumns, _ := splitColumns(p.evaluate(0))
	appendColumns(key[:0], keyColumns)
	body := make([]byte, 0, getBodySize(p.itemSize))
	for _, point := range evaluationPoints[:threshold] {
		_, bodyColumns := splitColumns(p.evaluate(point))
		body = appendColumns(body, bodyColumns)
	}
	return openBody(body, key[:], path, writeID)
}

// sealBody fills body, which is zeroed.
func sealBody(body, key []byte, path string, writeID WriteID, secret []byte) {
	commitment := deriveFromKey(commitmentLabel, key, path, writeID)
	frame := body[copy(body, commitment[:]) : len(body)-gcmTagSize]
	encodeFrame(frame, compactVersion, secret)
	newBodyCipher(key, path, writeID).Seal(frame[:0], bodyNonce[:], frame, nil)
}

// openBody decrypts body in place, and returns the framed secret, or nil if body is not authentic.
// GCM alone accepts one ciphertext under several keys, and a wrong share changes the key.
func openBody(body, key []byte, path string, writeID WriteID) []byte {
	commitment, ciphertext := deriveFromKey(commitmentLabel, key, path, writeID), body[commitmentSize:]
	if subtle.ConstantTimeCompare(commitment[:], body[:commitmentSize]) == 0 {
		return nil
	}
	frame, err := newBodyCipher(key, path, writeID).Open(ciphertext[:0], bodyNonce[:], ciphertext, nil)
	if err != nil {
		return nil
	}
	return frame
}

// bodyNonce is zero, because each key encrypts one body.
var bodyNonce [12]byte

func newBodyCipher(key []byte, path string, writeID WriteID) cipher.AEAD {
	bodyKey := deriveFromKey(bodyKeyLabel, key, path, writeID)
	aead, err := cipher.NewGCM(newBlockCipher(&bodyKey))
	if err != nil {
		panic(fmt.Sprintf("sharing: GCM rejects AES: %v", err))
	}
	return aead
}

// newBlockCipher returns AES-256 under key, which it zeroes.
func newBlockCipher(key *[keySize]byte) cipher.Block {
	defer clear(key[:])
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(fmt.Sprintf("sharing: AES rejects a key of %d bytes: %v", keySize, err))
	}
	return block
}

func deriveFromKey(label string, key []byte, path string, writeID WriteID) [sha256.Size]byte {
	// The capacity keeps usual paths on the stack. A longer path leaves the key in both buffers.
	prefix := append(append(make([]byte, 0, 256), label...), key...)
	input := AppendWriteContext(prefix, path, writeID)
	defer clear(prefix)
	defer clear(input)
	return sha256.Sum256(input)
}
