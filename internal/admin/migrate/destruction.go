package migrate

import (
	"slices"

	"github.com/wayward-custody/sharevault/client"
)

// destruction tells which versions of a path a restore must omit. A register remembers only its highest destroyed
// version, so each lower one counts as destroyed too, unless the path still retained it.
type destruction struct {
	DestroyedVersion uint64 `json:"destroyed_version,omitempty"`
	// KeptVersions holds the retained versions below DestroyedVersion.
	KeptVersions []uint64 `json:"kept_versions,omitempty"`
}

// newDestruction takes the result of a read: history, and deleted if the latest version is deleted. An erased
// version counts as destroyed, because an earlier release has not recorded whether its deletion expired.
func newDestruction(history client.History, deleted *client.DeletedError) destruction {
	found := destruction{DestroyedVersion: history.DestroyedVersion}
	if deleted != nil && deleted.Kind != client.DeletionSoft {
		found.DestroyedVersion = deleted.Version
	}
	for _, version := range history.Versions {
		if !version.HasSecret() {
			found.DestroyedVersion = max(found.DestroyedVersion, version.Version)
		} else if version.Version < found.DestroyedVersion {
			found.KeptVersions = append(found.KeptVersions, version.Version)
		}
	}
	return found
}

func (d destruction) includesVersion(version uint64) bool {
	return version <= d.DestroyedVersion && !slices.Contains(d.KeptVersions, version)
}

// addDestruction returns the versions that d or other includes.
func (d destruction) addDestruction(other destruction) destruction {
	kept := slices.DeleteFunc(slices.Concat(d.KeptVersions, other.KeptVersions), func(version uint64) bool {
		return d.includesVersion(version) || other.includesVersion(version)
	})
	slices.Sort(kept)
	return destruction{max(d.DestroyedVersion, other.DestroyedVersion), slices.Compact(kept)}
}
