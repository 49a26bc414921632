package register

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stalledDelegateEnvironment ends each ballot at its timeout, preempted.
type stalledDelegateEnvironment struct {
	now      time.Duration
	backoffs []time.Duration
}

func (*stalledDelegateEnvironment) TakeCommands() []QueuedCommand   { return nil }
func (*stalledDelegateEnvironment) GetQueueingDelay() time.Duration { return 0 }
func (e *stalledDelegateEnvironment) GetUptime() time.Duration      { return e.now }

func (e *stalledDelegateEnvironment) RunBallot(_ Timestamp, timeout time.Duration, _ func() []Command) *ProposerResult {
	e.now += timeout
	return &ProposerResult{IsPreempted: true}
}

func (e *stalledDelegateEnvironment) WaitForRetry(minDelay time.Duration) bool {
	e.backoffs = append(e.backoffs, minDelay)
	return true
}

func TestBackoffAfterAStalledBallotEndsBeforeTheRelayTimeout(t *testing.T) {
	var environment stalledDelegateEnvironment
	new(Delegate).DecideBatch(&environment)
	require.NotEmpty(t, environment.backoffs)
	for _, backoff := range environment.backoffs {
		require.Less(t, backoff*3/2, minSubmitTimeout)
	}
}
