package store

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	formatVersion = 1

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
	number   segmentNumber
	salt     [16]byte
	keyCheck [8]byte
}

func generateSalt() (salt [16]byte) {
	_, _ = rand.Read(salt[:]) // crypto/rand.Read never returns an error.
	return salt
}

var (
	versionPattern = regexp.MustCompile(`^segment-v(\d+)-`)
	namePattern    = regexp.MustCompile(`^segment-v\d+-([0-9a-f]{8})-([0-9a-f]{32})-([0-9a-f]{16})(\.log|\.summary)$`)
)

func (n segmentName) formatFileName(extension string) string {
	return fmt.Sprintf("segment-v%d-%08x-%x-%x%s", formatVersion, n.number, n.salt, n.keyCheck, extension)
}

// parseFileName returns an empty extension for a file that is no segment or summary.
func parseFileName(fileName string) (name segmentName, extension string, err error) {
	if strings.HasSuffix(fileName, formatMarkSuffix) {
		return name, "", nil
	}
	if match := versionPattern.FindStringSubmatch(fileName); match != nil && match[1] != strconv.Itoa(formatVersion) {
		return name, "", fmt.Errorf("file %s has format version %s, expected %d", fileName, match[1], formatVersion)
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

	// The byte counts are sums of getDiskUse.
	usedBytes          int64
	liveBytes          int64
	tombstoneBytes     int64
	liveCounts         [TableCount]int32
	maxDeletionSegment segmentNumber
	// hasObsoleteValues is true if the segment may hold a value that a tombstone must hide.
	hasObsoleteValues bool
	// needsRewrite makes compaction due: the segment is damaged, or has a previous node key.
	needsRewrite     bool
	erasures         [urgencyCount]erasureQueue
	isSummaryDurable atomic.Bool
	// retryTime postpones compaction of a segment that has unreadable bytes.
	retryTime time.Time
}

// newSegment derives the keys and key check of a segment. It performs no I/O.
func newSegment(options *Options, number segmentNumber, salt [16]byte) (*segment, error) {
	const keySize = 32
	s := &segment{segmentName: segmentName{number: number, salt: salt}}
	label := fmt.Sprintf("sharevault store v%d segment %08x", formatVersion, number)
	keys, err := hkdf.Key(sha256.New, options.NodeKey[:], salt[:], label, 2*keySize+len(s.keyCheck))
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
	// Several processes may write a summary of one segment, so its nonce is random.
	if s.summaryCipher, err = newAEAD(keys[keySize:2*keySize], cipher.NewGCMWithRandomNonce); err != nil {
		return nil, err
	}
	return s, nil
}

func newAEAD(key []byte, newMode func(cipher.Block) (cipher.AEAD, error)) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return newMode(block)
}
