package provision

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"sharevault/internal/identity"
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

// IssueNextIncarnation gives the node name a new node key and the certificate of
// its next incarnation. It leaves the bundles unchanged. A call after an
// interruption completes the same incarnation.
func IssueNextIncarnation(options Options, name string) error {
	g := newGenerator(options)
	_, peer, err := LoadNodeCertificate(g.Directory, name)
	if err != nil {
		return err
	}
	if _, err := g.getAuthority(); err != nil {
		return err
	}
	retiredFile := g.getPath(retiredKeyDirectory, fmt.Sprintf("%s.incarnation-%d.nodekey", name, peer.Incarnation))
	if err := os.MkdirAll(filepath.Dir(retiredFile), 0o700); err != nil {
		return err
	}
	if !hasFile(retiredFile) {
		if err := os.Rename(GetNodeKeyFile(g.Directory, name), retiredFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	peer.Incarnation++
	return g.createNodeIdentity(name, peer)
}
