package register

import "github.com/wayward-custody/sharevault/internal/core/codec"

// extensionFlags tells which of the fields that record format 9 adds to a [Value] are encoded. A value without any
// has the encoding of format 8, which keeps its signature valid. No decoding may therefore fill in such a field.
type extensionFlags struct {
	hasPutTime, hasSplitTime, hasRevision, hasChangeID, hasRollback, isLost bool
	// hasRareTimes covers TimeError and EndedDeletions.
	hasRareTimes bool
}

func (v *Value) getExtensionFlags() extensionFlags {
	hasRevision := v.Revision != Revision{}
	return extensionFlags{
		hasPutTime: v.PutAt != 0, hasSplitTime: v.SplitAt != 0, hasRevision: hasRevision,
		// After a put, the write ID implies the change ID.
		hasChangeID: hasRevision && v.Revision.ChangeID != getTag(v.GetPayloadWriteID()),
		hasRollback: v.Rollback != Rollback{}, isLost: v.IsLost,
		hasRareTimes: v.TimeError != 0 || v.EndedDeletions != EndedDeletions{},
	}
}

// codeExtension must follow the write IDs of v. flags is the result of getExtensionFlags before a decoding.
func (v *Value) codeExtension(c *codec.Codec, flags extensionFlags) {
	c.Flags(&flags.hasPutTime, &flags.hasSplitTime, &flags.hasRevision, &flags.hasChangeID, &flags.hasRollback, &v.IsLost,
		&flags.hasRareTimes)
	flags.isLost = v.IsLost
	if flags.hasPutTime {
		codec.Uint(c, &v.PutAt)
	}
	if flags.hasSplitTime {
		codec.Uint(c, &v.SplitAt)
	}
	if flags.hasRevision {
		codec.Uint(c, &v.Revision.Incarnation)
		codec.Uint(c, &v.Revision.Number)
		if impliedID := getTag(v.GetPayloadWriteID()); flags.hasChangeID {
			codec.Uint(c, &v.Revision.ChangeID)
		} else if v.Revision.ChangeID != impliedID {
			v.Revision.ChangeID = impliedID // Only a decoding writes to v.
		}
	}
	if flags.hasRollback {
		v.Rollback.Code(c)
	}
	if flags.hasRareTimes {
		codec.Uint(c, &v.TimeError)
		codec.Uint(c, &v.EndedDeletions.FirstAt)
		codec.Uint(c, &v.EndedDeletions.LastAt)
		codec.Uint(c, &v.EndedDeletions.EndedAt)
	}
	// Each value has one encoding, because signatures cover it.
	c.Require(flags != extensionFlags{} && flags == v.getExtensionFlags())
}
