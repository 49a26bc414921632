package listing

import (
	"encoding/binary"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
)

const (
	// BucketsPerRange divides a key range by the first two bytes of the key.
	BucketsPerRange = (1 << 16) / placement.RangeCount
	// MaxDigestRangeCount bounds the key ranges of a [DigestRequest].
	MaxDigestRangeCount = 16
)

func getBucketRange(bucket uint16) placement.RangeIndex {
	return placement.RangeIndex(bucket / BucketsPerRange)
}

// digestCommits returns a digest of a set of hashes, which is 0 for the empty set. salt is drawn after the set
// is fixed, so a lying node cannot select hashes that cancel.
func digestCommits(salt uint64, hashes []uint64) (digest uint64) {
	for _, hash := range hashes {
		// The finalizer of SplitMix64.
		hash += salt
		hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
		hash = (hash ^ hash>>27) * 0x94d049bb133111eb
		digest += hash ^ hash>>31
	}
	return digest
}

// codeHash takes 8 bytes, where a varint would take 10.
func codeHash(hash *uint64, c *codec.Codec) {
	var encoded [8]byte
	binary.LittleEndian.PutUint64(encoded[:], *hash)
	if c.Array(encoded[:]); binary.LittleEndian.Uint64(encoded[:]) != *hash {
		*hash = binary.LittleEndian.Uint64(encoded[:]) // Only a decoding writes to hash.
	}
}

// BucketDigest is the digest of the commits that a client knows in one bucket.
type BucketDigest struct {
	Bucket uint16
	Digest uint64
}

// DigestRequest asks a node for the buckets of Ranges whose commits differ from Digests. A bucket
// without an element in Digests has no known commit.
type DigestRequest struct {
	Ranges  []placement.RangeIndex
	Salt    uint64
	Digests []BucketDigest
}

// GetType implements [protocol.Request].
func (*DigestRequest) GetType() protocol.Type { return protocol.TypeCompareCommitDigests }

// Code implements [codec.Message].
func (m *DigestRequest) Code(c *codec.Codec) {
	codec.List(c, &m.Ranges, func(index *placement.RangeIndex, c *codec.Codec) {
		codec.Index(c, index, placement.RangeCount)
	})
	codeHash(&m.Salt, c)
	codec.List(c, &m.Digests, func(digest *BucketDigest, c *codec.Codec) {
		codec.Uint(c, &digest.Bucket)
		codeHash(&digest.Digest, c)
	})
	c.Require(len(m.Ranges) <= MaxDigestRangeCount && len(m.Digests) <= len(m.Ranges)*BucketsPerRange)
}

// DigestReply answers a [DigestRequest].
type DigestReply struct {
	MapVersion uint64
	// Ranges holds the key ranges for which the node answers as a voter.
	Ranges RangeSet
	// Buckets differ from their digests, or have an unfinished proposal.
	Buckets []uint16
	// WallTime is the node's clock, in microseconds since 1970.
	WallTime uint64
}

// Code implements [codec.Message].
func (m *DigestReply) Code(c *codec.Codec) {
	codec.Uint(c, &m.MapVersion)
	c.Array(m.Ranges[:])
	codec.List(c, &m.Buckets, func(bucket *uint16, c *codec.Codec) { codec.Uint(c, bucket) })
	codec.Uint(c, &m.WallTime)
}

// KnownBucket holds the hashes of the commits that a client knows in one bucket, in ascending order.
type KnownBucket struct {
	Bucket uint16
	Hashes []uint64
}

// Code implements [codec.Message].
func (b *KnownBucket) Code(c *codec.Codec) {
	codec.Uint(c, &b.Bucket)
	codec.List(c, &b.Hashes, codeHash)
	c.Require(slices.IsSorted(b.Hashes))
}

// CommitsRequest asks a node how Buckets differ from its records.
type CommitsRequest struct{ Buckets []KnownBucket }

// GetType implements [protocol.Request].
func (*CommitsRequest) GetType() protocol.Type { return protocol.TypeCompareCommits }

// Code implements [codec.Message].
func (m *CommitsRequest) Code(c *codec.Codec) {
	codec.List(c, &m.Buckets, (*KnownBucket).Code)
	c.Require(len(m.Buckets) <= BucketsPerRange)
}

// Commit is a key with an unknown commit, or with an unfinished proposal.
type Commit struct {
	// Hash is 0 if the key has no commit.
	Hash uint64
	// Path is empty if it is reserved, or if nothing was ever written to it.
	Path string
}

// BucketDifference is what one node holds beyond a [KnownBucket], and what it lacks of it.
type BucketDifference struct {
	Commits []Commit
	// AbsentIndexes holds the ascending indexes in [KnownBucket.Hashes] of the commits that the node has replaced.
	AbsentIndexes []uint32
}

// CommitsReply answers a [CommitsRequest].
type CommitsReply struct {
	MapVersion uint64
	// Ranges holds the key ranges for which the node answers as a voter.
	Ranges RangeSet
	// Differences has an element for each of the first buckets of the request, and at least one.
	Differences []BucketDifference
}

// Code implements [codec.Message].
func (m *CommitsReply) Code(c *codec.Codec) {
	codec.Uint(c, &m.MapVersion)
	c.Array(m.Ranges[:])
	codec.List(c, &m.Differences, func(difference *BucketDifference, c *codec.Codec) {
		codec.List(c, &difference.Commits, func(commit *Commit, c *codec.Codec) {
			codeHash(&commit.Hash, c)
			c.String(&commit.Path)
		})
		codec.List(c, &difference.AbsentIndexes, func(index *uint32, c *codec.Codec) { codec.Uint(c, index) })
	})
}
