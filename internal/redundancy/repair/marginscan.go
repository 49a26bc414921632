package repair

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

const (
	// maxChangedKeyCount bounds the keys that await their evaluation to 4 MiB. Beyond it, a scan replaces them.
	maxChangedKeyCount = 1 << 18
	// marginBatchSize is the number of keys after which a scan checks its epoch.
	marginBatchSize = 128
)

// marginTracker keeps the spare margins of the keys that this member owns. It reads all of them
// once in each epoch, and afterwards only those that change. A scan starts where an unfinished one has
// stopped, and its keys are listed at once, so that frequent epochs starve no key of its renewal.
type marginTracker struct {
	index marginIndex
	// indexed is the basis of the entries of index, or nil while they are being removed.
	indexed atomic.Pointer[marginBasis]
	// position is that of the next key of an unfinished scan.
	position *cursorPosition
	// comparison selects the keys of index. It is fixed from one scan of the margins to the next,
	// so that index holds no key whose changes are ignored.
	comparison *recordComparison

	mutex sync.Mutex
	// isRecording is false while a later scan will evaluate every key anyway.
	isRecording bool
	changedKeys []placement.KeyID
}

// marginBasis is what all margins depend on.
type marginBasis struct {
	epoch       placement.Epoch
	generations []uint64
	// isComplete is true once the scan has evaluated every key.
	isComplete bool
}

// HandleStripeChange has the spare margin of key evaluated again. It does not block.
func (s *Scheduler) HandleStripeChange(key placement.KeyID) {
	t := &s.margins
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isRecording = t.isRecording && len(t.changedKeys) < maxChangedKeyCount; t.isRecording {
		t.changedKeys = append(t.changedKeys, key)
	}
}

// stopRecording drops the changes until the next scan, which a new epoch needs anyway. Repair onto spares
// changes most keys before that.
func (t *marginTracker) stopRecording() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.changedKeys, t.isRecording = nil, false
}

// takeChangedKeys returns the keys since the last call, and whether these are all that changed.
func (t *marginTracker) takeChangedKeys() (keys []placement.KeyID, isComplete bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	keys, isComplete, t.changedKeys, t.isRecording = t.changedKeys, t.isRecording, nil, true
	return keys, isComplete
}

// isMarginBasisCurrent reports whether basis, which may be nil, holds in view.
func (s *Scheduler) isMarginBasisCurrent(basis *marginBasis, view *View) bool {
	return view != nil && basis != nil && basis.epoch == view.Epoch &&
		slices.Equal(basis.generations, s.agent.Replica.GetGenerations())
}

func (s *Scheduler) hasMargins(view *View) bool {
	basis := s.margins.indexed.Load()
	return s.isMarginBasisCurrent(basis, view) && basis.isComplete
}

// isMarginUpdateDue starts each scan after that of repair, which is more urgent, and which gives
// this member the bindings that it lacked.
func (s *Scheduler) isMarginUpdateDue(state *groupState) bool {
	if !s.hasMargins(state.view) {
		return s.hasScanned(state.view)
	}
	s.margins.mutex.Lock()
	defer s.margins.mutex.Unlock()
	return len(s.margins.changedKeys) > 0 || !s.margins.isRecording
}

func (s *Scheduler) updateMargins(ctx context.Context, state *groupState) {
	if s.hasMargins(state.view) && s.evaluateChangedKeys(ctx, state.view) {
		return
	}
	s.margins.indexed.Store(nil)
	s.margins.takeChangedKeys()
	s.scanMargins(ctx, state.view)
}

func (s *Scheduler) scanMargins(ctx context.Context, view *View) {
	basis := &marginBasis{epoch: view.Epoch, generations: s.agent.Replica.GetGenerations()}
	cursor := s.newKeyCursor(func(bucket replica.Bucket) []placement.KeyID {
		return s.selectMarginKeys(view, s.agent.Replica.ListKeys(bucket))
	})
	cursor.start, s.margins.comparison = s.margins.position, s.agent.comparison.Load()
	s.margins.index.removeAllKeys()
	s.margins.indexed.Store(basis)
	s.agent.mismatches.retainKeys(func(key placement.KeyID) bool { return s.isMarginOwner(view, key) })
	for ctx.Err() == nil && (session{Agent: s.agent, view: view}).isCurrent() && s.evaluateChangedKeys(ctx, view) {
		keys := cursor.takeKeys(marginBatchSize)
		if len(keys) == 0 {
			s.margins.indexed.Store(&marginBasis{epoch: basis.epoch, generations: basis.generations, isComplete: true})
			return
		}
		s.evaluateMargins(ctx, view, keys)
		s.margins.position = cursor.getPosition()
	}
}

