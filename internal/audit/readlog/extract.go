// Package readlog keeps what the message logs of nodes say about reads, after a collector has pruned them.
//
// Each segment becomes one [Extract], with about 5 bytes for each share that the node has sent to a client, and
// with what a query needs to tell whether the extracts of a node are complete.
// docs/reference/formats.md has the format.
package readlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// MaxBlockInterval bounds the time between two blocks of a node whose disk works, because an idle node signs its log.
const MaxBlockInterval = msglog.DefaultCheckpointInterval + 2*time.Second

const (
	// maxBackwardStep is the step of a clock that is within the precision of a [Read].
	maxBackwardStep = time.Second
	// maxForwardStep bounds the time between two blocks of a complete segment. A log does not distinguish a
	// forward step of the clock from a pause or a stalled disk, so a lower bound would make those gaps too.
	maxForwardStep = 30 * time.Second
)

// Reader names the certificate that has received a share. The helpers of a degraded read log no name.
type Reader struct {
	Role       identity.Role
	Name       string
	IsDegraded bool
}

// Read stands for the shares of one key that one node has sent to one reader within one second.
type Read struct {
	Reader Reader
	Time   time.Time
}

// entry is a [Read] of any key.
type entry struct {
	// keyPrefix is the part of the key that a node logs.
	keyPrefix uint32
	// second counts from the start of the segment.
	second      uint32
	readerIndex uint32
}

func compareEntries(a, b entry) int {
	return cmp.Or(cmp.Compare(a.keyPrefix, b.keyPrefix), cmp.Compare(a.second, b.second),
		cmp.Compare(a.readerIndex, b.readerIndex))
}

// Span describes the part of a node's log that an [Extract] covers.
type Span struct {
	// Certificate is that of the node, in DER form. It is not verified.
	Certificate  []byte
	SegmentIndex uint64
	// End is the position after the last valid block. Predecessor is [msglog.Header.Predecessor].
	End         msglog.Position
	Predecessor *msglog.Position
	// Seal is [msglog.SealNone] for a segment that is open, has ended in a crash, or is damaged.
	Seal                                       msglog.Seal
	StartUnixMicroseconds, EndUnixMicroseconds uint64
	// HasOmission is true if the node has dropped records, if a read has waited for its block for an unknown
	// time that can exceed [MaxBlockInterval], or if the clock has stepped.
	HasOmission bool
}

// Extract holds the reads of one segment.
type Extract struct {
	Span
	readers []Reader
	// entries holds the sorted entries as varints, each key prefix as its difference from the previous one.
	entries []byte
}

// Code implements [codec.Message].
func (e *Extract) Code(c *codec.Codec) {
	c.Bytes(&e.Certificate)
	codec.Uint(c, &e.SegmentIndex)
	e.End.Code(c)
	codec.Optional(c, &e.Predecessor, (*msglog.Position).Code)
	codec.Uint(c, &e.Seal)
	codec.Index(c, &e.StartUnixMicroseconds, math.MaxInt64)
	codec.Index(c, &e.EndUnixMicroseconds, math.MaxInt64)
	c.Bool(&e.HasOmission)
	codec.List(c, &e.readers, func(reader *Reader, c *codec.Codec) {
		codec.Uint(c, &reader.Role)
		c.String(&reader.Name)
		c.Bool(&reader.IsDegraded)
	})
	c.Bytes(&e.entries)
}

