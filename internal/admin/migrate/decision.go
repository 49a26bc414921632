package migrate

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/client"
)

// consent holds the fields of an [Importer] that permit a change.
type consent struct {
	mayOverwrite, mayRestoreDeleted, mayRestoreDestroyed, keepsVersions, mirrorsDeletions bool
}

// pathState is the result of one read of the path, compared with the record.
type pathState struct {
	observedState
	revision                       client.Revision
	hasSecret, isDeleted, isErased bool
	// unreadableErr is set if the path has a secret whose shares are missing.
	unreadableErr error
	// isEqual is true if the path has the bytes of the record, and isEarlier if it has one of its earlier versions.
	isEqual, isEarlier bool
	// isLaterChange is true if this state may follow an earlier run's import of the record, and
	// areSettingsLater if its settings may.
	isLaterChange, areSettingsLater bool
	// sourcePathState is that of the record's own path, if the import puts a prefix before it.
	sourcePathState observedState
	// mountVersionLimit is that of [Importer].
	mountVersionLimit int
}

// writeProgress is what this run has done to the path.
type writeProgress struct {
	// action is that of the first write that may have applied, or empty.
	action Action
	// acknowledgedVersion is 0 until a put of the record's value succeeds.
	acknowledgedVersion uint64
	// indeterminateKind is that of the last write whose outcome is unknown, and indeterminateRevision its condition.
	indeterminateKind     stepKind
	indeterminateRevision client.Revision
	// unreadableVersion is the version that the previous read has found unreadable, or 0.
	unreadableVersion uint64
}

type stepKind uint8

const (
	// stepFinish ends the import of the record, with the action and the error of the step.
	stepFinish stepKind = iota
	stepRead
	stepPut
	stepConfigure
	stepDelete
)

// step is the next operation for a record.
type step struct {
	kind   stepKind
	action Action
	err    error
	// earlierVersion, unless it is nil, is what a put writes instead of the record's value.
	earlierVersion *client.Secret
	// versions holds those to delete, or at the end those of the source that the path lacks.
	versions []uint64
}

// decision holds all that decides what a record does to a path.
type decision struct {
	consent
	record   *Record
	state    *pathState
	progress writeProgress
}

// selectStep is the only rule for what a record does to a path, for every source. It performs no I/O.
//
// Invariant: each write requires the revision of d.state, and another read follows it. So no write rests on an
// outdated state, and a record is finished only in a state that was read.
func (d *decision) selectStep() step {
	next := d.selectChange()
	if next.kind == stepFinish {
		return d.checkVersions(next)
	}
	// Such a write may have applied, and another client may have undone it. selectPut has the same test.
	if next.kind == d.progress.indeterminateKind && next.kind != stepPut && d.state.revision != d.progress.indeterminateRevision {
		return step{err: errChangedAfterWrite}
	}
	return next
}

// selectChange brings the value, the settings and the earlier versions up to date, in this order.
func (d *decision) selectChange() step {
	record, state := d.record, d.state
	isStored := state.isEqual && (!d.keepsVersions || state.latestVersion >= record.original.Version)
	switch {
	case record.Value != nil && d.judgeRecord(record.laterStates...) == verdictDestroyed:
		return step{action: ActionDestroyedLater}
	// An outdated record may only fill a path that has nothing else to return.
	case record.isSuperseded && d.progress.action == "" && !isStored &&
		(record.Value == nil || state.latestVersion > 0 && state.unreadableErr == nil):
		return step{action: ActionSuperseded}
	case record.Value != nil && !isStored:
		return d.selectPut()
	case record.Value == nil && state.hasSecret && !d.mirrorsDeletions:
		return step{action: ActionDeletedOnlyInSource}
	case record.Value == nil && state.hasSecret:
		return step{kind: stepDelete, action: ActionDelete, versions: append(d.listSurplusVersions(), state.latestVersion)}
	}
	settingsStep, differs := d.selectSettings()
	if differs && settingsStep.kind != stepFinish {
		return settingsStep
	}
	if versions := d.listSurplusVersions(); len(versions) > 0 {
		return step{kind: stepDelete, action: ActionDeleteVersions, versions: versions}
	}
	switch {
	case differs:
		return settingsStep
	case record.Value == nil:
		return step{action: cmp.Or(d.progress.action, ActionDeletedInSource)}
	default:
		return step{action: cmp.Or(d.progress.action, ActionUnchanged)}
	}
}

// isBehindSource reports whether the path has nothing that the source lacks.
func (d *decision) isBehindSource() bool { return d.state.isEarlier || d.state.isEqual }

