package history

import (
	"fmt"
	"time"

	"github.com/anishathalye/porcupine"
)

// MaxPathVersionCount bounds the versions of a history for [CheckPathHistory].
const MaxPathVersionCount = 10

// The operations that only [CheckPathHistory] knows. Each takes effect in one step, however many requests it makes.
const (
	Purge Kind = "purge"
	// Configure replaces the settings, and GetSettings reads them. The latter is [Absent] unless the path has
	// settings, or a version that is not purged.
	Configure   Kind = "configure"
	GetSettings Kind = "get-settings"
	// Patch puts the latest value with another PatchValue. It is [Absent] unless that value is readable.
	Patch Kind = "patch"
	// PatchSettings replaces the PatchValue of the settings. It is [Absent] whenever GetSettings is.
	PatchSettings Kind = "patch-settings"
	// CopyVersion is the put of a rollback. TargetVersion must still have its secret.
	CopyVersion Kind = "copy-version"
	// Restore is the put of a restore. No destroy or purge may have named TargetVersion, or a higher one.
	Restore Kind = "restore"
)

// PathOperation is an [Operation] of [CheckPathHistory]. An undelete without a secret is [Absent].
type PathOperation struct {
	Operation
	// PatchValue is the part of a value, or of the custom metadata, that a patch replaces. Value is the rest.
	PatchValue  uint64
	RequiresCAS bool
	// RevisionNumber, unless nil, is the one that a read has returned, or that a change has required.
	RevisionNumber *uint64
}

type content struct{ value, patchValue uint64 }

func (o PathOperation) getContent() content { return content{o.Value, o.PatchValue} }

type versionState struct {
	content
	isDeleted, isErased bool
}

// pathState is the sequential specification of a path.
type pathState struct {
	// versions is indexed by version. Element 0 is unused.
	versions                         [MaxPathVersionCount + 1]versionState
	latest, purgedVersion            uint64
	destroyedVersion, revisionNumber uint64
	labels                           content
	hasSettings, requiresCAS         bool
}

// CheckPathHistory is [CheckHistory] for all versions of a path, its settings and its revision. It prunes nothing,
// so it suits short histories. No version may be evicted or expire during them.
func CheckPathHistory(operations []PathOperation, timeout time.Duration) Verdict {
	var history []porcupine.Operation
	for _, operation := range operations {
		if operation.Outcome == Indeterminate {
			operation.ReturnedAt = never // It has no effect if it comes last.
		}
		if operation.Outcome != Refused {
			history = append(history, porcupine.Operation{
				Input: &operation, Call: int64(operation.CalledAt), Return: int64(operation.ReturnedAt),
			})
		}
	}
	model := porcupine.Model{
		Init: func() any { return pathState{} },
		Step: func(state, input, _ any) (bool, any) {
			next := state.(pathState)
			isLegal := next.applyOperation(input.(*PathOperation))
			return isLegal, next
		},
	}
	return convertResult(porcupine.CheckOperationsTimeout(model, history, timeout))
}

func (s *pathState) applyOperation(operation *PathOperation) (isLegal bool) {
	hasRevision := operation.RevisionNumber == nil || *operation.RevisionNumber == s.revisionNumber
	switch operation.Kind {
	case Get:
		return hasRevision && s.matchesRead(operation)
	case GetSettings:
		return hasRevision && s.matchesSettings(operation)
	}
	outcome := Conflict
	if hasRevision {
		outcome = s.getOutcome(operation)
	}
	if outcome == Succeeded {
		s.applyChange(operation)
	}
	return operation.Outcome == Indeterminate ||
		operation.Outcome == outcome && (outcome != Succeeded || operation.Version == 0 || operation.Version == s.latest)
}

// findVersion returns nil if version, or the latest for 0, is unwritten or purged.
func (s *pathState) findVersion(version uint64) *versionState {
	if version == 0 {
		version = s.latest
	}
	if version <= s.purgedVersion || version > s.latest {
		return nil
	}
	return &s.versions[version]
}

