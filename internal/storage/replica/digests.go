package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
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

// Digest summarizes the ballots of a set of records. The empty set has the zero value.
type Digest struct {
	// Hash is the XOR of a hash of each ballot. Any 65 hashes have a subset that cancels, so a lying
	// donor could withhold records without changing it. Its bits in carryMask count the overflows of TimeSum.
	Hash uint64
	// TimeSum is the sum of the times of the committed ballots, which each missing or older commit
	// lowers. It overflows at about 10,000 records, which a liar can create in one bucket.
	TimeSum uint64
}

// carryMask extends the sum of times to 84 bits, or over 3 billion records in one bucket.
const carryMask = 1<<20 - 1

// Code implements [codec.Message].
func (d *Digest) Code(c *codec.Codec) {
	codec.Uint(c, &d.Hash)
	codec.Uint(c, &d.TimeSum)
}

func (d *Digest) addDigest(other Digest) {
	sum, carry := bits.Add64(d.TimeSum, other.TimeSum, 0)
	d.Hash, d.TimeSum = (d.Hash^other.Hash)&^carryMask|(d.Hash+other.Hash+carry)&carryMask, sum
}

func (d *Digest) subtractDigest(other Digest) {
	difference, borrow := bits.Sub64(d.TimeSum, other.TimeSum, 0)
	d.Hash, d.TimeSum = (d.Hash^other.Hash)&^carryMask|(d.Hash-other.Hash-borrow)&carryMask, difference
}

// BucketDigests holds the digest of each bucket of one range.
type BucketDigests [BucketsPerRange]Digest

// SectionDigests holds the digest of each section of one bucket.
type SectionDigests [SectionsPerBucket]Digest

// rangeDigests holds the digest of the committed ballots in each bucket and section.
type rangeDigests struct {
	buckets  BucketDigests
	sections [BucketsPerRange]SectionDigests
	commits  [BucketsPerRange]commitSet
	// snapshot is nil, or the current result of [Replica.GetRangeSnapshot] for [ScopeCommitted].
	snapshot *RangeSnapshot
}

// GetRangeDigest returns a hash of d. A range has too many records for a sum of times.
func (d *BucketDigests) GetRangeDigest() Digest {
	if *d == (BucketDigests{}) {
		return Digest{}
	}
	input := make([]byte, 0, BucketsPerRange*16)
	for _, digest := range d {
		input = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(input, digest.Hash), digest.TimeSum)
	}
	hash := sha256.Sum256(input)
	return Digest{Hash: binary.BigEndian.Uint64(hash[:]), TimeSum: binary.BigEndian.Uint64(hash[8:])}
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

// Salt enters the hashes of [ScopeAll]. A donor can send any promises and withhold any commits, and
// could choose some that cancel a difference if it knew the salt of the comparison with another.
type Salt uint64

func hashBallot(key placement.KeyID, role byte, ballot register.Ballot, salt Salt) uint64 {
	if ballot == (register.Ballot{}) {
		return 0
	}
	input := binary.BigEndian.AppendUint64(append(append(make([]byte, 0, 48), key[:]...), role), uint64(salt))
	input = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(input, uint64(ballot.Time)), ballot.Proposer)
	digest := sha256.Sum256(input)
	return binary.BigEndian.Uint64(digest[:])
}

func getCommitDigest(hash uint64, ballot register.Ballot) Digest {
	return Digest{Hash: hash &^ carryMask, TimeSum: uint64(ballot.Time)}
}

// Roles of a ballot in a record.
const (
	roleCommitted = iota
	roleAccepted
	rolePromised
	rolePinned
	roleUnconfirmed
)

func hashUnsettled(key placement.KeyID, record *register.Record, salt Salt) uint64 {
	digest := hashBallot(key, rolePinned, record.PinnedPromise, salt)
	if record.Accepted != nil {
		digest ^= hashBallot(key, roleAccepted, record.Accepted.Ballot, salt)
	}
	if record.IsAbstaining() {
		digest ^= hashBallot(key, roleUnconfirmed, record.Unconfirmed.Ballot, salt)
	}
	for _, ballot := range record.Promises {
		digest ^= hashBallot(key, rolePromised, ballot, salt)
	}
	return digest
}

// GetBucket returns the bucket that contains key.
func GetBucket(key placement.KeyID) Bucket { return Bucket(binary.BigEndian.Uint16(key[:])) }

func getBucketIndex(key placement.KeyID) int { return int(GetBucket(key)) % BucketsPerRange }

