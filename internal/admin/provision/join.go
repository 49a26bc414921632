package provision

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wayward-custody/sharevault/internal/admin/inventory"
	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/enrollment"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// JoinNode generates the keys of the token's node in the directory bundle, obtains its certificate and
// configuration, and returns its name. A call after a failure, a crash or a success completes the same join.
func JoinNode(ctx context.Context, token *enrollment.Token, bundle string) (name string, err error) {
	keyDirectory, order := filepath.Join(bundle, KeyDirectory), &token.Order
	if err := os.MkdirAll(keyDirectory, 0o700); err != nil {
		return "", err
	}
	pendingKeyFile := filepath.Join(keyDirectory,
		fmt.Sprintf("join-%d-%d-%d.pending", order.Node.Group, order.Node.Member, order.Incarnation))
	// A local cluster holds the lock of bundle itself.
	err = RunLocked(keyDirectory, func() error {
		if err := atomicfile.RemoveTemporaryFiles(pendingKeyFile); err != nil {
			return err
		}
		if name = findJoinedNode(bundle, order); name != "" {
			return os.RemoveAll(pendingKeyFile)
		}
		if err := checkAuthorityFile(filepath.Join(bundle, AuthorityFile), token.Authorities); err != nil {
			return err
		}
		key, err := identity.EnsureCertificateKey(pendingKeyFile)
		if err != nil {
			return err
		}
		grant, err := token.RedeemToken(ctx, key)
		if err != nil {
			return err
		}
		name = GetNodeName(grant.Map, order.Node)
		if err := installGrant(bundle, token, grant, pendingKeyFile); err != nil {
			return err
		}
		return os.Remove(pendingKeyFile)
	})
	return name, err
}

// findJoinedNode returns the name of the node of order if bundle has the keys of that join.
func findJoinedNode(bundle string, order *identity.JoinOrder) string {
	files, _ := filepath.Glob(GetTLSFiles(bundle, string(KindNode)+"-*").CertificateFile) // Else the join is repeated.
	for _, file := range files {
		name := strings.TrimSuffix(filepath.Base(file), filepath.Ext(file))
		certificate, peer, err := LoadNodeCertificate(bundle, name)
		if err != nil || peer != order.GetPeer() || !hasFile(GetTLSFiles(bundle, name).KeyFile) {
			continue
		}
		if joins := identity.ListJoins(certificate); joins != nil && joins[0].TokenID == order.TokenKey.GetID() {
			return name
		}
	}
	return ""
}

// checkAuthorityFile requires that file, which other processes may share, is absent or has all of expected.
func checkAuthorityFile(file string, expected []*x509.Certificate) error {
	if !hasFile(file) {
		return nil
	}
	trusted, err := identity.LoadCertificates(file)
	for _, authority := range expected {
		if err == nil && !slices.ContainsFunc(trusted, authority.Equal) {
			err = fmt.Errorf("%s lacks an authority of the join token; install the cluster's current file", file)
		}
	}
	return err
}

