package catchup

import (
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// RangeDigest is the requester's digest of one key range.
type RangeDigest struct {
	Index  placement.RangeIndex
	Digest replica.Digest
}

// Code implements [codec.Message].
func (d *RangeDigest) Code(c *codec.Codec) {
	codec.Index(c, &d.Index, placement.RangeCount)
	d.Digest.Code(c)
}

// CompareRequest asks which of the requester's ranges differ from the donor's.
type CompareRequest struct {
	// Life identifies the requester's process.
	Life  uint64
	Scope replica.Scope
	// Salt is drawn for each pull of [replica.ScopeAll], and only its donor learns it.
	Salt replica.Salt
	// Generations are merged durably before the donor computes a digest.
	Generations []uint64
	// Leases are merged like Generations.
	Leases replica.Leases
	Ranges []RangeDigest
	// AcceptsVolatileGenerations lets a donor with a full disk keep Generations only in memory.
	AcceptsVolatileGenerations bool
}

// GetType implements [protocol.Request].
func (*CompareRequest) GetType() protocol.Type { return protocol.TypeCompareRanges }

// Code implements [codec.Message].
func (m *CompareRequest) Code(c *codec.Codec) {
	codec.Uint(c, &m.Life)
	codec.Index(c, &m.Scope, replica.ScopeCount)
	codec.Uint(c, &m.Salt)
	codec.List(c, &m.Generations, codeUint[uint64])
	m.Leases.Code(c)
	c.Bool(&m.AcceptsVolatileGenerations)
	codec.List(c, &m.Ranges, (*RangeDigest).Code)
	c.Require(len(m.Ranges) <= placement.RangeCount)
}

func codeUint[T ~uint64](value *T, c *codec.Codec) { codec.Uint(c, value) }

// DonorStatus describes a donor at the time when it compared its ranges.
type DonorStatus struct {
	// Life identifies the donor's process. It must not change during a pull.
	Life uint64
	// IsReady is true if the donor has caught up in this life.
	IsReady bool
	// IsComplete is true if the donor's disk is neither new nor damaged.
	IsComplete bool
	// SharesEpoch is true if the donor's installed epoch contains the requester's
	// life. The donor then casts no more votes in an epoch of an earlier life.
	SharesEpoch bool
	// MapVersion is the version of a cluster map that the donor had installed, durably,
	// before it compared. InheritedVersion is its [replica.Replica.GetInheritedVersion].
	MapVersion, InheritedVersion uint64
	// HasPartialInheritance is true if the donor has inherited single key ranges, because others lack donors.
	HasPartialInheritance bool
	// MapFingerprint distinguishes the maps of MapVersion.
	MapFingerprint uint64
	// HasRecoveredGroup is true if the donor has merged the other primary groups
	// since it shared an epoch with the requester's life.
	HasRecoveredGroup bool
	// HasVolatileGenerations is true if the donor's disk is full, so that it may
	// echo the requester's generations only until it restarts.
	HasVolatileGenerations bool
	// Suspension had taken effect before the donor compared.
	Suspension suspension.Replica
	// Disk and InitialCommitHash describe the disk with which the donor started. They matter only until IsReady.
	Disk              DiskState
	InitialCommitHash uint64
}

// RangeBuckets holds the donor's bucket digests of one range.
type RangeBuckets struct {
	Index   placement.RangeIndex
	Digests replica.BucketDigests
}

// Code implements [codec.Message].
func (b *RangeBuckets) Code(c *codec.Codec) {
	codec.Index(c, &b.Index, placement.RangeCount)
	for index := range b.Digests {
		b.Digests[index].Code(c)
	}
}

// CompareReply lists the ranges that differ.
type CompareReply struct {
	DonorStatus
	// Generations and Leases are the donor's after it merged the requester's.
	Generations []uint64
	Leases      replica.Leases
	Ranges      []RangeBuckets
}

// Code implements [codec.Message].
func (m *CompareReply) Code(c *codec.Codec) {
	codec.Uint(c, &m.Life)
	c.Bool(&m.IsReady)
	c.Bool(&m.IsComplete)
	c.Bool(&m.SharesEpoch)
	c.Bool(&m.HasVolatileGenerations)
	c.Bool(&m.HasRecoveredGroup)
	codec.Uint(c, &m.MapVersion)
	codec.Uint(c, &m.MapFingerprint)
	codec.Uint(c, &m.InheritedVersion)
	c.Bool(&m.HasPartialInheritance)
	m.Suspension.Code(c)
	m.Disk.Code(c)
	codec.Uint(c, &m.InitialCommitHash)
	codec.List(c, &m.Generations, codeUint[uint64])
	m.Leases.Code(c)
	codec.List(c, &m.Ranges, (*RangeBuckets).Code)
}

// KnownRecords holds the requester's digests of the sections of one bucket.
type KnownRecords struct {
	Bucket  replica.Bucket
	Digests replica.SectionDigests
}

// Code implements [codec.Message].
func (k *KnownRecords) Code(c *codec.Codec) {
	codec.Uint(c, &k.Bucket)
	for index := range k.Digests {
		k.Digests[index].Code(c)
	}
}

// FetchRequest asks for the records in the sections of Buckets that differ.
type FetchRequest struct {
	Scope   replica.Scope
	Salt    replica.Salt
	Buckets []KnownRecords
	// Start, the Next of the previous reply, excludes the keys of the first bucket before it.
	Start keyscan.Position
}

// GetType implements [protocol.Request].
func (*FetchRequest) GetType() protocol.Type { return protocol.TypeFetchRecords }

// Code implements [codec.Message].
func (m *FetchRequest) Code(c *codec.Codec) {
	codec.Index(c, &m.Scope, replica.ScopeCount)
	codec.Uint(c, &m.Salt)
	codec.List(c, &m.Buckets, (*KnownRecords).Code)
	m.Start.Code(c)
	c.Require(len(m.Buckets) <= maxFetchBucketCount)
}

// FetchReply holds the records of the first BucketCount requested buckets.
type FetchReply struct {
	Life        uint64
	BucketCount uint32
	// Next, unless it is 0, is the position up to which Records also covers the following bucket.
	Next keyscan.Position
	// Records holds encodings of [register.Record], which is several times larger decoded.
	Records [][]byte
	// Certificates holds those of the records' signers.
	Certificates [][]byte
}

// Code implements [codec.Message].
func (m *FetchReply) Code(c *codec.Codec) {
	codec.Uint(c, &m.Life)
	codec.Uint(c, &m.BucketCount)
	m.Next.Code(c)
	codec.List(c, &m.Records, func(record *[]byte, c *codec.Codec) { c.Bytes(record) })
	codec.List(c, &m.Certificates, func(certificate *[]byte, c *codec.Codec) { c.Bytes(certificate) })
}

// RecoverRequest asks a member to merge the other primary groups on behalf of
// its epoch. The reply is empty and does not wait for the result.
type RecoverRequest struct{ protocol.Empty }

// GetType implements [protocol.Request].
func (*RecoverRequest) GetType() protocol.Type { return protocol.TypeRecoverGroup }
