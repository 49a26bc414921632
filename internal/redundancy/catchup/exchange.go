package catchup

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

const (
	// maxFetchBucketCount bounds one request. A pull starts with minFetchBucketCount,
	// and then asks for twice as many buckets as the last reply covered.
	maxFetchBucketCount = 2048
	minFetchBucketCount = 64
	// A reply ends with the bucket that reaches fetchReplySize, or inside one at maxFetchReplySize.
	// The 18 pulls of a catch-up then fit in the store's write queue.
	fetchReplySize    = 256 << 10
	maxFetchReplySize = 1 << 20
	// A pull ends after minPullSeconds, plus a second for every minRecordsPerSecond records of this
	// node, so that a donor cannot prolong it without end. The next one fetches what still differs.
	minPullSeconds      = 60
	minRecordsPerSecond = 1000
)

var (
	errDonorRestarted = errors.New("donor restarted or made no progress during the pull")
	errDonorSlow      = errors.New("donor did not complete the pull in time")
	errOtherMap       = errors.New("donor has another version of the cluster map")
	errDonorDamaged   = errors.New("donor has lost a record and is about to restart")
)

// mergeRequest merges the generations and leases of request. isVolatile reports that a full disk may lack them.
func (s *Service) mergeRequest(ctx context.Context, requester placement.NodeID, request *CompareRequest) (isVolatile bool, err error) {
	if _, err := s.mergeGenerations(requester, request.Generations); err != nil {
		if !request.AcceptsVolatileGenerations || !errors.Is(err, store.ErrFull) {
			return false, err
		}
		believed, _ := s.filterGenerations(requester, request.Generations)
		s.Replica.MergeVolatileGenerations(believed)
		isVolatile = true
	}
	if err := s.Replica.MergeLeases(request.Leases, s.GetGenerationHint()); err != nil || isVolatile || request.Scope != replica.ScopeAll {
		return isVolatile, err
	}
	if request.AcceptsVolatileGenerations && s.Replica.Storage.GetStatistics().IsWaitingForSpace {
		return true, nil
	}
	return false, s.syncAsDonor(ctx)
}

// HandleCompare answers a requester, which is a member of this group or another.
func (s *Service) HandleCompare(ctx context.Context, requester placement.NodeID, request *CompareRequest) (*CompareReply, error) {
	isVolatile, err := s.mergeRequest(ctx, requester, request)
	if err != nil {
		return nil, err
	}
	installed := s.Map.Get()
	reply := &CompareReply{Generations: s.Replica.GetEchoedGenerations(), Leases: s.Replica.GetLeases(), DonorStatus: DonorStatus{
		Life: s.Life, IsReady: s.Replica.IsReady(), IsComplete: s.Replica.IsComplete(), HasVolatileGenerations: isVolatile,
		MapVersion: installed.Version, MapFingerprint: installed.GetFingerprint(), InheritedVersion: s.Replica.GetInheritedVersion(),
		Suspension: *s.Suspensions.GetReplica(), // It follows the readiness, because a catch-up raises it.
		Disk:       s.getDiskState(), InitialCommitHash: s.counter.initialCommitHash,
		HasPartialInheritance: s.partialVersion.Load() > s.Replica.GetInheritedVersion(),
	}}
	if requester.Group == s.Self.Group {
		view, recovered := s.GetView(), s.recoveredView.Load()
		reply.SharesEpoch = view.containsLife(requester.Member, request.Life)
		reply.HasRecoveredGroup = recovered.containsLife(requester.Member, request.Life)
	}
	s.Gate.RunEach(len(request.Ranges), func(index int) {
		known := &request.Ranges[index]
		if own := s.Replica.GetRangeSnapshot(known.Index, request.Scope, request.Salt); own.Digest != known.Digest {
			reply.Ranges = append(reply.Ranges, RangeBuckets{Index: known.Index, Digests: own.Buckets})
		}
	})
	if s.Replica.HasLostRecord() {
		return nil, errDonorDamaged
	}
	return reply, nil
}

