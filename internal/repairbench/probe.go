package repairbench

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/register"
	"sharevault/internal/sharing"
	"sharevault/internal/transport"
	"sharevault/internal/workload"
)

// probeTimeout is the latency at which a probe counts as failed.
const probeTimeout = time.Second

// prober sends the group its part of a client's reads and writes, open loop.
type prober struct {
	*group
	pool *transport.Pool

	mutex sync.Mutex
	// lostReads holds the reads of keys whose share the failing member has.
	reads, lostReads, writes latencySamples
	wrongShareCount          int
}

type latencySamples struct {
	latencies    []time.Duration
	failureCount int
}

// runProbes returns once ctx has ended and all probes have finished.
func (p *prober) runProbes(ctx context.Context) {
	runLoop := func(rate float64, probe func(context.Context, *secret, time.Time)) {
		random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
		workload.RunOpenLoop(ctx, rate, random, func(scheduledAt time.Time) func() {
			s := getSecret(p.clusterMap, random.IntN(p.SecretCount))
			return func() {
				probeContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), probeTimeout)
				defer cancel()
				probe(probeContext, s, scheduledAt)
			}
		})
	}
	var loops sync.WaitGroup
	loops.Go(func() { runLoop(p.ReadRate, p.probeRead) })
	loops.Go(func() { runLoop(p.WriteRate, p.probeWrite) })
	loops.Wait()
}

// callMembers returns the reply of each of members, which is zero after a failure.
func callMembers[Reply any, Pointer interface {
	*Reply
	codec.Message
}](ctx context.Context, pool *transport.Pool, members []placement.MemberIndex, messageType protocol.Type, body []byte) []Reply {
	replies := make([]Reply, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			var reply Reply
			if data, err := pool.Call(ctx, getNodeID(member), uint8(messageType), transport.PriorityClient, body); err == nil && codec.Decode(data, Pointer(&reply)) == nil {
				replies[index] = reply
			}
		})
	}
	calls.Wait()
	return replies
}

func (p *prober) isUnreachable(member placement.MemberIndex) bool {
	return !p.pool.GetPeerState(getNodeID(member)).IsReachable
}

// probeRead fetches the 4 shares of a stripe as a client does: from the homes, and
// from the spares for a home that is down. It fails if the client would need a third site.
func (p *prober) probeRead(ctx context.Context, s *secret, scheduledAt time.Time) {
	var shares [placement.SharesPerStripe][]byte
	var missingSlots sharing.SlotSet
	askMembers := func(members []placement.MemberIndex) {
		request := codec.Encode(&register.ReadRequest{Key: s.key, Path: s.path, MissingSlots: missingSlots})
		for _, reply := range callMembers[register.ReadReply](ctx, p.pool, members, protocol.TypeRead, request) {
			for _, share := range reply.Shares {
				shares[share.Slot%placement.SharesPerStripe] = share.Data
			}
		}
	}
	markMissing := func(isMissing func(slot sharing.Slot) bool) (isChanged bool) {
		previous := missingSlots
		for slot := range sharing.Slot(placement.SharesPerStripe) {
			if isMissing(slot) {
				missingSlots = missingSlots.Add(slot)
			}
		}
		return missingSlots != previous
	}
	homes, spares := s.positions[:placement.SharesPerStripe], s.positions[placement.SlotsPerStripe:]
	if markMissing(func(slot sharing.Slot) bool { return p.isUnreachable(homes[slot]) }) {
		askMembers(slices.DeleteFunc(slices.Concat(homes, spares), p.isUnreachable))
	} else {
		askMembers(homes)
	}
	if markMissing(func(slot sharing.Slot) bool { return shares[slot] == nil }) {
		askMembers(spares)
	}
	latency, isComplete := time.Since(scheduledAt), !slices.ContainsFunc(shares[:], func(data []byte) bool { return data == nil })
	split, err := s.computeSplit()

	p.mutex.Lock()
	defer p.mutex.Unlock()
	for slot, data := range shares {
		if data != nil && (err != nil || !bytes.Equal(data, split.Items[s.stripe][slot])) {
			p.wrongShareCount++
		}
	}
	if p.reads.addSample(latency, isComplete); slices.Contains(homes, failingMember) {
		p.lostReads.addSample(latency, isComplete)
	}
}

// probeWrite times a durable promise on 7 members, as the first round of a write
// needs, and withdraws it.
func (p *prober) probeWrite(ctx context.Context, s *secret, scheduledAt time.Time) {
	ballot := register.Ballot{Time: register.Timestamp(scheduledAt.UnixMicro()), Proposer: rand.Uint64()}
	members := slices.DeleteFunc(s.positions[:], func(member placement.MemberIndex) bool { return member == failingMember })[:placement.SlotsPerStripe]
	votes := callMembers[register.Vote](ctx, p.pool, members, protocol.TypePrepare, codec.Encode(&register.PrepareRequest{Path: s.path, Ballot: ballot}))
	latency, withdrawal := time.Since(scheduledAt), codec.Encode(&register.WithdrawNotice{Path: s.path, Ballot: ballot})
	for _, member := range members {
		p.pool.Notify(getNodeID(member), uint8(protocol.TypeWithdraw), transport.PriorityClient, withdrawal)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.writes.addSample(latency, !slices.ContainsFunc(votes, func(vote register.Vote) bool { return !vote.IsReady }))
}

// addSample counts a failure at the timeout.
func (s *latencySamples) addSample(latency time.Duration, isSuccess bool) {
	if !isSuccess {
		latency, s.failureCount = probeTimeout, s.failureCount+1
	}
	s.latencies = append(s.latencies, latency)
}

func (s *latencySamples) summarizeLatencies() Latencies {
	if len(s.latencies) == 0 {
		return Latencies{}
	}
	slices.Sort(s.latencies)
	getPercentile := func(percent int) float64 { return s.latencies[(len(s.latencies)-1)*percent/100].Seconds() * 1000 }
	return Latencies{Count: len(s.latencies), FailureCount: s.failureCount, P50: getPercentile(50), P99: getPercentile(99), Max: getPercentile(100)}
}
