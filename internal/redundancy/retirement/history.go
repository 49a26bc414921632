package retirement

import (
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// maxHistoryLength bounds the retirements that an [Observer] keeps for one member.
const maxHistoryLength = 16

// retirementHistory holds, in ascending order and padded with zeros, the times at which a member has retired
// a disk.
//
// Invariant: it has the latest time that is older than [MaxRetirementAge], and the later ones that fit. A write
// is exposed by the first retirement after its deal, so a later retirement must not restart its age.
type retirementHistory [maxHistoryLength]register.Timestamp

// addRetirement adds retiredAt, unless it is the latest time already or h is full. The later times, which
// expire last, then count from the member's [MemberState.RetiredAt].
func (h *retirementHistory) addRetirement(retiredAt, expiredBefore register.Timestamp) {
	var updated retirementHistory
	length, latestExpired := 0, h.getLatestBefore(expiredBefore)
	for _, instant := range h {
		if instant != 0 && instant >= latestExpired && instant < retiredAt {
			updated[length] = instant
			length++
		}
	}
	if length < len(updated) {
		updated[length] = retiredAt
	}
	*h = updated
}

// getLatestBefore returns zero if no retirement precedes limit.
func (h *retirementHistory) getLatestBefore(limit register.Timestamp) (latest register.Timestamp) {
	for _, instant := range h {
		if instant < limit {
			latest = max(latest, instant)
		}
	}
	return latest
}

// groupHistory holds the history of each member.
type groupHistory [placement.GroupSize]retirementHistory

// Code implements [codec.Message].
func (g *groupHistory) Code(c *codec.Codec) {
	for member := range g {
		for index := range g[member] {
			codec.Uint(c, &g[member][index])
		}
	}
}
