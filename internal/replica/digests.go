package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"sharevault/internal/placement"
	"sharevault/internal/register"
)

// Buckets divide the key ranges, so that two replicas can find their differences
// at a cost proportional to the number of differences.
const (
	BucketCount     = 1 << 16
	BucketsPerRange = BucketCount / placement.RangeCount
	// SectionsPerBucket divides a bucket by the next bits of the key. One difference
	// then costs a full node 38 reads of a record instead of 611.
	SectionsPerBucket = 16
)

// Bucket is the first two bytes of a key.
type Bucket uint16

// Digest summarizes the ballots of a set of records. The empty set has digest 0.
type Digest uint64

// BucketDigests holds the digest of each bucket of one range.
type BucketDigests [BucketsPerRange]Digest

// SectionDigests holds the digest of each section of one bucket.
type SectionDigests [SectionsPerBucket]Digest

// rangeDigests holds the XOR of the committed digests in each bucket and section.
type rangeDigests struct {
	buckets  BucketDigests
	sections [BucketsPerRange]SectionDigests
}

// GetRangeDigest returns the digest of the whole range.
func (d *BucketDigests) GetRangeDigest() Digest {
	var sum Digest
	for _, digest := range d {
		sum ^= digest
	}
	return sum
}

// Scope selects the part of a record that a comparison covers.
type Scope uint8

const (
	// ScopeCommitted covers the committed proposal. Background synchronization
	// uses it, because copying promises would restore withdrawn ones.
	ScopeCommitted Scope = iota
	// ScopeAll also covers accepted proposals and promises.
	ScopeAll
	// ScopeCount is the number of scopes.
	ScopeCount
)

func hashBallot(key placement.KeyID, role byte, ballot register.Ballot) Digest {
	if ballot == (register.Ballot{}) {
		return 0
	}
	input := append(append(make([]byte, 0, 40), key[:]...), role)
	input = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(input, uint64(ballot.Time)), ballot.Proposer)
	digest := sha256.Sum256(input)
	return Digest(binary.BigEndian.Uint64(digest[:]))
}

// Roles of a ballot in a record.
const (
	roleCommitted = iota
	roleAccepted
	rolePromised
	rolePinned
)

func hashUnsettled(key placement.KeyID, record *register.Record) Digest {
	digest := hashBallot(key, rolePinned, record.PinnedPromise)
	if record.Accepted != nil {
		digest ^= hashBallot(key, roleAccepted, record.Accepted.Ballot)
	}
	for _, ballot := range record.Promises {
		digest ^= hashBallot(key, rolePromised, ballot)
	}
	return digest
}

// GetBucket returns the bucket that contains key.
func GetBucket(key placement.KeyID) Bucket { return Bucket(binary.BigEndian.Uint16(key[:])) }

func getBucketIndex(key placement.KeyID) int { return int(GetBucket(key)) % BucketsPerRange }

func getSectionIndex(key placement.KeyID) int { return int(key[2]) % SectionsPerBucket }

// toggleDigest adds or removes the committed ballot of key.
func (k *keyRange) toggleDigest(key placement.KeyID, ballot register.Ballot) {
	if k.digests == nil {
		k.digests = new(rangeDigests)
	}
	digest, bucketIndex := hashBallot(key, roleCommitted, ballot), getBucketIndex(key)
	k.digests.buckets[bucketIndex] ^= digest
	k.digests.sections[bucketIndex][getSectionIndex(key)] ^= digest
}

// GetBucketDigests returns the digests of one range.
func (r *Replica) GetBucketDigests(rangeIndex placement.RangeIndex, scope Scope) (digests BucketDigests) {
	keys := &r.ranges[rangeIndex]
	keys.mutex.Lock()
	defer keys.mutex.Unlock()
	if keys.digests != nil {
		digests = keys.digests.buckets
	}
	if scope == ScopeAll {
		for key, state := range keys.active {
			digests[getBucketIndex(key)] ^= hashUnsettled(key, &state.record)
		}
	}
	return digests
}

// GetSectionDigests returns the digests of one bucket.
func (r *Replica) GetSectionDigests(bucket Bucket, scope Scope) (digests SectionDigests) {
	keys, bucketIndex := &r.ranges[bucket/BucketsPerRange], int(bucket%BucketsPerRange)
	keys.mutex.Lock()
	defer keys.mutex.Unlock()
	if keys.digests != nil {
		digests = keys.digests.sections[bucketIndex]
	}
	if scope == ScopeAll {
		for key, state := range keys.active {
			if getBucketIndex(key) == bucketIndex {
				digests[getSectionIndex(key)] ^= hashUnsettled(key, &state.record)
			}
		}
	}
	return digests
}

// ListDifferingKeys returns the keys in those sections of bucket whose digests differ from known.
func (r *Replica) ListDifferingKeys(bucket Bucket, scope Scope, known *SectionDigests) []placement.KeyID {
	local := r.GetSectionDigests(bucket, scope)
	return slices.DeleteFunc(r.ListKeys(bucket), func(key placement.KeyID) bool {
		return local[getSectionIndex(key)] == known[getSectionIndex(key)]
	})
}

// GetRecordInScope returns the part of the record of key that scope covers.
func (r *Replica) GetRecordInScope(key placement.KeyID, scope Scope) (record register.Record, isEmpty bool, err error) {
	if record, err = r.GetRecord(key); scope == ScopeCommitted {
		record = register.Record{Path: record.Path, Committed: record.Committed}
	}
	return record, record.GetFloor() == register.Ballot{}, err
}

// MergeRecord adds a peer's record to the replica.
func (r *Replica) MergeRecord(donor *register.Record) error {
	return r.updateRecord(donor.Path, false, func(record *register.Record) bool { return record.Merge(donor) })
}
