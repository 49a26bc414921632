package gateway

import (
	"net/http"
	"strconv"
	"time"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/access"
)

func formatTime(value time.Time) string { return value.UTC().Format(time.RFC3339Nano) }

func (e *exchange) serveMetadata() error {
	history, err := e.store.GetHistory(e.request.Context(), e.path)
	if err != nil {
		return err
	}
	oldestVersion, err := e.findOldestVersion(history)
	if err != nil {
		return err
	}
	settings, versions := history.Settings, object{}
	currentVersion, createdAt, updatedAt := uint64(0), settings.UpdatedAt, settings.UpdatedAt
	for index, info := range history.Versions {
		if createdAt = info.CreatedAt; index == 0 {
			currentVersion, updatedAt = info.Version, info.CreatedAt
		}
		var state versionState
		if !info.IsReadable() {
			state.setDeletion(info.DeletedAt, info.Deletion)
		}
		versions[strconv.FormatUint(info.Version, 10)] = object{
			"created_time": formatTime(info.CreatedAt), "deletion_time": state.formatDeletionTime(),
			"destroyed": state.isDestroyed,
		}
	}
	e.writeWrappedObject(object{
		"current_version": currentVersion, "oldest_version": oldestVersion, "max_versions": settings.MaxVersions,
		"cas_required": settings.RequiresCAS, "delete_version_after": "0s",
		"custom_metadata": settings.CustomMetadata.GetEntries(), "versions": versions,
		"created_time": formatTime(createdAt), "updated_time": formatTime(updatedAt),
	})
	return nil
}

// findOldestVersion returns 0, as Vault does, until the path has reached its version limit.
func (e *exchange) findOldestVersion(history client.History) (uint64, error) {
	count := len(history.Versions)
	if count == 0 {
		return 0, nil
	}
	if oldest := history.Versions[count-1].Version; oldest > 1 {
		return oldest, nil
	}
	policy, err := e.store.GetPolicy(e.request.Context(), client.MaxPolicyAge)
	if err != nil || count < policy.GetVersionLimit(history.Settings) {
		return 0, err
	}
	return 1, nil
}

// readSettingsChange returns the change in the body without its custom metadata, and the members of the body.
func (e *exchange) readSettingsChange() (client.SettingsChange, members, error) {
	fields, change, err := e.readSettings("custom_metadata")
	return client.SettingsChange{
		MaxVersions: change.MaxVersions, RequiresCAS: change.RequiresCAS,
		KeepsVersions: !e.token.Rights.Allows(access.Delete, e.path),
	}, fields, err
}

func (e *exchange) servePutMetadata() error {
	change, fields, err := e.readSettingsChange()
	if text, hasField := fields["custom_metadata"]; hasField && err == nil {
		change.CustomMetadata, err = applyCustomMetadata(nil, text)
	}
	// As in Vault, a request without a setting creates no metadata.
	if err == nil && (change.MaxVersions != nil || change.RequiresCAS != nil || change.CustomMetadata != nil) {
		err = e.store.UpdateSettings(e.request.Context(), e.path, change)
	}
	return e.finishChange(err)
}

func (e *exchange) servePatchMetadata() error {
	change, fields, err := e.readSettingsChange()
	if err != nil {
		return err
	}
	return e.finishChange(e.repeatPatch(func() error { return e.applyMetadataPatch(change, fields) }))
}

func (e *exchange) applyMetadataPatch(change client.SettingsChange, fields members) error {
	history, err := e.store.GetHistory(e.request.Context(), e.path)
	if err != nil {
		return classifyError(err, false)
	}
	if text, hasField := fields["custom_metadata"]; hasField {
		change.CustomMetadata, err = applyCustomMetadata(history.Settings.CustomMetadata.GetEntries(), text)
		if err != nil {
			return err
		}
	}
	change.RequiredRevision = &history.Revision
	return e.store.UpdateSettings(e.request.Context(), e.path, change)
}

func (e *exchange) serveConfiguration() error {
	policy, err := e.store.GetPolicy(e.request.Context(), 0)
	if err != nil {
		return err
	}
	e.writeWrappedObject(object{
		"max_versions": policy.MaxVersions, "cas_required": policy.RequiresCAS, "delete_version_after": "0s",
	})
	return nil
}

func (e *exchange) servePutConfiguration() error {
	_, change, err := e.readSettings()
	if err == nil {
		err = e.store.UpdatePolicy(e.request.Context(), change)
	}
	return e.finishChange(err)
}

func (e *exchange) finishChange(err error) error {
	if err == nil {
		e.writeResponse(http.StatusNoContent, "", nil)
	}
	return err
}
