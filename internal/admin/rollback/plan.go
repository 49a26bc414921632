package rollback

import (
	"cmp"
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

// maxClockError bounds the difference between the writer's and the nodes' time of a put with right clocks.
const maxClockError = 2 * time.Second

// ErrNotRestorable reports a path whose secret of the target time is erased, or is unknown.
var ErrNotRestorable = errors.New("cannot be restored")

// Step is what returns one path to its state of the target time.
type Step struct {
	Path          string       `json:"path"`
	Outcome       bulk.Outcome `json:"outcome"`
	LatestVersion uint64       `json:"latest_version"`
	// SourceVersion holds the secret to restore, or is 0.
	SourceVersion uint64 `json:"source_version,omitempty"`
	// revision is the condition of the change.
	revision client.Revision
}

// planStep decides a path from its history, which has at least one version.
func planStep(path string, history *client.History, options *Options) (Step, error) {
	latest := history.Versions[0]
	step := Step{Path: path, Outcome: OutcomeUnchanged, LatestVersion: latest.Version, revision: history.Revision}
	earlier, hasEarlierRun := findEarlierRun(path, history, options.TargetTime)
	if latest.IsLost && latest.Version == earlier.Version && !earlier.IsDeleted {
		hasEarlierRun = false // Its put has not taken effect.
	}
	if hasEarlierRun && earlier.Version == latest.Version && earlier.IsDeleted != latest.IsReadable() {
		return step, nil
	}
	source, err := findSource(path, history, options.TargetTime)
	switch {
	case err != nil:
	case source == nil && !latest.IsReadable():
		return step, nil
	case source == nil && options.DeletesCreated:
		step.Outcome = OutcomeDeleted
	case source == nil:
		step.Outcome = OutcomeKept
		return step, nil
	case !source.HasSecret():
		err = fmt.Errorf("%w: version %d is erased", ErrNotRestorable, source.Version)
	case source.IsLost:
		err = fmt.Errorf("%w: the put of version %d has lost its items; choose a time before %s",
			ErrNotRestorable, source.Version, getPutTime(source).Format(time.RFC3339Nano))
	case source.IsSuperseded:
		// Reads refused at the target time, and a copy would lack the marker.
		err = fmt.Errorf("%w: an import had reached only version %d, which is outdated in its source; "+
			"choose a time before or after that import", ErrNotRestorable, source.Version)
	case source.Version != latest.Version || !latest.IsReadable():
		step.Outcome, step.SourceVersion = OutcomeRestored, source.Version
	default:
		return step, nil
	}
	if hasEarlierRun && !options.OverwritesLaterWrites {
		err = fmt.Errorf("%w: an earlier run has left it at version %d, and a put, a delete or an undelete has followed; "+
			"--overwrite changes it again", client.ErrConflict, earlier.Version)
	} else if err == nil && !options.OverwritesLaterWrites && mayHideEarlierRun(path, history, options.TargetTime) {
		err = fmt.Errorf("%w: a rollback to %s, which may have followed a run of this one, has left it at version %d, and a put, "+
			"a delete or an undelete has followed; --overwrite changes it again",
			client.ErrConflict, history.LastRollback.TargetTime.Format(time.RFC3339Nano), history.LastRollback.Version)
	}
	return step, err
}

// mayHideEarlierRun reports whether a client has changed the path since a rollback to another time, whose record may
// have replaced that of a run to targetTime.
//
// Invariant: a run follows its target time. So a rollback whose change precedes targetTime hides no run to it.
func mayHideEarlierRun(path string, history *client.History, targetTime time.Time) bool {
	last, latest := history.LastRollback, &history.Versions[0]
	if last.TargetTime.IsZero() || last.TargetTime.UnixMicro() == targetTime.UnixMicro() ||
		last.Version == latest.Version && last.IsDeleted != latest.IsReadable() {
		return false
	}
	precedesTarget := func(version client.VersionInfo) bool {
		switch {
		case version.Version != last.Version:
			return version.Version > last.Version && isPutBy(&version, targetTime)
		case last.IsDeleted:
			return !version.IsReadable() && !version.DeletedAt.After(targetTime)
		default:
			// An undelete of a client can have replaced the time of that of the rollback.
			return version.IsRollbackCopy(path, last.TargetTime) && isPutBy(&version, targetTime)
		}
	}
	return !slices.ContainsFunc(history.Versions, precedesTarget)
}

// findEarlierRun returns the state in which a rollback to targetTime has left the path. If an earlier release has
// run that rollback, or one to another time has followed, only its copy shows it.
func findEarlierRun(path string, history *client.History, targetTime time.Time) (_ client.Rollback, isFound bool) {
	if last := history.LastRollback; last.TargetTime.UnixMicro() == targetTime.UnixMicro() {
		return last, true
	}
	for _, version := range history.Versions {
		if version.IsRollbackCopy(path, targetTime) {
			return client.Rollback{TargetTime: targetTime, Version: version.Version}, true
		}
	}
	return client.Rollback{}, false
}

// getPutTime returns the nodes' time of the put of version, or its creation time if an earlier release has put it.
func getPutTime(version *client.VersionInfo) time.Time {
	if version.PutAt.IsZero() {
		return version.CreatedAt
	}
	return version.PutAt
}

// isPutBy reports whether version existed at targetTime. The displayed time of a version precedes the nodes' time by
// the duration of its put, so that exact time also selects it.
func isPutBy(version *client.VersionInfo, targetTime time.Time) bool {
	delay := getPutTime(version).Sub(targetTime)
	return delay <= 0 || delay <= maxClockError && version.CreatedAt.Equal(targetTime)
}

// findSource returns the highest version with the secret that was readable at targetTime, or nil if none was.
func findSource(path string, history *client.History, targetTime time.Time) (*client.VersionInfo, error) {
	versions := history.Versions
	// The put of an earlier run may have evicted the original.
	index := slices.IndexFunc(versions, func(v client.VersionInfo) bool {
		return v.HasSecret() && !v.IsLost && v.IsRollbackCopy(path, targetTime)
	})
	if index >= 0 {
		return &versions[index], nil
	}
	index = slices.IndexFunc(versions, func(v client.VersionInfo) bool { return isPutBy(&v, targetTime) })
	if err := cmp.Or(checkTimeErrors(versions, index, targetTime), checkClocks(versions, index, targetTime)); err != nil {
		return nil, err
	}
	wasAbsent := !history.AbsentSince.After(targetTime) && history.AbsentUntil.After(targetTime)
	switch oldest := &versions[len(versions)-1]; {
	case index < 0 && (oldest.Version == 1 || wasAbsent):
		return nil, nil
	case index < 0:
		return nil, fmt.Errorf("%w: the oldest retained version, %d, is from %s",
			ErrNotRestorable, oldest.Version, getPutTime(oldest).Format(time.RFC3339Nano))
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
	if wasDeleted, err := checkEndedDeletions(source, targetTime); wasDeleted || err != nil {
		return nil, err
	}
	return source, nil
}

// checkEndedDeletions reports whether a deletion that an undelete has ended covered targetTime. It returns an error
// if that is unknown.
func checkEndedDeletions(version *client.VersionInfo, targetTime time.Time) (wasDeleted bool, _ error) {
	isWithin := func(start, end time.Time, margin time.Duration) bool {
		return !targetTime.Before(start.Add(-margin)) && targetTime.Before(end.Add(margin))
	}
	switch {
	case version.FirstDeletedAt.IsZero() || !isWithin(version.FirstDeletedAt, version.UndeletedAt, version.TimeError):
		return false, nil
	case isWithin(version.LastDeletedAt, version.UndeletedAt, -version.TimeError):
		return true, nil
	}
	return false, fmt.Errorf("%w: version %d was deleted at unrecorded times between %s and %s; "+
		"choose a time outside that interval, or restore a version by its number",
		ErrNotRestorable, version.Version, version.FirstDeletedAt.Add(-version.TimeError).Format(time.RFC3339Nano),
		version.UndeletedAt.Add(version.TimeError).Format(time.RFC3339Nano))
}

// checkTimeErrors returns an error if a put or a deletion that has selected the version at index, or none if that
// is -1, may lie on the other side of targetTime.
func checkTimeErrors(versions []client.VersionInfo, index int, targetTime time.Time) error {
	if index >= 0 {
		versions = versions[:index+1]
	}
	for versionIndex, version := range versions {
		recordedTime := version.PutAt
		if versionIndex == index && !version.IsReadable() && version.DeletedAt.Sub(targetTime).Abs() < version.TimeError {
			recordedTime = version.DeletedAt
		}
		if recordedTime.Sub(targetTime).Abs() < version.TimeError {
			return fmt.Errorf("%w: version %d was put or deleted within %v of %s, in a failover whose sites disagreed on the time; "+
				"choose a time outside that interval, or restore a version by its number",
				ErrNotRestorable, version.Version, version.TimeError.Round(time.Millisecond), recordedTime.Format(time.RFC3339Nano))
		}
	}
	return nil
}

// checkClocks returns an error if two clocks disagree that the version at index, or none if that is -1, was the
// latest at targetTime.
func checkClocks(versions []client.VersionInfo, index int, targetTime time.Time) error {
	// getInferredTime returns a lower bound on the nodes' time of a version without PutAt, or zero. It is exact
	// unless a gap precedes the version.
	getInferredTime := func(index int) time.Time {
		if versions[index].PutAt.IsZero() && index+1 < len(versions) {
			return versions[index+1].ReplacedAt
		}
		return time.Time{}
	}
	switch {
	case index < 0:
		return nil
	// The operator may have taken targetTime from the fast clock of the faulty writer.
	case versions[index].WriterTime.After(targetTime):
		return newClockError(versions[index].Version, versions[index].WriterTime, versions[index].PutAt)
	case getInferredTime(index).After(targetTime.Add(maxClockError)):
		return newClockError(versions[index].Version, versions[index].CreatedAt, getInferredTime(index))
	case index > 0 && versions[index-1].Version == versions[index].Version+1:
		if putTime := getInferredTime(index - 1); !putTime.IsZero() && putTime.Before(targetTime.Add(-maxClockError)) {
			return newClockError(versions[index-1].Version, versions[index-1].CreatedAt, putTime)
		}
	}
	return nil
}

func newClockError(version uint64, writerTime, nodeTime time.Time) error {
	return fmt.Errorf("%w: its writer dates version %d at %s, and the nodes at %s; "+
		"choose a time outside that interval, or restore a version by its number",
		ErrNotRestorable, version, writerTime.Format(time.RFC3339Nano), nodeTime.Format(time.RFC3339Nano))
}
