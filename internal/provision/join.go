package provision

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"sharevault/internal/atomicfile"
	"sharevault/internal/config"
	"sharevault/internal/identity"
	"sharevault/internal/placement"
)

// templateProcess stands for any node in [NodeTemplateFile].
var templateProcess = Process{Name: "node-template", Kind: KindNode, Address: "0.0.0.0:0"}

// getIncarnationFile returns the file by which install-host tells a stale bundle from a later one.
// A node that was never replaced has none.
func getIncarnationFile(root, name string) string {
	return filepath.Join(root, KeyDirectory, name+".incarnation")
}

func saveIncarnation(root, name string, incarnation placement.Incarnation) error {
	return atomicfile.Write(getIncarnationFile(root, name), fmt.Appendln(nil, incarnation))
}

// NodeSettings are the values of a node's configuration that do not follow from the cluster map.
type NodeSettings struct {
	StateDirectory       string        `json:"state_directory"`
	RepairDelay          time.Duration `json:"repair_delay_nanoseconds"`
	RepairBytesPerSecond int64         `json:"repair_bytes_per_second"`
	CollectorAddresses   []string      `json:"collector_addresses"`
}

// LoadNodeTemplate reads a file like [NodeTemplateFile]. A state directory inside its bundle stays relative.
func LoadNodeTemplate(file string) (NodeSettings, error) {
	template, err := config.LoadNode(file)
	if err != nil {
		return NodeSettings{}, err
	}
	settings := NodeSettings{
		StateDirectory: filepath.Dir(template.DataDirectory), RepairDelay: template.RepairDelay,
		RepairBytesPerSecond: template.RepairBytesPerSecond, CollectorAddresses: template.CollectorAddresses,
	}
	relative, err := filepath.Rel(filepath.Dir(template.MapFile), settings.StateDirectory)
	if err == nil && filepath.IsLocal(relative) {
		settings.StateDirectory = relative
	}
	return settings, nil
}

// JoiningNode writes the files of a node into the bundle on its new machine. The caller holds the
// lock of its keys. The certificate is written last, so each step can be repeated after a crash.
type JoiningNode struct {
	Bundle string
	Name   string
	Peer   identity.Peer
}

// IsJoined reports whether the bundle has the node's incarnation. A later one is an error.
func (n JoiningNode) IsJoined() (bool, error) {
	_, installed, err := LoadNodeCertificate(n.Bundle, n.Name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case err == nil && installed.Incarnation > n.Peer.Incarnation:
		return false, fmt.Errorf("%s holds %v, but the join token is for %v", n.Bundle, installed, n.Peer)
	}
	return installed == n.Peer, err
}

func (n JoiningNode) getPendingKeyFile() string {
	return filepath.Join(n.Bundle, KeyDirectory, fmt.Sprintf("%s.incarnation-%d.key", n.Name, n.Peer.Incarnation))
}

// EnsureKey returns the private key for the node's certificate. Every attempt has the same one.
func (n JoiningNode) EnsureKey() (ed25519.PrivateKey, error) {
	return identity.EnsureCertificateKey(n.getPendingKeyFile())
}

// InstallFiles completes the bundle with a verified certificate for the key of [JoiningNode.EnsureKey].
// It keeps an existing configuration, cluster map and authority file, which other processes may share.
func (n JoiningNode) InstallFiles(
	certificate *x509.Certificate, authorityPEM []byte, clusterMap *placement.Map, settings NodeSettings,
) error {
	process, files := newNodeProcess(clusterMap, n.Peer.Node), GetTLSFiles(n.Bundle, n.Name)
	if process.Name != n.Name {
		return fmt.Errorf("the cluster map names node %v %s, expected %s", n.Peer.Node, process.Name, n.Name)
	}
	key, err := os.ReadFile(n.getPendingKeyFile())
	if err != nil {
		return err
	}
	if _, previous, err := LoadNodeCertificate(n.Bundle, n.Name); err == nil {
		if err := retireNodeKey(n.Bundle, n.Name, previous.Incarnation); err != nil {
			return err
		}
	}
	createFile := func(file string, create func(file string) error) error {
		if hasFile(file) {
			return nil
		}
		return create(file)
	}
	err = errors.Join(
		createFile(files.AuthorityFile, func(file string) error { return atomicfile.Write(file, authorityPEM) }),
		createFile(filepath.Join(n.Bundle, MapFile),
			func(file string) error { return config.SaveMap(file, clusterMap) }),
		SaveConfig(GetConfigFile(n.Bundle, n.Name), settings.newNodeConfig(process)),
		ensureNodeKey(n.Bundle, n.Name),
		atomicfile.Write(files.KeyFile, key),
		saveIncarnation(n.Bundle, n.Name, n.Peer.Incarnation),
		atomicfile.Write(filepath.Join(n.Bundle, UnitListFile),
			formatUnitList(append(readUnitList(n.Bundle), process.getUnitName()))),
	)
	if err != nil {
		return err
	}
	return atomicfile.Write(files.CertificateFile, identity.EncodeCertificate(certificate))
}

// RemovePendingKey deletes the second copy of the key, once the node has joined.
func (n JoiningNode) RemovePendingKey() error { return os.RemoveAll(n.getPendingKeyFile()) }

// AdoptNodeCertificate records in the cluster directory root that the node of a verified certificate
// has joined. It drops the keys of the earlier incarnation, also from the bundle, because the new ones
// exist only on the node. It reports false if root has that incarnation or a later one.
func AdoptNodeCertificate(root string, clusterMap *placement.Map, certificate *x509.Certificate) (bool, error) {
	joined, err := identity.ParsePeer(certificate)
	if err != nil {
		return false, err
	}
	process := newNodeProcess(clusterMap, joined.Node)
	_, previous, err := LoadNodeCertificate(root, process.Name)
	if err != nil || previous.Incarnation >= joined.Incarnation {
		return false, err
	}
	if err := retireNodeKey(root, process.Name, previous.Incarnation); err != nil {
		return false, err
	}
	directories := []string{root}
	if bundle := GetBundleDirectory(root, process.Address.GetHost()); hasFile(bundle) {
		directories = []string{bundle, root}
	}
	for _, directory := range directories {
		files := GetTLSFiles(directory, process.Name)
		err := errors.Join(os.RemoveAll(files.KeyFile), os.RemoveAll(GetNodeKeyFile(directory, process.Name)))
		if err != nil {
			return false, err
		}
		if err := saveIncarnation(directory, process.Name, joined.Incarnation); err != nil {
			return false, err
		}
		if err := atomicfile.Write(files.CertificateFile, identity.EncodeCertificate(certificate)); err != nil {
			return false, err
		}
	}
	return true, nil
}
