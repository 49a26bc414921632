package store

import (
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"slices"
)

// recordCipher encrypts the records of one segment. The nonce of a ciphertext begins with
// its file offset. It is unique because the keys are random per segment, and only
// the Store that created a segment assigns its offsets, each once.
type recordCipher struct {
	format formatVersion
	aead   cipher.AEAD
	// headerAEAD seals the headers of values in format 2, which keep half of its tag. The full tag
	// of the value covers the table and ID, so a forged header could only name a corrupt value.
	headerAEAD cipher.AEAD
}

const (
	nonceSize = 12
	// valueParametersSize is the size of the buffer of formatValueParameters.
	valueParametersSize = nonceSize + len(ID{})
)

// Invariant: openValue has room for the parameters in the header.
const _ = uint(shortHeaderSize - valueParametersSize)

// formatNonce overwrites the first nonceSize bytes of buffer and returns them.
// A nonce in its own array would cost a heap allocation per call.
func formatNonce(buffer []byte, offset uint32) []byte {
	nonce := buffer[:nonceSize]
	clear(nonce)
	binary.LittleEndian.PutUint32(nonce, offset)
	return nonce
}

// formatValueParameters returns, in buffer, the inputs of the value of the record at offset.
func (c *recordCipher) formatValueParameters(
	buffer []byte, table Table, id *ID, offset uint32,
) (nonce, associatedData []byte) {
	nonce = formatNonce(buffer, offset+c.format.getHeaderSize())
	if c.format == format1 {
		return nonce, nil
	}
	nonce[4], associatedData = byte(table), buffer[nonceSize:valueParametersSize]
	copy(associatedData, id[:])
	return nonce, associatedData
}

// sealRecord appends the record to buffer, in the current format.
func (c *recordCipher) sealRecord(buffer []byte, r *record, value []byte) []byte {
	start := len(buffer)
	end := start + int(r.getEncodedSize())
	if end+valueParametersSize > cap(buffer) {
		// Doubling copies less than append does, and the caller holds the store's mutex.
		buffer = slices.Grow(buffer, max(end-start+valueParametersSize, start))
	}
	scratch := buffer[end : end+valueParametersSize]
	plaintext := appendHeader(buffer, &r.recordHeader)[start:]
	if r.isTombstone {
		return c.aead.Seal(buffer, formatNonce(scratch, r.offset), plaintext, nil)
	}
	buffer = c.headerAEAD.Seal(buffer, formatNonce(scratch, r.offset), plaintext, nil)[:start+shortHeaderSize]
	nonce, associatedData := c.formatValueParameters(scratch, r.table, &r.id, r.offset)
	buffer = c.aead.Seal(buffer, nonce, value, associatedData)
	if r.isCorrupt {
		clear(buffer[end-tagSize:])
	}
	return buffer
}

// headerScratch is the working memory of openHeader.
type headerScratch struct {
	nonce               [nonceSize]byte
	plaintext, resealed [longHeaderSize]byte
}

// openHeader authenticates the start of encoded, which has at least longHeaderSize bytes,
// as the header at offset. It does not modify encoded.
func (c *recordCipher) openHeader(scratch *headerScratch, encoded []byte, offset uint32) (recordHeader, bool) {
	nonce := formatNonce(scratch.nonce[:], offset)
	if c.format != format1 {
		// GCM in the standard library verifies no tag of 8 bytes. Its keystream depends only on the
		// nonce, so Seal also decrypts, and a second Seal computes the tag of the ciphertext.
		plaintext := c.headerAEAD.Seal(scratch.plaintext[:0], nonce, encoded[:headerPlaintextSize], nil)
		resealed := c.headerAEAD.Seal(scratch.resealed[:0], nonce, plaintext[:headerPlaintextSize], nil)
		if subtle.ConstantTimeCompare(resealed[:shortHeaderSize], encoded[:shortHeaderSize]) == 1 {
			header, isValid := parseHeader(plaintext, c.format)
			return header, isValid && !header.isTombstone
		}
	}
	plaintext, err := c.aead.Open(scratch.plaintext[:0], nonce, encoded[:longHeaderSize], nil)
	if err != nil {
		return recordHeader{}, false
	}
	header, isValid := parseHeader(plaintext, c.format)
	return header, isValid && (header.isTombstone || c.format == format1)
}

// openValue decrypts the value of the record at offset in place, and overwrites its
// header. The caller knows table and id, so a damaged header does not lose the value.
func (c *recordCipher) openValue(encoded []byte, table Table, id *ID, offset uint32) ([]byte, error) {
	ciphertext := encoded[c.format.getHeaderSize():]
	nonce, associatedData := c.formatValueParameters(encoded, table, id, offset)
	return c.aead.Open(ciphertext[:0], nonce, ciphertext, associatedData)
}
