package catchup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
)

// EvidenceGap is what keeps a group recovery from proving that it has every acknowledged write.
type EvidenceGap struct {
	// AbsentGroups holds, in ascending order, the groups of which too few members answer.
	AbsentGroups []placement.GroupID `json:"absent_groups,omitempty"`
	// LacksDisks is true if an acknowledged write may be on only one of the groups that answer with 6 complete disks
	// that are not known to be restored, or on none. The disks are lost or restored only if AbsentGroups is empty.
	LacksDisks bool `json:"lacks_disks,omitempty"`
}

// Code implements [codec.Message].
func (g *EvidenceGap) Code(c *codec.Codec) {
	codec.List(c, &g.AbsentGroups, func(group *placement.GroupID, c *codec.Codec) { codec.Uint(c, group) })
	c.Bool(&g.LacksDisks)
}

// IsZero reports whether nothing is missing.
func (g *EvidenceGap) IsZero() bool { return len(g.AbsentGroups) == 0 && !g.LacksDisks }

// AddGap extends g by other.
func (g *EvidenceGap) AddGap(other EvidenceGap) {
	groups := slices.Concat(g.AbsentGroups, other.AbsentGroups)
	slices.Sort(groups)
	g.AbsentGroups, g.LacksDisks = slices.Compact(groups), g.LacksDisks || other.LacksDisks
}

// ContainsGap reports whether g includes all of other.
func (g *EvidenceGap) ContainsGap(other EvidenceGap) bool {
	return (g.LacksDisks || !other.LacksDisks) &&
		!slices.ContainsFunc(other.AbsentGroups, func(group placement.GroupID) bool { return !slices.Contains(g.AbsentGroups, group) })
}

func (g *EvidenceGap) newError() error {
	if len(g.AbsentGroups) > 0 {
		return fmt.Errorf("too few members of the groups %v answer with complete disks; see `sharevault status`", g.AbsentGroups)
	}
	return errors.New("too few primary groups of a key range have 6 disks that are neither lost nor restored; see `sharevault status`")
}

// ForceRequest is an operator's order to finish a group recovery despite a gap. The reply is empty.
type ForceRequest struct{ Accepted EvidenceGap }

// GetType implements [protocol.Request].
func (*ForceRequest) GetType() protocol.Type { return protocol.TypeForceRecovery }

// Code implements [codec.Message].
func (m *ForceRequest) Code(c *codec.Codec) { m.Accepted.Code(c) }

// viewGap is a gap that applies to the recovery in one view.
type viewGap struct {
	view View
	gap  EvidenceGap
}

// getGap returns the zero gap if g is nil or belongs to another view.
func (g *viewGap) getGap(view *View) EvidenceGap {
	if g == nil || view == nil || g.view != *view {
		return EvidenceGap{}
	}
	return g.gap
}

// GetEvidenceGap returns the gap that blocks this node's recovery of the installed epoch, or the zero gap.
func (s *Service) GetEvidenceGap() EvidenceGap { return s.blockingGap.Load().getGap(s.GetView()) }

// HandleForce lets a blocked recovery finish if request accepts its gap. The order ends with that
// recovery, and does not apply after a member restarts, whose disk the operator has not judged.
func (s *Service) HandleForce(request *ForceRequest) {
	view := s.GetView()
	if gap := s.blockingGap.Load().getGap(view); !gap.IsZero() {
		s.acceptedGap.Store(&viewGap{view: *view, gap: request.Accepted})
		s.isForced.Store(true)
	}
}
