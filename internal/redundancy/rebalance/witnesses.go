package rebalance

import (
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
)

// maxFruitlessWriteCount bounds, for one node and pass, the writes that only it reports and that do not move.
const maxFruitlessWriteCount = 256

// support is what two members of one group report about a key. Each value includes the lower ones.
//
// Invariant: only a key with support holds up a run for longer than minBlockTimeout. That misses no committed
// write, because enough members of its write quorum answer a pass. A node that alone knows an undecided write
// still has it decided: a ballot that fails or confirms the report counts as support.
type support uint8

const (
	supportNone support = iota
	// supportRetained stands for a replaced version that is misplaced or in transit.
	supportRetained
	supportLatest
)

// Two honest members of a write quorum answer in each group that has one. A violation fails compilation.
const _ = uint(placement.WriteMemberCount + placement.MinActiveMemberCount - placement.GroupSize - 1 - register.WitnessCount)

// witnessTally collects the reports of one window.
type witnessTally struct {
	reporters map[witnessedReport]placement.MemberSet
	supports  map[keyscan.Position]support
}

type witnessedReport struct {
	position keyscan.Position
	group    placement.GroupID
	claimed  support
}

func newWitnessTally() *witnessTally {
	return &witnessTally{map[witnessedReport]placement.MemberSet{}, map[keyscan.Position]support{}}
}

func (t *witnessTally) addReport(node placement.NodeID, found Transit) {
	highest := supportLatest
	if found.IsRetained {
		highest = supportRetained
	}
	for claimed := supportRetained; claimed <= highest; claimed++ {
		report := witnessedReport{found.Position, node.Group, claimed}
		if t.reporters[report] = t.reporters[report].Add(node.Member); t.reporters[report].Count() >= register.WitnessCount {
			t.supports[found.Position] = max(t.supports[found.Position], claimed)
		}
	}
}
