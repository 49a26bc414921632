package monitor

import (
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/server/status/statustest"
)

func TestRepairProgressFollowsTheSlowestGroup(t *testing.T) {
	c, now := statustest.NewCluster(t, 4, 1), time.Unix(1000, 0)
	var tracker repairTracker
	poll := func() repairProgress {
		now = now.Add(2 * time.Second)
		return tracker.addReport(c.NewReport(), now)
	}
	c.SetBacklog(0, 5000, 0) // The total of an earlier repair.
	if progress := poll(); progress != (repairProgress{}) {
		t.Fatalf("progress is %+v, expected none", progress)
	}
	c.SetBacklog(0, 5000, 1000)
	c.SetBacklog(1, 0, 1000)
	if progress := poll(); !progress.IsActive || progress.HasEstimate {
		t.Fatalf("progress is %+v before the first rebuild, expected no estimate", progress)
	}
	c.SetBacklog(0, 5500, 500)
	if progress := poll(); progress.HasEstimate {
		t.Fatalf("progress is %+v while group 1 rebuilds nothing, expected no estimate", progress)
	}
	c.SetBacklog(1, 200, 800)
	if progress := poll(); !progress.HasEstimate || progress.RemainingTime != 16*time.Second || progress.RebuiltCount != 700 {
		t.Fatalf("progress is %+v, expected 700 items and 16 s: 800 items at 200 in 4 s", progress)
	}
	c.Nodes[0][0].StartUnixMicroseconds++ // A restart resets the counter.
	c.SetBacklog(0, 500, 0)
	c.SetBacklog(1, 1000, 0)
	poll()
	if progress := poll(); progress.IsActive || progress.RebuiltCount != 2000 || progress.EndedAt.Sub(progress.StartedAt) != 8*time.Second {
		t.Fatalf("progress is %+v, expected a finished repair of 2000 items in 8 s", progress)
	}
}

func TestLateItemDoesNotReplaceTheLastRepair(t *testing.T) {
	c, now := statustest.NewCluster(t, 4, 1), time.Unix(1000, 0)
	var tracker repairTracker
	for _, step := range []struct{ rebuiltCount, awaitingCount, expectedCount uint64 }{
		{0, 1000, 0}, {1000, 0, 1000}, {1001, 0, 1000}, {1001, 5, 0}, {1006, 0, 5},
	} {
		c.SetBacklog(0, step.rebuiltCount, step.awaitingCount)
		now = now.Add(2 * time.Second)
		if progress := tracker.addReport(c.NewReport(), now); progress.RebuiltCount != step.expectedCount {
			t.Fatalf("progress is %+v after step %+v", progress, step)
		}
	}
}
