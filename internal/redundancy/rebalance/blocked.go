package rebalance

import (
	"fmt"

	"github.com/wayward-custody/sharevault/internal/core/register"
)

const maxReportedPathCount = 100

// BlockedVersion is a retained version that needs a refresh before its move, and has failed it. A lost
// version always does, and so keeps its items in a draining group until it is evicted, expires or is destroyed.
type BlockedVersion struct {
	Path    string `json:"path"`
	Version uint64 `json:"version"`
}

// recordBlockedVersion follows a failure of the move of entry at step.
func (p *pass) recordBlockedVersion(entry *Entry, step register.MoveStep) {
	p.resultMutex.Lock()
	defer p.resultMutex.Unlock()
	if entry.IsRetained && needsRefresh(step) && len(p.blockedVersions) < maxReportedPathCount {
		p.blockedVersions = append(p.blockedVersions, BlockedVersion{entry.Path, entry.Value.Version})
	}
}

// addBlockedVersion names a blocked version of the last pass in err, if there is one.
func (r *runner) addBlockedVersion(err error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.report.BlockedVersions) == 0 {
		return err
	}
	first := r.report.BlockedVersions[0]
	return fmt.Errorf("%w; version %d of %q cannot be refreshed for its move: rebuild it, or destroy that version "+
		"if it is lost; blocked_versions in the JSON report lists more", err, first.Version, first.Path)
}
