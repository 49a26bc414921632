package repair

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
)

// Hundreds of owners can hold stripes for one primary group, and each return costs a gateway a
// ballot. The members of that group therefore set the rate. See journal/site-return.md.
const (
	// maxReturnRate, in stripes per second, is 6 times the writes of a group at the design load.
	maxReturnRate = 1700
	// minReturnRate applies to small groups, whose pace says nothing about their writes.
	minReturnRate = 250
	// returnCostBytes converts the pace of repair to stripes. The least pace of a full group then
	// returns at least 5.8 times its writes.
	returnCostBytes = 40 << 10
	// maxPermitDelay bounds how far ahead a member grants permits.
	maxPermitDelay = 2 * time.Second
)

// PermitRequest asks a member of a primary group when StripeCount stripes may return to it.
type PermitRequest struct{ StripeCount int }

// GetType implements [protocol.Request].
func (*PermitRequest) GetType() protocol.Type { return protocol.TypeReturnPermit }

// Code implements [codec.Message].
func (m *PermitRequest) Code(c *codec.Codec) {
	count := uint64(m.StripeCount)
	codec.Index(c, &count, returnBatchSize+1)
	m.StripeCount = int(count)
}

// PermitReply is the answer to a [PermitRequest].
type PermitReply struct {
	IsGranted         bool
	DelayMilliseconds uint64
}

// Code implements [codec.Message].
func (m *PermitReply) Code(c *codec.Codec) {
	c.Bool(&m.IsGranted)
	codec.Index(c, &m.DelayMilliseconds, uint64(maxPermitDelay/time.Millisecond)+1)
}

// permitIssuer is one member's part of the rate at which stripes return to its group. It is safe
// for concurrent use.
type permitIssuer struct {
	mutex   sync.Mutex
	limiter *rate.Limiter
	// endTimes holds when the limiter has covered each recent permit. A requester gets no other
	// until then, so a lying node cannot take them all.
	endTimes map[placement.NodeID]time.Time
}

func newPermitIssuer() *permitIssuer {
	limiter := rate.NewLimiter(maxReturnRate/placement.GroupSize, returnBatchSize)
	return &permitIssuer{limiter: limiter, endTimes: map[placement.NodeID]time.Time{}}
}

// setPace takes the rate from pace, the repair traffic of the group in bytes per second.
func (p *permitIssuer) setPace(pace float64, memberCount int, now time.Time) {
	stripeRate := min(max(pace/returnCostBytes, minReturnRate), maxReturnRate)
	p.limiter.SetLimitAt(now, rate.Limit(stripeRate/float64(memberCount)))
}

// isLimiting reports whether a further permit would wait at now.
func (p *permitIssuer) isLimiting(now time.Time) bool { return p.limiter.TokensAt(now) < 0 }

func (p *permitIssuer) issuePermit(requester placement.NodeID, stripeCount int, now time.Time) *PermitReply {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for node, endAt := range p.endTimes {
		if !endAt.After(now) {
			delete(p.endTimes, node)
		}
	}
	// A permit begins once the earlier ones are covered, so small requests cannot starve large ones.
	delay := time.Duration(max(-p.limiter.TokensAt(now), 0) / float64(p.limiter.Limit()) * float64(time.Second))
	if _, hasPermit := p.endTimes[requester]; hasPermit || delay > maxPermitDelay {
		return new(PermitReply)
	}
	p.endTimes[requester] = now.Add(p.limiter.ReserveN(now, stripeCount).DelayFrom(now))
	return &PermitReply{IsGranted: true, DelayMilliseconds: uint64(delay.Milliseconds())}
}

// HandlePermit answers a node of a handoff group. A member that is catching up would refuse the items.
func (s *Scheduler) HandlePermit(requester placement.NodeID, request *PermitRequest) *PermitReply {
	if s.agent.GetView() == nil || !s.agent.Replica.IsReady() {
		return new(PermitReply)
	}
	return s.permits.issuePermit(requester, request.StripeCount, s.runtime.GetTime())
}
