package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/access"
)

// ErrDifferentSettings is the cause for a path whose secret is imported, but which has other settings.
var ErrDifferentSettings = fmt.Errorf("%w: the path has different settings or custom metadata, "+
	"which only --overwrite replaces", client.ErrConflict)

// pathSettings holds the members of a JSON record that describe its path. A nil one is not imported.
type pathSettings struct {
	CustomMetadata map[string]string `json:"custom_metadata,omitempty"`
	MaxVersions    *int              `json:"max_versions,omitempty"`
	RequiresCAS    *bool             `json:"cas_required,omitempty"`
}

// newPathSettings omits the defaults.
func newPathSettings(settings client.Settings) (converted pathSettings) {
	if converted.CustomMetadata = settings.CustomMetadata.GetEntries(); settings.MaxVersions != 0 {
		converted.MaxVersions = &settings.MaxVersions
	}
	if settings.RequiresCAS {
		converted.RequiresCAS = &settings.RequiresCAS
	}
	return converted
}

func (s pathSettings) convertToChange() (client.SettingsChange, error) {
	change := client.SettingsChange{MaxVersions: s.MaxVersions, RequiresCAS: s.RequiresCAS}
	if s.MaxVersions != nil && (*s.MaxVersions < 0 || *s.MaxVersions > client.MaxVersionLimit) {
		return change, fmt.Errorf("%w: max_versions is %d, expected 0 to %d", client.ErrInvalidSetting, *s.MaxVersions,
			client.MaxVersionLimit)
	}
	if s.CustomMetadata == nil {
		return change, nil
	}
	labels, err := client.NewCustomMetadata(s.CustomMetadata)
	change.CustomMetadata = &labels
	return change, err
}

// fillDefaults returns the settings of a backup record, in which an absent member has its default.
func fillDefaults(change client.SettingsChange) client.SettingsChange {
	return client.SettingsChange{
		MaxVersions: cmp.Or(change.MaxVersions, new(int)), RequiresCAS: cmp.Or(change.RequiresCAS, new(bool)),
		CustomMetadata: cmp.Or(change.CustomMetadata, new(client.CustomMetadata)),
	}
}

// isSatisfied reports whether change leaves settings as they are.
func isSatisfied(change client.SettingsChange, settings client.Settings) bool {
	return *cmp.Or(change.MaxVersions, &settings.MaxVersions) == settings.MaxVersions &&
		*cmp.Or(change.RequiresCAS, &settings.RequiresCAS) == settings.RequiresCAS &&
		*cmp.Or(change.CustomMetadata, &settings.CustomMetadata) == settings.CustomMetadata
}

// applySettings gives the path the settings of the record. current is what was last read.
func (w *secretWrite) applySettings(ctx context.Context, current client.Settings) error {
	change := w.record.settings
	mayReplace := w.ShouldOverwrite && !w.record.isResumed &&
		(w.State == nil || !w.State.finishedPaths.mayBeFinished(w.path))
	switch {
	case isSatisfied(change, current), !mayReplace && isSatisfied(change, client.Settings{}):
		return nil
	case current.Revision > 0 && !mayReplace:
		return ErrDifferentSettings
	}
	if w.action == ActionUnchanged {
		w.action = ActionConfigure
	}
	if w.CheckDryRunWrite != nil {
		return w.CheckDryRunWrite(w.path, access.Write)
	}
	change.ExpectedRevision = &current.Revision
	err := w.Store.UpdateSettings(ctx, w.path, change)
	if !errors.Is(err, client.ErrConflict) {
		return err
	}
	// An indeterminate attempt may have applied since the read.
	history, readErr := w.Store.GetHistory(ctx, w.path)
	switch {
	case readErr != nil && !errors.Is(readErr, client.ErrNotFound):
		return readErr
	case isSatisfied(change, history.Settings):
		return nil
	default:
		return fmt.Errorf("set the settings, which another client may have changed, "+
			"or whose lower max_versions needs the right to delete: %w", err)
	}
}
