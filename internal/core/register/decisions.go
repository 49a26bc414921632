package register

import (
	"encoding/binary"

	"github.com/wayward-custody/sharevault/internal/core/codec"
)

// codeDecisions codes a list of up to plainDecisionCount in full, as record format 8 does, so that its signature stays
// valid. A longer one has differences, and about 12 bytes instead of 21 for each decision. Two states of
// maxDecisionCount, as in an accept with an [Origin], then fit into the request of a client.
func codeDecisions(c *codec.Codec, decisions *[]Decision) {
	count := uint64(len(*decisions))
	if codec.Index(c, &count, maxDecisionCount+1); count <= plainDecisionCount {
		codec.ListElements(c, decisions, count, (*Decision).Code)
		return
	}
	var previous Decision
	codec.ListElements(c, decisions, count, func(element *Decision, c *codec.Codec) {
		decision := *element
		if decision.codeDifference(c, &previous); decision != *element {
			*element = decision // Only a decoding writes to it.
		}
		previous = decision
	})
}

func (d *Decision) codeDifference(c *codec.Codec, previous *Decision) {
	var tag [8]byte
	binary.BigEndian.PutUint64(tag[:], d.Tag)
	c.Array(tag[:])
	d.Tag = binary.BigEndian.Uint64(tag[:])
	codeDifference(c, &d.Birth, previous.Birth)
	isNextVersion := d.Version == previous.Version+1
	if c.Flags(&d.IsConflict, &d.IsUnverified, &isNextVersion); isNextVersion {
		d.Version = previous.Version + 1
	} else {
		codeDifference(c, &d.Version, previous.Version)
		c.Require(d.Version != previous.Version+1)
	}
}

// codeDifference codes value - base, with its sign in the lowest bit.
func codeDifference[T ~uint64](c *codec.Codec, value *T, base T) {
	difference := int64(*value - base)
	coded := uint64(difference<<1 ^ difference>>63)
	codec.Uint(c, &coded)
	*value = base + T(int64(coded>>1)^-int64(coded&1))
}
