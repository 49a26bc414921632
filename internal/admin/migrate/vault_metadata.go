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
)

// vaultSettings is a mount's configuration, or a secret's metadata.
type vaultSettings struct {
	IsCASRequired      bool                       `json:"cas_required"`
	DeleteVersionAfter string                     `json:"delete_version_after"`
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

// checkLosses describes the settings that are not imported. It returns an error for those that the operator
// has not dropped. deletionTime is that of the latest version.
func (s *VaultSource) checkLosses(
	settings *vaultSettings, deletionTime string, losesCASRequired bool,
) (losses []string, err error) {
	var missingNames []string
	addLoss := func(name, description string) {
		if losses = append(losses, description); !slices.Contains(s.options.DroppedMetadata, name) {
			missingNames = append(missingNames, name)
		}
	}
	if deletionTime != "" {
		addLoss(MetadataExpiry, fmt.Sprintf("an expiry (deletion_time %.40q)", deletionTime))
	} else if lifetime, _ := time.ParseDuration(settings.DeleteVersionAfter); lifetime > 0 {
		addLoss(MetadataExpiry, fmt.Sprintf("an expiry of new versions (delete_version_after %v)", lifetime))
	}
	if losesCASRequired {
		addLoss(MetadataCASRequired, MetadataCASRequired)
	}
	if len(missingNames) > 0 {
		return nil, fmt.Errorf("the source has %s, which is not imported; accept that with --drop-metadata %s",
			strings.Join(losses, " and "), strings.Join(missingNames, ","))
	}
	return losses, nil
}

// convertSettings sets the settings and the losses of record. settings is nil if they are unknown.
func (s *VaultSource) convertSettings(record *Record, settings *vaultSettings, latest versionMetadata) (err error) {
	known := cmp.Or(settings, new(vaultSettings))
	losesCASRequired := known.IsCASRequired && slices.Contains(s.options.DroppedMetadata, MetadataCASRequired)
	if record.losses, err = s.checkLosses(known, latest.DeletionTime, losesCASRequired); err != nil {
		return err
	}
	if settings != nil {
		record.settings.MaxVersions = new(min(max(settings.MaxVersions, 0), client.MaxVersionLimit))
	}
	if settings != nil && !losesCASRequired {
		record.settings.RequiresCAS = &settings.IsCASRequired
	}
	if known.MaxVersions > client.MaxVersionLimit {
		record.losses = append(record.losses, fmt.Sprintf("max_versions above %d", client.MaxVersionLimit))
	}
	if labels, err := client.NewCustomMetadata(latest.CustomMetadata); err == nil {
		record.settings.CustomMetadata = &labels
	} else {
		record.losses = append(record.losses, "custom metadata")
	}
	return nil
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