// ExtractSegment returns nil without an error for the segment of a process that is no node. The extract of a
// damaged segment ends before the damage.
func ExtractSegment(segment msglog.Segment) (*Extract, error) {
	source, err := msglog.OpenReader(segment)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	header := source.GetHeader()
	if header.Owner.Role != identity.RoleNode {
		return nil, nil
	}
	extract := &Extract{Span: Span{
		Certificate: header.Certificate.Raw, SegmentIndex: header.SegmentIndex, Predecessor: header.Predecessor,
		StartUnixMicroseconds: header.UnixMicroseconds,
	}}
	var record msglog.Record
	var entries []entry
	readerIndexes := map[Reader]uint32{}
	blockTime, isBlockLate := header.UnixMicroseconds, false
	source.OnBlock = func(msglog.Position) {
		previousTime := blockTime
		blockTime = source.GetSummary().UnixMicroseconds
		isBlockLate = blockTime > previousTime+uint64(MaxBlockInterval.Microseconds())
		// Invariant: a segment whose clock has stepped covers no time, because the times on either side of the
		// step may be the wrong ones.
		step := int64(blockTime - previousTime)
		if step < -maxBackwardStep.Microseconds() || step > maxForwardStep.Microseconds() {
			extract.HasOmission = true
		}
	}
	for err = source.ReadRecord(&record); err == nil; err = source.ReadRecord(&record) {
		extract.HasOmission = extract.HasOmission || record.Kind == msglog.KindOmission
		reader, isRead := getReader(&record)
		if !isRead {
			continue
		}
		extract.HasOmission = extract.HasOmission || isBlockLate
		if _, isListed := readerIndexes[reader]; !isListed {
			readerIndexes[reader], extract.readers = uint32(len(extract.readers)), append(extract.readers, reader)
		}
		// A clock that was set back gives a block a time before the start.
		age := max(source.GetSummary().UnixMicroseconds, header.UnixMicroseconds) - header.UnixMicroseconds
		second := uint32(min(age/1e6, math.MaxUint32))
		entries = append(entries, entry{getKeyPrefix(record.Material.Key), second, readerIndexes[reader]})
	}
	summary := source.GetSummary()
	extract.End, extract.EndUnixMicroseconds = summary.End, max(summary.UnixMicroseconds, header.UnixMicroseconds)
	if errors.Is(err, io.EOF) {
		extract.Seal = summary.Seal
	}
	extract.entries = encodeEntries(entries)
	return extract, nil
}

func getReader(record *msglog.Record) (reader Reader, isRead bool) {
	switch material := &record.Material; {
	case record.Kind != msglog.KindMaterial:
		return Reader{}, false
	case material.Purpose == msglog.PurposeReadTerm:
		return Reader{Role: material.ReaderRole, IsDegraded: true}, true
	default:
		return Reader{Role: material.Peer.Role, Name: material.Peer.Name}, material.Purpose == msglog.PurposeRead
	}
}

func getKeyPrefix(key placement.KeyID) uint32 { return binary.BigEndian.Uint32(key[:]) }

func encodeEntries(entries []entry) (encoded []byte) {
	slices.SortFunc(entries, compareEntries)
	var previousPrefix uint32
	for _, current := range slices.Compact(entries) {
		for _, number := range [...]uint32{current.keyPrefix - previousPrefix, current.second, current.readerIndex} {
			encoded = binary.AppendUvarint(encoded, uint64(number))
		}
		previousPrefix = current.keyPrefix
	}
	return encoded
}

// FindReads returns the reads of each key that starts with the same 4 bytes as key. The time of a read is that
// of its block, rounded up. It is usually at most 2 s late; see [Span.HasOmission].
func (e *Extract) FindReads(key placement.KeyID) (reads []Read, err error) {
	targetPrefix, prefix := uint64(getKeyPrefix(key)), uint64(0)
	for rest := e.entries; len(rest) > 0 && prefix <= targetPrefix; {
		var numbers [3]uint64
		for index := range numbers {
			number, size := binary.Uvarint(rest)
			if size <= 0 {
				return nil, codec.ErrMalformed
			}
			numbers[index], rest = number, rest[size:]
		}
		if numbers[2] >= uint64(len(e.readers)) {
			return nil, codec.ErrMalformed
		}
		if prefix += numbers[0]; prefix == targetPrefix {
			readAt := time.UnixMicro(int64(e.StartUnixMicroseconds + (numbers[1]+1)*1e6)).UTC()
			reads = append(reads, Read{Reader: e.readers[numbers[2]], Time: readAt})
		}
	}
	return reads, nil
}