// evaluateChangedKeys returns false if it has missed a change.
func (s *Scheduler) evaluateChangedKeys(ctx context.Context, view *View) bool {
	keys, isComplete := s.margins.takeChangedKeys()
	s.evaluateMargins(ctx, view, s.selectMarginKeys(view, keys))
	return isComplete
}

// selectMarginKeys removes the keys whose margins another member keeps.
func (s *Scheduler) selectMarginKeys(view *View, keys []placement.KeyID) []placement.KeyID {
	return slices.DeleteFunc(keys, func(key placement.KeyID) bool { return !s.isMarginOwner(view, key) })
}

func (s *Scheduler) isMarginOwner(view *View, key placement.KeyID) bool {
	positions := placement.GetPositions(key, s.agent.Self.Group)
	return s.margins.comparison.selectOwner(view, key, &positions) == s.agent.Self.Member
}

func (s *Scheduler) evaluateMargins(ctx context.Context, view *View, keys []placement.KeyID) {
	step := session{Agent: s.agent, view: view}
	step.readStripes(ctx, keys, func(index int, stripes []replica.Stripe) {
		var counts MarginCounts
		step.visitLowMargins(keys[index], stripes, func(_ sharing.WriteID, level int) { counts[level]++ })
		s.margins.index.setCounts(keys[index], counts)
	})
}

// visitLowMargins calls visit with the level of each of stripes, which are all those of key, whose margin is
// below that of a new write.
func (s session) visitLowMargins(
	key placement.KeyID, stripes []replica.Stripe, visit func(writeID sharing.WriteID, level int),
) {
	mismatches := s.mismatches.selectWrites(key, stripes)
	for index := range stripes {
		stripe := &stripes[index]
		margin := -1 // Like an item without a spare, a mismatch needs a dealer that restores it.
		if !slices.Contains(mismatches, stripe.WriteID) {
			margin = s.getSpareHistory(key, stripe).computeMargin(s.view.Members)
		}
		if margin < GetMaxSpareMargin(s.view.Members) {
			visit(stripe.WriteID, getMarginLevel(margin))
		}
	}
}

// GetMarginCounts returns the counts of the keys that this member owns. isComplete is false until it
// has evaluated them all in the active epoch.
func (s *Scheduler) GetMarginCounts() (counts MarginCounts, isComplete bool) {
	basis := s.margins.indexed.Load()
	counts = s.margins.index.getCounts()
	if !s.isMarginBasisCurrent(basis, s.agent.GetView()) || basis != s.margins.indexed.Load() {
		return MarginCounts{}, false
	}
	return counts, basis.isComplete
}

// TakeLowMarginWrites returns up to limit writes of distinct keys that [MarginCounts] counts at index level, and
// omits those keys from the next calls. It returns none while repair awaits an absent member, whose return
// may restore the margin.
func (s *Scheduler) TakeLowMarginWrites(level, limit int) (names []sharing.WriteName) {
	step := session{Agent: s.agent, view: s.agent.GetView()}
	if s.isDelayed() || !s.isMarginBasisCurrent(s.margins.indexed.Load(), step.view) {
		return nil
	}
	for _, listing := range s.margins.index.takeListings(level, limit, s.agent.Replica.GetTime()) {
		var writeIDs []sharing.WriteID
		step.visitLowMargins(listing.key, s.agent.Replica.ListStripes(listing.key), func(id sharing.WriteID, at int) {
			if at == level {
				writeIDs = append(writeIDs, id)
			}
		})
		if len(writeIDs) > 0 {
			names = append(names, sharing.WriteName{Key: listing.key, WriteID: writeIDs[listing.stripeIndex%len(writeIDs)]})
		}
	}
	return names
}
