// Package dispersal is an experiment: encrypt a secret, erasure-code the ciphertext
// 8-of-16, and apply Shamir's scheme only to the key. Its secrecy is computational.
// See journal/dispersal.md.
package dispersal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/klauspost/reedsolomon"

	"sharevault/internal/sharing"
)

const (
	threshold, shareCount = 8, 16
	keySize               = 32
	// keyColumnSize and alignment keep the key out of the library's table lookups.
	keyColumnSize, alignment = 64, 64
)

// Row 0 of the code is the key's and is never stored, which makes the key column
// of rows 1 to 16 a Shamir sharing. Any 8 of those rows restore rows 0 to 7.
var getShareCode = sync.OnceValues(func() (reedsolomon.Encoder, error) {
	return reedsolomon.New(threshold, shareCount+1-threshold, reedsolomon.WithMaxGoroutines(1))
})

// The pieces of a stripe cost what the product's do: 6 half-items from 8.
var getPieceCode = sync.OnceValues(func() (reedsolomon.Encoder, error) {
	return reedsolomon.New(8, 6, reedsolomon.WithMaxGoroutines(1))
})

func newAEAD(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// SplitSecret returns 28 items and their digests.
func SplitSecret(path string, writeID sharing.WriteID, secret []byte) (*sharing.Split, error) {
	shareCode, shareError := getShareCode()
	pieceCode, pieceError := getPieceCode()
	var columns [threshold * keyColumnSize]byte
	_, _ = rand.Read(columns[:]) // It never fails.
	aead, err := newAEAD(columns[:keySize])
	if err := errors.Join(err, shareError, pieceError); err != nil {
		return nil, err
	}
	fragmentSize := (4 + len(secret) + aead.Overhead() + threshold - 1) / threshold
	itemSize := (keyColumnSize + fragmentSize + 2*alignment - 1) / (2 * alignment) * 2 * alignment
	fragmentSize = itemSize - keyColumnSize
	ciphertext := make([]byte, threshold*fragmentSize)
	copy(binary.BigEndian.AppendUint32(ciphertext[:0], uint32(len(secret)))[4:cap(ciphertext)], secret)
	aead.Seal(ciphertext[:0], make([]byte, aead.NonceSize()), ciphertext[:len(ciphertext)-aead.Overhead()], append(writeID[:], path...))

	rows, buffer := make([][]byte, 29), make([]byte, 29*itemSize)
	for index := range rows {
		if rows[index] = buffer[index*itemSize:][:itemSize]; index < threshold {
			copy(rows[index], columns[index*keyColumnSize:][:keyColumnSize])
			copy(rows[index][keyColumnSize:], ciphertext[index*fragmentSize:])
		}
	}
	err = shareCode.Encode(rows[:1+shareCount])
	split := new(sharing.Split)
	for stripe := range split.Items {
		items := split.Items[stripe][:]
		copy(items, rows[1+4*stripe:][:4])
		copy(items[4:], rows[1+shareCount+3*stripe:])
		var halves [14][]byte
		for slot, item := range items {
			halves[2*slot], halves[2*slot+1] = item[:itemSize/2], item[itemSize/2:]
		}
		err = errors.Join(err, pieceCode.Encode(halves[:]))
		for slot, item := range items {
			split.Digests[stripe][slot] = sharing.HashItem(writeID, stripe, sharing.Slot(slot), item)
		}
	}
	return split, err
}

// CombineShares restores the secret from 8 shares.
func CombineShares(path string, writeID sharing.WriteID, shares []sharing.Share) ([]byte, error) {
	rows := make([][]byte, 1+shareCount)
	for _, share := range shares {
		rows[1+4*share.Stripe+int(share.Slot)] = share.Data
	}
	code, err := getShareCode()
	if err == nil {
		err = code.ReconstructData(rows)
	}
	if err != nil {
		return nil, err
	}
	aead, err := newAEAD(rows[0][:keySize])
	if err != nil {
		return nil, err
	}
	ciphertext := make([]byte, 0, threshold*len(rows[0]))
	for _, row := range rows[:threshold] {
		ciphertext = append(ciphertext, row[keyColumnSize:]...)
	}
	plaintext, err := aead.Open(ciphertext[:0], make([]byte, aead.NonceSize()), ciphertext, append(writeID[:], path...))
	if err != nil {
		return nil, err
	}
	return plaintext[4:][:binary.BigEndian.Uint32(plaintext)], nil
}
