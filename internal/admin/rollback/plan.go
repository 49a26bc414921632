package rollback

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
)

// The outcomes of a path.
const (
	// OutcomeUnchanged is that of a path that already has its state of the target time.
	OutcomeUnchanged bulk.Outcome = "unchanged"
	// OutcomeRestored is that of a path whose secret is put again, or undeleted.
	OutcomeRestored bulk.Outcome = "restored"
	// OutcomeKept and OutcomeDeleted are those of a path that had no readable secret at the target time.
	OutcomeKept    bulk.Outcome = "kept"
	OutcomeDeleted bulk.Outcome = "deleted"
)

// ErrNotRestorable reports a path whose secret of the target time is erased, or is unknown.
var ErrNotRestorable = errors.New("cannot be restored")

// Step is what returns one path to its state of the target time.
type Step struct {
	Path    string       `json:"path"`
	Outcome bulk.Outcome `json:"outcome"`
	// LatestVersion is the condition of the change.
	LatestVersion uint64 `json:"latest_version"`
	// SourceVersion holds the secret to restore, or is 0.
	SourceVersion uint64 `json:"source_version,omitempty"`
	// needsUndelete is true if SourceVersion is soft-deleted.
	needsUndelete bool
}

// getMarker returns the marker of each put that restores the secret of targetTime.
func getMarker(targetTime time.Time) string {
	return fmt.Sprint("rollback to ", targetTime.UnixMicro())
}

// planStep decides a path from its versions, of which it has at least one.
func planStep(path string, versions []client.VersionInfo, options *Options) (Step, error) {
	latest, targetTime := versions[0], options.TargetTime
	step := Step{Path: path, Outcome: OutcomeUnchanged, LatestVersion: latest.Version}
	source, err := findSource(path, versions, targetTime)
	switch {
	case err != nil:
		return step, err
	case source == nil && !latest.IsReadable():
	case source == nil && options.DeletesCreated:
		step.Outcome = OutcomeDeleted
	case source == nil:
		step.Outcome = OutcomeKept
	case source.Version != latest.Version && !options.OverwritesLaterWrites &&
		source.HasMarker(path, getMarker(targetTime)):
		return step, fmt.Errorf("%w: an earlier run restored it as version %d, and version %d has followed; "+
			"--overwrite restores it again", client.ErrConflict, source.Version, latest.Version)
	case !source.HasSecret():
		return step, fmt.Errorf("%w: version %d is erased", ErrNotRestorable, source.Version)
	case source.Version != latest.Version || !latest.IsReadable():
		step.Outcome, step.SourceVersion, step.needsUndelete = OutcomeRestored, source.Version, !source.IsReadable()
	}
	return step, nil
}

// findSource returns the highest version with the secret that was readable at targetTime, or nil if none was.
func findSource(path string, versions []client.VersionInfo, targetTime time.Time) (*client.VersionInfo, error) {
	// The put of an earlier run may have evicted the original.
	index := slices.IndexFunc(versions, func(v client.VersionInfo) bool {
		return v.HasSecret() && v.HasMarker(path, getMarker(targetTime))
	})
	if index >= 0 {
		return &versions[index], nil
	}
	index = slices.IndexFunc(versions, func(v client.VersionInfo) bool { return !v.CreatedAt.After(targetTime) })
	switch oldest := versions[len(versions)-1]; {
	case index < 0 && oldest.Version == 1:
		return nil, nil
	case index < 0:
		return nil, fmt.Errorf("%w: the oldest retained version, %d, is from %s",
			ErrNotRestorable, oldest.Version, oldest.CreatedAt.Format(time.RFC3339Nano))
	}
	source := &versions[index]
	switch {
	case index > 0 && !source.ReplacedAt.After(targetTime):
		return nil, fmt.Errorf("%w: the versions between %d and %d are no longer retained; "+
			"version %d was the latest until %s",
			ErrNotRestorable, source.Version, versions[index-1].Version, source.Version,
			source.ReplacedAt.Format(time.RFC3339Nano))
	case !source.IsReadable() && !source.DeletedAt.After(targetTime):
		return nil, nil
	}
	return source, nil
}
