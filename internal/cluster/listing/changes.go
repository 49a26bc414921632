package listing

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// maxKnownHashCount ends a [CommitsRequest] with the bucket that reaches it.
const maxKnownHashCount = 4096

var errCatchingUp = errors.New("node is catching up")

// KnownCommits maps a bucket to the ascending hashes of ballots. Its owner has read the key of each
// after that ballot was committed, and so holds that state or a later one.
//
// A write is acknowledged once a write quorum has its commit, so every read quorum has an honest member
// with that commit or a later one. If that member's commit is known, the owner has the write or a later
// state. This rests on no clock, and on no memory of a node beyond its records.
type KnownCommits map[uint16][]uint64

// ChangedPath is a path that must be read.
type ChangedPath struct {
	Path string
	// Hashes become known once a read of Path has succeeded. Each has witnesses: a lying node could
	// otherwise name a ballot that commits only after that read.
	Hashes []uint64
}

// BucketChanges is the result of the comparison of one bucket.
type BucketChanges struct {
	Bucket uint16
	// Hashes stay or become known without a read.
	Hashes []uint64
	Paths  []ChangedPath
}

// DigestComparison is the result of [Lister.FindChangedBuckets].
type DigestComparison struct {
	// Buckets is in ascending order.
	Buckets []uint16
	// ClockOffset converts the caller's clock to the time of the cluster. See [estimateClockOffset].
	ClockOffset time.Duration
}

// timedDigestReply has the smallest difference of the node's clock from the caller's that the call proves.
type timedDigestReply struct {
	DigestReply
	clockOffset time.Duration
}

// FindChangedBuckets returns the buckets of ranges in which a member of a read quorum differs from known. ranges has
// at most [MaxDigestRangeCount] elements. missingRanges, unless it is nil, receives the ranges without a read quorum,
// which then fail no call, and for which the result may be incomplete.
func (l *Lister) FindChangedBuckets(
	ctx context.Context, ranges []placement.RangeIndex, known KnownCommits, missingRanges *RangeSet,
) (DigestComparison, error) {
	request := DigestRequest{Ranges: ranges, Salt: rand.Uint64()}
	isRequested := func(bucket uint16) bool { return slices.Contains(ranges, getBucketRange(bucket)) }
	for bucket, hashes := range known {
		if isRequested(bucket) {
			request.Digests = append(request.Digests, BucketDigest{bucket, digestCommits(request.Salt, hashes)})
		}
	}
	call := quorumCall[*timedDigestReply]{Lister: l, ranges: ranges, missingRanges: missingRanges}
	call.callNode = func(ctx context.Context, node placement.NodeID) (*timedDigestReply, *RangeSet, error) {
		reply, sentAt := new(timedDigestReply), time.Now()
		if err := l.Call(ctx, node, &request, &reply.DigestReply); err != nil {
			return nil, nil, err
		}
		wallTime := time.UnixMicro(int64(reply.WallTime))
		reply.clockOffset = min(max(0, time.Until(wallTime)), wallTime.Add(time.Microsecond).Sub(sentAt))
		return reply, &reply.Ranges, cmp.Or(l.checkMapVersion(node, reply.MapVersion), checkServesRanges(&reply.Ranges))
	}
	replies, err := call.collectReplies(ctx)
	if err != nil {
		return DigestComparison{}, err
	}
	buckets, siteOffsets := map[uint16]bool{}, map[int][]time.Duration{}
	for node, reply := range replies {
		site := l.Map.GetSite(node.Group)
		siteOffsets[site] = append(siteOffsets[site], reply.clockOffset)
		for _, bucket := range reply.Buckets {
			if isRequested(bucket) {
				buckets[bucket] = true
			}
		}
	}
	return DigestComparison{slices.Sorted(maps.Keys(buckets)), estimateClockOffset(siteOffsets)}, nil
}

// estimateClockOffset returns the median of the caller's own offset, 0, and the median offset of each site. A read
// quorum has two sites, so if only the caller, one node or one site is wrong, the result is between two right clocks.
func estimateClockOffset(siteOffsets map[int][]time.Duration) time.Duration {
	getMedian := func(offsets []time.Duration) time.Duration {
		slices.Sort(offsets)
		return offsets[(len(offsets)-1)/2]
	}
	votes := []time.Duration{0}
	for _, offsets := range siteOffsets {
		votes = append(votes, getMedian(offsets))
	}
	return getMedian(votes)
}

// checkServesRanges rejects the reply of a node that serves no range yet, so that the node is asked again.
func checkServesRanges(ranges *RangeSet) error {
	if *ranges == (RangeSet{}) {
		return errCatchingUp
	}
	return nil
}