// HandleFetch returns the records of the sections that differ from the requester's.
func (s *Service) HandleFetch(request *FetchRequest) (*FetchReply, error) {
	reply, size := &FetchReply{Life: s.Life}, 0
	var record register.Record
	start, signers := request.Start, map[register.SignerID]bool{}
	addSigner := func(proposal *register.Proposal) {
		if !signers[proposal.Signature.Signer] {
			signers[proposal.Signature.Signer] = true
			if certificate := s.Replica.GetCertificate(proposal); certificate != nil {
				reply.Certificates, size = append(reply.Certificates, certificate), size+len(certificate)
			}
		}
	}
	for _, known := range request.Buckets {
		var keys []placement.KeyID
		var err error
		s.Gate.RunEach(1, func(int) {
			keys = keyscan.SortKeys(s.Replica.ListDifferingKeys(known.Bucket, request.Scope, request.Salt, &known.Digests), start, keyscan.End)
		})
		s.Gate.RunEach(len(keys), func(index int) {
			if reply.Next == 0 && size > maxFetchReplySize && keyscan.IsBoundary(keys, index) {
				reply.Next = keyscan.GetPosition(keys[index])
			}
			if reply.Next != 0 {
				return
			}
			var isEmpty bool
			var readError error
			record, isEmpty, readError = s.Replica.GetRecordInScope(keys[index], request.Scope)
			if err = cmp.Or(err, readError); !isEmpty {
				encoding := codec.Encode(&record)
				reply.Records, size = append(reply.Records, encoding), size+len(encoding)
				addSigner(&record.Committed)
				addSigner(record.GetLatest())
				addSigner(cmp.Or(record.Unconfirmed, &record.Committed))
			}
		})
		if err != nil {
			return nil, err
		}
		if reply.Next != 0 {
			break
		}
		start = 0
		if reply.BucketCount++; size > fetchReplySize {
			break
		}
	}
	if s.Replica.HasLostRecord() {
		return nil, errDonorDamaged
	}
	return reply, nil
}

// pullRecords merges every record in ranges that donor had when it compared them.
// It fetches nothing unless isEligible accepts the donor's status.
func (s *Service) pullRecords(ctx context.Context, donor placement.NodeID, ranges []placement.RangeIndex,
	scope replica.Scope, isEligible func(DonorStatus) bool,
) (DonorStatus, error) {
	return s.runPull(ctx, donor, ranges, &CompareRequest{Scope: scope}, isEligible)
}

// runPull is pullRecords with the Scope and AcceptsVolatileGenerations of request, whose other fields it sets.
func (s *Service) runPull(ctx context.Context, donor placement.NodeID, ranges []placement.RangeIndex,
	request *CompareRequest, isEligible func(DonorStatus) bool,
) (DonorStatus, error) {
	clusterMap := s.Map.Get()
	mapVersion, scope := clusterMap.Version, request.Scope
	request.Life, request.Generations = s.Life, s.Replica.GetGenerations()
	if scope == replica.ScopeAll {
		if err := binary.Read(s.Random, binary.BigEndian, &request.Salt); err != nil {
			return DonorStatus{}, fmt.Errorf("draw the salt of a comparison: %w", err)
		}
	}
	// The reply is compared with these digests, which precede the donor's. In later ones, commits that a
	// liar requests meanwhile could offset those that it has withheld.
	known := make([]*replica.RangeSnapshot, len(ranges))
	request.Ranges = make([]RangeDigest, len(ranges))
	s.Gate.RunEach(len(ranges), func(offset int) {
		known[offset] = s.Replica.GetRangeSnapshot(ranges[offset], scope, request.Salt)
		request.Ranges[offset] = RangeDigest{Index: ranges[offset], Digest: known[offset].Digest}
	})
	var reply CompareReply
	if err := s.Call(ctx, donor, request, &reply); err != nil {
		if scope == replica.ScopeAll && len(s.Map.Get().Moves) > 0 {
			// A donor denies the key ranges that its earlier map does not give to this group.
			s.ExchangeMap(ctx, donor)
		}
		return DonorStatus{}, err
	}
	// A donor with another map of this version may not know the moves, and still vote for their ranges.
	isForked := len(clusterMap.Moves) > 0 && clusterMap.IsForkedFrom(reply.MapVersion, reply.MapFingerprint)
	if (reply.MapVersion != mapVersion || isForked) && scope == replica.ScopeAll {
		// The donor must stop voting under an earlier map, and this node must not start to.
		s.ExchangeMap(ctx, donor)
		return DonorStatus{}, errOtherMap
	}
	if err := s.Replica.MergeLeases(reply.Leases, s.GetGenerationHint()); err != nil {
		return DonorStatus{}, err
	}
	if err := s.Suspensions.AddReport(donor, reply.Suspension.Register); err != nil {
		return DonorStatus{}, err
	}
	if err := s.learnGenerations(ctx, donor, reply.Generations); err != nil || !isEligible(reply.DonorStatus) {
		return reply.DonorStatus, err
	}
	var buckets []replica.Bucket
	for _, remote := range reply.Ranges {
		// A donor answers for each requested range at most once, in order.
		offset := slices.Index(ranges, remote.Index)
		if offset < 0 {
			s.OnFalseEvidence(donor)
			return DonorStatus{}, errFalseRecord
		}
		local := &known[offset].Buckets
		ranges, known = ranges[offset+1:], known[offset+1:]
		for index, digest := range remote.Digests {
			if digest != (replica.Digest{}) && digest != local[index] {
				buckets = append(buckets, replica.Bucket(int(remote.Index)*replica.BucketsPerRange+index))
			}
		}
	}
	var start keyscan.Position
	transfer, startedAt := &pull{Service: s, donor: donor, scope: scope, salt: request.Salt}, s.GetGenerationHint()
	for limit := minFetchBucketCount; len(buckets) > 0; {
		recordCount := uint64(s.Replica.Storage.Count(replica.TableRecords))
		if s.GetGenerationHint() > startedAt+minPullSeconds+recordCount/minRecordsPerSecond {
			return DonorStatus{}, errDonorSlow
		}
		page, err := transfer.fetchBuckets(ctx, reply.Life, buckets[:min(len(buckets), limit)], start)
		if err != nil {
			return DonorStatus{}, err
		}
		count := int(page.BucketCount)
		s.merged.addBuckets(mapVersion, buckets[:count])
		buckets, start, limit = buckets[count:], page.Next, min(2*max(count, 1), maxFetchBucketCount)
	}
	return reply.DonorStatus, nil
}

