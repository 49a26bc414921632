package listing

import (
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// A [CommitsReply] ends with the bucket that reaches one of these limits.
const (
	maxCommitReadCount = 4096
	maxCommitPathSize  = 512 << 10
)

// CommitSource is the part of a replica that the comparison of commits reads.
type CommitSource interface {
	GetCommitHashes(bucket uint16) (hashes []uint64, unfinishedKeys []placement.KeyID)
	VisitUnknownCommits(
		bucket uint16, isKnown func(hash uint64) bool, visit func(record *register.Record, hash uint64),
	) (readCount int, err error)
}

// HandleDigests answers request from memory.
func (s *Service) HandleDigests(source CommitSource, request *DigestRequest) *DigestReply {
	reply := &DigestReply{MapVersion: s.getMapVersion(), Ranges: s.GetRanges(), WallTime: uint64(time.Now().UnixMicro())}
	expected := make(map[uint16]uint64, len(request.Digests))
	for _, digest := range request.Digests {
		expected[digest.Bucket] = digest.Digest
	}
	for _, index := range request.Ranges {
		for offset := 0; offset < BucketsPerRange && reply.Ranges.HasRange(index); offset++ {
			bucket := uint16(int(index)*BucketsPerRange + offset)
			hashes, unfinishedKeys := source.GetCommitHashes(bucket)
			if len(unfinishedKeys) > 0 || digestCommits(request.Salt, hashes) != expected[bucket] {
				reply.Buckets = append(reply.Buckets, bucket)
			}
		}
	}
	s.retainCurrentRanges(&reply.Ranges, reply.MapVersion)
	return reply
}

// HandleCommits answers request.
func (s *Service) HandleCommits(source CommitSource, request *CommitsRequest) (*CommitsReply, error) {
	reply := &CommitsReply{MapVersion: s.getMapVersion(), Ranges: s.GetRanges()}
	totalReadCount, pathSize := 0, 0
	for _, known := range request.Buckets {
		var difference BucketDifference
		readCount, err := source.VisitUnknownCommits(known.Bucket, func(hash uint64) bool {
			_, isFound := slices.BinarySearch(known.Hashes, hash)
			return isFound
		}, func(record *register.Record, hash uint64) {
			commit := Commit{Hash: hash}
			if mayHaveContent(record) && !access.IsReserved(record.Path) {
				commit.Path = record.Path
			}
			difference.Commits, pathSize = append(difference.Commits, commit), pathSize+len(commit.Path)
		})
		if err != nil {
			return nil, err
		}
		hashes, _ := source.GetCommitHashes(known.Bucket)
		slices.Sort(hashes)
		for index, hash := range known.Hashes {
			if _, isFound := slices.BinarySearch(hashes, hash); !isFound {
				difference.AbsentIndexes = append(difference.AbsentIndexes, uint32(index))
			}
		}
		reply.Differences = append(reply.Differences, difference)
		if totalReadCount += readCount; totalReadCount >= maxCommitReadCount || pathSize >= maxCommitPathSize {
			break
		}
	}
	s.retainCurrentRanges(&reply.Ranges, reply.MapVersion)
	return reply, nil
}

// mayHaveContent is false for a record that only fences have created, as a lying node can in any number.
func mayHaveContent(record *register.Record) bool {
	isWritten := func(proposal *register.Proposal) bool {
		return proposal.State.Version != 0 || proposal.State.Settings.Revision != 0 || proposal.State.DestroyedAt != 0
	}
	return isWritten(&record.Committed) || isWritten(record.GetLatest()) || record.IsAbstaining()
}
