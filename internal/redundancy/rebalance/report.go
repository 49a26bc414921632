package rebalance

import (
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebuild"
)

// Phase is what a run is doing.
type Phase string

// The phases are part of the JSON report.
const (
	PhasePlanning   Phase = "planning"
	PhaseMeasuring  Phase = "measuring_round_trips"
	PhaseWaiting    Phase = "waiting_for_groups"
	PhaseInheriting Phase = "inheriting_votes"
	PhaseMoving     Phase = "moving_secrets"
	PhaseDeciding   Phase = "deciding_earlier_writes"
	PhaseRebuilding Phase = "rebuilding"
	PhaseErasing    Phase = "emptying_drained_groups"
	PhaseDone       Phase = "done"
)

// GroupPlan is the number of key ranges of one group, at the start and once all have moved.
type GroupPlan struct {
	Group             placement.GroupID    `json:"group"`
	Site              string               `json:"site"`
	State             placement.GroupState `json:"state,omitempty"`
	RangeCount        int                  `json:"ranges"`
	PlannedRangeCount int                  `json:"planned_ranges"`
}

// Report describes a run. Its counts cover this run only.
type Report struct {
	Phase      Phase       `json:"phase"`
	MapVersion uint64      `json:"map_version"`
	Groups     []GroupPlan `json:"groups"`
	// Placement is set if the cluster places key ranges by distance.
	Placement *placement.Comparison `json:"placement,omitempty"`
	// A move gives one of the 4 stripes of one key range to another group.
	FinishedMoveCount  int `json:"finished_moves"`
	RemainingMoveCount int `json:"remaining_moves"`
	// MovedStripeCount counts the stripes of secrets that were given a new location, and
	// MovedBytes the items that their holders copy.
	MovedStripeCount int64 `json:"moved_stripes"`
	MovedBytes       int64 `json:"moved_bytes"`
	// RefreshedSecretCount counts the secrets that needed new items before they could move.
	RefreshedSecretCount int64 `json:"refreshed_secrets"`
	// PendingKeyCount counts the keys that the last scan found misplaced or in transit.
	PendingKeyCount int `json:"pending_keys"`
	// PostponedKeyCount counts the keys that the last phase of moves has left because they were blocked. At the
	// end of a run that is done, only their replaced versions are.
	PostponedKeyCount int                 `json:"postponed_keys,omitempty"`
	BlockedVersions   []BlockedVersion    `json:"blocked_versions,omitempty"`
	RemovedGroups     []placement.GroupID `json:"removed_groups,omitempty"`
	Rebuild           *rebuild.Report     `json:"rebuild,omitempty"`
	LastError         string              `json:"last_error,omitempty"`
	ElapsedSeconds    float64             `json:"elapsed_seconds"`
}

func describeGroups(clusterMap *placement.Map, plan []placement.PlannedMove) []GroupPlan {
	groups := make([]GroupPlan, len(clusterMap.Groups))
	for index, count := range clusterMap.CountRanges() {
		group := clusterMap.Groups[index]
		groups[index] = GroupPlan{
			Group: placement.GroupID(index), Site: clusterMap.Sites[group.Site].Name, State: group.State, RangeCount: count, PlannedRangeCount: count,
		}
	}
	for _, move := range plan {
		groups[move.From].PlannedRangeCount--
		groups[move.To].PlannedRangeCount++
	}
	return groups
}