// pullStatus merges only the generations of donor.
func (s *Service) pullStatus(ctx context.Context, donor placement.NodeID) (DonorStatus, error) {
	request := &CompareRequest{Scope: replica.ScopeCommitted, AcceptsVolatileGenerations: true}
	return s.runPull(ctx, donor, nil, request, func(DonorStatus) bool { return false })
}

// learnGenerations asks one more member if only donor knows of a generation.
func (s *Service) learnGenerations(ctx context.Context, donor placement.NodeID, generations []uint64) error {
	isPending, err := s.mergeGenerations(donor, generations)
	if !isPending || err != nil {
		return err
	}
	for _, witness := range s.listWitnesses(donor) {
		var reply CompareReply
		if s.Call(ctx, witness, &CompareRequest{Life: s.Life}, &reply) == nil {
			_, err = s.mergeGenerations(witness, reply.Generations)
			break
		}
	}
	return err
}

// fetchBuckets merges a prefix of buckets, from start on.
func (p *pull) fetchBuckets(ctx context.Context, donorLife uint64, buckets []replica.Bucket, start keyscan.Position) (*FetchReply, error) {
	request := &FetchRequest{Scope: p.scope, Salt: p.salt, Start: start}
	for _, bucket := range buckets {
		request.Buckets = append(request.Buckets, KnownRecords{Bucket: bucket, Digests: p.Replica.GetSectionDigests(bucket, p.scope, p.salt)})
	}
	var reply FetchReply
	if err := p.Call(ctx, p.donor, request, &reply); err != nil {
		return nil, err
	}
	hasProgress := reply.BucketCount > 0 || reply.Next > start && len(reply.Records) > 0
	if reply.Life != donorLife || !hasProgress || int(reply.BucketCount) > len(request.Buckets) {
		return nil, errDonorRestarted
	}
	if err := p.mergePage(ctx, request, &reply); err != nil {
		return nil, err
	}
	if len(reply.Records) > maxUnsyncedRecordCount || reply.Next != 0 {
		return &reply, p.syncStorage(ctx)
	}
	return &reply, nil
}

// maxUnsyncedRecordCount is the batch size above which a pull waits for the disk,
// so that it cannot fill the store's write queue.
const maxUnsyncedRecordCount = 512
