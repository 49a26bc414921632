package repair

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

const (
	// LeaseInterval is the period of [Agent.MaintainBindings] once the bindings are complete.
	LeaseInterval = 2 * time.Second
	// donorQuorum other members with complete bindings include an honest one of any 6 that granted
	// a claim, also if this member and a liar were among those.
	donorQuorum = 6
	// maxLostMemberCount members can lose their bindings and still find donorQuorum donors.
	maxLostMemberCount = placement.GroupSize - donorQuorum
	// absentDonorTimeout is the wait for an absent member without which too few donors remain.
	// Its return spares the group a refresh of all its secrets.
	absentDonorTimeout = 15 * time.Second
	// shardCount is the number of parts in which a donor lists its bindings.
	shardCount          = replica.BindingShardCount
	maxPageBindingCount = 8192
	sortPartCount       = 4096
)

// bindingState tells whether a member has every binding that it granted in an earlier life.
type bindingState uint32

const (
	// bindingsUnverified means that the member has yet to compare its lease with the witnesses.
	bindingsUnverified bindingState = iota
	bindingsLost
	bindingsComplete
	// bindingsExhausted is bindingsComplete, reached in this life by marking all spares as used.
	bindingsExhausted
	bindingStateCount
)

// bindingRecovery is the progress of one life towards complete bindings.
type bindingRecovery struct {
	state atomic.Uint32
	// nextShards holds the first shard that has yet to be merged from each donor.
	nextShards   [placement.GroupSize]uint32
	attemptCount int
	// shortageStartTime is nil unless the epoch has too few members that may become donors.
	shortageStartTime *time.Time
	// writes is sorted by write ID, and is nil until a donor has a binding that this member lacks.
	writes []sharing.WriteName
}

// bindingsPageRequest asks for the bindings from firstShard on. With shardCount it asks only for the state.
type bindingsPageRequest struct{ firstShard uint32 }

func (r *bindingsPageRequest) Code(c *codec.Codec) { codec.Index(c, &r.firstShard, shardCount+1) }

type bindingsPage struct {
	state     bindingState
	nextShard uint32
	entries   []replica.WriteBindings
}

func (p *bindingsPage) Code(c *codec.Codec) {
	codec.Index(c, &p.state, bindingStateCount)
	codec.Index(c, &p.nextShard, shardCount+1)
	codec.List(c, &p.entries, (*replica.WriteBindings).Code)
}

func (a *Agent) getBindingState() bindingState { return bindingState(a.recovery.state.Load()) }

// HasCompleteBindings reports whether this member has every binding that it ever granted.
// Until then it grants no claim.
func (a *Agent) HasCompleteBindings() bool { return a.getBindingState() >= bindingsComplete }

// MarkBindingsComplete is for the first start of a new cluster, which has granted nothing.
func (a *Agent) MarkBindingsComplete() { a.recovery.state.Store(uint32(bindingsComplete)) }

// GetSpareSlots returns the slots of a write that the writer, or else repair, assigned to the present
// machine of each spare. It omits those of repair unless this member could grant a claim for the write.
func (a *Agent) GetSpareSlots(name sharing.WriteName) register.SpareSlots {
	s := session{Agent: a, view: a.GetView()}
	stripe, isCommitted := a.Replica.GetStripeOfWrite(name)
	slots, mayGrant := stripe.WriterSpares, isCommitted && s.view != nil && a.HasCompleteBindings()
	for spare := range slots {
		// No helper sends another slot to a spare that the writer has used.
		if slots[spare] == 0 && mayGrant {
			slots[spare] = s.getSpareHistory(name.Key, &stripe).getSlots(spare)
		}
	}
	return slots
}

func (s *Scheduler) isBindingMaintenanceDue(*groupState) bool {
	return !s.runtime.GetTime().Before(s.bindingsDueAt)
}

// maintainBindings completes the bindings after a start, and then closes idle leases.
func (s *Scheduler) maintainBindings(ctx context.Context, _ *groupState) {
	// An attempt that times out keeps its progress.
	const attemptTimeout = 30 * time.Second
	ctx, cancel := s.runtime.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	_ = s.agent.MaintainBindings(ctx) // The next attempt repeats it.
	if s.agent.HasCompleteBindings() {
		s.bindingsDueAt = s.runtime.GetTime().Add(LeaseInterval)
	}
}

// compactBindings is a job of its own, so that it keeps no lease open.
func (s *Scheduler) compactBindings(ctx context.Context, _ *groupState) {
	_ = s.agent.Replica.CompactBindings(func() error { return s.agent.Sync(ctx) }) // The next call continues.
}