// CompareBuckets returns the changes of the first elements of buckets, and of at least one. They include
// each path with a write that was acknowledged or read before the call, unless known covers it.
// missingRanges is that of [Lister.FindChangedBuckets].
func (l *Lister) CompareBuckets(
	ctx context.Context, buckets []uint16, known KnownCommits, missingRanges *RangeSet,
) ([]BucketChanges, error) {
	var request CommitsRequest
	rangeIndex, hashCount := getBucketRange(buckets[0]), 0
	for _, bucket := range buckets {
		if getBucketRange(bucket) != rangeIndex || hashCount >= maxKnownHashCount {
			break
		}
		request.Buckets = append(request.Buckets, KnownBucket{bucket, known[bucket]})
		hashCount += len(known[bucket])
	}
	call := quorumCall[*CommitsReply]{Lister: l, ranges: []placement.RangeIndex{rangeIndex}, missingRanges: missingRanges}
	call.callNode = func(ctx context.Context, node placement.NodeID) (*CommitsReply, *RangeSet, error) {
		reply := new(CommitsReply)
		if err := l.Call(ctx, node, &request, reply); err != nil {
			return nil, nil, err
		}
		return reply, &reply.Ranges, cmp.Or(l.checkMapVersion(node, reply.MapVersion), l.validateCommits(&request, reply))
	}
	replies, err := call.collectReplies(ctx)
	if err != nil {
		return nil, err
	}
	bucketCount := len(request.Buckets)
	for _, reply := range replies {
		bucketCount = min(bucketCount, len(reply.Differences))
	}
	changes := make([]BucketChanges, bucketCount)
	for index := range changes {
		changes[index] = mergeDifferences(&request.Buckets[index], index, replies)
	}
	return changes, nil
}

func (l *Lister) validateCommits(request *CommitsRequest, reply *CommitsReply) error {
	if !reply.Ranges.HasRange(getBucketRange(request.Buckets[0].Bucket)) {
		return errCatchingUp
	}
	if len(reply.Differences) == 0 || len(reply.Differences) > len(request.Buckets) {
		return errInvalidReply
	}
	for index, difference := range reply.Differences {
		known := &request.Buckets[index]
		// Honest nodes would refuse a read of such a path.
		isInvalid := func(commit Commit) bool {
			key := l.Map.HashPath(commit.Path)
			return commit.Path != "" && (access.ValidatePath(commit.Path) != nil || access.IsReserved(commit.Path) ||
				binary.BigEndian.Uint16(key[:]) != known.Bucket)
		}
		if slices.ContainsFunc(difference.Commits, isInvalid) {
			return errInvalidReply
		}
		for position, absentIndex := range difference.AbsentIndexes {
			if int(absentIndex) >= len(known.Hashes) || position > 0 && absentIndex <= difference.AbsentIndexes[position-1] {
				return errInvalidReply
			}
		}
	}
	return nil
}

// mergeDifferences combines the element index of each reply.
func mergeDifferences(known *KnownBucket, index int, replies map[placement.NodeID]*CommitsReply) BucketChanges {
	type groupCommit struct {
		group placement.GroupID
		Commit
	}
	// A member that repeats a claim is no second witness.
	witnesses := map[groupCommit]placement.MemberSet{}
	pathHashes, absentCounts := map[string][]uint64{}, make([]int, len(known.Hashes))
	for node, reply := range replies {
		for _, commit := range reply.Differences[index].Commits {
			claim, hashes := groupCommit{node.Group, commit}, pathHashes[commit.Path]
			witnesses[claim] = witnesses[claim].Add(node.Member)
			isWitnessed := commit.Hash != 0 && witnesses[claim].Count() >= register.WitnessCount
			if isWitnessed && (commit.Path == "" || !slices.Contains(hashes, commit.Hash)) {
				hashes = append(hashes, commit.Hash)
			}
			pathHashes[commit.Path] = hashes
		}
		for _, absentIndex := range reply.Differences[index].AbsentIndexes {
			absentCounts[absentIndex]++
		}
	}
	changes := BucketChanges{Bucket: known.Bucket, Hashes: pathHashes[""]}
	delete(pathHashes, "")
	// A known commit stays valid forever. It is dropped only to bound the size of the set.
	for knownIndex, hash := range known.Hashes {
		if len(replies)-absentCounts[knownIndex] >= placement.AcceptMemberCount {
			changes.Hashes = append(changes.Hashes, hash)
		}
	}
	for _, path := range slices.Sorted(maps.Keys(pathHashes)) {
		changes.Paths = append(changes.Paths, ChangedPath{Path: path, Hashes: pathHashes[path]})
	}
	return changes
}
