package repair

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"sharevault/internal/placement"
	"sharevault/internal/replica"
	"sharevault/internal/sharing"
	"sharevault/internal/store"
)

// maxChangedKeyCount bounds the keys that await their evaluation to 4 MiB. Beyond it, a new pass replaces them.
const maxChangedKeyCount = 1 << 18

// marginPass keeps the spare margins of the keys that this member owns in one epoch. It evaluates all
// of them once, and afterwards only those that change. The scan of repair evaluates the keys that it
// inspects, because it has read their records.
type marginPass struct {
	// All margins depend on view and generations.
	view        *View
	generations []uint64
	index       marginIndex
	// skippedKeys holds, for each bucket that a finished scan has listed, the keys that it did not inspect.
	skippedKeys atomic.Pointer[map[replica.Bucket][]placement.KeyID]
	// isComplete is true once index covers every key.
	isComplete atomic.Bool

	mutex         sync.Mutex
	changedKeys   []placement.KeyID
	hasOverflowed bool
}

func (s *Scheduler) newMarginPass(view *View) *marginPass {
	return &marginPass{view: view, generations: s.agent.Replica.GetGenerations()}
}

// HandleStripeChange has the spare margin of key evaluated again. It does not block.
func (s *Scheduler) HandleStripeChange(key placement.KeyID) {
	if pass := s.margins.Load(); pass != nil {
		pass.addChangedKey(key)
	}
}

func (p *marginPass) addChangedKey(key placement.KeyID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.hasOverflowed = p.hasOverflowed || len(p.changedKeys) == maxChangedKeyCount; p.hasOverflowed {
		p.changedKeys = nil
	} else {
		p.changedKeys = append(p.changedKeys, key)
	}
}

func (p *marginPass) takeChangedKeys() (keys []placement.KeyID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	keys, p.changedKeys = p.changedKeys, nil
	return keys
}

// addFindings records the margins of an inspection. p may be nil. The changes since its start are
// evaluated after the scan, so none of them is overwritten.
func (p *marginPass) addFindings(findings []Finding) {
	for index := 0; p != nil && index < len(findings); index++ {
		switch finding, maxMargin := &findings[index], GetMaxSpareMargin(p.view.Members); {
		case !finding.hasMargin:
			p.addChangedKey(finding.Key)
		case finding.margin < maxMargin:
			p.index.setMargin(finding.Key, finding.margin, maxMargin)
		}
	}
}

// isPassValid reports whether pass, which may be nil, has missed no change and belongs to view.
func (s *Scheduler) isPassValid(pass *marginPass, view *View) bool {
	if pass == nil || view == nil {
		return false
	}
	pass.mutex.Lock()
	hasOverflowed := pass.hasOverflowed
	pass.mutex.Unlock()
	return !hasOverflowed && pass.view.Epoch == view.Epoch &&
		slices.Equal(pass.generations, s.agent.Replica.GetGenerations())
}

// getCompleteMargins returns nil until the margins of the active epoch are known.
func (s *Scheduler) getCompleteMargins() *marginIndex {
	if pass := s.margins.Load(); s.isPassValid(pass, s.agent.GetView()) && pass.isComplete.Load() {
		return &pass.index
	}
	return nil
}

// runMarginUpdates works after the scan of repair, which is more urgent, and which gives this
// member the bindings that it lacked.
func (s *Scheduler) runMarginUpdates(ctx context.Context) {
	for s.runtime.SleepFor(ctx, idleInterval/2) == nil {
		s.updateMargins(ctx)
	}
}

func (s *Scheduler) updateMargins(ctx context.Context) {
	pass, view := s.margins.Load(), s.agent.GetView()
	isValid := s.isPassValid(pass, view)
	if isValid && pass.isComplete.Load() {
		s.evaluateChangedKeys(ctx, pass)
		return
	}
	if view == nil || !s.hasScanned(view) {
		return
	}
	if !isValid {
		next := s.newMarginPass(view)
		if !s.margins.CompareAndSwap(pass, next) {
			return
		}
		pass = next
	}
	s.completeMargins(ctx, pass)
}

// completeMargins evaluates the keys that no scan has.
func (s *Scheduler) completeMargins(ctx context.Context, pass *marginPass) {
	var skippedKeys map[replica.Bucket][]placement.KeyID
	if listed := pass.skippedKeys.Swap(nil); listed != nil {
		skippedKeys = *listed
	}
	cursor := keyCursor{
		bucketCount:   s.agent.countBuckets(),
		gate:          s.agent.Gate,
		locateRecords: s.agent.Replica.Storage.LocateRecords,
	}
	cursor.listKeys = func(bucket replica.Bucket) []placement.KeyID {
		if keys, isListed := skippedKeys[bucket]; isListed {
			return keys
		}
		return s.agent.ListOwnedKeys(pass.view, bucket)
	}
	for ctx.Err() == nil && s.margins.Load() == pass && s.isPassValid(pass, s.agent.GetView()) {
		s.evaluateChangedKeys(ctx, pass)
		keys := cursor.takeKeys(maxInspectionSize)
		if len(keys) == 0 {
			pass.isComplete.Store(true)
			return
		}
		s.evaluateMargins(ctx, pass, keys)
	}
}

func (s *Scheduler) evaluateChangedKeys(ctx context.Context, pass *marginPass) {
	s.evaluateMargins(ctx, pass, slices.DeleteFunc(pass.takeChangedKeys(), func(key placement.KeyID) bool {
		return GetOwner(new(placement.GetPositions(key, s.agent.Self.Group)), pass.view.Members) != s.agent.Self.Member
	}))
}

func (s *Scheduler) evaluateMargins(ctx context.Context, pass *marginPass, keys []placement.KeyID) {
	step, maxMargin := session{Agent: s.agent, view: pass.view}, GetMaxSpareMargin(pass.view.Members)
	for keys := range slices.Chunk(keys, maxInspectionSize) {
		stripes := step.readStripes(ctx, keys)
		getName := func(index int) (name sharing.WriteName) {
			if stripes[index] != nil {
				name.WriteID = stripes[index].WriteID
			}
			return name
		}
		step.runEachWrite(len(keys), getName, []store.Table{replica.TableBindingLog}, func(index int) {
			margin := maxMargin
			if stripe := stripes[index]; stripe != nil {
				margin = step.getSpareHistory(keys[index], stripe).computeMargin(pass.view.Members)
			}
			pass.index.setMargin(keys[index], margin, maxMargin)
		})
	}
}

// GetMarginCounts returns the counts of the keys that this member owns. isKnown is false until it
// has evaluated them all in the active epoch.
func (s *Scheduler) GetMarginCounts() (counts MarginCounts, isKnown bool) {
	if index := s.getCompleteMargins(); index != nil {
		return index.getCounts(), true
	}
	return counts, false
}

// TakeLowMarginKeys returns up to limit keys that [MarginCounts] counts at index level, and omits them
// from the next calls. It returns none while repair awaits an absent member, whose return may
// restore the margin.
func (s *Scheduler) TakeLowMarginKeys(level, limit int) []placement.KeyID {
	index := s.getCompleteMargins()
	if s.isDelayed.Load() || index == nil {
		return nil
	}
	return index.takeKeys(level, limit, s.agent.Replica.GetTime())
}