// MaintainBindings makes one attempt to complete the bindings, or else closes an idle lease.
// Calls must not be concurrent.
func (a *Agent) MaintainBindings(ctx context.Context) error {
	s := session{Agent: a, view: a.GetView()}
	switch {
	case a.HasCompleteBindings():
		return errors.Join(s.recordFirstLease(ctx), a.closeIdleLease(ctx), a.getWitnesses().SaveMapVersion())
	case s.view == nil || !a.Replica.IsReady():
		return nil
	case a.getBindingState() == bindingsUnverified:
		if !a.getWitnesses().CollectLeases(ctx) {
			break
		}
		if _, isClosed := a.Replica.GetOwnLease(); isClosed {
			a.MarkBindingsComplete()
			return nil
		}
		a.recovery.state.Store(uint32(bindingsLost))
	}
	// Donors suffice also while the witnesses are unreachable.
	return s.recoverBindings(ctx)
}

// recordFirstLease makes the loss of the bindings detectable that a release without leases stored.
func (s session) recordFirstLease(ctx context.Context) error {
	if known, _ := s.Replica.GetOwnLease(); known.Number != 0 || s.view == nil || s.Replica.CountBindings() == 0 {
		return nil
	}
	defer s.releaseLease()
	return s.acquireLease(ctx, s.Self.Member)
}

func (s session) serveBindingsPage(request *bindingsPageRequest) (bindingsPage, error) {
	page := bindingsPage{state: s.getBindingState(), nextShard: request.firstShard}
	if s.Replica.CountBindings() == 0 {
		page.nextShard = shardCount
	}
	s.runEach(shardCount-int(page.nextShard), func(int) {
		if len(page.entries) < maxPageBindingCount {
			page.entries = s.Replica.ListBindings(page.entries, int(page.nextShard))
			page.nextShard++
		}
	})
	return page, nil
}

func (s session) fetchPages(
	ctx context.Context,
	members placement.MemberSet,
	firstShard uint32,
) ([placement.GroupSize][]bindingsPage, placement.MemberSet) {
	return callMembers[bindingsPage](
		ctx,
		s,
		protocol.TypeListBindings,
		members,
		func(placement.MemberIndex) []bindingsPageRequest {
			return []bindingsPageRequest{{firstShard}}
		},
	)
}

// recoverBindings merges the bindings of donorQuorum members. If too many members have lost
// theirs or are absent, it marks all spares as used.
func (s session) recoverBindings(ctx context.Context) error {
	known, _ := s.Replica.GetOwnLease()
	pages, answered := s.fetchPages(ctx, s.view.Members, shardCount)
	var donors []placement.MemberIndex
	lostCount, possibleDonors := 0, s.view.Members
	for member := range answered.All() {
		state := pages[member][0].state
		if state >= bindingsComplete {
			donors = append(donors, member)
		}
		if state == bindingsLost || state == bindingsExhausted {
			lostCount++
		}
		if state == bindingsLost {
			possibleDonors = possibleDonors.Remove(member)
		}
	}
	shortageDuration := s.measureDonorShortage(possibleDonors)
	var err error
	var result bindingState
	switch {
	case len(donors) >= donorQuorum:
		result, err = bindingsComplete, s.mergeDonors(ctx, donors)
	case (lostCount > maxLostMemberCount || shortageDuration >= absentDonorTimeout) && s.getBindingState() == bindingsLost:
		result, err = bindingsExhausted, s.exhaustSpares(ctx)
	default:
		err = fmt.Errorf("%d members have complete bindings, expected %d", len(donors), donorQuorum)
	}
	if err == nil {
		err = s.closeLease(ctx, known.Number)
	}
	if err == nil {
		s.recovery.writes = nil
		s.recovery.state.Store(uint32(result))
	}
	return err
}

// measureDonorShortage returns how long possibleDonors has had fewer than donorQuorum members.
func (s session) measureDonorShortage(possibleDonors placement.MemberSet) time.Duration {
	if possibleDonors.Count() >= donorQuorum {
		s.recovery.shortageStartTime = nil
		return 0
	}
	if s.recovery.shortageStartTime == nil {
		s.recovery.shortageStartTime = new(s.Runtime.GetTime())
	}
	return s.Runtime.GetTimeSince(*s.recovery.shortageStartTime)
}

// mergeDonors returns nil once this life has merged all bindings of donorQuorum members.
func (s session) mergeDonors(ctx context.Context, donors []placement.MemberIndex) (err error) {
	progress := &s.recovery
	countMerged := func() (count int) {
		for _, shard := range progress.nextShards {
			count += int(shard / shardCount)
		}
		return count
	}
	// Each attempt starts with another donor, so that a slow one cannot use up the time of all.
	progress.attemptCount++
	for index := 0; index < len(donors) && countMerged() < donorQuorum; index++ {
		donor := donors[(progress.attemptCount+int(s.Self.Member)+index)%len(donors)]
		err = errors.Join(err, s.mergeDonor(ctx, donor))
	}
	if countMerged() >= donorQuorum {
		return nil
	}
	return err
}