// selectPut decides on a path that does not hold the record's value yet.
func (d *decision) selectPut() step {
	record, state, acknowledgedVersion := d.record, d.state, d.progress.acknowledgedVersion
	switch {
	case state.unreadableErr != nil && (acknowledgedVersion > 0 || !d.mayOverwrite || state.isLaterChange):
		if d.progress.action != "" {
			return step{err: state.unreadableErr}
		}
		return step{action: ActionKeepUnreadable, err: fmt.Errorf(
			"%w; only --overwrite replaces an unreadable secret, and none that the --state file has finished", state.unreadableErr)}
	case state.unreadableErr != nil && d.progress.unreadableVersion != state.latestVersion:
		return step{kind: stepRead} // One slow read must not give an equal secret a new version.
	case acknowledgedVersion > 0 &&
		(state.latestVersion > acknowledgedVersion || state.isDeleted && state.latestVersion == acknowledgedVersion):
		return step{err: fmt.Errorf("%w: another client changed the secret before it was read back", client.ErrConflict)}
	case acknowledgedVersion > 0:
		return step{err: fmt.Errorf("%w: version %d does not read back as written", ErrVerification, acknowledgedVersion)}
	case d.progress.indeterminateKind == stepPut && d.progress.indeterminateRevision != state.revision && !d.isBehindSource():
		return step{err: errChangedAfterWrite}
	}
	if refusal := d.checkPut(); refusal.err != nil {
		return refusal
	}
	put := step{kind: stepPut, action: ActionCreate}
	if state.hasSecret {
		put.action = ActionOverwrite
	} else if state.isDeleted {
		put.action = ActionRestore
	}
	earlierIndex := slices.IndexFunc(record.earlierVersions, func(earlier client.Secret) bool {
		// Earlier versions must not replace the latest bytes, even for a moment.
		return earlier.Version > state.latestVersion && (state.isEarlier || !state.isEqual)
	})
	if earlierIndex < 0 {
		return put
	}
	// No later import can write a version below the latest, so one that would be evicted stops the first put.
	limit := cmp.Or(applyChange(state.settings, record.settings).MaxVersions, state.mountVersionLimit)
	neededLimit := int(record.original.Version-record.earlierVersions[earlierIndex].Version) + 1
	if record.history != nil && !record.history.mayOmitVersions && limit > 0 && neededLimit > limit {
		return step{err: fmt.Errorf("%w: version %d needs max_versions %d, but the path would have %d; raise that of the mount, "+
			"or accept the loss with --drop-metadata %s", ErrOmittedVersions, record.earlierVersions[earlierIndex].Version,
			neededLimit, limit, MetadataVersions)}
	}
	// The path's max_versions decides what the puts retain. A conflict is reported after the last of them.
	if settingsStep, _ := d.selectSettings(); settingsStep.kind == stepConfigure {
		return step{kind: stepConfigure, action: put.action}
	}
	put.earlierVersion = &record.earlierVersions[earlierIndex]
	return put
}

// checkPut returns a step with an error unless the operator has consented to all that a put would replace or revive.
func (d *decision) checkPut() step {
	state := d.state
	switch {
	case d.isBehindSource():
	case state.hasSecret && !d.mayOverwrite:
		return step{action: ActionKeepDifferent, err: ErrDifferentSecret}
	case state.isErased && d.record.isExported && !d.mayRestoreDestroyed:
		return step{action: ActionKeepDeleted, err: ErrDestroyedSecret}
	case state.isDeleted && !d.mayRestoreDeleted && (!state.isErased || !d.mayRestoreDestroyed):
		return step{action: ActionKeepDeleted, err: ErrDeletedSecret}
	case state.hasSecret && state.isLaterChange:
		return step{action: ActionKeepDifferent, err: ErrChangedSecret}
	case state.isDeleted && state.isLaterChange:
		return step{action: ActionKeepDeleted, err: ErrChangedSecret}
	case d.keepsVersions && state.latestVersion >= d.record.original.Version:
		return step{action: ActionKeepDifferent, err: fmt.Errorf(
			"%w: the path is at version %d, so --keep-versions cannot write version %d",
			client.ErrConflict, state.latestVersion, d.record.original.Version)}
	}
	return d.checkDestruction()
}

