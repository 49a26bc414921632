package keyadmin

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/logship"
	"github.com/wayward-custody/sharevault/internal/cluster/mapservice"
	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

func (o *Operator) useRegistry(use func(token.Registry) error) error {
	vault, err := embedded.OpenConfig(o.settings)
	if err != nil {
		return err
	}
	defer vault.Close()
	return use(token.Registry{Store: embedded.ExtendClient(vault), Credentials: o.credentials})
}

// SignRecords signs the token table and all revocations with the session's
// certificate, and writes the table under the active writer key.
func (o *Operator) SignRecords(ctx context.Context) (revocationCount int, err error) {
	orders, err := o.ListRevocations(ctx)
	if err != nil {
		return 0, err
	}
	subjects := listSubjects(orders)
	if _, err := o.RevokeKeys(ctx, subjects...); err != nil {
		return 0, err
	}
	return len(subjects), o.useRegistry(func(registry token.Registry) error { return registry.SignTable(ctx) })
}

// EnsureWriterKeyDeclared declares the active writer key, unless an operator has declared one. A certificate
// of a successor authority writes only after such a declaration.
func (o *Operator) EnsureWriterKeyDeclared(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	vault, err := embedded.OpenConfig(o.settings)
	if err != nil {
		return err
	}
	defer vault.Close()
	replica := embedded.ExtendClient(vault).OpenSignedSet().OpenWithoutLoginChanges()
	if _, err := replica.ReadEntries(ctx); err != nil {
		return err
	}
	if entry := replica.GetEntry(signedset.Key{Kind: signedset.KindWriterKey}); entry != nil && entry.Version > 0 {
		return nil
	}
	declaration, err := embedded.ExtendClient(vault).PlanWriterKeyEntry(ctx)
	if err != nil {
		return err
	}
	return replica.WriteEntries(ctx, replica.SignEntries(declaration)...)
}

func listSubjects(orders []revocation.Order) (subjects []revocation.PublicKey) {
	for _, order := range orders {
		subjects = append(subjects, order.Subject)
	}
	return subjects
}

// CheckAuthorityRetirement returns an error for each thing that depends on an
// authority other than the first in the authority file: the certificate of a node, a
// map server or the session, one in certificateFiles, the token table, the cluster map
// or a revocation. It uses a second session that trusts only the first authority.
func (o *Operator) CheckAuthorityRetirement(ctx context.Context, certificateFiles []string) error {
	trusted, err := identity.LoadCertificates(o.settings.TLS.AuthorityFile)
	if err != nil {
		return err
	}
	newest := x509.NewCertPool()
	newest.AddCert(trusted[0])
	for _, file := range append(slices.Clone(certificateFiles), o.settings.TLS.CertificateFile) {
		certificate, loadErr := identity.LoadCertificate(file)
		if loadErr == nil &&
			identity.VerifyCertificate(newest, certificate, x509.ExtKeyUsageAny, certificate.NotAfter) != nil {
			loadErr = fmt.Errorf("%s is not signed by the new authority; run `certificate renew`", file)
		}
		err = errors.Join(err, loadErr)
	}
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "sharevault-authority-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	settings := *o.settings
	settings.TLS.AuthorityFile, settings.RevocationFile = filepath.Join(directory, "ca.pem"), filepath.Join(directory, "revocations.pem")
	if err := atomicfile.Write(settings.TLS.AuthorityFile, identity.EncodeCertificate(trusted[0])); err != nil {
		return err
	}
	orders, err := o.ListRevocations(ctx)
	if err != nil {
		return err
	}
	if err := errors.Join(checkMapSignature(trusted[0], o.clusterMap), checkCluster(ctx, &settings, listSubjects(orders))); err != nil {
		return err
	}
	return o.checkStoredMap(ctx, trusted[0])
}

// storedMapTimeout bounds a read from the map service, which may be electing a leader.
const storedMapTimeout = 30 * time.Second

// fetchStoredMap returns version 0 if the map service is empty or not configured.
func (o *Operator) fetchStoredMap(ctx context.Context) (version uint64, document []byte, err error) {
	if len(o.settings.MapServiceAddresses) == 0 {
		return 0, nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, storedMapTimeout)
	defer cancel()
	return mapservice.NewClient(o.credentials, o.settings.MapServiceAddresses).Get(ctx)
}

