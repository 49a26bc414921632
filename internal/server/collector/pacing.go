package collector

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

const (
	// pacingWindow is the span of log time that a paced backlog admits for each audit round.
	pacingWindow = 15 * time.Second
	// pacedRoundInterval is the least time from the admission of a window to its round. Each sender retries in it.
	pacedRoundInterval = 1200 * time.Millisecond
)

var errPaced = errors.New("the collector receives the backlogs in the order of time, and awaits earlier frames")

// backlogPacer keeps the backlogs of all senders at about the same log time. The audit must
// save each record whose counterpart has not arrived, so a few late logs can make its state as
// large as all the others, and leave no space for those that would release it. The zero value is valid.
type backlogPacer struct {
	mutex sync.Mutex
	// admittedUntil is the latest time of a paced frame that is admitted.
	admittedUntil time.Time
	// earliestDeferral is the earliest time of a frame deferred since admittedUntil changed, or zero.
	earliestDeferral time.Time
	// isActive is true from a deferral until a whole window has none.
	isActive bool
	// unfinishedUploads holds for each sender that has not sent all its admitted frames the time from which
	// they are missing. It is cleared with each window.
	unfinishedUploads map[string]time.Time
}

// recordUpload records the latest request of a sender. unfinishedFrom is zero unless it has more admitted frames.
func (p *backlogPacer) recordUpload(senderName string, unfinishedFrom time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if delete(p.unfinishedUploads, senderName); unfinishedFrom.IsZero() {
		return
	}
	if p.unfinishedUploads == nil {
		p.unfinishedUploads = map[string]time.Time{}
	}
	p.unfinishedUploads[senderName] = unfinishedFrom
}

// hasUnfinishedUpload reports whether a sender has admitted frames that have not arrived.
func (p *backlogPacer) hasUnfinishedUpload() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.unfinishedUploads) > 0
}

// hasBacklog reports whether a paced backlog has not ended.
func (p *backlogPacer) hasBacklog() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isActive
}

// selectFrames returns the admitted prefix of data, which is at offset of its segment. A frame
// of the last pacingWindow is exempt, unless isAuditBehind.
func (p *backlogPacer) selectFrames(data []byte, offset int64, isAuditBehind bool) ([]byte, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	size, nextTime := msglog.FindFrameAfter(data, offset, p.admittedUntil)
	now := time.Now()
	if size == len(data) || !isAuditBehind && now.Sub(nextTime) < pacingWindow {
		return data, nil
	}
	// A sender's clock must not move the window into the future, which would end all pacing.
	if nextTime.After(now) {
		nextTime = now
	}
	if p.isActive = true; p.earliestDeferral.IsZero() || nextTime.Before(p.earliestDeferral) {
		p.earliestDeferral = nextTime
	}
	if size == 0 {
		return nil, errPaced
	}
	return data[:size], nil
}

// advanceWindow admits the next frames, and reports whether any were waiting. Only senders
// that retry hold the window back, so a dead one does not.
func (p *backlogPacer) advanceWindow() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	defer clear(p.unfinishedUploads)
	if p.isActive = !p.earliestDeferral.IsZero(); !p.isActive {
		return false
	}
	// A busy sender needs longer for its window, and would fall further behind with each.
	windowStart := slices.MinFunc(append(slices.Collect(maps.Values(p.unfinishedUploads)), p.earliestDeferral), time.Time.Compare)
	if p.earliestDeferral = (time.Time{}); windowStart.Add(pacingWindow).After(p.admittedUntil) {
		p.admittedUntil = windowStart.Add(pacingWindow)
	}
	return true
}
