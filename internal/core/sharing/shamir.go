package sharing

import (
	"crypto/hmac"
	"crypto/sha256"
	"io"
	"slices"
)

// Layout of a payload: key, tag, framed secret. The tag covers the framed secret.
const (
	shamirVersion     = 1
	tagOffset         = keySize
	frameOffset       = tagOffset + sha256.Size
	payloadHeaderSize = frameOffset + frameHeaderSize

	payloadLabel = "sharevault payload v1"
)

// writeShamirShares fills shares, the first 8 of a full-size split.
func writeShamirShares(shares []byte, random io.Reader, path string, writeID WriteID, secret []byte) error {
	payload := make([]byte, len(shares)/threshold)
	defer clear(payload)
	if err := readRandom(random, payload[:keySize]); err != nil {
		return err
	}
	encodeFrame(payload[frameOffset:], shamirVersion, secret)
	copy(payload[tagOffset:], computeTag(payload, path, writeID))
	return writeRandomShares(shares, random, payload)
}

// combineShamirShares returns the framed secret of the items on p, or nil if they are not authentic.
func combineShamirShares(p *polynomial, path string, writeID WriteID) []byte {
	payload := p.evaluate(0)
	if !hmac.Equal(computeTag(payload, path, writeID), payload[tagOffset:frameOffset]) {
		return nil
	}
	return slices.Clone(payload[frameOffset:])
}

func computeTag(payload []byte, path string, writeID WriteID) []byte {
	buffer := make([]byte, 0, len(payloadLabel)+len(writeID)+8+len(path))
	buffer = AppendWriteContext(append(buffer, payloadLabel...), path, writeID)
	mac := hmac.New(sha256.New, payload[:keySize])
	mac.Write(buffer)
	mac.Write(payload[frameOffset:])
	return mac.Sum(buffer[:0])
}