func (s *pathState) hasSecret(version uint64) bool {
	return s.findVersion(version) != nil && !s.findVersion(version).isErased
}

func (s *pathState) hasMetadata() bool { return s.hasSettings || s.findVersion(0) != nil }

func (s *pathState) matchesRead(read *PathOperation) bool {
	switch found := s.findVersion(read.TargetVersion); {
	case found == nil:
		return read.Outcome == Absent
	case read.TargetVersion == 0 && read.Version != s.latest:
		return false
	case found.isDeleted:
		return read.Outcome == Deleted
	default:
		return read.Outcome == Succeeded && read.getContent() == found.content
	}
}

func (s *pathState) matchesSettings(read *PathOperation) bool {
	if !s.hasMetadata() {
		return read.Outcome == Absent
	}
	return read.Outcome == Succeeded && read.getContent() == s.labels && read.RequiresCAS == s.requiresCAS
}

// getOutcome returns the outcome of change, apart from its revision. A condition that a tool has tested in its read
// counts here too, so a change that a concurrent one has invalidated must not succeed.
func (s *pathState) getOutcome(change *PathOperation) Outcome {
	latest, comparedVersion := s.findVersion(0), s.latest
	if latest == nil {
		comparedVersion = 0 // As in the HTTP API.
	}
	switch kind := change.Kind; {
	case kind == Patch && latest == nil, kind == PatchSettings && !s.hasMetadata(),
		kind == Undelete && change.TargetVersion == 0 && !s.hasSecret(0):
		return Absent
	case (kind == Put || kind == Patch) && s.requiresCAS,
		kind == CheckAndSet && change.ExpectedVersion != comparedVersion,
		kind == CopyVersion && (!s.hasSecret(change.TargetVersion) || s.versions[change.TargetVersion].content != change.getContent()),
		kind == Restore && s.destroyedVersion >= change.TargetVersion:
		return Conflict
	case kind == Patch && latest.isDeleted:
		return Absent
	default:
		return Succeeded
	}
}

func (s *pathState) applyChange(change *PathOperation) {
	s.revisionNumber++
	switch change.Kind {
	case Configure:
		s.hasSettings, s.labels, s.requiresCAS = true, change.getContent(), change.RequiresCAS
	case PatchSettings:
		s.hasSettings, s.labels.patchValue = true, change.PatchValue
	case Purge:
		*s = pathState{latest: s.latest, purgedVersion: s.latest, destroyedVersion: s.latest, revisionNumber: s.revisionNumber}
	case Delete, Undelete, Destroy:
		s.applyAction(change.Kind, change.TargetVersion)
	case Patch:
		s.addVersion(content{s.versions[s.latest].value, change.PatchValue})
	default:
		s.addVersion(change.getContent())
	}
}

func (s *pathState) addVersion(added content) {
	s.latest++
	s.versions[s.latest] = versionState{content: added}
}

func (s *pathState) applyAction(kind Kind, targetVersion uint64) {
	for version := uint64(1); version <= s.latest; version++ {
		isSelected := version == targetVersion || targetVersion == 0 && (kind == Destroy || version == s.latest)
		if isSelected && kind == Destroy {
			s.destroyedVersion = max(s.destroyedVersion, version)
		}
		if isSelected && s.hasSecret(version) {
			s.versions[version].isDeleted, s.versions[version].isErased = kind != Undelete, kind == Destroy
		}
	}
}

func (o PathOperation) String() string {
	text := fmt.Sprintf("[%d, %d] %v, patch %d, requires CAS %t", o.CalledAt, o.ReturnedAt, o.Operation, o.PatchValue, o.RequiresCAS)
	if o.RevisionNumber != nil {
		text += fmt.Sprintf(", revision %d", *o.RevisionNumber)
	}
	return text + "\n"
}
