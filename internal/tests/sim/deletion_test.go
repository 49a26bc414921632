package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/testbed/history"
)

const (
	// firstDeletionSeed is the first of the seeds with soft deletes. The scenario of each is
	// that of its offset, so key ranges move from firstDeletionSeed + firstMoveSeed on.
	firstDeletionSeed = 100_000_000
	// longRetention exceeds the sum of the clock jumps of a run.
	longRetention = 1000 * 24 * time.Hour

	counterSoftDeletions counter = "chosen soft deletions"
	counterUndeletes     counter = "chosen undeletes"
	counterExpiries      counter = "chosen expiries"
)

func TestSoftDeletion(t *testing.T) {
	t.Parallel()
	checkSeeds(t, firstDeletionSeed, 30, counterSoftDeletions, counterUndeletes, counterExpiries)
	checkSeeds(t, firstDeletionSeed+firstMoveSeed, 30, counterSoftDeletions, counterMaps)
}

// getScenario returns the number that selects whether key ranges move and groups are lost.
func (o *runOptions) getScenario() uint64 { return o.seed % firstDeletionSeed }

func (w *world) drawWriteKind() history.Kind {
	kinds := []history.Kind{history.Put, history.Put, history.Put, history.CheckAndSet, history.CheckAndSet, history.Destroy}
	if w.seed >= firstDeletionSeed {
		kinds = append(kinds[2:5], history.Delete, history.Delete, history.Delete, history.Undelete, history.Undelete)
		if w.hasHistory() {
			kinds = append(kinds, history.Put, history.Put, history.Put, history.Put)
		}
		if w.seed%3 == 0 {
			kinds = append(kinds, history.Destroy)
		}
	}
	return drawElement(w, kinds)
}

// newActionCommand returns the command of a delete, undelete or destroy of path.
func (c *client) newActionCommand(path *pathRecord, kind history.Kind) register.Command {
	if kind == history.Undelete {
		return register.Command{Kind: register.CommandUndelete}
	}
	if kind == history.Destroy {
		path.mayBeErased = true
		return register.Command{Kind: register.CommandDelete, Deletion: register.DeletionDestroyed}
	}
	retention := longRetention
	if c.world.seed%2 == 0 {
		retention, path.mayBeErased = c.world.drawLogDuration(time.Millisecond, 10*time.Second), true
	}
	return register.Command{Kind: register.CommandDelete, Deletion: register.DeletionSoft, Retention: register.Timestamp(retention.Microseconds())}
}

// checkDeletion inspects the chosen state that follows path.chosen.
func (c *checker) checkDeletion(path *pathRecord, state *register.State) {
	previous := &path.chosen.State
	switch {
	case state.Version != 0 && !state.HasSecret() && !path.mayBeErased && !path.isLostVersion(&state.Value):
		c.reportViolation(errErasedCurrent, "%s is erased without a destroy or an expired deletion: %+v", path.name, state.Value)
	case state.IsSoftDeleted() && !previous.IsSoftDeleted():
		c.world.counters[counterSoftDeletions]++
	case !previous.IsSoftDeleted() || state.Version != previous.Version:
	case state.IsReadable():
		c.world.counters[counterUndeletes]++
	case !state.HasSecret() && c.world.seed%3 != 0:
		c.world.counters[counterExpiries]++
	}
}

// findOverdueExpiry returns an error if path has a write although every node's clock has passed its retention time.
func (w *world) findOverdueExpiry(path *pathRecord) error {
	dueAt, hasExpiry := path.chosen.State.FindNextExpiry()
	isRetained := func(m *machine) bool {
		return register.Timestamp(m.life.getWallClock().Microseconds()) < dueAt
	}
	if hasExpiry && !slices.ContainsFunc(w.listSurvivingMachines(), isRetained) {
		return fmt.Errorf("the write that is retained until %d has not expired", dueAt)
	}
	return nil
}