// checkDestruction returns a step with an error if the record would revive what is, or may be, destroyed.
func (d *decision) checkDestruction() step {
	switch max(d.judgeRecord(d.state.observedState, d.state.sourcePathState), d.judgeRecord(d.record.laterStates...)) {
	case verdictDestroyed:
		return step{action: ActionKeepDeleted, err: ErrDestroyedSecret}
	case verdictUncertain:
		return step{action: ActionKeepDeleted, err: ErrDestroyedCopy}
	default:
		return step{}
	}
}

// judgeRecord returns the highest verdict of states. Only a record that a cluster has exported can be a destroyed version.
func (d *decision) judgeRecord(states ...observedState) (highest verdict) {
	if !d.record.isExported || d.mayRestoreDestroyed {
		return verdictIntact
	}
	for _, state := range states {
		// A destroy keeps the settings, and only a purge removes them.
		if d.record.Value != nil || !isSatisfied(d.record.settings, state.settings) {
			highest = max(highest, state.judgeVersion(d.record.original))
		}
	}
	return highest
}

// selectSettings returns a step only if the path's settings differ from those that it must have.
func (d *decision) selectSettings() (next step, differs bool) {
	change, current := d.record.settings, d.state.settings
	mayReplace := d.mayOverwrite && !d.record.isSuperseded
	// Only --overwrite takes the defaults of another store, or of a deleted path, for a choice.
	isOptional := !mayReplace && isSatisfied(change, client.Settings{}) && (!d.record.isExported || d.record.Value == nil)
	switch {
	case isSatisfied(change, current), isOptional:
		return step{}, false
	case d.judgeRecord(d.record.laterStates...) == verdictDestroyed:
		return step{action: ActionDestroyedLater}, true
	case current.Revision > 0 && !mayReplace:
		return step{action: ActionKeepDifferent, err: ErrDifferentSettings}, true
	case current.Revision > 0 && d.state.areSettingsLater:
		return step{action: ActionKeepDifferent, err: ErrChangedSecret}, true
	}
	// A put that reads back has passed this check, and no purge has followed it.
	if refusal := d.checkDestruction(); refusal.err != nil && d.progress.acknowledgedVersion == 0 {
		return refusal, true
	}
	return step{kind: stepConfigure, action: ActionConfigure}, true
}

// listSurplusVersions returns the readable versions below the latest that a mirror must delete, because the source has
// removed them. Without Vault's numbers, any of them may be a copy of a removed one: its metadata shows neither a purge
// nor the fate of an evicted version.
func (d *decision) listSurplusVersions() (versions []uint64) {
	if !d.mirrorsDeletions || d.record.isSuperseded {
		return nil
	}
	history := d.record.history
	readable := slices.DeleteFunc(slices.Clone(d.state.versions), func(version client.VersionInfo) bool {
		return !version.IsReadable() || version.Version == d.state.latestVersion
	})
	for _, version := range readable {
		isSurplus := true
		switch {
		case d.record.isExported:
			// The time of a copy's put says nothing about the age of its value.
			copied := client.Metadata{Version: version.Version, CreatedAt: version.CreatedAt, Revision: d.state.revision}
			isSurplus = d.record.savedState.judgeVersion(copied) != verdictIntact &&
				(version.Version <= d.record.original.Version || d.state.incarnation != d.record.savedState.incarnation)
		case history != nil:
			isSurplus = !slices.ContainsFunc(history.servedVersions, func(served client.Metadata) bool { return isCopy(version, served) })
		}
		if isSurplus {
			versions = append(versions, version.Version)
		}
	}
	return versions
}

// isCopy reports whether an import that keeps versions has written version from original.
func isCopy(version client.VersionInfo, original client.Metadata) bool {
	return version.Version == original.Version &&
		(original.CreatedAt.UnixMicro() <= 0 || version.CreatedAt.UnixMicro() == original.CreatedAt.UnixMicro())
}

// checkVersions adds the versions that the source serves and the path lacks to last, and fails it without consent.
func (d *decision) checkVersions(last step) step {
	history := d.record.history
	if last.err != nil || history == nil {
		return last
	}
	for _, served := range history.servedVersions {
		if !slices.ContainsFunc(d.state.versions, func(version client.VersionInfo) bool {
			return version.IsReadable() && !version.IsLost && isCopy(version, served)
		}) {
			last.versions = append(last.versions, served.Version)
		}
	}
	if len(last.versions) > 0 && !history.mayOmitVersions {
		last.err = fmt.Errorf("%w: the path lacks the versions %v, which no import can add below its latest version or a deleted one; "+
			"accept that with --drop-metadata %s", ErrOmittedVersions, last.versions, MetadataVersions)
	}
	return last
}
