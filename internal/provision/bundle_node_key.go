package provision

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"sharevault/internal/atomicfile"
	"sharevault/internal/identity"
)

// updateNodeKey removes the node key of name from contents if bundle has one. A node that runs from
// bundle rotates its key there, so only a new certificate key replaces it, as in install-host.
func updateNodeKey(root, bundle, name string, contents map[string][]byte) (isReplaced bool, err error) {
	file, installedFile := GetNodeKeyFile("", name), GetNodeKeyFile(bundle, name)
	offered, isOffered := contents[file]
	installed, err := os.ReadFile(installedFile)
	if !isOffered || errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	delete(contents, file)
	if err != nil || bytes.Equal(installed, offered) {
		return false, err
	}
	certificateFile := GetTLSFiles("", name).CertificateFile
	installedCertificate, installedErr := identity.LoadCertificate(filepath.Join(bundle, certificateFile))
	offeredCertificate, offeredErr := identity.LoadCertificate(filepath.Join(root, certificateFile))
	if err := errors.Join(installedErr, offeredErr); err != nil {
		return false, fmt.Errorf("%s may be a rotated key; restore its certificate: %w", installedFile, err)
	}
	if bytes.Equal(installedCertificate.RawSubjectPublicKeyInfo, offeredCertificate.RawSubjectPublicKeyInfo) {
		return false, nil
	}
	if err := retireBundleNodeKey(root, bundle, name); err != nil {
		return false, err
	}
	return true, atomicfile.Write(installedFile, offered)
}

// retireBundleNodeKey copies the node key of name from bundle to the retired keys, unless the cluster directory has it.
func retireBundleNodeKey(root, bundle, name string) error {
	key, err := os.ReadFile(GetNodeKeyFile(bundle, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	directory := filepath.Join(root, retiredKeyDirectory)
	if err := errors.Join(err, os.MkdirAll(directory, 0o700)); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	knownFiles := []string{GetNodeKeyFile(root, name)}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), name+".") {
			knownFiles = append(knownFiles, filepath.Join(directory, entry.Name()))
		}
	}
	for _, file := range knownFiles {
		if content, err := os.ReadFile(file); err == nil && bytes.Equal(content, key) {
			return nil
		}
	}
	for number := 1; ; number++ {
		if err := atomicfile.Create(filepath.Join(directory, fmt.Sprintf("%s.bundle-%d.nodekey", name, number)), key); !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
}
