package catchup

import (
	"context"
	"errors"
	"slices"

	"sharevault/internal/placement"
	"sharevault/internal/register"
	"sharevault/internal/replica"
)

const (
	// maxFetchBucketCount and maxFetchDigestCount bound one request.
	maxFetchBucketCount = 2048
	maxFetchDigestCount = 8192
	// maxFetchReplySize is the estimated size after which a reply ends with the
	// current bucket.
	maxFetchReplySize = 512 << 10
)

var (
	errDonorRestarted = errors.New("donor restarted or made no progress during the pull")
	errDonorDamaged   = errors.New("donor has lost a record and is about to restart")
)

// HandleCompare answers a requester, which is a member of this group or another.
func (s *Service) HandleCompare(ctx context.Context, requester placement.NodeID, request *CompareRequest) (*CompareReply, error) {
	if !slices.Equal(request.Generations, s.Replica.GetGenerations()) {
		if err := s.Replica.MergeGenerations(request.Generations); err != nil {
			return nil, err
		}
	}
	if request.Scope == replica.ScopeAll {
		if err := s.Sync(ctx); err != nil {
			return nil, err
		}
	}
	reply := &CompareReply{Generations: s.Replica.GetGenerations(), DonorStatus: DonorStatus{
		Life: s.Life, IsReady: s.Replica.IsReady(), IsComplete: s.Replica.IsComplete(),
	}}
	if requester.Group == s.Self.Group {
		view, recovered := s.GetView(), s.recoveredView.Load()
		reply.SharesEpoch = view.containsLife(requester.Member, request.Life)
		reply.HasRecoveredGroup = recovered.containsLife(requester.Member, request.Life)
	}
	for _, known := range request.Ranges {
		if digests := s.Replica.GetBucketDigests(known.Index, request.Scope); digests.GetRangeDigest() != known.Digest {
			reply.Ranges = append(reply.Ranges, RangeBuckets{Index: known.Index, Digests: digests})
		}
	}
	if s.Replica.HasLostRecord() {
		return nil, errDonorDamaged
	}
	return reply, nil
}

// HandleFetch returns the records that the requester lacks.
func (s *Service) HandleFetch(request *FetchRequest) (*FetchReply, error) {
	reply, size := &FetchReply{Life: s.Life}, 0
	for _, known := range request.Buckets {
		slices.Sort(known.Digests)
		err := s.Replica.VisitRecords(known.Bucket, request.Scope, func(digest replica.Digest, record *register.Record) {
			if _, isKnown := slices.BinarySearch(known.Digests, digest); !isKnown {
				reply.Records, size = append(reply.Records, *record), size+estimateSize(record)
			}
		})
		if err != nil {
			return nil, err
		}
		if reply.BucketCount++; size > maxFetchReplySize {
			break
		}
	}
	if s.Replica.HasLostRecord() {
		return nil, errDonorDamaged
	}
	return reply, nil
}

func estimateSize(record *register.Record) int {
	const fixedSize, decisionSize = 128, 48
	return fixedSize + len(record.Path) + decisionSize*len(record.GetLatest().State.Decisions)
}

// pullRecords merges every record in ranges that donor had when it compared them.
// It fetches nothing unless isEligible accepts the donor's status.
func (s *Service) pullRecords(ctx context.Context, donor placement.NodeID, ranges []placement.RangeIndex,
	scope replica.Scope, isEligible func(DonorStatus) bool,
) (DonorStatus, error) {
	request := &CompareRequest{Life: s.Life, Scope: scope, Generations: s.Replica.GetGenerations()}
	for _, index := range ranges {
		digests := s.Replica.GetBucketDigests(index, scope)
		request.Ranges = append(request.Ranges, RangeDigest{Index: index, Digest: digests.GetRangeDigest()})
	}
	var reply CompareReply
	if err := s.Call(ctx, donor, request, &reply); err != nil {
		return DonorStatus{}, err
	}
	if err := s.Replica.MergeGenerations(reply.Generations); err != nil || !isEligible(reply.DonorStatus) {
		return reply.DonorStatus, err
	}
	var buckets []replica.Bucket
	for _, remote := range reply.Ranges {
		local := s.Replica.GetBucketDigests(remote.Index, scope)
		for index, digest := range remote.Digests {
			if digest != 0 && digest != local[index] {
				buckets = append(buckets, replica.Bucket(int(remote.Index)*replica.BucketsPerRange+index))
			}
		}
	}
	for len(buckets) > 0 {
		count, err := s.fetchBuckets(ctx, donor, reply.Life, buckets, scope)
		if err != nil {
			return DonorStatus{}, err
		}
		buckets = buckets[count:]
	}
	return reply.DonorStatus, nil
}

// fetchBuckets merges a prefix of buckets and returns its length.
func (s *Service) fetchBuckets(ctx context.Context, donor placement.NodeID, donorLife uint64, buckets []replica.Bucket, scope replica.Scope) (int, error) {
	request, digestCount := &FetchRequest{Scope: scope}, 0
	for _, bucket := range buckets[:min(len(buckets), maxFetchBucketCount)] {
		known := KnownRecords{Bucket: bucket}
		if err := s.Replica.VisitRecords(bucket, scope, func(digest replica.Digest, _ *register.Record) {
			known.Digests = append(known.Digests, digest)
		}); err != nil {
			return 0, err
		}
		request.Buckets = append(request.Buckets, known)
		if digestCount += len(known.Digests); digestCount > maxFetchDigestCount {
			break
		}
	}
	var reply FetchReply
	if err := s.Call(ctx, donor, request, &reply); err != nil {
		return 0, err
	}
	if reply.Life != donorLife || reply.BucketCount == 0 || int(reply.BucketCount) > len(request.Buckets) {
		return 0, errDonorRestarted
	}
	for index := range reply.Records {
		if err := s.Replica.MergeRecord(&reply.Records[index]); err != nil {
			return 0, err
		}
	}
	if len(reply.Records) > maxUnsyncedRecordCount {
		return int(reply.BucketCount), s.Sync(ctx)
	}
	return int(reply.BucketCount), nil
}

// maxUnsyncedRecordCount is the batch size above which a pull waits for the disk,
// so that it cannot fill the store's write queue.
const maxUnsyncedRecordCount = 512
