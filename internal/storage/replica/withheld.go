package replica

import (
	"slices"
	"sync"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// maxWithheldKeyCount bounds the queries that readers can cause. A reader repeats its request for a dropped key.
const maxWithheldKeyCount = register.MaxVoteQuerySize

// withheldKeys holds the keys for which [isDeletedForSender] was true. It is safe for concurrent use.
type withheldKeys struct {
	mutex sync.Mutex
	keys  []placement.KeyID
}

func (w *withheldKeys) addKey(key placement.KeyID) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.keys) < maxWithheldKeyCount && !slices.Contains(w.keys, key) {
		w.keys = append(w.keys, key)
	}
}

// HasWithheldKeys reports whether [Replica.TakeWithheldKeys] would return a key.
func (r *Replica) HasWithheldKeys() bool {
	r.withheld.mutex.Lock()
	defer r.withheld.mutex.Unlock()
	return len(r.withheld.keys) > 0
}

// TakeWithheldKeys returns and forgets up to [register.MaxVoteQuerySize] keys of which a reader was denied a
// soft-deleted write. An honest reader names such a write if this node has missed its undelete.
func (r *Replica) TakeWithheldKeys() (keys []placement.KeyID) {
	r.withheld.mutex.Lock()
	defer r.withheld.mutex.Unlock()
	keys, r.withheld.keys = r.withheld.keys, nil
	return keys
}