// mergeDonor transfers every binding. Section digests would be cheaper, but a member can choose
// bindings that make two of them collide.
func (s session) mergeDonor(ctx context.Context, donor placement.MemberIndex) error {
	for next := &s.recovery.nextShards[donor]; *next < shardCount; {
		pages, answered := s.fetchPages(ctx, placement.MemberSet(0).Add(donor), *next)
		if answered == 0 || pages[donor][0].state < bindingsComplete || pages[donor][0].nextShard <= *next {
			return fmt.Errorf("member %d did not return its bindings from shard %d", donor, *next)
		}
		if err := s.mergePage(ctx, pages[donor][0].entries); err != nil {
			return err
		}
		*next = pages[donor][0].nextShard
	}
	return nil
}

func (s session) mergePage(ctx context.Context, entries []replica.WriteBindings) (err error) {
	var missing []replica.WriteBindings
	s.runEach(len(entries), func(index int) {
		if !s.Replica.GetBindings(entries[index].WriteID).Covers(entries[index].Bindings) {
			missing = append(missing, entries[index])
		}
	})
	if len(missing) == 0 {
		return nil
	}
	writes, err := s.listWrites()
	s.runEach(len(missing), func(index int) {
		position, isFound := slices.BinarySearchFunc(
			writes,
			sharing.WriteName{WriteID: missing[index].WriteID},
			compareWriteIDs,
		)
		if isFound && err == nil {
			err = s.restoreBindings(writes[position], missing[index].Bindings)
		}
	})
	return errors.Join(err, s.syncBindings(ctx))
}

func compareWriteIDs(a, b sharing.WriteName) int { return bytes.Compare(a.WriteID[:], b.WriteID[:]) }

// listWrites returns the writes for which an earlier life may have granted a claim. A record of
// bindings does not name its key.
func (s session) listWrites() (writes []sharing.WriteName, err error) {
	if s.recovery.writes != nil {
		return s.recovery.writes, nil
	}
	// One sort of all writes would hold the processor for a second.
	parts := make([][]sharing.WriteName, sortPartCount)
	s.runEachBucket(func(bucket replica.Bucket) {
		if err == nil {
			writes, err = s.Replica.AppendWrites(writes[:0], bucket)
		}
		for _, name := range writes {
			part := &parts[int(binary.BigEndian.Uint16(name.WriteID[:]))*sortPartCount>>16]
			*part = append(*part, name)
		}
	})
	writes = make([]sharing.WriteName, 0, s.Replica.Storage.Count(replica.TableRecords))
	s.runEach(len(parts), func(index int) {
		slices.SortFunc(parts[index], compareWriteIDs)
		writes, parts[index] = append(writes, parts[index]...), nil
	})
	s.recovery.writes = writes
	return writes, err
}

// restoreBindings ignores a write that has been superseded meanwhile.
func (s session) restoreBindings(name sharing.WriteName, bindings replica.Bindings) error {
	if _, err := s.Replica.MergeBindings(name, bindings, s.getSpareIncarnations(name.Key)); !errors.Is(
		err,
		replica.ErrNotCurrent,
	) {
		return err
	}
	return nil
}

// exhaustSpares binds each spare of each write to all slots, unless the spare's machine is
// newer than every lease. Only a new write ID or a new machine makes it eligible again.
func (s session) exhaustSpares(ctx context.Context) error {
	s.recovery.writes = nil
	writes, err := s.listWrites()
	leases := s.Replica.GetLeases().GetGroup(s.Self.Group)
	for batch := range slices.Chunk(writes, maxPageBindingCount) {
		s.runEach(len(batch), func(index int) {
			var bindings replica.Bindings
			positions := placement.GetPositions(batch[index].Key, s.Self.Group)
			for spare, member := range positions[placement.SlotsPerStripe:] {
				if incarnation := leases[member].Incarnation; incarnation >= max(s.view.Incarnations[member], 1) {
					bindings[spare] = replica.Binding{Incarnation: incarnation, Slots: sharing.AllSlots}
				}
			}
			if err == nil && bindings != (replica.Bindings{}) {
				err = s.restoreBindings(batch[index], bindings)
			}
		})
		if err = errors.Join(err, s.syncBindings(ctx)); err != nil {
			break
		}
	}
	return err
}
