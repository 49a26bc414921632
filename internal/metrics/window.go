package metrics

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"sharevault/internal/status"
)

const sampleInterval = time.Second

// outcomeTotals counts the requests of one operation by the index of their outcome.
type outcomeTotals [len(outcomes)]uint64

type requestTotals struct{ reads, writes outcomeTotals }

// requestWindow holds the totals of each of the last seconds, so that a single status call
// sees recent failures. Requests do not touch it.
type requestWindow struct {
	mutex       sync.Mutex
	samples     [status.RequestWindow / sampleInterval]requestTotals
	oldestIndex int
}

func (h *gatewayHandler) readTotals() (totals requestTotals) {
	for index := range outcomes {
		totals.reads[index] = h.reads.counts[index].Load()
		totals.writes[index] = h.writes.counts[index].Load() + h.deletes.counts[index].Load()
	}
	return totals
}

func (h *gatewayHandler) sampleTotals(ctx context.Context) {
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for window := &h.window; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		window.mutex.Lock()
		window.samples[window.oldestIndex] = h.readTotals()
		window.oldestIndex = (window.oldestIndex + 1) % len(window.samples)
		window.mutex.Unlock()
	}
}

func (t *outcomeTotals) countSince(earlier *outcomeTotals) (counts status.RequestCounts) {
	for index, outcome := range outcomes {
		switch count := t[index] - earlier[index]; outcome.kind {
		case kindAnswer:
			counts.AnsweredCount += count
		case kindFailure:
			counts.FailedCount += count
		case kindDenial:
			counts.DeniedCount += count
		case kindInvalid:
		}
	}
	return counts
}

func (h *gatewayHandler) serveStatus(writer http.ResponseWriter, _ *http.Request) {
	h.window.mutex.Lock()
	oldest := h.window.samples[h.window.oldestIndex]
	h.window.mutex.Unlock()
	current := h.readTotals()
	writer.Header().Set("Content-Type", "application/json")
	// An error means that the client has disconnected.
	_ = json.NewEncoder(writer).Encode(status.Gateway{
		Problem: h.getReadinessProblem(),
		Reads:   current.reads.countSince(&oldest.reads), Writes: current.writes.countSince(&oldest.writes),
	})
}
