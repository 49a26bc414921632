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

// maxClockError bounds the difference between the writer's and the nodes' time of a put that a plan accepts.
const maxClockError = 2 * time.Second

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

// planStep decides a path from its history, which has at least one version.
func planStep(path string, history *client.History, options *Options) (Step, error) {
	latest, targetTime := history.Versions[0], options.TargetTime
	step := Step{Path: path, Outcome: OutcomeUnchanged, LatestVersion: latest.Version}
	markedIndex := slices.IndexFunc(history.Versions, func(v client.VersionInfo) bool {
		return v.HasMarker(path, getMarker(targetTime))
	})
	if !options.OverwritesLaterWrites && (markedIndex > 0 || markedIndex == 0 && !latest.IsReadable()) {
		return step, fmt.Errorf("%w: an earlier run restored it as version %d, and a put or a delete has followed; "+
			"--overwrite restores it again", client.ErrConflict, history.Versions[markedIndex].Version)
	}
	source, err := findSource(path, history, targetTime)
	switch {
	case err != nil:
		return step, err
	case source == nil && !latest.IsReadable():
	case source == nil && options.DeletesCreated:
		step.Outcome = OutcomeDeleted
	case source == nil:
		step.Outcome = OutcomeKept
	case !source.HasSecret():
		return step, fmt.Errorf("%w: version %d is erased", ErrNotRestorable, source.Version)
	case source.Version != latest.Version || !latest.IsReadable():
		step.Outcome, step.SourceVersion, step.needsUndelete = OutcomeRestored, source.Version, !source.IsReadable()
	}
	return step, nil
}

// findSource returns the highest version with the secret that was readable at targetTime, or nil if none was.
func findSource(path string, history *client.History, targetTime time.Time) (*client.VersionInfo, error) {
	versions := history.Versions
	// The put of an earlier run may have evicted the original.
	index := slices.IndexFunc(versions, func(v client.VersionInfo) bool {
		return v.HasSecret() && v.HasMarker(path, getMarker(targetTime))
	})
	if index >= 0 {
		return &versions[index], nil
	}
	index = slices.IndexFunc(versions, func(v client.VersionInfo) bool { return !v.CreatedAt.After(targetTime) })
	if err := checkClocks(history, index, targetTime); err != nil {
		return nil, err
	}
	switch oldest := versions[len(versions)-1]; {
	case index < 0 && oldest.Version == 1:
		return nil, nil
	case index < 0:
		return nil, fmt.Errorf("%w: the oldest retained version, %d, is from %s",
			ErrNotRestorable, oldest.Version, oldest.CreatedAt.Format(time.RFC3339Nano))
	}
	source := &versions[index]
	switch {
	case index > 0 && versions[index-1].Version > source.Version+1 && !source.ReplacedAt.After(targetTime):
		return nil, fmt.Errorf("%w: the versions between %d and %d are no longer retained; "+
			"version %d was the latest until %s",
			ErrNotRestorable, source.Version, versions[index-1].Version, source.Version,
			source.ReplacedAt.Format(time.RFC3339Nano))
	case !source.IsReadable() && !source.DeletedAt.After(targetTime):
		return nil, nil
	}
	return source, nil
}

// checkClocks returns an error if the nodes' clocks contradict that the version at index, or none if that is -1,
// was the latest at targetTime. An import that keeps the creation times has the effect of a slow clock.
func checkClocks(history *client.History, index int, targetTime time.Time) error {
	versions := history.Versions
	// getPutTime returns a lower bound by the nodes' clocks, or zero. It is exact unless a gap precedes the version.
	getPutTime := func(index int) time.Time {
		if index == 0 && !history.LastPutAt.IsZero() {
			return history.LastPutAt
		} else if index+1 < len(versions) {
			return versions[index+1].ReplacedAt
		}
		return time.Time{}
	}
	successorIndex, suspectIndex := index-1, -1
	if index < 0 {
		successorIndex = len(versions) - 1
	}
	if index >= 0 && getPutTime(index).After(targetTime.Add(maxClockError)) {
		suspectIndex = index
	} else if successorIndex >= 0 && (index < 0 || versions[successorIndex].Version == versions[index].Version+1) {
		if putTime := getPutTime(successorIndex); !putTime.IsZero() && putTime.Before(targetTime.Add(-maxClockError)) {
			suspectIndex = successorIndex
		}
	}
	if suspectIndex < 0 {
		return nil
	}
	return fmt.Errorf("%w: its writer dates version %d at %s, and the nodes at %s; "+
		"choose a time outside that interval, or restore a version by its number",
		ErrNotRestorable, versions[suspectIndex].Version, versions[suspectIndex].CreatedAt.Format(time.RFC3339Nano),
		getPutTime(suspectIndex).Format(time.RFC3339Nano))
}
