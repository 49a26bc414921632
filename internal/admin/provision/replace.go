package provision

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// retiredKeyDirectory holds the node keys of replaced machines, which open their disks.
const retiredKeyDirectory = KeyDirectory + "/retired"

// LoadNodeCertificate returns the latest certificate of the node name, and its identity.
func LoadNodeCertificate(root, name string) (*x509.Certificate, identity.Peer, error) {
	certificate, err := identity.LoadCertificate(GetTLSFiles(root, name).CertificateFile)
	if err != nil {
		return nil, identity.Peer{}, err
	}
	peer, err := identity.ParsePeer(certificate)
	return certificate, peer, err
}

// IssueNextIncarnation returns credentials for the next incarnation of the node name, and writes nothing.
func IssueNextIncarnation(options Options, name string) (*identity.Credentials, error) {
	_, peer, err := LoadNodeCertificate(options.Directory, name)
	if err != nil {
		return nil, err
	}
	peer.Incarnation++
	return newGenerator(options).issueCredentials(peer)
}

// SaveIncarnation gives the node name a new node key and credentials, which are from
// [IssueNextIncarnation]. It leaves the bundles unchanged, and may be repeated after an interruption.
func SaveIncarnation(options Options, name string, credentials *identity.Credentials) error {
	if err := retireNodeKey(options.Directory, name, credentials.GetPeer().Incarnation-1); err != nil {
		return err
	}
	return newGenerator(options).saveNodeIdentity(name, credentials)
}

// retireNodeKey moves the node key of incarnation to the retired keys, unless an interrupted call has.
func retireNodeKey(root, name string, incarnation placement.Incarnation) error {
	retiredFile := filepath.Join(root, retiredKeyDirectory, fmt.Sprintf("%s.incarnation-%d.nodekey", name, incarnation))
	if err := os.MkdirAll(filepath.Dir(retiredFile), 0o700); err != nil || hasFile(retiredFile) {
		return err
	}
	if err := os.Rename(GetNodeKeyFile(root, name), retiredFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// WriteNodeBundle puts the files of node into the bundle of its host in clusterMap,
// removes its keys from all other bundles, and returns the bundle.
func WriteNodeBundle(root string, clusterMap *placement.Map, node placement.NodeID) (string, error) {
	process := newNodeProcess(clusterMap, node)
	bundle := GetBundleDirectory(root, process.Address.GetHost())
	settings := config.Node{ListenAddress: getListenAddress(process.Address)}
	if err := config.UpdateKeys(GetConfigFile(root, process.Name), settings, []string{"listen_address"}); err != nil {
		return "", err
	}
	if _, err := writeBundle(root, bundle, []Process{process}); err != nil {
		return "", err
	}
	_, err := pruneBundles(root, func(name, host string) bool { return name == process.Name && host != process.Address.GetHost() })
	return bundle, err
}
