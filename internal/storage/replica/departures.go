package replica

import (
	"errors"
	"math/bits"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

const (
	// departureInterval is the unit of the delays between the attempts to confirm a departure.
	departureInterval = time.Second
	// maxDepartureDelay is the longest of those delays, in units of departureInterval.
	maxDepartureDelay = 32
	// destroyRetryTime is how long the departures of a key have no backoff after a destroy. It exceeds
	// departureInterval, because an attempt that has read the earlier state may be in progress.
	destroyRetryTime = 3 * departureInterval
)

// Departure is an item of a committed write whose stripe, by the committed state, has left this
// group. The state does not prove that the copy exists, so the item stays until [Replica.FinishDeparture].
// An obsolete item waits likewise while [Replica.MustVerifySuccessor] holds.
type Departure struct {
	sharing.WriteName
	// Version is that of the write, or 0 if unknown. See [register.State.AllSuccessors].
	Version uint64
	// Age counts the intervals that the item has waited.
	Age int
}

// addDeparture must be called with the range of key locked.
func (r *Replica) addDeparture(key placement.KeyID, writeID sharing.WriteID, version uint64) {
	if !r.isItemStored(writeID) {
		r.retireWrite(key, writeID, false)
		return
	}
	r.ranges[key.GetRange()].addExceptions(key, 1)
	r.departed.addWrite(retiredWrite{key: key, writeID: writeID, version: version, retiredAt: r.GetTime()})
}

// TakeDepartures returns the departures that are due for an attempt, with an exponential backoff that a destroy interrupts.
// The caller must pass each to [Replica.FinishDeparture], unless [Replica.CancelRestoredDeparture] ends it.
func (r *Replica) TakeDepartures() (departures []Departure) {
	destroyed := r.destroys.takeKeys(r.GetTime() - destroyRetryTime)
	for _, write := range r.departed.takeWritesBefore(r.GetTime() - departureInterval) {
		departure := Departure{
			WriteName: sharing.WriteName{Key: write.key, WriteID: write.writeID}, Version: write.version, Age: write.age + 1,
		}
		_, isDestroyed := destroyed[write.key]
		if isDestroyed || bits.OnesCount(uint(departure.Age)) == 1 || departure.Age%maxDepartureDelay == 0 {
			departures = append(departures, departure)
		} else {
			r.FinishDeparture(departure, false)
		}
	}
	return departures
}

// FinishDeparture retires the item if mayErase is true, and otherwise keeps it for another attempt.
func (r *Replica) FinishDeparture(departure Departure, mayErase bool) {
	queue := &r.departed
	if mayErase {
		queue = &r.retired
	}
	queue.addWrite(retiredWrite{
		key: departure.Key, writeID: departure.WriteID, version: departure.Version,
		retiredAt: r.GetTime(), age: departure.Age,
	})
}

// CancelRestoredDeparture ends departure and keeps its item, if the committed state needs that item again.
func (r *Replica) CancelRestoredDeparture(departure Departure) (isCanceled bool) {
	keys := r.lockRange(departure.Key)
	defer keys.mutex.Unlock()
	// An unreadable record has stopped the replica.
	if isCanceled, _ = r.isWriteRestored(keys, departure.Key, departure.WriteID); isCanceled {
		keys.addExceptions(departure.Key, -1)
	}
	return isCanceled
}

// IsItemAbsent reports whether a read proves that the node has no valid item of name. A transient
// read error proves nothing.
func (r *Replica) IsItemAbsent(name sharing.WriteName) bool {
	item, err := r.loadItem(name.WriteID, store.ReadOptions{})
	if err != nil {
		return errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrCorrupt) || errors.Is(err, errInvalidItem)
	}
	clear(item.Data)
	return item.Key != name.Key
}
