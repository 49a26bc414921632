package sharing

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"

	"sharevault/internal/codec"
)

// maskedSum is a validated request for one item as a weighted sum of others.
// Local repair and cross-site rebuild differ only in how they construct it.
type maskedSum struct {
	// label separates the masks of different kinds of spec.
	label string
	spec  codec.Message
	// coefficients has one entry per helper, in the order of the spec.
	coefficients []element
}

// computeContribution returns the weighted item of the helper at selfIndex plus
// one mask per other helper. Both helpers of a pair add the same mask, so the
// masks cancel in the sum of all contributions and in no partial sum.
func (m maskedSum) computeContribution(selfIndex int, item []byte, getPairwiseKey func(helperIndex int) [keySize]byte) ([]byte, Form, error) {
	if selfIndex < 0 {
		return nil, Form{}, errors.New("this node is not one of the helpers")
	}
	if err := validateItemSize(len(item)); err != nil {
		return nil, Form{}, err
	}
	transcript := m.encodeTranscript(len(item))
	contribution, form := make([]byte, len(item)), Form{Coefficient: uint16(m.coefficients[selfIndex])}
	for helperIndex := range m.coefficients {
		if helperIndex == selfIndex {
			continue
		}
		// A missing key would make the mask public.
		pairwiseKey, zeroKey := getPairwiseKey(helperIndex), [keySize]byte{}
		if subtle.ConstantTimeCompare(pairwiseKey[:], zeroKey[:]) == 1 {
			return nil, Form{}, fmt.Errorf("pairwise key for helper index %d is zero", helperIndex)
		}
		form.Masks = append(form.Masks, Mask{Partner: uint8(helperIndex), ID: addMask(contribution, &pairwiseKey, transcript)})
		clear(pairwiseKey[:])
	}
	addItemProduct(m.coefficients[selfIndex], item, contribution)
	return contribution, form, nil
}

// encodeTranscript returns everything that a mask is bound to.
func (m maskedSum) encodeTranscript(itemSize int) []byte {
	transcript := codec.Append(append(make([]byte, 0, 256), m.label...), m.spec)
	for _, coefficient := range m.coefficients {
		transcript = binary.BigEndian.AppendUint16(transcript, uint16(coefficient))
	}
	return binary.BigEndian.AppendUint32(transcript, uint32(itemSize))
}

func addMask(contribution []byte, pairwiseKey *[keySize]byte, transcript []byte) MaskID {
	mac := hmac.New(sha256.New, pairwiseKey[:])
	mac.Write(transcript)
	maskKey := mac.Sum(nil)
	addKeystream((*[keySize]byte)(maskKey), contribution)
	defer clear(maskKey)
	return identifyMask((*[keySize]byte)(maskKey))
}

// SumContributions returns the sum of the contributions of all helpers to one
// repair or rebuild. The result is pseudorandom if a contribution is missing or
// belongs to another spec, so the caller must compare it with the writer's digest.
func SumContributions(contributions [][]byte) ([]byte, error) {
	if len(contributions) < minHelperCount {
		return nil, fmt.Errorf("sum has %d contributions, expected at least %d", len(contributions), minHelperCount)
	}
	itemSize := len(contributions[0])
	if err := validateItemSize(itemSize); err != nil {
		return nil, err
	}
	item := make([]byte, itemSize)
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
