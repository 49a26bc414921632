package migrate

import (
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/client"
)

// destruction tells which versions of a path a restore must omit. A register remembers only its highest destroyed
// version, so each lower one counts as destroyed too, unless the path still retained it.
type destruction struct {
	DestroyedVersion uint64 `json:"destroyed_version,omitempty"`
	// KeptVersions holds the retained versions below DestroyedVersion.
	KeptVersions []uint64 `json:"kept_versions,omitempty"`
	// DestroyedTime is the nodes' time of the last destruction, or zero if it is unknown.
	DestroyedTime time.Time `json:"destroyed_time,omitzero"`
}

// newDestruction takes the result of a read: history, and deleted if the latest version is deleted. An erased
// version counts as destroyed, because an earlier release has not recorded whether its deletion expired.
func newDestruction(history client.History, deleted *client.DeletedError) destruction {
	found := destruction{DestroyedVersion: history.DestroyedVersion, DestroyedTime: history.DestroyedAt}
	isTimeKnown := history.DestroyedVersion == 0 || !history.DestroyedAt.IsZero()
	if deleted != nil && deleted.Kind != client.DeletionSoft {
		found.DestroyedVersion = deleted.Version
	}
	for _, version := range history.Versions {
		if !version.HasSecret() {
			found.DestroyedVersion = max(found.DestroyedVersion, version.Version)
			if isTimeKnown {
				found.DestroyedTime = getLaterTime(found.DestroyedTime, version.DeletedAt)
			}
		} else if version.Version < found.DestroyedVersion {
			found.KeptVersions = append(found.KeptVersions, version.Version)
		}
	}
	return found
}

func (d destruction) includesVersion(version uint64) bool {
	return version <= d.DestroyedVersion && !slices.Contains(d.KeptVersions, version)
}

// observedState is what a cluster or a backup shows of a path, without its secret.
type observedState struct {
	destruction
	incarnation, latestVersion uint64
	// versions holds those whose creation time is known.
	versions []client.VersionInfo
	settings client.Settings
}

// newObservedState takes the arguments of newDestruction.
func newObservedState(history client.History, deleted *client.DeletedError) observedState {
	state := observedState{
		destruction: newDestruction(history, deleted), incarnation: history.Revision.Incarnation,
		versions: history.Versions, settings: history.Settings,
	}
	if len(history.Versions) > 0 {
		state.latestVersion = history.Versions[0].Version
	} else if deleted != nil {
		state.latestVersion = deleted.Version
	}
	return state
}

// verdict tells whether a version is destroyed. Of several verdicts, the highest counts.
type verdict uint8

const (
	verdictIntact verdict = iota
	// verdictUncertain means that another history of the path has destroyed what may be a copy of the version.
	verdictUncertain
	verdictDestroyed
)

// sharesNumbering reports whether the number of version means the same put in s. It does not after a wipe, a return
// to snapshots or a restore into another cluster, unless the restore has kept the numbers.
func (s *observedState) sharesNumbering(version client.Metadata) bool {
	index := slices.IndexFunc(s.versions, func(known client.VersionInfo) bool { return known.Version == version.Version })
	if index >= 0 && !version.CreatedAt.IsZero() {
		return s.versions[index].CreatedAt.UnixMicro() == version.CreatedAt.UnixMicro()
	}
	return s.incarnation == version.Revision.Incarnation && s.latestVersion >= version.Version
}

// judgeVersion is the only comparison of a saved version with a destruction. Version 0 stands for settings alone.
//
// Invariant: numbers are compared only within one numbering. In another, a restore may have stored the version under
// any number, so each destruction counts that may follow the version's put.
func (s *observedState) judgeVersion(version client.Metadata) verdict {
	switch {
	case s.DestroyedVersion == 0 && s.DestroyedTime.IsZero():
		return verdictIntact
	case !s.sharesNumbering(version):
		if s.DestroyedTime.IsZero() || !s.DestroyedTime.Before(version.PutAt) {
			return verdictUncertain
		}
		return verdictIntact
	case s.includesVersion(version.Version):
		return verdictDestroyed
	default:
		return verdictIntact
	}
}
