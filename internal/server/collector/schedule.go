package collector

import (
	"cmp"
	"context"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
)

const (
	// roundInterval is the pause after a round that failed or left no backlog.
	roundInterval = 5 * time.Second
	// uploadTimeout bounds the time for which a slow or dead sender delays the round of a window.
	uploadTimeout      = pacingWindow
	uploadPollInterval = 50 * time.Millisecond
)

// roundSchedule alternates the uploads of a paced backlog with the reading of them.
//
// Invariant: no round reads a window that is still arriving. The short logs of the nodes arrive first, and the audit
// would save each of their receipts until the next round, at 20 times the size of a matched write. A window
// arrives while the previous one is evaluated instead.
type roundSchedule struct {
	storage *storage
	// nextRoundAt is the earliest start of the next round.
	nextRoundAt time.Time
	// hasAdmitted is true once the running round has advanced the window, and isPaced if frames were waiting then.
	hasAdmitted, isPaced bool
}

func newRoundSchedule(copies *storage) *roundSchedule {
	return &roundSchedule{storage: copies, nextRoundAt: time.Now().Add(roundInterval)}
}

// admitNextWindow is [audit.Continuous.AfterLastRead].
func (s *roundSchedule) admitNextWindow() {
	s.hasAdmitted, s.isPaced = true, s.storage.advanceWindow()
	s.nextRoundAt = time.Now().Add(pacedRoundInterval)
}

// finishRound takes the result of a round. One that has failed has no backlog.
func (s *roundSchedule) finishRound(hasBacklog bool) {
	if hasBacklog {
		return
	}
	if !s.hasAdmitted {
		s.admitNextWindow()
	}
	// The first deferral can follow the admission.
	if !s.storage.pacer.hasBacklog() {
		s.nextRoundAt = time.Now().Add(roundInterval)
	}
}

// waitForRound returns an error only if ctx ends.
func (s *roundSchedule) waitForRound(ctx context.Context) error {
	err, deadline := timing.SleepFor(ctx, time.Until(s.nextRoundAt)), time.Now().Add(uploadTimeout)
	// A disk that is short of space may need the round before it can take the rest.
	for err == nil && s.isPaced && time.Now().Before(deadline) && s.storage.pacer.hasUnfinishedUpload() &&
		!s.storage.space.isShort(s.storage.directory) {
		err = timing.SleepFor(ctx, uploadPollInterval)
	}
	s.hasAdmitted, s.isPaced = false, false
	return cmp.Or(err, ctx.Err())
}
