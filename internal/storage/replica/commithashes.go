package replica

import (
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// getCommitHash returns the element of a [commitSet] for ballot, or 0 for the zero ballot. Backups store
// these hashes, so a change of the function makes the next increment read every secret.
func getCommitHash(key placement.KeyID, ballot register.Ballot) uint64 {
	if ballot == (register.Ballot{}) {
		return 0
	}
	return hashBallot(key, roleCommitted, ballot, 0)&^(SectionsPerBucket-1) | uint64(getSectionIndex(key))
}

func hasUnfinishedProposal(record *register.Record) bool {
	return record.Accepted != nil || record.IsAbstaining()
}

// GetCommitHashes returns a hash of the committed ballot of each key of bucket, and the keys
// that may have a later proposal. It does not read the disk.
func (r *Replica) GetCommitHashes(bucket uint16) (hashes []uint64, unfinishedKeys []placement.KeyID) {
	keys := &r.ranges[bucket/BucketsPerRange]
	keys.mutex.Lock()
	defer keys.mutex.Unlock()
	if keys.digests != nil {
		hashes = slices.Clone(keys.digests.commits[bucket%BucketsPerRange])
	}
	for key, state := range keys.active {
		if GetBucket(key) == Bucket(bucket) && hasUnfinishedProposal(&state.record) {
			unfinishedKeys = append(unfinishedKeys, key)
		}
	}
	return hashes, unfinishedKeys
}

// VisitUnknownCommits passes to visit the record and the commit hash of each key of bucket that has an
// unfinished proposal, or a hash for which isKnown is false. It reads only the sections with such a hash.
func (r *Replica) VisitUnknownCommits(
	bucket uint16, isKnown func(hash uint64) bool, visit func(record *register.Record, hash uint64),
) (readCount int, err error) {
	hashes, unfinishedKeys := r.GetCommitHashes(bucket)
	unknownHashes := map[uint64]bool{}
	var remainingCounts [SectionsPerBucket]int
	for _, hash := range slices.DeleteFunc(hashes, isKnown) {
		unknownHashes[hash] = true
		remainingCounts[hash%SectionsPerBucket]++
	}
	for _, key := range r.ListKeys(Bucket(bucket)) {
		// A key that has changed again keeps its count above 0, so its whole section is read.
		if remainingCounts[getSectionIndex(key)] == 0 && !slices.Contains(unfinishedKeys, key) {
			continue
		}
		record, err := r.GetRecord(key)
		if readCount++; err != nil {
			return readCount, err
		}
		hash := getCommitHash(key, record.Committed.Ballot)
		if unknownHashes[hash] {
			remainingCounts[getSectionIndex(key)]--
		}
		if hash != 0 && !isKnown(hash) || hasUnfinishedProposal(&record) {
			visit(&record, hash)
		}
	}
	return readCount, nil
}
