package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/testbed/history"
)

const (
	// firstHistorySeed is the first of the seeds whose puts retain versions, and firstHistoryLiarSeed the first of
	// those with liars too. The scenario of each is that of its offset.
	firstHistorySeed     = 3 * firstDeletionSeed
	firstHistoryLiarSeed = 4 * firstDeletionSeed

	counterVersionReads      counter = "answered reads of a replaced version"
	counterEvictions         counter = "chosen evictions"
	counterVersionExpiries   counter = "chosen expiries of a replaced version"
	counterRetainedRefreshes counter = "chosen refreshes of a replaced version"
	counterRetainedMoves     counter = "chosen moves of a replaced version"
)

func TestRetainedVersions(t *testing.T) {
	t.Parallel()
	checkSeeds(t, firstHistorySeed, 16,
		counterVersionReads, counterEvictions, counterVersionExpiries, counterRetainedRefreshes)
	checkSeeds(t, firstHistorySeed+firstMoveSeed, 8, counterRetainedMoves)
	checkSeeds(t, firstHistoryLiarSeed, 6, counterVersionReads, counterLies)
}

func (o *runOptions) hasHistory() bool { return o.seed >= firstHistorySeed }

func (o *runOptions) hasLiars() bool {
	return o.seed >= firstLiarSeed && (!o.hasHistory() || o.seed >= firstHistoryLiarSeed)
}

func (w *world) drawPolicy() {
	// An eviction needs several puts of one path.
	w.thinkTime, w.readRate = min(w.thinkTime, 300*time.Millisecond), min(w.readRate, 0.5)
	retention := longRetention
	if w.seed%4 == 0 {
		retention = w.drawLogDuration(10*time.Millisecond, 10*time.Second)
	}
	w.policy = register.Policy{
		MaxVersions: drawElement(w, []uint8{2, 3, 3, 5}), Retention: register.Timestamp(retention.Microseconds()),
	}
}

// mayExpireVersions is true if the retention is short. It can then end at any time, because clocks jump.
func (w *world) mayExpireVersions() bool {
	return w.policy.Retention != register.Timestamp(longRetention.Microseconds())
}

// drawTargetVersion returns the version that an operation of kind names, or 0.
func (w *world) drawTargetVersion(path *pathRecord, kind history.Kind) uint64 {
	if !w.hasHistory() || kind == history.Put || kind == history.CheckAndSet || w.drawEvent(0.4) {
		return 0
	}
	highest := path.knownVersion + 1
	if kind != history.Get {
		highest = max(path.knownVersion, 1) - 1
	}
	return highest - min(highest, w.random.Uint64N(uint64(w.policy.MaxVersions)+1))
}

// drawRefreshedWrite returns a chosen write of path, or zero for the latest.
func (w *world) drawRefreshedWrite(path *pathRecord) sharing.WriteID {
	if !w.hasHistory() || !path.chosen.State.HasWrites() {
		return sharing.WriteID{}
	}
	return drawElement(w, slices.Collect(path.chosen.State.AllWrites())).WriteID
}

func (c *client) readVersion(path *pathRecord, operation *history.Operation, timeout time.Duration) (history.Outcome, uint64) {
	ctx, cancel := c.WithTimeout(context.Background(), timeout)
	defer cancel()
	switch result := c.coordinator.ReadVersion(ctx, path.name, operation.TargetVersion, false); {
	case !result.IsAnswered:
		return history.Refused, 0
	case result.Value.Version == 0:
		return history.Absent, 0
	case !result.Value.IsReadable():
		return history.Deleted, result.Value.Version
	default:
		if result.State.Version != result.Value.Version {
			c.world.counters[counterVersionReads]++
		}
		operation.Value = c.world.checker.checkSecret(path, result)
		return history.Succeeded, result.Value.Version
	}
}

// checkRetention inspects the retained versions of the chosen state that follows path.chosen.
func (c *checker) checkRetention(path *pathRecord, state *register.State) {
	w, limit := c.world, uint64(c.world.policy.MaxVersions)
	maxCount := int(limit) + c.countPinnedVersions(path, state)
	for version := range state.AllVersions() {
		path.hasTimeError = path.hasTimeError || version.TimeError != 0
	}
	isUncertain := func(v register.RetainedVersion) bool {
		return v.IsStable && v.ReplacedAt <= v.PutAt+v.TimeError+register.Timestamp(time.Minute.Microseconds())
	}
	if path.hasTimeError && limit > 1 && slices.ContainsFunc(state.Retained, isUncertain) {
		maxCount++ // A version that may have been stable is kept beside one that was.
	}
	if len(state.Retained) > maxCount {
		c.reportViolation(errDivergentState, "%s retains %d versions under a limit of %d", path.name, len(state.Retained), limit)
	}
	for _, version := range state.Retained {
		previous := path.chosen.State.FindVersion(version.Version)
		if version.HasSecret() && version.Version <= path.chosen.State.Version && (previous == nil || !previous.HasSecret()) &&
			(!path.isRestorable(version.WriteID) || !path.chosen.State.MayRestoreWrite(version.WriteID)) {
			c.reportViolation(errDivergentState, "version %d of %s has returned", version.Version, path.name)
		}
	}
	for previous := range path.chosen.State.AllWrites() {
		switch value := state.FindVersion(previous.Version); {
		case previous.Version == state.Version || !w.hasHistory():
		case value == nil && state.Version-previous.Version >= limit:
			w.counters[counterEvictions]++
		case value == nil && w.mayExpireVersions():
			w.counters[counterVersionExpiries]++
		case value != nil && path.isLostVersion(value):
		case value == nil || !value.HasSecret() && !path.mayBeErased:
			c.reportViolation(errErasedCurrent, "version %d of %s is erased within the limit", previous.Version, path.name)
		case value.WriteID != previous.WriteID:
			w.counters[counterRetainedRefreshes]++
		case value.Locations != previous.Locations:
			w.counters[counterRetainedMoves]++
		}
	}
}

func (c *checker) checkVersionHistory(path *pathRecord, operations []history.Operation) {
	limits := history.Limits{MaxVersions: uint64(c.world.policy.MaxVersions), Retention: longRetention}
	if c.world.mayExpireVersions() {
		limits.Retention = 0
	}
	if err := history.CheckVersions(path.omitReadsBeforeRestoration(operations), limits); err != nil {
		c.reportViolation(errNotLinearizable, "%s: %v", path.name, err)
	}
}

// checkVersionAvailability requires a read of each retained version to succeed at the first attempt.
func (c *client) checkVersionAvailability() {
	w, pendingCount := c.world, 0
	for _, path := range w.paths {
		for _, version := range path.chosen.State.Retained {
			pendingCount++
			c.runVersionRequest(path, history.Get, version.Version, defaultTimeout, func(outcome history.Outcome) {
				if pendingCount--; outcome == history.Refused && !path.isLostVersion(&version.Value) {
					w.checker.reportViolation(errUnavailable, "get of version %d of %s is refused", version.Version, path.name)
				}
			})
		}
	}
	if pendingCount > 0 {
		w.runUntil(2*defaultTimeout, func() bool { return pendingCount == 0 })
	}
}

// forgeHistory returns honest with the writes of its retained versions in reverse order.
func forgeHistory(honest *register.ReadReply) *register.ReadReply {
	changed, retained := *honest, slices.Clone(honest.History.Retained)
	for index := range retained {
		retained[index].Value = honest.History.Retained[len(retained)-1-index].Value
		retained[index].Version = honest.History.Retained[index].Version
	}
	changed.History = &register.History{Retained: retained}
	return &changed
}
