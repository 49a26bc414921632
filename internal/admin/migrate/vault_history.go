package migrate

import (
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

// readEarlierVersions returns the versions below latestVersion that a cluster can retain, oldest first. It
// omits one that is deleted, or that is to be deleted, because the copy would outlast that.
func (s *VaultSource) readEarlierVersions(
	ctx context.Context, path string, latestVersion uint64, settings *vaultSettings,
) (versions []client.Secret, err error) {
	for _, number := range slices.Sorted(maps.Keys(settings.Versions)) {
		listed := settings.Versions[number]
		if number == 0 || number >= latestVersion || latestVersion-number >= client.MaxVersionLimit ||
			listed.IsDestroyed || listed.DeletionTime != "" {
			continue
		}
		secret, _, err := s.readVersion(ctx, path, number)
		if err != nil {
			clearSecrets(append(versions, secret))
			return nil, fmt.Errorf("version %d: %w", number, err)
		} else if secret.Value != nil {
			versions = append(versions, secret)
		}
	}
	return versions, nil
}

func clearSecrets(secrets []client.Secret) {
	for _, secret := range secrets {
		clear(secret.Value)
	}
}
