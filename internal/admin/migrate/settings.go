package migrate

import (
	"cmp"
	"fmt"

	"github.com/wayward-custody/sharevault/client"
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

// applyChange returns settings after change. It keeps their revision and time.
func applyChange(settings client.Settings, change client.SettingsChange) client.Settings {
	settings.MaxVersions = *cmp.Or(change.MaxVersions, &settings.MaxVersions)
	settings.RequiresCAS = *cmp.Or(change.RequiresCAS, &settings.RequiresCAS)
	settings.CustomMetadata = *cmp.Or(change.CustomMetadata, &settings.CustomMetadata)
	return settings
}

// isSatisfied reports whether change leaves settings as they are.
func isSatisfied(change client.SettingsChange, settings client.Settings) bool {
	return applyChange(settings, change) == settings
}
