package register

import (
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// Record formats 5 to 8 mark the proposals that a record has copied from one other group. Every copy now
// counts as a possible vote, so a decoding skips those marks. They concern only ballots below [Record.Accepted].

func codeGroup(group *placement.GroupID, c *codec.Codec) { codec.Uint(c, group) }

// skipSourceMarks decodes the source group, and the displaced proposal with its own source group.
func skipSourceMarks(c *codec.Codec) {
	var source *placement.GroupID
	var displaced *Proposal
	codec.Optional(c, &source, codeGroup)
	if codec.Optional(c, &displaced, (*Proposal).Code); displaced != nil {
		codec.Optional(c, &source, codeGroup)
	}
}

// skipDiscardedVotes decodes a ballot, and an optional ballot with its group.
func skipDiscardedVotes(c *codec.Codec) {
	var copied *Ballot
	new(Ballot).Code(c)
	codec.Optional(c, &copied, func(ballot *Ballot, c *codec.Codec) {
		ballot.Code(c)
		codeGroup(new(placement.GroupID), c)
	})
}