// installGrant keeps an existing cluster map and authority file, and the operator's keys of an existing
// configuration. It writes the certificate last.
func installGrant(bundle string, token *enrollment.Token, grant *enrollment.Grant, pendingKeyFile string) error {
	process := newNodeProcess(grant.Map, token.Order.Node)
	files := GetTLSFiles(bundle, process.Name)
	key, err := os.ReadFile(pendingKeyFile)
	if err != nil {
		return err
	}
	if err := atomicfile.RemoveTemporaryFiles(files.KeyFile, GetNodeKeyFile(bundle, process.Name)); err != nil {
		return err
	}
	previousIncarnation := token.Order.Incarnation - 1
	if _, previous, err := LoadNodeCertificate(bundle, process.Name); err == nil {
		previousIncarnation = min(previous.Incarnation, previousIncarnation)
	}
	// The certificate key precedes the new node key, so a repeated call retires only an earlier machine's.
	if !hasContent(files.KeyFile, key) && hasFile(GetNodeKeyFile(bundle, process.Name)) {
		if err := retireNodeKey(bundle, process.Name, previousIncarnation); err != nil {
			return err
		}
	}
	if !hasFile(files.AuthorityFile) {
		err = atomicfile.Write(files.AuthorityFile, identity.EncodeCertificates(token.Authorities))
	}
	if mapFile := filepath.Join(bundle, MapFile); !hasFile(mapFile) {
		err = errors.Join(err, config.SaveMap(mapFile, grant.Map))
	}
	template := grant.NodeTemplate
	settings := Options{Inventory: &inventory.Inventory{
		StateDirectory: cmp.Or(template.StateDirectory, inventory.DefaultStateDirectory),
		RepairDelay:    template.RepairDelay, RepairBytesPerSecond: template.RepairBytesPerSecond,
	}}.newNodeConfig(process)
	settings.CollectorAddresses = token.CollectorAddresses
	units := formatUnitList(append(readUnitList(bundle), process.getUnitName()))
	if err := errors.Join(err, SaveConfig(GetConfigFile(bundle, process.Name), settings),
		atomicfile.Write(filepath.Join(bundle, UnitListFile), units), atomicfile.Write(files.KeyFile, key),
	); err != nil {
		return err
	}
	if err := ensureNodeKey(bundle, process.Name); err != nil {
		return err
	}
	return atomicfile.Write(files.CertificateFile, identity.EncodeCertificate(grant.Certificate))
}

// AdoptJoinedCertificate records in the cluster directory root, and in the node's bundle, that the node of a verified
// certificate has joined. It retires the node keys of the earlier machine, and removes its certificate key. It
// reports false if root has that incarnation or a later one.
func AdoptJoinedCertificate(root string, clusterMap *placement.Map, certificate *x509.Certificate) (bool, error) {
	joined, err := identity.ParsePeer(certificate)
	if err != nil {
		return false, err
	}
	process := newNodeProcess(clusterMap, joined.Node)
	_, previous, err := LoadNodeCertificate(root, process.Name)
	if errors.Is(err, fs.ErrNotExist) || err == nil && previous.Name != joined.Name {
		return false, nil // Another copy of the cluster directory has added the group.
	}
	if err != nil || previous.Incarnation >= joined.Incarnation {
		return false, err
	}
	if err := retireNodeKey(root, process.Name, previous.Incarnation); err != nil {
		return false, err
	}
	// The node may have joined in its bundle.
	bundle := GetBundleDirectory(root, process.Address.GetHost())
	if _, bundled, err := LoadNodeCertificate(bundle, process.Name); err == nil &&
		bundled.Incarnation < joined.Incarnation {
		if err := retireReplacedBundleKey(root, bundle, process.Name); err != nil {
			return false, err
		}
		if err := saveKeylessCertificate(bundle, process.Name, certificate); err != nil {
			return false, err
		}
	}
	return true, saveKeylessCertificate(root, process.Name, certificate)
}

// retireReplacedBundleKey keeps the modification time, which shows that the successor's disk is newer than the key.
func retireReplacedBundleKey(root, bundle, name string) error {
	retiredFile, err := retireBundleNodeKey(root, bundle, name)
	if err != nil {
		return err
	}
	if info, err := os.Stat(GetNodeKeyFile(bundle, name)); err == nil && retiredFile != "" {
		if err := os.Chtimes(retiredFile, info.ModTime(), info.ModTime()); err != nil {
			return err
		}
	}
	return os.RemoveAll(GetNodeKeyFile(bundle, name))
}

func saveKeylessCertificate(root, name string, certificate *x509.Certificate) error {
	files := GetTLSFiles(root, name)
	if err := os.RemoveAll(files.KeyFile); err != nil {
		return err
	}
	return atomicfile.WriteOrReplace(files.CertificateFile, identity.EncodeCertificate(certificate))
}
