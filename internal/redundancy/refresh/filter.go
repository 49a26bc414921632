package refresh

import (
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// WriteFilter selects among the writes of one path. The zero value matches all.
type WriteFilter struct {
	// WriteID and DealtBefore are those of a [Target].
	WriteID     sharing.WriteID
	DealtBefore register.Timestamp
	// BelowVersion, unless it is zero, omits that version and all later ones.
	BelowVersion uint64
}

// Code implements [codec.Message].
func (f *WriteFilter) Code(c *codec.Codec) {
	c.Array(f.WriteID[:])
	codec.Uint(c, &f.DealtBefore)
	codec.Uint(c, &f.BelowVersion)
}

func (f WriteFilter) matchesValue(value *register.Value) bool {
	return value.HasSecret() && (f.BelowVersion == 0 || value.Version < f.BelowVersion) &&
		(f.WriteID == sharing.WriteID{} || value.WriteID == f.WriteID || GetDealTime(value) < f.DealtBefore)
}

// selectValue returns the newest write of state that matches, or else its latest version.
func (f WriteFilter) selectValue(state *register.State) (selected *register.Value, hasOlderMatch bool) {
	for value := range state.AllWrites() {
		switch {
		case !f.matchesValue(value):
		case selected != nil:
			return selected, true
		default:
			selected = value
		}
	}
	if selected == nil {
		return &state.Value, false
	}
	return selected, false
}

// findDueVersion returns the newest version of state that matches, or 0. It omits one that matches only by
// its WriteID, whose caller lists it again if it remains.
func (f WriteFilter) findDueVersion(state *register.State) uint64 {
	for value := range state.AllWrites() {
		if f.matchesValue(value) && (f.WriteID == sharing.WriteID{} || GetDealTime(value) < f.DealtBefore) {
			return value.Version
		}
	}
	return 0
}
