package identity

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// ErrExpired reports credentials whose certificate has expired.
var ErrExpired = errors.New("certificate has expired")

// Snapshot is one version of a peer's certificate, key and trusted authorities.
// It is immutable.
type Snapshot struct {
	Peer        Peer
	Certificate *x509.Certificate
	Authorities *x509.CertPool
	// AuthorityCertificates holds the elements of Authorities, the newest first.
	AuthorityCertificates []*x509.Certificate
	key                   ed25519.PrivateKey
}

// GetTLSCertificate returns the certificate and the key for a [tls.Config].
func (s *Snapshot) GetTLSCertificate() tls.Certificate {
	return tls.Certificate{Certificate: [][]byte{s.Certificate.Raw}, PrivateKey: s.key, Leaf: s.Certificate}
}

// SignMessage returns the signature of message under the certificate's key.
func (s *Snapshot) SignMessage(message []byte) []byte { return ed25519.Sign(s.key, message) }

// VerifyPeer returns the identity in certificate if a trusted authority signed
// it, it is within its validity period, and it permits usage.
func (s *Snapshot) VerifyPeer(certificate *x509.Certificate, usage x509.ExtKeyUsage) (Peer, error) {
	if err := VerifyCertificate(s.Authorities, certificate, usage, time.Time{}); err != nil {
		return Peer{}, err
	}
	return ParsePeer(certificate)
}

// String describes the identity, so that formatting s never prints the key.
func (s *Snapshot) String() string { return "credentials of " + s.Peer.String() }

// VerifyIssuer returns the identity in certificate if one of authorities signed
// it. The certificate may have expired, and may come from a peer other than its holder.
func VerifyIssuer(authorities *x509.CertPool, certificate *x509.Certificate) (Peer, error) {
	if err := cmp.Or(verifyChain(authorities, certificate), checkEncoding(certificate)); err != nil {
		return Peer{}, err
	}
	return ParsePeer(certificate)
}

// checkEncoding returns an error unless certificate has the one encoding that its authority produced.
// [x509.ParseCertificate] ignores data after the signature and realigns a padded signature, so anyone
// can derive further valid encodings of any size.
func checkEncoding(certificate *x509.Certificate) error {
	var fields struct {
		Signed, Algorithm asn1.RawValue
		Signature         asn1.BitString
	}
	if _, err := asn1.Unmarshal(certificate.Raw, &fields); err != nil {
		return err
	}
	fields.Signature = asn1.BitString{Bytes: certificate.Signature, BitLength: 8 * len(certificate.Signature)}
	if expected, err := asn1.Marshal(fields); err != nil || !bytes.Equal(certificate.Raw, expected) {
		return errors.New("certificate has padding outside its signed part")
	}
	return nil
}

// verifyChain ignores the usages and the expiry of certificate.
func verifyChain(authorities *x509.CertPool, certificate *x509.Certificate) error {
	return VerifyCertificate(authorities, certificate, x509.ExtKeyUsageAny, certificate.NotAfter)
}

// Credentials holds the current [Snapshot] of one peer. It is safe for concurrent use.
type Credentials struct {
	current atomic.Pointer[Snapshot]
	// files is zero for credentials that were not loaded.
	files credentialFiles

	reloadMutex sync.Mutex
	// loadedStamps identifies the content of files from which current was loaded.
	loadedStamps fileStamps
}

type credentialFiles struct{ authorityFile, certificateFile, keyFile string }

// fileStamps holds the status of the authority file, the certificate file and its renewal. An
// element is nil if its file is unreadable.
type fileStamps [3]os.FileInfo

func (f credentialFiles) getStamps() (stamps fileStamps) {
	stamps[0], _ = os.Stat(f.authorityFile)
	stamps[1], _ = os.Stat(f.certificateFile)
	stamps[2], _ = os.Stat(f.certificateFile + RenewedSuffix)
	return stamps
}

func (s fileStamps) isEqual(other fileStamps) bool {
	for index, stamp := range s {
		if stamp == nil && other[index] == nil {
			continue
		}
		if !os.SameFile(stamp, other[index]) || !stamp.ModTime().Equal(other[index].ModTime()) || stamp.Size() != other[index].Size() {
			return false
		}
	}
	return true
}

