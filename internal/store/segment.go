package store

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"strconv"
	"time"
)

// formatVersion is the layout of a segment's files.
type formatVersion uint8

const (
	format1       formatVersion = 1
	currentFormat formatVersion = 2
)

// getHeaderSize returns the size of the header of a value.
func (f formatVersion) getHeaderSize() uint32 {
	if f == format1 {
		return uint32(longHeaderSize)
	}
	return uint32(shortHeaderSize)
}

const (
	logExtension     = ".log"
	summaryExtension = ".summary"

	defaultMinSegmentSize = 2 << 20
	maxSegmentSize        = 32 << 20
)

// segmentNumber orders segments. It is never 0.
type segmentNumber uint32

// segmentName is a segment's metadata. It is in the file name, so that no damage
// to a file's content makes the rest of the file unreadable.
type segmentName struct {
	format   formatVersion
	number   segmentNumber
	salt     [16]byte
	keyCheck [8]byte
}

// generateName returns the name of a new segment, without its key check. The salt is the
// Unix time in seconds (4 bytes) and 12 random bytes.
func generateName(number segmentNumber) segmentName {
	name := segmentName{format: currentFormat, number: number}
	binary.BigEndian.PutUint32(name.salt[:], uint32(time.Now().Unix()))
	_, _ = rand.Read(name.salt[4:]) // crypto/rand.Read never returns an error.
	return name
}

func (n segmentName) getCreationTime() time.Time {
	return time.Unix(int64(binary.BigEndian.Uint32(n.salt[:])), 0)
}

var (
	versionPattern = regexp.MustCompile(`^segment-v(\d+)-`)
	namePattern    = regexp.MustCompile(`^segment-v\d+-([0-9a-f]{8})-([0-9a-f]{32})-([0-9a-f]{16})(\.log|\.summary)$`)
)

func (n segmentName) formatFileName(extension string) string {
	return fmt.Sprintf("segment-v%d-%08x-%x-%x%s", n.format, n.number, n.salt, n.keyCheck, extension)
}

// parseFileName returns an empty extension for a file that is not the store's.
func parseFileName(fileName string) (name segmentName, extension string, err error) {
	switch match := versionPattern.FindStringSubmatch(fileName); {
	case match == nil:
	case match[1] == "1" || match[1] == "2":
		name.format = formatVersion(match[1][0] - '0')
	default:
		return name, "", fmt.Errorf("file %s has format version %s, expected 1 to %d", fileName, match[1], currentFormat)
	}
	match := namePattern.FindStringSubmatch(fileName)
	if match == nil {
		return name, "", nil
	}
	number, numberError := strconv.ParseUint(match[1], 16, 32)
	_, saltError := hex.Decode(name.salt[:], []byte(match[2]))
	_, checkError := hex.Decode(name.keyCheck[:], []byte(match[3]))
	if number == 0 {
		return name, "", fmt.Errorf("file %s has segment number 0", fileName)
	}
	name.number = segmentNumber(number)
	return name, match[4], errors.Join(numberError, saltError, checkError)
}

// segment is one log file. Store.mutex guards the fields from file on.
type segment struct {
	segmentName
	logPath, summaryPath string
	summaryCipher        cipher.AEAD
	cipher               recordCipher

	file File // nil until the first batch is written
	// isObsolete is true once compaction has begun to remove the files.
	isObsolete bool
	// isSealed is true once the segment is durable and its writer is done with it.
	isSealed    bool
	handle      segmentHandle
	size        int64 // end of the last record, including queued ones
	fileSize    int64 // includes preallocated zeros
	summarySize int64
	// records lists all records until the summary is saved; then it is nil.
	records []record
	// obsoleteValues lets a pass over the segment skip the index, where each lookup is a cache miss.
	obsoleteValues offsetSet

	// The byte counts are sums of getDiskUse.
	usedBytes          int64
	liveBytes          int64
	tombstoneBytes     int64
	liveCounts         [TableCount]int32
	maxDeletionSegment segmentNumber
	// rewriteTime is when compaction of the segment is due. It is zero unless the
	// segment has obsolete values, a corrupt summary or a previous node key.
	rewriteTime time.Time
}

// newSegment derives the keys and key check of a segment. It performs no I/O.
func newSegment(options *Options, name segmentName) (*segment, error) {
	const keySize = 32
	s := &segment{segmentName: name, cipher: recordCipher{format: name.format}}
	label := fmt.Sprintf("sharevault store v%d segment %08x", name.format, name.number)
	keys, err := hkdf.Key(sha256.New, options.NodeKey[:], name.salt[:], label, 3*keySize+len(s.keyCheck))
	if err != nil {
		return nil, err
	}
	defer clear(keys)
	copy(s.keyCheck[:], keys[2*keySize:])
	s.logPath = filepath.Join(options.Directory, s.formatFileName(logExtension))
	s.summaryPath = filepath.Join(options.Directory, s.formatFileName(summaryExtension))
	if s.cipher.aead, err = newAEAD(keys[:keySize], cipher.NewGCM); err != nil {
		return nil, err
	}
	if s.cipher.headerAEAD, err = newAEAD(keys[len(keys)-keySize:], cipher.NewGCM); err != nil {
		return nil, err
	}
	// Several processes may write a summary of one segment, so its nonce is random.
	if s.summaryCipher, err = newAEAD(keys[keySize:2*keySize], cipher.NewGCMWithRandomNonce); err != nil {
		return nil, err
	}
	return s, nil
}

// isValueCurrent reports whether the index points at the value that s has at offset.
func (s *segment) isValueCurrent(offset uint32) bool {
	return int64(offset) < s.size && !s.obsoleteValues.containsOffset(offset)
}

func newAEAD(key []byte, newMode func(cipher.Block) (cipher.AEAD, error)) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return newMode(block)
}