// HasChangedMap reports whether the nodes or the map service have a successor of the first map.
func (o *Operator) HasChangedMap(ctx context.Context) (bool, error) {
	if o.clusterMap.Version > 0 {
		return true, nil
	}
	version, _, err := o.fetchStoredMap(ctx)
	return version > 0, err
}

// checkStoredMap is [checkMapSignature] for the map service's version, which the nodes may lack.
func (o *Operator) checkStoredMap(ctx context.Context, authority *x509.Certificate) error {
	version, document, err := o.fetchStoredMap(ctx)
	if err != nil || version == 0 {
		return err
	}
	stored, err := config.DecodeMap(document)
	if err != nil {
		return err
	}
	if err := checkMapSignature(authority, stored); err != nil {
		return fmt.Errorf("first run `rebalance` to deliver the map service's map: %w", err)
	}
	return nil
}

// checkMapSignature requires that a process with an earlier map, which trusts only authority,
// can adopt clusterMap. The first map has no signature.
func checkMapSignature(authority *x509.Certificate, clusterMap *placement.Map) error {
	if clusterMap.Version == 0 {
		return nil
	}
	authorities := x509.NewCertPool()
	authorities.AddCert(authority)
	if err := mapsync.VerifyMap(authorities, clusterMap); err != nil {
		return fmt.Errorf("cluster map version %d depends on an old authority; run `keys sign`: %w", clusterMap.Version, err)
	}
	return nil
}

// checkCluster requires that settings suffice to verify every server, the token
// table and the revocation of each of subjects.
func checkCluster(ctx context.Context, settings *config.Client, subjects []revocation.PublicKey) error {
	session, err := OpenOperator(settings)
	if err != nil {
		return err
	}
	defer session.Close()
	// Orders under another authority would fail each exchange, although the node is verified.
	unverifiedNodes := session.listUnreachableNodes(ctx)
	if len(unverifiedNodes) > 0 {
		return fmt.Errorf("nodes %v are down or present a certificate of an old authority", unverifiedNodes)
	}
	for _, server := range mapservice.NewClient(session.credentials, settings.MapServiceAddresses).ListServers(ctx) {
		if server.Error != "" {
			err = errors.Join(err, fmt.Errorf("a map server is down or presents a certificate of an old authority: %s", server.Error))
		}
	}
	follower := revocation.NewFollower(session.denylist, session.exchanger.Map)
	follower.SetPool(session.pool)
	err = errors.Join(err, checkCollectors(ctx, logship.NewNetwork(settings, session.credentials, follower)))
	orders, _ := session.ListRevocations(ctx) // An order that is missing causes an error below.
	signedSubjects := listSubjects(orders)
	for _, subject := range subjects {
		if !slices.Contains(signedSubjects, subject) {
			err = errors.Join(err, fmt.Errorf("the revocation of key %v depends on an old authority; run `keys sign`", subject))
		}
	}
	return errors.Join(err, session.useRegistry(func(registry token.Registry) error {
		if err := registry.VerifyEntries(ctx); err != nil {
			return fmt.Errorf("the token table is unreadable under the new authority; run `keys sign`: %w", err)
		}
		return nil
	}))
}

func checkCollectors(ctx context.Context, collectors logship.Network) (err error) {
	const timeout = 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, status := range collectors.FetchStatuses(ctx) {
		if status.IsRevoked {
			err = errors.Join(err, fmt.Errorf("the collector %s is revoked; replace it", status.Address))
		} else if status.Error != "" {
			err = errors.Join(err, fmt.Errorf("the collector %s is down or presents a certificate of an old authority: %s",
				status.Address, status.Error))
		}
	}
	return err
}

func (o *Operator) listUnreachableNodes(ctx context.Context) (nodes []placement.NodeID) {
	failures := o.callAllNodes(ctx, func(ctx context.Context, node placement.NodeID) error {
		_, err := o.pool.Call(ctx, node, uint8(protocol.TypeStatus), transport.PriorityClient, nil)
		return err
	})
	for node := range o.clusterMap.AllNodes() {
		if failures[node.Group][node.Member] != nil {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
