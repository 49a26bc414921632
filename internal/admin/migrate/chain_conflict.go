package migrate

import (
	"fmt"
	"slices"
	"time"
)

// Only clocks order two chains, and they may be wrong. The records are a second witness.
//
// Invariant: a path is restored only if no chain that the clocks call older has a state that may follow the restored
// one. A wipe gives such records too, but looks the same under format 3.

var errContradictedOrder = fmt.Errorf("%w: a chain that is dated earlier has a later state of it, so a clock was wrong or "+
	"the cluster had lost it; name only the directories of one chain", ErrDamagedSource)

var errRolledBack = fmt.Errorf("%w: an earlier backup of its chain has a later state of it, so the cluster had returned to "+
	"snapshots; restore it with --as-of before that return", ErrDamagedSource)

// savedVersion is what orders two records of a path.
type savedVersion struct {
	version, incarnation, revision, destroyedVersion uint64
	createdAt, putAt                                 time.Time
	isDeleted                                        bool
	formatVersion                                    int
}

func newSavedVersion(stored *backupRecord, file *chainFile) savedVersion {
	return savedVersion{
		stored.Version, stored.Incarnation, stored.RevisionNumber, stored.DestroyedVersion, stored.CreatedTime, stored.PutTime,
		stored.IsDeleted, file.header.FormatVersion,
	}
}

// mayFollow reports whether v, of a chain that is dated earlier, contradicts that order for restored.
func (v savedVersion) mayFollow(restored savedVersion) bool {
	isCreatedLater := !restored.createdAt.IsZero() && v.createdAt.After(restored.createdAt)
	switch {
	case v.formatVersion < restored.formatVersion:
		return false // The upgrade orders them.
	case restored.formatVersion == minSegmentFormatVersion:
		return isCreatedLater || v.version > restored.version || v.version == restored.version && v.isDeleted && !restored.isDeleted
	case v.incarnation == restored.incarnation:
		return v.revision > restored.revision
	default:
		return isCreatedLater
	}
}

// readOlderVersions returns the first record of each path in the older files that ended before the selected one began.
func (c *Chain) readOlderVersions(segment segmentHistory) (map[pathDigest]savedVersion, error) {
	versions := map[pathDigest]savedVersion{}
	for _, file := range segment.older {
		if slices.Contains(segment.later, file) {
			continue
		}
		err := c.readFile(file, func(line []byte) error {
			stored, err := parseBackupRecord(line)
			clear(stored.Value)
			if _, isKnown := versions[hashPath(stored.Path)]; !isKnown && !stored.IsUnreadable {
				versions[hashPath(stored.Path)] = newSavedVersion(&stored, file)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return versions, nil
}

// isRollbackOf reports whether v, of a later link of one chain, is a state that preceded earlier. A path that has
// been put since is current, whatever its revision.
func (v savedVersion) isRollbackOf(earlier savedVersion) bool {
	switch {
	case min(v.formatVersion, earlier.formatVersion) == minSegmentFormatVersion, v.putAt.After(earlier.putAt):
		return false
	case v.isDeleted && earlier.isDeleted:
		return false // Neither restores a secret.
	case v.incarnation != earlier.incarnation:
		// Only a path of an earlier release has none, so it precedes every wipe.
		return v.incarnation == 0 && v.version != 0
	}
	// In one history, neither number falls and no erased version returns. Any change after the return raises the
	// revision again. destroyedVersion itself falls when an erased version leaves the history.
	return v.revision < earlier.revision || v.version < earlier.version || v.version <= earlier.destroyedVersion ||
		v.revision == earlier.revision && v.isDeleted != earlier.isDeleted
}

// findRolledBackPaths returns the set of paths whose newest record in the selected chain is a rollback of an earlier one.
func (c *Chain) findRolledBackPaths(segment segmentHistory) (map[pathDigest]bool, error) {
	links, newestVersions, isRolledBack := segment.selected.listLinks(), map[pathDigest]savedVersion{}, map[pathDigest]bool{}
	for index, file := range links {
		isLast := index == len(links)-1
		if isLast && len(newestVersions) == 0 {
			break
		}
		err := c.readFile(file, func(line []byte) error {
			stored, err := parseBackupRecord(line)
			clear(stored.Value)
			digest, version := hashPath(stored.Path), newSavedVersion(&stored, file)
			switch newest, isKnown := newestVersions[digest]; {
			case stored.IsUnreadable:
			case isKnown && newest.isRollbackOf(version):
				isRolledBack[digest] = true
			case !isKnown && !isLast:
				newestVersions[digest] = version
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return isRolledBack, nil
}
