package mapsync

import (
	"crypto/x509"
	"errors"
	"fmt"
	"strings"

	"sharevault/internal/placement"
)

// IsUnordered reports whether the map service, whose map is stored, has not ordered installed.
// stored must have been read after installed, or a concurrent publication also counts.
func IsUnordered(stored, installed *placement.Map) bool {
	return stored.Version < installed.Version || installed.IsForkedFrom(stored.Version, stored.GetFingerprint())
}

// SelectForkBase returns a map with the version of installed, whose successor the holders of both
// maps accept. Within one version it prefers stored, which is the later publication. It prefers an
// installed map of a later version, because the holders of stored adopt that one.
func SelectForkBase(authorities *x509.CertPool, stored, installed *placement.Map) (*placement.Map, error) {
	renumbered := *stored
	renumbered.Version = installed.Version
	storedErr := errors.Join(VerifyMap(authorities, stored), installed.CheckSuccessor(renumbered.CreateSuccessor()))
	installedErr := stored.CheckSuccessor(installed.CreateSuccessor())
	switch {
	case storedErr == nil && (stored.Version == installed.Version || installedErr != nil):
		return &renumbered, nil
	case installedErr == nil:
		return installed, nil
	}
	return nil, fmt.Errorf("%w: version %d of the map service and version %d of this machine have no common successor: %w",
		ErrForkedMap, stored.Version, installed.Version, errors.Join(storedErr, installedErr))
}

// DescribeOmittedAddresses lists the addresses of source that target lacks. It is empty if there are none.
func DescribeOmittedAddresses(source, target *placement.Map) string {
	var omitted []string
	for node := range source.AllNodes() {
		if address := source.GetAddress(node); target.HasGroup(node.Group) && target.GetAddress(node) != address {
			omitted = append(omitted, fmt.Sprintf("%v at %s", node, address))
		}
	}
	return strings.Join(omitted, ", ")
}

// newUnorderedMapError describes two maps that satisfy [IsUnordered].
func newUnorderedMapError(stored, installed *placement.Map) error {
	description := fmt.Sprintf("another version %d", stored.Version)
	if stored.Version < installed.Version {
		description = fmt.Sprintf("only version %d, and has not ordered version %d", stored.Version, installed.Version)
	}
	if omitted := DescribeOmittedAddresses(stored, installed); omitted != "" {
		description += "; only its map has " + omitted
	}
	return fmt.Errorf("%w: the map service has %s; repeat the omitted change of the map", ErrForkedMap, description)
}
