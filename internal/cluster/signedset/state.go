package signedset

import (
	"maps"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// NodeState is what decides whether a node counts, and toward which quorums.
type NodeState struct {
	// IsCatchingUp is true from a start of the node until it counts.
	IsCatchingUp   bool
	configurations []configuration
}

// Code implements [codec.Message].
func (n *NodeState) Code(c *codec.Codec) {
	c.Bool(&n.IsCatchingUp)
	codec.List(c, &n.configurations, (*configuration).Code)
}

// Code implements [codec.Message].
func (c *configuration) Code(cursor *codec.Codec) {
	c.voters.Code(cursor)
	codec.Uint(cursor, &c.mapVersion)
	cursor.Bool(&c.isComplete)
}

// GetState returns the state of the node.
func (s *Server) GetState() NodeState {
	return NodeState{
		IsCatchingUp:   !s.isCurrent.Load(),
		configurations: s.replica.listConfigurations(s.replica.options.Map.Get()),
	}
}

// ListRequiredVoters returns the voters of each quorum that an operation needs, given the states of the
// nodes that answer. The states have no signatures, so voters count only if two members of a group store them.
func ListRequiredVoters(clusterMap *placement.Map, states map[placement.GroupID][]NodeState) []Voters {
	confirmed := map[uint64]configuration{}
	for _, groupStates := range states {
		firstReporters := map[string]int{}
		for reporter, state := range groupStates {
			for _, stored := range state.configurations {
				encoding := string(codec.Encode(&stored))
				if firstReporter, isKnown := firstReporters[encoding]; !isKnown {
					firstReporters[encoding] = reporter
				} else if firstReporter != reporter && !confirmed[stored.mapVersion].isComplete {
					confirmed[stored.mapVersion] = stored
				}
			}
		}
	}
	return joinVoters(clusterMap, selectConfigurations(clusterMap, slices.Collect(maps.Values(confirmed))))
}
