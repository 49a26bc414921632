package rebuild

import (
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// Report is the state of a run.
type Report struct {
	// IsWhole is true if the last scan of each key range found all 7 items of every stripe,
	// and no node that may hold one has stopped since.
	IsWhole bool `json:"is_whole"`
	Pass
	PassCount int `json:"passes"`
	// claimedStripeCount is the backlog that the members reported to a worker.
	claimedStripeCount uint64
	// RebuiltStripeCount counts the stripes whose planned items all became durable,
	// and UnverifiedStripeCount those of them that had no digest, and a helper in every sum.
	RebuiltStripeCount    int `json:"rebuilt_stripes"`
	UnverifiedStripeCount int `json:"unverified_stripes"`
	RebuiltItemCount      int `json:"rebuilt_items"`
	// MismatchCount counts the items that a target discarded as wrong.
	MismatchCount int `json:"mismatched_items"`
	// ContributionBytes is the size of all ordered terms.
	ContributionBytes int64   `json:"contribution_bytes"`
	ElapsedSeconds    float64 `json:"elapsed_seconds"`
	// LostVersions names some of those that LostVersionCount counts.
	LostVersions []LostVersion `json:"lost_old_version_paths,omitempty"`
}

// maxLostVersionCount bounds [Report.LostVersions].
const maxLostVersionCount = 100

// LostVersion is a replaced version that has too few items left.
type LostVersion struct {
	Path    string `json:"path"`
	Version uint64 `json:"version"`
}

// addLostVersion takes the path from any entry of view whose hash is its key.
func (r *Report) addLostVersion(clusterMap *placement.Map, view *keyView) {
	for _, entry := range view.entries {
		lost := LostVersion{Path: entry.Path, Version: view.latest.Value.Version}
		if len(r.LostVersions) < maxLostVersionCount && clusterMap.HashPath(lost.Path) == view.key &&
			!slices.Contains(r.LostVersions, lost) {
			r.LostVersions = append(r.LostVersions, lost)
		}
	}
}

// Pass describes the latest scan of each key range.
type Pass struct {
	// ScannedFraction is the part of the key space whose orders the pass has finished.
	ScannedFraction float64 `json:"scanned_fraction"`
	// RemainingTime estimates the rest of the pass, or is 0.
	RemainingTime time.Duration `json:"-"`
	StripeCount   int           `json:"stripes"`
	// LostVersionCount counts the replaced versions that have too few items left. The other counts omit them.
	LostVersionCount int `json:"lost_old_versions,omitempty"`
	// IncompleteStripeCounts counts the stripes that were not whole when scanned.
	IncompleteStripeCounts map[Reason]int `json:"incomplete_stripes"`
	// UnavailableGroups holds the groups in which fewer than 7 members answered for some keys.
	UnavailableGroups []placement.GroupID `json:"unavailable_groups"`
	// LastError is the last failed call of the pass.
	LastError string `json:"last_error,omitempty"`
}

// GetIncompleteCount returns the number of stripes that were not whole.
func (p *Pass) GetIncompleteCount() (total int) {
	for _, count := range p.IncompleteStripeCounts {
		total += count
	}
	return total
}

// AddTotals returns a copy of r that also counts the work of earlier, which may be nil.
func (r *Report) AddTotals(earlier *Report) *Report {
	sum := *r
	if earlier != nil {
		sum.PassCount += earlier.PassCount
		sum.RebuiltStripeCount += earlier.RebuiltStripeCount
		sum.UnverifiedStripeCount += earlier.UnverifiedStripeCount
		sum.RebuiltItemCount += earlier.RebuiltItemCount
		sum.MismatchCount += earlier.MismatchCount
		sum.ContributionBytes += earlier.ContributionBytes
		sum.ElapsedSeconds += earlier.ElapsedSeconds
	}
	return &sum
}

func (r *Report) addTask(task *Task, mismatchCount, storedCount int) {
	r.MismatchCount += mismatchCount
	r.RebuiltItemCount += storedCount
	if storedCount == task.Slots.Count() {
		if r.RebuiltStripeCount++; !task.isVerifiable() {
			r.UnverifiedStripeCount++
		}
		return
	}
	if r.IncompleteStripeCounts[ReasonRebuilding]--; r.IncompleteStripeCounts[ReasonRebuilding] == 0 {
		delete(r.IncompleteStripeCounts, ReasonRebuilding)
	}
	if mismatchCount > 0 {
		r.IncompleteStripeCounts[ReasonMismatch]++
	} else {
		r.IncompleteStripeCounts[ReasonInterrupted]++
	}
}
