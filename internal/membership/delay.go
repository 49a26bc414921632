package membership

import "time"

const (
	maxDelay = 2 * time.Second
	// delayIncrement is the most that one sample adds to an estimate of zero.
	delayIncrement = 25 * time.Millisecond
	// delayDecayTime is the time constant of the exponential decay.
	delayDecayTime = 15 * time.Second
)

// delayEstimate is a decaying peak of scheduling and message delays. A sample
// can at most double it, so that sustained overload lengthens the timeouts and a
// single pause does not.
type delayEstimate struct {
	value time.Duration
	// nextPeerSampleAt makes the peers that one fault delays count once.
	nextPeerSampleAt time.Duration
}

func (e *delayEstimate) addSample(sample time.Duration) {
	e.value = max(e.value, min(sample, 2*e.value+delayIncrement, maxDelay))
}

func (e *delayEstimate) addPeerSample(now, sample time.Duration) {
	if sample > e.value && now >= e.nextPeerSampleAt {
		e.addSample(sample)
		e.nextPeerSampleAt = now + frequentInterval
	}
}

func (e *delayEstimate) decay(elapsed time.Duration) {
	e.value -= e.value * min(elapsed, time.Second) / delayDecayTime
}
