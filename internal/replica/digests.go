package replica

import (
	"crypto/sha256"
	"encoding/binary"

	"sharevault/internal/placement"
	"sharevault/internal/register"
)

// Buckets divide the key ranges, so that two replicas can find their differences
// at a cost proportional to the number of differences.
const (
	BucketCount     = 1 << 16
	BucketsPerRange = BucketCount / placement.RangeCount
)

// Bucket is the first two bytes of a key.
type Bucket uint16

// Digest summarizes the ballots of a set of records. The empty set has digest 0.
type Digest uint64

// BucketDigests holds the digest of each bucket of one range.
type BucketDigests [BucketsPerRange]Digest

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

func getBucketIndex(key placement.KeyID) int {
	return int(binary.BigEndian.Uint16(key[:])) % BucketsPerRange
}

// toggleDigest adds or removes the committed ballot of key.
func (k *keyRange) toggleDigest(key placement.KeyID, ballot register.Ballot) {
	if k.bucketDigests == nil {
		k.bucketDigests = new(BucketDigests)
	}
	k.bucketDigests[getBucketIndex(key)] ^= hashBallot(key, roleCommitted, ballot)
}

// GetBucketDigests returns the digests of one range.
func (r *Replica) GetBucketDigests(rangeIndex placement.RangeIndex, scope Scope) (digests BucketDigests) {
	keys := &r.ranges[rangeIndex]
	keys.mutex.Lock()
	defer keys.mutex.Unlock()
	if keys.bucketDigests != nil {
		digests = *keys.bucketDigests
	}
	if scope == ScopeAll {
		for key, state := range keys.active {
			digests[getBucketIndex(key)] ^= hashUnsettled(key, &state.record)
		}
	}
	return digests
}

// VisitRecords calls visit with the part of each record of bucket that scope
// covers, unless that part is empty.
func (r *Replica) VisitRecords(bucket Bucket, scope Scope, visit func(Digest, *register.Record)) error {
	for _, key := range r.ListKeys(bucket) {
		record, err := r.GetRecord(key)
		if err != nil {
			return err
		}
		if scope == ScopeCommitted {
			record = register.Record{Path: record.Path, Committed: record.Committed}
		}
		if digest := hashBallot(key, roleCommitted, record.Committed.Ballot) ^ hashUnsettled(key, &record); digest != 0 {
			visit(digest, &record)
		}
	}
	return nil
}

// MergeRecord adds a peer's record to the replica.
func (r *Replica) MergeRecord(donor *register.Record) error {
	return r.updateRecord(donor.Path, false, func(record *register.Record) bool { return record.Merge(donor) })
}
