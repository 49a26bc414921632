package gateway

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/wayward-custody/sharevault/internal/base/background"
)

// See journal/refusal-priority.md.
const (
	// Over HTTP/1.1, promptRefusalRate refusals a second for each processor, which take about a tenth of it, never
	// wait. Their callers cannot exceed one request for each connection, so a wait would only delay them.
	promptRefusalRate = 2000
	// refusalsPerYield for each processor take 1 to 2 ms, by which they delay each step of an admitted request.
	refusalsPerYield = 32
	// A longer wait than targetRefusalWait shows that callers have more connections than the gateway can answer.
	// For refusalBacklogTime after it, the listener accepts few connections.
	targetRefusalWait  = 50 * time.Millisecond
	refusalBacklogTime = 100 * time.Millisecond
	// Late refusals close up to backlogCloseRate HTTP/2 connections a second for each processor. Each of those
	// can hold 250 requests.
	backlogCloseRate = 10
	// After maxRefusalWait, a refusal no longer yields. That bounds the queue if waiting slows no caller down.
	maxRefusalWait = time.Second
)

// refusalQueue gives refusals for overload the CPU time that admitted requests leave. The Go scheduler has no
// priorities, so each step of such a request would otherwise wait for one refusal on every connection or stream.
// A waiting refusal occupies its connection or stream, which carries no further request meanwhile.
type refusalQueue struct {
	promptBudget, closeBudget *rate.Limiter
	yieldProcessor            func()
	batchSize                 int
	// turn has an element while a refusal is at the head of the queue. That refusal owns passedCount.
	turn        chan struct{}
	passedCount int
	// backlogEnd is nil until a wait has exceeded targetRefusalWait.
	backlogEnd atomic.Pointer[time.Time]
}

func newRefusalQueue() *refusalQueue {
	processorCount := runtime.GOMAXPROCS(0)
	promptRate := promptRefusalRate * processorCount
	return &refusalQueue{
		promptBudget:   rate.NewLimiter(rate.Limit(promptRate), promptRate/10),
		closeBudget:    rate.NewLimiter(rate.Limit(backlogCloseRate*processorCount), 1),
		yieldProcessor: background.GetYieldFunction(),
		batchSize:      refusalsPerYield * processorCount,
		turn:           make(chan struct{}, 1),
	}
}

// waitForTurn returns when a refusal may be sent, which is at once if a processor is idle.
func (q *refusalQueue) waitForTurn(isMultiplexed bool) (shouldCloseConnection bool) {
	if !isMultiplexed && q.promptBudget.Allow() {
		return false
	}
	queuedAt := time.Now()
	q.turn <- struct{}{}
	if q.passedCount++; q.passedCount%q.batchSize == 0 && time.Since(queuedAt) < maxRefusalWait {
		q.yieldProcessor()
	}
	<-q.turn
	now := time.Now()
	if now.Sub(queuedAt) <= targetRefusalWait {
		return false
	}
	q.backlogEnd.Store(new(now.Add(refusalBacklogTime)))
	return isMultiplexed && q.closeBudget.Allow()
}

// HasRefusalBacklog implements [LoadSource].
func (q *refusalQueue) HasRefusalBacklog() bool {
	end := q.backlogEnd.Load()
	return end != nil && time.Now().Before(*end)
}
