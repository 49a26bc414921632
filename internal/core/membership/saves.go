package membership

import (
	"math/bits"
	"slices"
	"time"
)

const (
	// baseSaveDuration is the longest save of level 0. Each further level doubles it.
	baseSaveDuration = 250 * time.Millisecond
	// maxSaveLevel stands for 3 days, and keeps the timeouts that follow from a level in range.
	maxSaveLevel saveLevel = 20
	// saveHistoryLength is the number of consecutive faster saves that lower a member's level.
	saveHistoryLength = 4
	// A member above level 0 repeats its last save after these intervals, because no round may follow that
	// would show the recovery of its disk. Inside an active list, that only shortens later timeouts.
	excludedSaveInterval = 100 * time.Millisecond
	includedSaveInterval = 10 * time.Second
)

// saveLevel is the binary logarithm of the duration of a save, in units of baseSaveDuration and rounded up.
type saveLevel uint8

func computeSaveLevel(duration time.Duration) saveLevel {
	return min(saveLevel(bits.Len64(uint64(max(duration-1, 0)/baseSaveDuration))), maxSaveLevel)
}

func (l saveLevel) getMaxDuration() time.Duration { return baseSaveDuration << l }

// saveTracker measures this member's saves.
type saveTracker struct {
	savedSequence uint64
	// saveChangedAt is the start of the pending save, or the end of the last one.
	saveChangedAt time.Duration
	// saveHistory holds the levels of the last completed saves, the latest first.
	saveHistory [saveHistoryLength]saveLevel
}

func (m *Machine) isSavePending() bool { return m.savedSequence < m.state.Sequence }

// getPendingSaveLevel omits the time that the scheduling delay explains.
func (m *Machine) getPendingSaveLevel() saveLevel {
	if !m.isSavePending() {
		return 0
	}
	return computeSaveLevel(m.now - m.saveChangedAt - 3*m.delay.value)
}

// getSaveLevel returns the level that this member reports. It rises while a save is pending, and falls only
// through faster saves, so neither an exclusion nor time erases the evidence of a slow disk.
func (m *Machine) getSaveLevel() saveLevel {
	return max(slices.Max(m.saveHistory[:]), m.getPendingSaveLevel())
}

func (m *Machine) recordSave(savedSequence uint64) {
	if savedSequence <= m.savedSequence {
		return
	}
	copy(m.saveHistory[1:], m.saveHistory[:])
	m.saveHistory[0] = m.getPendingSaveLevel()
	m.savedSequence, m.saveChangedAt = savedSequence, m.now
}

// probeDisk saves the unchanged state if a measurement is due.
func (m *Machine) probeDisk() {
	interval := includedSaveInterval
	if m.componentCost == inactiveCost {
		interval = excludedSaveInterval
	}
	if !m.isSavePending() && m.getSaveLevel() > 0 && m.now-m.saveChangedAt >= interval {
		m.saveState()
	}
}

// saveState outputs m.state and returns its sequence number.
func (m *Machine) saveState() uint64 {
	if !m.isSavePending() {
		m.saveChangedAt = m.now
	}
	m.state.Sequence++
	m.output.State = new(m.state)
	return m.state.Sequence
}
