package provision

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// obsolescenceCheck reports whether the process name must no longer run on host.
type obsolescenceCheck func(name, host string) bool

// newObsolescenceCheck selects the nodes of removed groups, and each other process that
// processes does not place on the host. A node that is only absent from the inventory
// stays, because the cluster still needs it.
func newObsolescenceCheck(clusterMap *placement.Map, processes []Process) obsolescenceCheck {
	hostsByName, isRemovedByName := map[string]string{}, map[string]bool{}
	for _, process := range processes {
		hostsByName[process.Name] = process.Address.GetHost()
	}
	for group := range placement.GroupID(len(clusterMap.Groups)) {
		for member := range placement.AllMembers.All() {
			isRemovedByName[GetNodeName(clusterMap, placement.NodeID{Group: group, Member: member})] = clusterMap.IsRemoved(group)
		}
	}
	return func(name, host string) bool {
		if expectedHost, isListed := hostsByName[name]; isListed {
			return host != expectedHost
		}
		return isRemovedByName[name] || !strings.HasPrefix(name, string(KindNode))
	}
}

// parseUnitName is the inverse of [Process.getUnitName]. The result has no address.
func parseUnitName(unit string) Process {
	kind, instance, _ := strings.Cut(strings.TrimPrefix(strings.TrimSuffix(unit, ".service"), "sharevault-"), "@")
	return Process{Name: kind + "-" + instance, Kind: Kind(kind)}
}

// pruneBundles removes the obsolete processes from all bundles, and returns the hosts
// whose bundles changed. An emptied bundle stays, because installing it stops the units.
func pruneBundles(root string, isObsolete obsolescenceCheck) (changedHosts []string, err error) {
	entries, err := os.ReadDir(filepath.Join(root, BundleDirectory))
	for _, entry := range entries {
		bundle := GetBundleDirectory(root, entry.Name())
		var keptUnits, keptFiles, obsoleteFiles []string
		for _, unit := range readUnitList(bundle) {
			if process := parseUnitName(unit); isObsolete(process.Name, entry.Name()) {
				if _, retireErr := retireBundleNodeKey(root, bundle, process.Name); retireErr != nil {
					return changedHosts, errors.Join(err, retireErr)
				}
				obsoleteFiles = append(obsoleteFiles, process.listFiles()...)
			} else {
				keptUnits, keptFiles = append(keptUnits, unit), append(keptFiles, process.listFiles()...)
			}
		}
		if len(obsoleteFiles) == 0 {
			continue
		}
		// The unit list changes last, so a call after an interruption finds the same files.
		var removeErr error
		for _, file := range obsoleteFiles {
			if !slices.Contains(keptFiles, file) {
				removeErr = errors.Join(removeErr, os.RemoveAll(filepath.Join(bundle, file)))
			}
		}
		if removeErr == nil {
			removeErr = atomicfile.Write(filepath.Join(bundle, UnitListFile), formatUnitList(keptUnits))
		}
		changedHosts, err = append(changedHosts, entry.Name()), errors.Join(err, removeErr)
	}
	return changedHosts, err
}
