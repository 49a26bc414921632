package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wayward-custody/sharevault/client"
)

// Elements of [VaultOptions.DroppedMetadata].
const (
	// MetadataExpiry is a deletion_time of the latest version, or delete_version_after. A cluster has neither.
	MetadataExpiry = "expiry"
	// MetadataCASRequired refuses a write without check-and-set. That of a path is imported unless it is dropped.
	MetadataCASRequired = "cas_required"
	// MetadataCustom is custom metadata that exceeds the limits of [client.NewCustomMetadata].
	MetadataCustom = "custom_metadata"
	// MetadataVersions is a max_versions above [client.MaxVersionLimit], or an earlier version that cannot be kept.
	MetadataVersions = "versions"
	// MetadataUnlistedKeys is the keys after a page that a policy has both limited and wholly filtered.
	MetadataUnlistedKeys = "unlisted_keys"
)

// ListMetadataNames returns the valid elements of [VaultOptions.DroppedMetadata].
func ListMetadataNames() []string {
	return []string{MetadataExpiry, MetadataCASRequired, MetadataCustom, MetadataVersions, MetadataUnlistedKeys}
}

// vaultSettings is a mount's configuration, or a secret's metadata.
type vaultSettings struct {
	IsCASRequired      bool                       `json:"cas_required"`
	DeleteVersionAfter string                     `json:"delete_version_after"`
	CurrentVersion     uint64                     `json:"current_version"`
	MaxVersions        int                        `json:"max_versions"`
	Versions           map[uint64]versionMetadata `json:"versions"`
}

// versionMetadata accompanies the data of a secret.
type versionMetadata struct {
	Version        uint64
	CreatedTime    time.Time         `json:"created_time"`
	DeletionTime   string            `json:"deletion_time"`
	IsDestroyed    bool              `json:"destroyed"`
	CustomMetadata map[string]string `json:"custom_metadata"`
}

// readSettings returns nil if the server does not show the settings at path.
func (s *VaultSource) readSettings(ctx context.Context, path string) (*vaultSettings, error) {
	settings := new(vaultSettings)
	_, err := s.connection.getData(ctx, path, nil, maxReadSize, settings)
	switch {
	case errors.Is(err, client.ErrPermissionDenied), errors.Is(err, client.ErrInvalidSize):
		s.uncheckedCount.Add(1)
		return nil, nil
	case errors.Is(err, errUnsupportedRequest): // A gateway of an earlier release has no mount configuration.
		return nil, nil
	}
	return settings, err
}

// metadataLoss is something that the source has and that is not imported.
type metadataLoss struct {
	// name is the element of [VaultOptions.DroppedMetadata] that accepts it.
	name, description string
}

// checkLosses is the only way to omit something of a mount or a secret. It returns the descriptions of losses, or an
// error unless the operator has accepted each.
func (s *VaultSource) checkLosses(losses []metadataLoss) (descriptions []string, err error) {
	var missingNames []string
	for _, loss := range losses {
		descriptions = append(descriptions, loss.description)
		if !slices.Contains(s.options.DroppedMetadata, loss.name) && !slices.Contains(missingNames, loss.name) {
			missingNames = append(missingNames, loss.name)
		}
	}
	if len(missingNames) > 0 {
		return nil, fmt.Errorf("the source has %s, which is not imported; accept that with --drop-metadata %s",
			strings.Join(descriptions, " and "), strings.Join(missingNames, ","))
	}
	return descriptions, nil
}

// listLosses returns the settings that are not imported. deletionTime is that of a version that is.
func (s *vaultSettings) listLosses(deletionTime string, losesCASRequired bool) (losses []metadataLoss) {
	if deletionTime != "" {
		losses = append(losses, metadataLoss{MetadataExpiry, fmt.Sprintf("an expiry (deletion_time %.40q)", deletionTime)})
	} else if lifetime, _ := time.ParseDuration(s.DeleteVersionAfter); lifetime > 0 {
		losses = append(losses, metadataLoss{MetadataExpiry, fmt.Sprintf("an expiry of new versions (delete_version_after %v)", lifetime)})
	}
	if losesCASRequired {
		losses = append(losses, metadataLoss{MetadataCASRequired, MetadataCASRequired})
	}
	return losses
}

// convertSettings sets the settings of record, and returns the others. settings is nil if they are unknown.
func (s *VaultSource) convertSettings(record *Record, settings *vaultSettings, latest versionMetadata) []metadataLoss {
	known := cmp.Or(settings, new(vaultSettings))
	losesCASRequired := known.IsCASRequired && slices.Contains(s.options.DroppedMetadata, MetadataCASRequired)
	losses, limit := known.listLosses(latest.DeletionTime, losesCASRequired), max(known.MaxVersions, 0)
	// Vault applies the higher of a path's limit and the mount's. In a cluster, that of the path overrides.
	if limit > 0 && s.mountID != "" {
		limit = max(limit, s.mountVersionLimit)
	}
	if settings != nil {
		record.settings.MaxVersions = new(min(limit, client.MaxVersionLimit))
	}
	if settings != nil && !losesCASRequired {
		record.settings.RequiresCAS = &settings.IsCASRequired
	}
	if limit > client.MaxVersionLimit {
		losses = append(losses, metadataLoss{MetadataVersions, fmt.Sprintf("max_versions above %d", client.MaxVersionLimit)})
	}
	if labels, err := client.NewCustomMetadata(latest.CustomMetadata); err == nil {
		record.settings.CustomMetadata = &labels
	} else {
		losses = append(losses, metadataLoss{MetadataCustom, "custom metadata"})
	}
	return losses
}

// ListWarnings describes the losses of the reads so far that belong to no single path.
func (s *VaultSource) ListWarnings() (warnings []string) {
	for _, loss := range s.mountLosses {
		warnings = append(warnings, fmt.Sprintf("the mount has %s, which is not imported", loss))
	}
	if count := s.uncheckedCount.Load(); count > 0 {
		warnings = append(warnings, fmt.Sprintf("%d reads of %sconfig and %smetadata/* were refused, "+
			"so the settings are unchecked there; grant read to VAULT_TOKEN", count,
			s.mount, s.mount))
	}
	if count := s.historyCount.Load(); count > 0 {
		warnings = append(warnings, fmt.Sprintf("%d secrets are above version 1 in the source; "+
			"only --keep-versions imports their numbers and earlier versions", count))
	}
	if s.hasPageLimit.Load() {
		warnings = append(warnings, "the policy of VAULT_TOKEN limits the size of a page; "+
			"if it also filters listings, a page of only hidden keys ends its directory undetectably")
	}
	return warnings
}
