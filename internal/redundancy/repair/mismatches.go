package repair

import (
	"maps"
	"slices"
	"sync"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// maxMismatchCount bounds the keys of a [mismatchSet]. Repair reports the others again.
const maxMismatchCount = 1 << 16

// mismatchSet holds the writes of which a rebuilt item differed from its digest. A holder can report a
// false digest for its own slot in a refresh or a rebuild, and only another refresh replaces that. It
// also holds the writes whose return needs the spares that a refresh makes eligible. The
// zero value is empty. It is safe for concurrent use.
type mismatchSet struct {
	mutex    sync.Mutex
	writeIDs map[placement.KeyID][]sharing.WriteID
}

// setMismatch reports whether it has changed the set.
func (m *mismatchSet) setMismatch(name sharing.WriteName, hasMismatch bool) (isChanged bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	writeIDs := m.writeIDs[name.Key]
	switch isPresent := slices.Contains(writeIDs, name.WriteID); {
	case isPresent == hasMismatch, len(writeIDs) == 0 && len(m.writeIDs) >= maxMismatchCount:
		return false
	case isPresent:
		m.removeWrites(name.Key, func(writeID sharing.WriteID) bool { return writeID == name.WriteID })
	case m.writeIDs == nil:
		m.writeIDs = map[placement.KeyID][]sharing.WriteID{name.Key: {name.WriteID}}
	default:
		m.writeIDs[name.Key] = append(writeIDs, name.WriteID)
	}
	return true
}

// removeWrites needs m.mutex, and a key that the set has.
func (m *mismatchSet) removeWrites(key placement.KeyID, isRemoved func(sharing.WriteID) bool) {
	if m.writeIDs[key] = slices.DeleteFunc(m.writeIDs[key], isRemoved); len(m.writeIDs[key]) == 0 {
		delete(m.writeIDs, key)
	}
}

// selectWrites returns the writes of stripes, which are all those of key, that the set has. It forgets any other.
func (m *mismatchSet) selectWrites(key placement.KeyID, stripes []replica.Stripe) []sharing.WriteID {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.writeIDs[key]) == 0 {
		return nil
	}
	m.removeWrites(key, func(writeID sharing.WriteID) bool {
		return stripeID{Key: key, WriteID: writeID}.selectStripe(stripes) == nil
	})
	return slices.Clone(m.writeIDs[key])
}

// retainKeys removes the keys for which isRetained is false.
func (m *mismatchSet) retainKeys(isRetained func(placement.KeyID) bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.writeIDs, func(key placement.KeyID, _ []sharing.WriteID) bool { return !isRetained(key) })
}

// recordMismatches has the spare margin of each stripe evaluated again whose orders began or ceased to fail their digest.
func (s session) recordMismatches(tasks []*stripeTask) {
	for _, task := range tasks {
		if task.hasMismatch || task.finding.IsComplete {
			s.setRenewalRequest(task.getWriteName(), task.hasMismatch)
		}
	}
}

// setRenewalRequest lists name for renewal whatever its spare margin, or ends that.
func (a *Agent) setRenewalRequest(name sharing.WriteName, isRequested bool) {
	if a.mismatches.setMismatch(name, isRequested) && a.Replica.OnStripeChange != nil {
		a.Replica.OnStripeChange(name.Key)
	}
}
