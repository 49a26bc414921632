package collector

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

const (
	// maxProofLag is the distance from the proof at which the end of the nodes' logs shows a late log.
	maxProofLag = 15 * time.Second
	// resumptionSpan is the log time that a sender may add after a pause that spans the cutoff.
	// It contains a checkpoint, which shows the audit that nothing is missing.
	resumptionSpan = 2 * time.Second
)

var errAfterCutoff = errors.New("the collector's disk is nearly full, and the rest is reserved for a late log")

// senderPosition is how far one log has arrived. Both times are those of a request's first frame.
type senderPosition struct {
	isNode                  bool
	requestedAt, admittedAt time.Time
	// resumedUntil is the end of the last resumptionSpan, which can take several requests.
	resumedUntil time.Time
}

// lateLogGuard stops all logs at one log time while a late log is about to fill the disk. The audit
// saves each record whose counterpart is late, and only that log releases them. The zero value is valid.
type lateLogGuard struct {
	mutex sync.Mutex
	// positions is indexed by the name of the sender.
	positions map[string]senderPosition
	// cutoff is the latest time of a frame that is admitted, or zero for no limit.
	cutoff time.Time
}

// selectFrames returns the admitted prefix of data, which is at offset of a segment of sender.
func (g *lateLogGuard) selectFrames(sender identity.Peer, data []byte, offset int64) ([]byte, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.positions == nil {
		g.positions = map[string]senderPosition{}
	}
	name := getSenderName(sender)
	position := g.positions[name]
	position.isNode = sender.Role == identity.RoleNode
	_, position.requestedAt = msglog.FindFrameAfter(data, offset, time.Time{})
	size := len(data)
	if limit := g.cutoff; !limit.IsZero() {
		if limit.Sub(position.admittedAt) > maxProofLag && position.requestedAt.After(limit) {
			position.resumedUntil = position.requestedAt.Add(resumptionSpan)
		}
		if position.resumedUntil.After(limit) {
			limit = position.resumedUntil
		}
		size, _ = msglog.FindFrameAfter(data, offset, limit)
	}
	if size > 0 {
		position.admittedAt = position.requestedAt
	}
	if g.positions[name] = position; size == 0 && len(data) > 0 {
		return nil, errAfterCutoff
	}
	return data[:min(size, len(data))], nil
}

// updateCutoff sets the cutoff if the proof lags and lacksSpace reports that the disk cannot
// hold the state stateCopyCount more times. It lifts the cutoff once either has clearly ended.
func (g *lateLogGuard) updateCutoff(auditedUntil time.Time, lacksSpace func(stateCopyCount int64) bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	// One copy is for a compaction, and one for the frames that the audit has not read.
	cutoff, stateCopyCount := g.cutoff, int64(4)
	if cutoff.IsZero() {
		cutoff, stateCopyCount = g.getMedianNodeTime(), 2
	}
	if g.cutoff = (time.Time{}); cutoff.Sub(auditedUntil) > maxProofLag && lacksSpace(stateCopyCount) {
		g.cutoff = cutoff
	}
}

// getMedianNodeTime is not affected by a minority of late logs or wrong clocks.
func (g *lateLogGuard) getMedianNodeTime() time.Time {
	var times []time.Time
	for _, position := range g.positions {
		if position.isNode {
			times = append(times, position.requestedAt)
		}
	}
	if len(times) == 0 {
		return time.Time{}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)/2]
}