func (f credentialFiles) loadSnapshot() (*Snapshot, error) {
	authorities, err := LoadCertificates(f.authorityFile)
	if err != nil {
		return nil, fmt.Errorf("read authority certificate: %w", err)
	}
	certificate, key, err := loadKeyPair(f.certificateFile, f.keyFile)
	if err != nil {
		return nil, err
	}
	pool := newCertificatePool(authorities)
	if certificate = selectCertificate(pool, f.certificateFile, certificate); time.Now().After(certificate.NotAfter) {
		return nil, fmt.Errorf("%w: %s was valid until %s", ErrExpired, f.certificateFile, certificate.NotAfter.Format(time.RFC3339))
	}
	snapshot := &Snapshot{Certificate: certificate, Authorities: pool, AuthorityCertificates: authorities}
	if snapshot.Peer, err = snapshot.VerifyPeer(certificate, x509.ExtKeyUsageClientAuth); err != nil {
		return nil, fmt.Errorf("verify certificate %s with authority %s: %w", f.certificateFile, f.authorityFile, err)
	}
	// VerifyPeer accepts only Ed25519 certificates, and key matches certificate.
	snapshot.key, _ = key.(ed25519.PrivateKey)
	return snapshot, nil
}

// LoadCredentials reads three PEM files. It verifies that the key matches the
// certificate and that a certificate in authorityFile signed it.
func LoadCredentials(authorityFile, certificateFile, keyFile string) (*Credentials, error) {
	c := &Credentials{files: credentialFiles{authorityFile, certificateFile, keyFile}}
	c.loadedStamps = c.files.getStamps()
	snapshot, err := c.files.loadSnapshot()
	if err != nil {
		return nil, err
	}
	c.current.Store(snapshot)
	return c, nil
}

// ReloadFiles adopts the files of loaded credentials if they have changed. On
// error, the current snapshot stays. The certificate must name the same holder. A
// node's must also keep its key, which signs the key agreements of its group.
func (c *Credentials) ReloadFiles() error {
	if c.files == (credentialFiles{}) {
		return nil
	}
	c.reloadMutex.Lock()
	defer c.reloadMutex.Unlock()
	stamps := c.files.getStamps()
	// After a jump of the clock, the other of the original and its renewal may be the valid one.
	if stamps.isEqual(c.loadedStamps) && (stamps[2] == nil || IsInValidityPeriod(c.GetSnapshot().Certificate)) {
		return nil
	}
	renewed, err := c.files.loadSnapshot()
	switch previous := c.GetSnapshot(); {
	case err != nil:
		return err
	case !renewed.Peer.IsSameHolder(previous.Peer):
		return fmt.Errorf("certificate %s names %v, but the process runs as %v", c.files.certificateFile, renewed.Peer, previous.Peer)
	case renewed.Peer.Role == RoleNode && !renewed.key.Equal(previous.key):
		return fmt.Errorf("certificate %s has a new key, which a node adopts only at a restart", c.files.certificateFile)
	}
	c.current.Store(renewed)
	c.loadedStamps = stamps
	return nil
}

// GetSnapshot returns the current version. It takes no lock.
func (c *Credentials) GetSnapshot() *Snapshot { return c.current.Load() }

// Save writes the certificate and the private key as PEM files. A new file has mode
// 0600, and an existing one keeps its owner and permissions.
func (c *Credentials) Save(certificateFile, keyFile string) error {
	snapshot := c.GetSnapshot()
	return saveKeyPair(certificateFile, keyFile, snapshot.Certificate, snapshot.key)
}

// GetPeer returns the identity in the current certificate.
func (c *Credentials) GetPeer() Peer { return c.GetSnapshot().Peer }

// GetSigningKey returns the current private key. The caller must not modify it.
func (c *Credentials) GetSigningKey() ed25519.PrivateKey { return c.GetSnapshot().key }

// GetTLSCertificate is [Snapshot.GetTLSCertificate] of the current version.
func (c *Credentials) GetTLSCertificate() tls.Certificate { return c.GetSnapshot().GetTLSCertificate() }

// GetAuthorities returns the trusted authorities. The caller must not modify them.
func (c *Credentials) GetAuthorities() *x509.CertPool { return c.GetSnapshot().Authorities }

// VerifyPeer is [Snapshot.VerifyPeer] of the current version.
func (c *Credentials) VerifyPeer(certificate *x509.Certificate, usage x509.ExtKeyUsage) (Peer, error) {
	return c.GetSnapshot().VerifyPeer(certificate, usage)
}

// String describes the identity, so that formatting c never prints the key.
func (c *Credentials) String() string { return c.GetSnapshot().String() }
