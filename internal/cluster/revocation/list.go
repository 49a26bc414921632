// Package revocation tracks which node identities are replaced, and spreads that
// knowledge among nodes and clients.
//
// The evidence that an incarnation is revoked is the certificate of a higher
// incarnation of the same node. Only the authority, or a provisioner together with a collector, can sign one,
// so evidence is accepted from any peer, and no peer can revoke a node that was not replaced. The exception is a
// join whose provisioner or collector is revoked; see [List.IsUnconfirmedJoin].
//
// The key of any other peer is revoked by an operator's signed
// [Order], which servers keep in a [Denylist].
package revocation

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"os"
	"sync"
	"sync/atomic"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// Options are the dependencies of a [List].
type Options struct {
	Credentials *identity.Credentials
	// File holds the evidence as PEM certificates. Several processes may share it.
	File string
	// OnRevocation receives each new replacement and its certificate. It must not
	// block or call the list.
	OnRevocation func(replacement identity.Peer, certificate *x509.Certificate)
	// Denylist, if set, makes the list accept no new join by a revoked key.
	Denylist *Denylist
	// IsCatchingUp, if set, reports whether Denylist may lack a confirmed revocation. It must not block.
	IsCatchingUp func() bool
}

type entry struct {
	incarnation placement.Incarnation
	certificate *x509.Certificate
	// isStale is true once the authority of certificate is retired. The entry still revokes, but convinces
	// no peer, and yields to a certificate of its incarnation under a trusted authority.
	isStale bool
}

func (e entry) isSupersededBy(incarnation placement.Incarnation) bool {
	return incarnation > max(e.incarnation, 1) || e.isStale && incarnation == e.incarnation
}

// List holds the highest known incarnation of each replaced node. It is safe for
// concurrent use.
type List struct {
	options Options
	// entries is copied on write, under mutex.
	entries atomic.Pointer[map[placement.NodeID]entry]
	mutex   sync.Mutex
	// isUnsaved is true while the file lacks an entry.
	isUnsaved bool
	// checkedAuthorities are those under which each entry is valid or stale.
	checkedAuthorities *x509.CertPool
	leases             leaseTable
}

// NewList returns an empty list. Call [List.LoadFile] next.
func NewList(options Options) *List {
	l := &List{options: options}
	l.entries.Store(&map[placement.NodeID]entry{})
	return l
}

// IsRevoked reports whether peer is a node with a known higher incarnation. It takes no lock.
func (l *List) IsRevoked(peer *identity.Peer) bool {
	return peer.Role == identity.RoleNode && peer.Incarnation < l.GetIncarnation(peer.Node)
}

// GetIncarnation returns the highest known incarnation of node, or 0 if it was never replaced.
func (l *List) GetIncarnation(node placement.NodeID) placement.Incarnation {
	return (*l.entries.Load())[node].incarnation
}

// LoadFile adds the evidence in the file, which may be absent. It skips damaged
// certificates, because peers supply them again.
func (l *List) LoadFile() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.loadFileLocked()
}

func (l *List) loadFileLocked() error {
	content, err := os.ReadFile(l.options.File)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("read the revocation file: %w", err)
	}
	var certificates [][]byte
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		certificates = append(certificates, block.Bytes)
	}
	l.addCertificatesLocked(certificates, sourceConfirmed)
	return nil
}

// AddCertificates adds each of certificates, in DER form, that proves a new
// replacement, and saves the list. They take effect even if saving fails, and
// the next call retries it.
func (l *List) AddCertificates(certificates ...[]byte) error {
	return l.addFromSource(sourceDialed, certificates...)
}

func (l *List) addFromSource(from source, certificates ...[]byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isUnsaved = l.addCertificatesLocked(certificates, from) || l.isUnsaved; !l.isUnsaved {
		return nil
	}
	// Another process may have added evidence to the file.
	if err := l.loadFileLocked(); err != nil {
		return err
	}
	var content []byte
	for _, known := range *l.entries.Load() {
		content = append(content, identity.EncodeCertificate(known.certificate)...)
	}
	if err := atomicfile.Write(l.options.File, content); err != nil {
		return fmt.Errorf("write the revocation file: %w", err)
	}
	l.isUnsaved = false
	return nil
}

func (l *List) markStaleEntriesLocked() {
	authorities := l.options.Credentials.GetAuthorities()
	if authorities.Equal(l.checkedAuthorities) {
		return
	}
	entries := maps.Clone(*l.entries.Load())
	for node, known := range entries {
		_, err := identity.VerifyIssuer(authorities, known.certificate)
		known.isStale = err != nil
		entries[node] = known
	}
	l.entries.Store(&entries)
	l.checkedAuthorities = authorities
}

func (l *List) addCertificatesLocked(certificates [][]byte, from source) (isChanged bool) {
	l.markStaleEntriesLocked()
	entries := *l.entries.Load()
	added := map[identity.Peer]*x509.Certificate{}
	for _, encoded := range certificates {
		certificate, err := x509.ParseCertificate(encoded)
		if err != nil {
			continue
		}
		certificate = identity.GetOriginalCertificate(certificate)
		// A peer that is not a node has incarnation 0.
		peer, err := identity.ParsePeer(certificate)
		if err != nil || !entries[peer.Node].isSupersededBy(peer.Incarnation) || !l.isCredible(certificate, from) {
			continue
		}
		if _, err := identity.VerifyIssuer(l.options.Credentials.GetAuthorities(), certificate); err != nil {
			continue
		}
		if len(added) == 0 {
			entries = maps.Clone(entries)
		}
		entries[peer.Node], added[peer] = entry{incarnation: peer.Incarnation, certificate: certificate}, certificate
	}
	l.entries.Store(&entries)
	for peer, certificate := range added {
		l.options.OnRevocation(peer, certificate)
	}
	return len(added) > 0
}
