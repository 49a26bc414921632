package collector

import (
	"errors"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

const (
	// maxLogSkew is the log time by which a sender may lead the last waiting one while space is short.
	maxLogSkew = 2 * time.Second
	// waitingTimeout exceeds the interval at which a running sender retries.
	waitingTimeout = 3 * time.Second
)

var errAhead = errors.New("the collector's disk is nearly full, and another sender has earlier frames")

type waitingSender struct{ nextFrameTime, requestedAt time.Time }

// skewGuard gives scarce space to the earliest frames. Otherwise the small requests of nodes would take it from
// the large ones of a gateway, and the audit would save their receipts, which are larger than the logs.
// The zero value is valid.
type skewGuard struct {
	mutex sync.Mutex
	// waiting is indexed by the name of a sender that has frames which the collector lacks.
	waiting map[string]waitingSender
}

// selectFrames returns the admitted prefix of data, which is at offset of its segment. The sender counts as
// waiting until [skewGuard.finishUpload].
func (g *skewGuard) selectFrames(senderName string, data []byte, offset int64) ([]byte, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.waiting == nil {
		g.waiting = map[string]waitingSender{}
	}
	now := time.Now()
	_, earliestTime := msglog.FindFrameAfter(data, offset, time.Time{})
	g.waiting[senderName] = waitingSender{earliestTime, now}
	for name, other := range g.waiting {
		if now.Sub(other.requestedAt) > waitingTimeout {
			delete(g.waiting, name)
		} else if other.nextFrameTime.Before(earliestTime) {
			earliestTime = other.nextFrameTime
		}
	}
	size, _ := msglog.FindFrameAfter(data, offset, earliestTime.Add(maxLogSkew))
	if size == 0 {
		return nil, errAhead
	}
	return data[:min(size, len(data))], nil
}

// finishUpload records that the collector has all frames of a sender's file.
func (g *skewGuard) finishUpload(senderName string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.waiting, senderName)
}
