package provision

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// UnitListFile is the file of a bundle that has one line with the systemd unit of each process.
const UnitListFile = "units"

// GetBundleDirectory returns the bundle of host in the cluster directory root.
func GetBundleDirectory(root, host string) string { return filepath.Join(root, BundleDirectory, host) }

// getUnitName returns the instance of a template in the directory systemd.
func (p Process) getUnitName() string {
	return fmt.Sprintf("sharevault-%s@%s.service", p.Kind, strings.TrimPrefix(p.Name, string(p.Kind)+"-"))
}

// listFiles returns the files that p reads, relative to the cluster directory.
func (p Process) listFiles() []string {
	credentials := GetTLSFiles("", p.Name)
	files := []string{GetConfigFile("", p.Name), credentials.AuthorityFile, credentials.KeyFile, credentials.CertificateFile}
	https := GetTLSFiles("", p.Name+httpsSuffix)
	switch p.Kind {
	case KindNode:
		return append(files, MapFile, GetNodeKeyFile("", p.Name))
	case KindGateway:
		return append(files, MapFile, WriterKeyFile, MonitoringTokenFile, https.KeyFile, https.CertificateFile)
	case KindMonitor:
		return append(files, MapFile, MonitoringTokenFile, https.KeyFile, https.CertificateFile)
	case KindCollector:
		return append(files, MapFile, AuthorityFile+identity.RetiredSuffix, httpsSuccessorsFile)
	default:
		return files
	}
}

// writeBundles brings the bundle of each host of processes up to date, and returns
// the hosts whose bundles changed, in order.
func writeBundles(root string, processes []Process) ([]string, error) {
	processesByHost := map[string][]Process{}
	for _, process := range processes {
		host := process.Address.GetHost()
		processesByHost[host] = append(processesByHost[host], process)
	}
	hosts := slices.Sorted(maps.Keys(processesByHost))
	isChanged := make([]bool, len(hosts))
	var tasks errgroup.Group
	tasks.SetLimit(maxParallelism)
	for index, host := range hosts {
		tasks.Go(func() (err error) {
			isChanged[index], err = writeBundle(root, GetBundleDirectory(root, host), processesByHost[host])
			return err
		})
	}
	err := tasks.Wait()
	var changedHosts []string
	for index, host := range hosts {
		if isChanged[index] {
			changedHosts = append(changedHosts, host)
		}
	}
	return changedHosts, err
}

func readUnitList(bundle string) []string {
	content, _ := os.ReadFile(filepath.Join(bundle, UnitListFile)) // A new bundle has no list.
	return strings.Fields(string(content))
}

func formatUnitList(units []string) (content []byte) {
	for _, unit := range slices.Compact(slices.Sorted(slices.Values(units))) {
		content = fmt.Appendln(content, unit)
	}
	return content
}

// writeBundle adds processes to bundle, or updates their files.
func writeBundle(root, bundle string, processes []Process) (isChanged bool, err error) {
	contents, units := map[string][]byte{}, readUnitList(bundle)
	for _, process := range processes {
		units = append(units, process.getUnitName())
		for _, file := range process.listFiles() {
			content, err := os.ReadFile(filepath.Join(root, file))
			// The operator may delete a key here once its host has it.
			if errors.Is(err, fs.ErrNotExist) {
				continue
			}
			if err != nil {
				return false, err
			}
			contents[file] = content
		}
	}
	contents[UnitListFile] = formatUnitList(units)
	// Node keys precede the certificates, which a repeated run compares again.
	for _, process := range processes {
		isReplaced, err := updateNodeKey(root, bundle, process.Name, contents)
		if err != nil {
			return false, err
		}
		isChanged = isChanged || isReplaced
	}
	for file, content := range contents {
		if previous, err := os.ReadFile(filepath.Join(bundle, file)); err == nil && bytes.Equal(previous, content) {
			continue
		}
		if err := atomicfile.Write(filepath.Join(bundle, file), content); err != nil {
			return false, err
		}
		isChanged = true
	}
	return isChanged, nil
}
