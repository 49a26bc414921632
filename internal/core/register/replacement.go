package register

import (
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// A commit ends the record and the repair of the previous version. Whatever the votes for an unfinished
// write are, neither a ballot nor a [Learner] therefore commits it over a secret until its holders have
// reported 8 shares. Without them, the path changes only by a put or an erasing delete. The same holds for
// the refresh of any version, which only a command that ends that version removes.

// hasReplacingWrite reports whether writeID is a write of s whose commit ends a previous one: the latest write,
// or a retained refresh.
func (s *State) hasReplacingWrite(writeID sharing.WriteID) bool {
	value := s.FindWrite(writeID)
	return value != nil && (value == &s.Value || value.RefreshedAt != 0)
}

// getCurrentWriteID returns the write that holds the secret of v, or zero.
func (v *Value) getCurrentWriteID() sharing.WriteID {
	if !v.HasSecret() {
		return sharing.WriteID{}
	}
	return v.WriteID
}

// getCommittedWriteID returns the write of the committed secret of the sender of the promise v, or zero.
func (v *Vote) getCommittedWriteID() sharing.WriteID {
	if v.CommittedWriteID != nil {
		return *v.CommittedWriteID
	}
	return v.Latest.State.getCurrentWriteID()
}

// replacesCommittedSecret reports whether a promise names a committed write other than writeID,
// and no two members of a group have committed writeID.
func (p *Proposer) replacesCommittedSecret(writeID sharing.WriteID) bool {
	var committers placement.VoterSet
	hasOtherWrite := false
	for stripe := range p.grantedPromises {
		for member := range placement.AllMembers.All() {
			vote := p.grantedPromises[stripe][member]
			if vote == nil {
				continue
			}
			if committed := vote.getCommittedWriteID(); committed == writeID {
				committers[stripe] = committers[stripe].Add(member)
			} else if committed != (sharing.WriteID{}) {
				hasOtherWrite = true
			}
		}
	}
	return hasOtherWrite && !isWitnessed(committers)
}

// findUnrecoverableCandidate returns the highest proposal that witnesses hold, if it is unfinished and
// the reports of its holders rule out 8 shares. Otherwise it returns nil.
func (e *evidence) findUnrecoverableCandidate() *candidate {
	for _, c := range e.candidates {
		if !c.isReplicated && !isWitnessed(c.acceptors) {
			continue
		}
		if c.check == nil || !c.check.isUnrecoverable() || c.selected != &c.value {
			break
		}
		return c
	}
	return nil
}
