package provision

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/security/identity"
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
	if len(installed) == 0 || hasRetiredKey(root, name+".incarnation-", installed) {
		return true, atomicfile.Write(installedFile, offered)
	}
	certificateFile := GetTLSFiles("", name).CertificateFile
	installedCertificate, installedErr := identity.LoadCertificate(filepath.Join(bundle, certificateFile))
	offeredCertificate, offeredErr := identity.LoadCertificate(filepath.Join(root, certificateFile))
	if err := errors.Join(installedErr, offeredErr); err != nil {
		return false, fmt.Errorf("%s may be a rotated key; restore its certificate, or for a replaced node move the key away: %w", installedFile, err)
	}
	if bytes.Equal(installedCertificate.RawSubjectPublicKeyInfo, offeredCertificate.RawSubjectPublicKeyInfo) {
		return false, nil
	}
	if _, err := retireBundleNodeKey(root, bundle, name); err != nil {
		return false, err
	}
	return true, atomicfile.Write(installedFile, offered)
}

// retireBundleNodeKey copies the node key of name from bundle to the retired keys, unless the cluster directory has it.
// retiredFile is empty if it has made no copy.
func retireBundleNodeKey(root, bundle, name string) (retiredFile string, err error) {
	key, err := os.ReadFile(GetNodeKeyFile(bundle, name))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	directory := filepath.Join(root, retiredKeyDirectory)
	if err := errors.Join(err, os.MkdirAll(directory, 0o700)); err != nil {
		return "", err
	}
	if hasContent(GetNodeKeyFile(root, name), key) || hasRetiredKey(root, name+".", key) {
		return "", nil
	}
	for number := 1; ; number++ {
		retiredFile = filepath.Join(directory, fmt.Sprintf("%s.bundle-%d.nodekey", name, number))
		if err := atomicfile.Create(retiredFile, key); !errors.Is(err, fs.ErrExist) {
			return retiredFile, err
		}
	}
}

// hasRetiredKey reports whether a readable retired key whose file name starts with prefix equals key.
func hasRetiredKey(root, prefix string, key []byte) bool {
	directory := filepath.Join(root, retiredKeyDirectory)
	entries, _ := os.ReadDir(directory) // Without a match, each caller keeps the key.
	return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		return strings.HasPrefix(entry.Name(), prefix) && hasContent(filepath.Join(directory, entry.Name()), key)
	})
}

func hasContent(file string, expected []byte) bool {
	content, err := os.ReadFile(file)
	return err == nil && bytes.Equal(content, expected)
}
