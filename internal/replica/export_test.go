package replica

import "sharevault/internal/sharing"

// IsVacant reports whether name is in the vacancyTable of its range.
func (r *Replica) IsVacant(name sharing.WriteName) bool {
	keys := r.lockRange(name.Key)
	defer keys.mutex.Unlock()
	return r.isVacantInOwnStripe(keys, name)
}
