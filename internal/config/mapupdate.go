package config

import (
	"fmt"
	"slices"

	"sharevault/internal/placement"
)

// UpdateMapFile replaces the published part of the map in file by latest, unless that is earlier.
// It keeps the unpublished sites and groups, and the proposed round trips unless they equal
// appliedRoundTrips. The caller holds the lock of the directory of file.
func UpdateMapFile(file string, latest *placement.Map, appliedRoundTrips placement.RoundTrips) error {
	local, err := LoadMapWithAdditions(file)
	if err != nil {
		return err
	}
	isApplied := appliedRoundTrips != nil && slices.EqualFunc(local.ProposedRoundTrips, appliedRoundTrips, slices.Equal)
	if local.Version > latest.Version || local.Version == latest.Version && !isApplied {
		return nil
	}
	merged := *latest
	merged.Sites, merged.Groups = slices.Clone(latest.Sites), slices.Clone(latest.Groups)
	if err := merged.AppendAdditions(local); err != nil {
		return fmt.Errorf("update %s: %w", file, err)
	}
	if !isApplied {
		merged.ProposeRoundTrips(local.ProposedRoundTrips)
	}
	if len(merged.Sites) > len(latest.Sites) || len(merged.Groups) > len(latest.Groups) || merged.ProposedRoundTrips != nil {
		merged.Published = &placement.Extent{SiteCount: len(latest.Sites), GroupCount: len(latest.Groups)}
	}
	return SaveMap(file, &merged)
}