func getSectionIndex(key placement.KeyID) int { return int(key[2]) % SectionsPerBucket }

// replaceBallot replaces the committed ballot of key in the digests. previous is zero for a new record.
func (k *keyRange) replaceBallot(key placement.KeyID, previous, current register.Ballot) {
	previousHash, currentHash := hashBallot(key, roleCommitted, previous, 0), hashBallot(key, roleCommitted, current, 0)
	k.replaceCommit(key, previousHash, currentHash, previous, current)
}

// replaceCommit is replaceBallot with the hashes of the ballots.
func (k *keyRange) replaceCommit(
	key placement.KeyID, previousHash, currentHash uint64, previous, current register.Ballot,
) {
	if k.digests == nil {
		k.digests = new(rangeDigests)
	}
	change := getCommitDigest(currentHash, current)
	change.subtractDigest(getCommitDigest(previousHash, previous))
	bucketIndex, sectionIndex := getBucketIndex(key), getSectionIndex(key)
	k.digests.snapshot = nil
	k.digests.buckets[bucketIndex].addDigest(change)
	k.digests.sections[bucketIndex][sectionIndex].addDigest(change)
	k.digests.commits[bucketIndex].replaceHash(sectionIndex, previousHash, currentHash)
}

// GetBucketDigests returns the digests of one range.
func (r *Replica) GetBucketDigests(rangeIndex placement.RangeIndex, scope Scope, salt Salt) (digests BucketDigests) {
	keys := &r.ranges[rangeIndex]
	keys.mutex.Lock()
	defer keys.mutex.Unlock()
	if keys.digests != nil {
		digests = keys.digests.buckets
	}
	if scope == ScopeAll && keys.digests != nil {
		for index, commits := range keys.digests.commits {
			digests[index].Hash ^= commits.hashBucket(salt)
		}
	}
	if scope == ScopeAll {
		for key, state := range keys.active {
			digests[getBucketIndex(key)].Hash ^= hashUnsettled(key, &state.record, salt)
		}
	}
	return digests
}

// RangeSnapshot holds the digests of one range at one moment. It is immutable.
type RangeSnapshot struct {
	Buckets BucketDigests
	// Digest is [BucketDigests.GetRangeDigest] of Buckets.
	Digest Digest
}

var emptyRangeSnapshot RangeSnapshot

// GetRangeSnapshot is [Replica.GetBucketDigests] with their hash. In [ScopeCommitted], it
// computes nothing for a range without a commit since the previous call.
func (r *Replica) GetRangeSnapshot(rangeIndex placement.RangeIndex, scope Scope, salt Salt) *RangeSnapshot {
	if scope != ScopeCommitted {
		return newRangeSnapshot(new(r.GetBucketDigests(rangeIndex, scope, salt)))
	}
	keys := &r.ranges[rangeIndex]
	keys.mutex.Lock()
	defer keys.mutex.Unlock()
	if keys.digests == nil {
		return &emptyRangeSnapshot
	}
	if keys.digests.snapshot == nil {
		keys.digests.snapshot = newRangeSnapshot(&keys.digests.buckets)
	}
	return keys.digests.snapshot
}

func newRangeSnapshot(buckets *BucketDigests) *RangeSnapshot {
	return &RangeSnapshot{Buckets: *buckets, Digest: buckets.GetRangeDigest()}
}

// GetSectionDigests returns the digests of one bucket.
func (r *Replica) GetSectionDigests(bucket Bucket, scope Scope, salt Salt) (digests SectionDigests) {
	keys, bucketIndex := &r.ranges[bucket/BucketsPerRange], int(bucket%BucketsPerRange)
	keys.mutex.Lock()
	defer keys.mutex.Unlock()
	if keys.digests != nil {
		digests = keys.digests.sections[bucketIndex]
	}
	if scope == ScopeAll && keys.digests != nil {
		for index, hash := range keys.digests.commits[bucketIndex].hashSections(salt) {
			digests[index].Hash ^= hash
		}
	}
	if scope == ScopeAll {
		for key, state := range keys.active {
			if getBucketIndex(key) == bucketIndex {
				digests[getSectionIndex(key)].Hash ^= hashUnsettled(key, &state.record, salt)
			}
		}
	}
	return digests
}

// ListDifferingKeys returns the keys in those sections of bucket whose digests differ from known.
func (r *Replica) ListDifferingKeys(bucket Bucket, scope Scope, salt Salt, known *SectionDigests) []placement.KeyID {
	local := r.GetSectionDigests(bucket, scope, salt)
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
