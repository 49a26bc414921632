package admission

import "time"

const (
	maxLimit = 4096
	// A round lasts at least minRoundTime. It ends at maxRoundTime, or once half as many operations
	// have ended as may run, so that the saturation delay shows the effect of the last change.
	minRoundTime = 50 * time.Millisecond
	maxRoundTime = 250 * time.Millisecond
	// A delay that is deviationFactor times above or below its target halves the limit or raises it quickly.
	deviationFactor = 4
	decreaseDivisor = 6
	increaseDivisor = 12
)

// limitPolicy is the saturation delay at which a [concurrencyLimit] aims, and its lower bound.
type limitPolicy struct {
	targetDelay time.Duration
	minLimit    int
	// recoveryDivisor replaces increaseDivisor for a delay far below the target.
	recoveryDivisor int
}

// concurrencyLimit adapts the number of operations that may run to the saturation delay.
type concurrencyLimit struct {
	value int
	round limitRound
}

type limitRound struct {
	startedAt, delaySum          time.Duration
	sampleCount, completionCount int
}

// addSample follows each arrival and completion.
func (l *concurrencyLimit) addSample(now, delay time.Duration, runningCount int, policy limitPolicy) {
	round := &l.round
	if runningCount == 0 && now-round.startedAt > 2*maxRoundTime { // The limit precedes an idle period.
		l.value, *round = maxLimit, limitRound{startedAt: now}
	}
	round.delaySum += min(delay, 2*deviationFactor*policy.targetDelay)
	round.sampleCount++
	if delay > policy.targetDelay {
		l.value = min(l.value, runningCount)
	}
	if age := now - round.startedAt; age >= maxRoundTime || age >= minRoundTime && 2*round.completionCount >= l.value {
		switch meanDelay := round.delaySum / time.Duration(round.sampleCount); {
		case runningCount > l.value+l.value/decreaseDivisor: // The last decrease has yet to take effect.
		case meanDelay > policy.targetDelay*deviationFactor:
			l.value /= 2
		case meanDelay > policy.targetDelay:
			l.value -= l.value / decreaseDivisor
		case meanDelay > policy.targetDelay/deviationFactor:
			l.value += l.value/increaseDivisor + 1
		default:
			l.value += l.value/policy.recoveryDivisor + 1
		}
		*round = limitRound{startedAt: now}
	}
	l.value = min(max(l.value, policy.minLimit), maxLimit)
}
