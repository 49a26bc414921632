package register

import "github.com/wayward-custody/sharevault/internal/core/codec"

// PutHistory is what the puts of a path leave behind, however many versions they evict.
type PutHistory struct {
	// Policy is the newest one that a put has applied since the last purge, or zero if its Version is 0.
	//
	// Invariant: no put applies an older policy than an earlier put of the path. A writer can pause for any time
	// after it has read the policy, and its version limit would evict the versions that a higher one has retained.
	Policy Policy
	// The path was unwritten or purged from AbsentSince until the put at AbsentUntil, by the voters' clocks. Both are
	// 0 if that is unknown, and while the path is at version 1, whose [Value.PutAt] tells the same. The interval
	// outlasts its versions, so it excludes their [Value.TimeError].
	AbsentSince, AbsentUntil Timestamp
}

// Code implements [codec.Message].
func (h *PutHistory) Code(c *codec.Codec) {
	h.Policy.Code(c)
	codec.Uint(c, &h.AbsentSince)
	codec.Uint(c, &h.AbsentUntil)
}

// updatePolicy returns command, or a copy with the policy of h if that is newer.
func (h *PutHistory) updatePolicy(command *Command) *Command {
	if command.Kind != CommandPut && command.Kind != CommandConfigure || command.Policy.Version >= h.Policy.Version {
		return command
	}
	updated := *command
	updated.Policy = h.Policy
	return &updated
}

// recordPut records the put that has replaced previous by latest under policy.
func (h *PutHistory) recordPut(previous, latest *Value, policy Policy) {
	if policy.Version != 0 {
		h.Policy = policy
	}
	switch {
	case previous.Deletion == DeletionPurged, previous.Version == 0 && latest.Version > 1:
		h.AbsentSince, h.AbsentUntil = previous.DeletedAt+previous.TimeError, latest.getEarliestPutTime()
	case previous.Version == 1:
		h.AbsentUntil = previous.getEarliestPutTime()
	}
}

func (v *Value) getEarliestPutTime() Timestamp { return v.PutAt - min(v.PutAt, v.TimeError) }
