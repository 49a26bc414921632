package migrate

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"

	"filippo.io/age"
	"github.com/klauspost/reedsolomon"
)

// A share of a backup key is one line: keySharePrefix and the format version, and then in hexadecimal the
// threshold, the share's index, the ID of the split, the share's data, and a checksum of these.
//
// The key's text and threshold-1 random strings are the data of a Reed-Solomon code, and the shares are its
// parity. Any threshold of these symbols determine the rest, so fewer shares fit every key equally.
const (
	keySharePrefix        = "SHAREVAULT-KEY-SHARE-"
	keyShareFormatVersion = "1-"
	// MaxKeyShareCount bounds the shares of a key.
	MaxKeyShareCount = 32

	splitIDSize       = 8
	shareHeaderSize   = 2 + splitIDSize
	shareChecksumSize = 8
)

type keyShare struct {
	threshold, index int
	splitID          [splitIDSize]byte
	data             []byte
}

func newKeyCode(threshold int) (reedsolomon.Encoder, error) {
	return reedsolomon.New(threshold, MaxKeyShareCount, reedsolomon.WithCauchyMatrix())
}

func getShareChecksum(content []byte) []byte {
	checksum := sha256.Sum256(content)
	return checksum[:shareChecksumSize]
}

// SplitKey returns shareCount lines, of which any threshold give key, and fewer reveal nothing about it.
func SplitKey(key *age.HybridIdentity, threshold, shareCount int) (lines [][]byte, err error) {
	if threshold < 2 || threshold > shareCount || shareCount > MaxKeyShareCount {
		return nil, fmt.Errorf("--threshold is %d and --shares is %d, expected 2 <= threshold <= shares <= %d",
			threshold, shareCount, MaxKeyShareCount)
	}
	code, err := newKeyCode(threshold)
	if err != nil {
		return nil, err
	}
	symbols := [][]byte{[]byte(key.String())}
	defer func() { clearAll(symbols) }()
	for range threshold - 1 + MaxKeyShareCount {
		symbols = append(symbols, make([]byte, len(symbols[0])))
	}
	var splitID [splitIDSize]byte
	for _, random := range append([][]byte{splitID[:]}, symbols[1:threshold]...) {
		_, _ = rand.Read(random) // crypto/rand.Read never returns an error.
	}
	if err := code.Encode(symbols); err != nil {
		return nil, err
	}
	for index, data := range symbols[threshold:][:shareCount] {
		content := append(append([]byte{byte(threshold), byte(index)}, splitID[:]...), data...)
		lines = append(lines, fmt.Appendf(nil, "%s%s%X%X\n", keySharePrefix, keyShareFormatVersion, content,
			getShareChecksum(content)))
		clear(content)
	}
	return lines, nil
}

func clearAll(buffers [][]byte) {
	for _, buffer := range buffers {
		clear(buffer)
	}
}

func parseKeyShare(text []byte) (keyShare, error) {
	text, isCurrent := bytes.CutPrefix(text, []byte(keyShareFormatVersion))
	if !isCurrent {
		return keyShare{}, errors.New("the key share has another format version than 1")
	}
	content, err := hex.AppendDecode(nil, text)
	size := len(content) - shareChecksumSize
	if err != nil || size <= shareHeaderSize || !bytes.Equal(content[size:], getShareChecksum(content[:size])) ||
		content[0] < 2 || content[0] > MaxKeyShareCount || content[1] >= MaxKeyShareCount {
		return keyShare{}, errors.New("the key share is truncated or damaged")
	}
	return keyShare{int(content[0]), int(content[1]), [splitIDSize]byte(content[2:]), content[shareHeaderSize:size]}, nil
}

// KeyParser collects age private keys, and the shares of one. The zero value is empty.
type KeyParser struct {
	identities []age.Identity
	// shares holds the shares of one split by their indexes.
	shares map[int]keyShare
}

// AddFile takes the content of a file with a private key or a share on each line.
func (p *KeyParser) AddFile(content []byte) error {
	hasKey := false
	for line := range bytes.Lines(content) {
		if line = bytes.TrimSpace(line); len(line) == 0 || line[0] == '#' {
			continue
		}
		hasKey = true
		if text, isShare := bytes.CutPrefix(line, []byte(keySharePrefix)); isShare {
			if err := p.addShare(text); err != nil {
				return err
			}
			continue
		}
		identities, err := age.ParseIdentities(bytes.NewReader(line))
		if p.identities = append(p.identities, identities...); err != nil {
			hasKey = false // The library's message can quote the line.
			break
		}
	}
	if !hasKey {
		return errors.New("it is not a file of age private keys (AGE-SECRET-KEY-...) or of key shares")
	}
	return nil
}

func (p *KeyParser) addShare(text []byte) error {
	share, err := parseKeyShare(text)
	if err != nil {
		return err
	}
	for _, other := range p.shares {
		if other.splitID != share.splitID || other.threshold != share.threshold {
			return errors.New("the key share belongs to another split than an earlier one")
		}
	}
	if p.shares == nil {
		p.shares = map[int]keyShare{}
	}
	p.shares[share.index] = share
	return nil
}

// CombineKeys returns the private keys and the key of the shares. It erases the shares.
func (p *KeyParser) CombineKeys() ([]age.Identity, error) {
	var symbols [][]byte
	defer func() { clearAll(symbols) }()
	threshold := 0
	for _, share := range p.shares {
		if threshold = share.threshold; symbols == nil {
			symbols = make([][]byte, threshold+MaxKeyShareCount)
		}
		symbols[threshold+share.index] = share.data
	}
	if threshold == 0 {
		return p.identities, nil
	} else if len(p.shares) < threshold {
		return nil, fmt.Errorf("%d different key shares are given, expected %d; repeat --identity for each",
			len(p.shares), threshold)
	}
	code, err := newKeyCode(threshold)
	if err == nil {
		err = code.ReconstructData(symbols)
	}
	// The text of a key has a checksum.
	key, parseErr := age.ParseHybridIdentity(string(symbols[0]))
	if err != nil || parseErr != nil {
		return nil, errors.New("the key shares give no key, because one of them was altered")
	}
	return append(p.identities, key), nil
}
