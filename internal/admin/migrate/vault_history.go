package migrate

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/gateway"
)

// readVersion returns version of path, or the latest for 0. secret has no value if that version is deleted.
func (s *VaultSource) readVersion(
	ctx context.Context, path string, version uint64,
) (secret client.Secret, metadata versionMetadata, err error) {
	var query url.Values
	if version > 0 {
		query = url.Values{"version": {strconv.FormatUint(version, 10)}}
	}
	var content struct {
		Data     json.RawMessage
		Metadata versionMetadata
	}
	response, err := s.connection.getData(ctx, s.mount+"data/"+path, query, maxReadSize, &content)
	defer clear(content.Data)
	if err != nil || !response.isFound {
		return secret, metadata, err
	}
	if version > 0 && content.Metadata.Version != version {
		return secret, metadata, fmt.Errorf("the response has version %d, expected %d", content.Metadata.Version, version)
	}
	secret.Version, secret.CreatedAt = content.Metadata.Version, content.Metadata.CreatedTime
	if secret.Value, err = gateway.ConvertObject(content.Data); err == nil {
		err = client.ValidateValue(secret.Value)
	}
	return secret, content.Metadata, err
}

// readHistory sets the history of record and its earlier versions. It returns what a cluster cannot store of those.
func (s *VaultSource) readHistory(ctx context.Context, record *Record, settings *vaultSettings) (losses []metadataLoss, err error) {
	history := &sourceHistory{mayOmitVersions: slices.Contains(s.options.DroppedMetadata, MetadataVersions)}
	latestVersion := cmp.Or(record.original.Version, settings.CurrentVersion)
	var excessVersions, expiringVersions []uint64
	for _, number := range slices.Sorted(maps.Keys(settings.Versions)) {
		if number == 0 || number >= latestVersion {
			continue
		}
		listed, isRetainable := settings.Versions[number], latestVersion-number < client.MaxVersionLimit
		secret := client.Secret{Metadata: client.Metadata{Version: number, CreatedAt: listed.CreatedTime}}
		isServed, isCopied := !listed.IsDestroyed && listed.DeletionTime == "", isRetainable && record.Value != nil
		// A deletion_time may be in the future. Only a read tells that without comparing two clocks.
		if !listed.IsDestroyed && (isCopied || !isServed) {
			if secret, _, err = s.readVersion(ctx, record.Path, number); err != nil {
				clear(secret.Value)
				return nil, fmt.Errorf("version %d: %w", number, err)
			}
			isServed = secret.Value != nil
		}
		if isServed && isRetainable {
			history.servedVersions = append(history.servedVersions, secret.Metadata)
		} else if isServed {
			excessVersions = append(excessVersions, number)
		}
		if !isServed || !isCopied {
			clear(secret.Value)
			continue
		}
		record.earlierVersions = append(record.earlierVersions, secret)
		if listed.DeletionTime != "" {
			expiringVersions = append(expiringVersions, number)
		}
	}
	if len(expiringVersions) > 0 {
		losses = append(losses, metadataLoss{MetadataExpiry, fmt.Sprintf("an expiry of the versions %v", expiringVersions)})
	}
	if len(excessVersions) > 0 {
		losses = append(losses, metadataLoss{MetadataVersions,
			fmt.Sprintf("the versions %v, beyond the latest %d", excessVersions, client.MaxVersionLimit)})
	}
	record.history = history
	return losses, nil
}

func clearSecrets(secrets []client.Secret) {
	for _, secret := range secrets {
		clear(secret.Value)
	}
}
