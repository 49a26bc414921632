package sharing

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
)

const maskKeyLabel = "sharevault mask key v2"

// maskedSum is a validated request for one item as a weighted sum of others.
// Local repair and cross-site rebuild differ only in how they construct it.
type maskedSum struct {
	// label separates the masks of different kinds of spec.
	label string
	spec  codec.Message
	// coefficients has one entry per helper, in the order of the spec.
	coefficients []element
}

// maxShortMaskSize is the size up to which single blocks cost less than the allocation in [cipher.NewCTR].
const maxShortMaskSize = 320

// masker holds what one helper reuses between contributions.
type masker struct {
	transcript []byte
	// block is here because the arguments of a cipher escape to the heap.
	block [aes.BlockSize]byte
	// keystream is that of a short mask, with its identifier.
	keystream [maxShortMaskSize + aes.BlockSize]byte
}

// newMaskCipher returns the cipher of all masks under key, which it zeroes. One key schedule serves a
// whole batch; a key for each mask would cost more than the keystream of a compact item.
func newMaskCipher(key [keySize]byte) cipher.Block {
	var input [len(maskKeyLabel) + keySize]byte
	defer clear(input[:])
	defer clear(key[:])
	copy(input[copy(input[:], maskKeyLabel):], key[:])
	key = sha256.Sum256(input[:])
	return newBlockCipher(&key)
}

// newPairwiseCipher is [newMaskCipher] for the key of one pair of helpers.
func newPairwiseCipher(pairwiseKey [keySize]byte) (cipher.Block, error) {
	defer clear(pairwiseKey[:])
	// A missing key would make the mask public.
	if zeroKey := [keySize]byte{}; subtle.ConstantTimeCompare(pairwiseKey[:], zeroKey[:]) == 1 {
		return nil, errors.New("pairwise key is zero")
	}
	return newMaskCipher(pairwiseKey), nil
}

// addMask adds the mask for a transcript to output. The initial counter is the CBC-MAC of all 32 bytes
// of transcriptDigest, so a target, which chooses transcripts, cannot search for two with one keystream.
func (m *masker) addMask(maskCipher cipher.Block, transcriptDigest *[sha256.Size]byte, output []byte) MaskID {
	block := m.block[:]
	clear(block)
	for input := range slices.Chunk(transcriptDigest[:], aes.BlockSize) {
		subtle.XORBytes(block, block, input)
		maskCipher.Encrypt(block, block)
	}
	if len(output) <= maxShortMaskSize {
		return m.addShortMask(maskCipher, output)
	}
	keystream := cipher.NewCTR(maskCipher, block)
	clear(block)
	keystream.XORKeyStream(block, block)
	keystream.XORKeyStream(output, output)
	return m.block
}

// addShortMask is counter mode from m.block, which it zeroes.
func (m *masker) addShortMask(maskCipher cipher.Block, output []byte) MaskID {
	high, low := binary.BigEndian.Uint64(m.block[:]), binary.BigEndian.Uint64(m.block[8:])
	clear(m.block[:])
	keystream := m.keystream[:(len(output)+2*aes.BlockSize-1)/aes.BlockSize*aes.BlockSize]
	defer clear(keystream)
	for offset := 0; offset < len(keystream); offset += aes.BlockSize {
		binary.BigEndian.PutUint64(keystream[offset:], high)
		binary.BigEndian.PutUint64(keystream[offset+8:], low)
		var carry uint64
		low, carry = bits.Add64(low, 1, 0)
		high += carry
	}
	for block := range slices.Chunk(keystream, aes.BlockSize) {
		maskCipher.Encrypt(block, block)
	}
	subtle.XORBytes(output, output, keystream[aes.BlockSize:])
	return MaskID(keystream)
}

// addContribution adds to output the weighted item of the helper at selfIndex and
// one mask per other helper. Both helpers of a pair add the same mask, so the
// masks cancel in the sum of all contributions and in no partial sum.
func (m *masker) addContribution(sum maskedSum, selfIndex int, item, output []byte,
	getCipher func(helperIndex int) (cipher.Block, error),
) (Form, error) {
	if selfIndex < 0 {
		return Form{}, errors.New("this node is not one of the helpers")
	}
	if err := validateItemSize(len(item)); err != nil {
		return Form{}, err
	}
	m.transcript = sum.appendTranscript(m.transcript[:0], len(item))
	transcriptDigest := sha256.Sum256(m.transcript)
	form := Form{Coefficient: uint16(sum.coefficients[selfIndex]), SpecDigest: HashSpec(sum.getSpecBytes(m.transcript))}
	for helperIndex := range sum.coefficients {
		if helperIndex == selfIndex {
			continue
		}
		maskCipher, err := getCipher(helperIndex)
		if err != nil {
			return Form{}, fmt.Errorf("helper index %d: %w", helperIndex, err)
		}
		maskID := m.addMask(maskCipher, &transcriptDigest, output)
		form.AddMask(helperIndex, maskID)
	}
	addItemProduct(sum.coefficients[selfIndex], item, output)
	return form, nil
}

// appendTranscript appends everything that a mask is bound to.
func (m maskedSum) appendTranscript(transcript []byte, itemSize int) []byte {
	transcript = codec.Append(append(transcript, m.label...), m.spec)
	for _, coefficient := range m.coefficients {
		transcript = binary.BigEndian.AppendUint16(transcript, uint16(coefficient))
	}
	return binary.BigEndian.AppendUint32(transcript, uint32(itemSize))
}

// getSpecBytes returns the part of transcript between the label and the coefficients.
func (m maskedSum) getSpecBytes(transcript []byte) []byte {
	return transcript[len(m.label) : len(transcript)-2*len(m.coefficients)-4]
}

// SumContributions returns the sum of the contributions of all helpers to one
// repair or rebuild. The result is pseudorandom if a contribution is missing or
// belongs to another spec, so the caller must compare it with the writer's digest.
func SumContributions(contributions [][]byte) ([]byte, error) {
	return SumContributionsInto(nil, contributions)
}

// SumContributionsInto is [SumContributions], but uses buffer for the sum if that is large enough.
func SumContributionsInto(buffer []byte, contributions [][]byte) ([]byte, error) {
	if len(contributions) < minHelperCount {
		return nil, fmt.Errorf("sum has %d contributions, expected at least %d", len(contributions), minHelperCount)
	}
	itemSize := len(contributions[0])
	if err := validateItemSize(itemSize); err != nil {
		return nil, err
	}
	item := slices.Grow(buffer[:0], itemSize)[:itemSize]
	clear(item)
	for index, contribution := range contributions {
		if len(contribution) != itemSize {
			return nil, fmt.Errorf("contribution %d has %d bytes, expected %d", index, len(contribution), itemSize)
		}
		subtle.XORBytes(item, item, contribution)
	}
	return item, nil
}

// codePosition codes a stripe and a slot, and fails to decode values out of range.
func codePosition(c *codec.Codec, stripe *int, slot *Slot) {
	stripeNumber := uint64(*stripe)
	codec.Index(c, &stripeNumber, stripeCount)
	// Encoding must not write, because goroutines may share the spec.
	if int(stripeNumber) != *stripe {
		*stripe = int(stripeNumber)
	}
	codec.Index(c, slot, slotsPerStripe)
}
