package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"net/url"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/access"
	"sharevault/internal/placement"
)

// joinFixture holds the inputs of a valid join, which a test may change before it calls createCertificate.
type joinFixture struct {
	t                      *testing.T
	authority              *Authority
	provisioner, collector *Snapshot
	order                  JoinOrder
	tokenKey, signingKey   ed25519.PrivateKey
	// changeRequest and changeCertificate act as a collector whose key was stolen.
	changeRequest     func(*JoinRequest)
	changeCertificate func(*x509.Certificate)
}

func generateKey(t *testing.T) ed25519.PrivateKey {
	_, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	return key
}

func newJoinFixture(t *testing.T) *joinFixture {
	authority, err := NewAuthority()
	require.NoError(t, err)
	f := &joinFixture{
		t: t, authority: authority, tokenKey: generateKey(t),
		changeRequest: func(*JoinRequest) {}, changeCertificate: func(*x509.Certificate) {},
	}
	f.provisioner = f.issueSnapshot(Peer{Role: RoleProvisioner, Groups: NewGroupList(3, 12)})
	f.collector = f.issueSnapshot(Peer{Role: RoleCollector})
	f.order = JoinOrder{
		Node: placement.NodeID{Group: 12, Member: 7}, Incarnation: 2,
		TokenKey:          TokenKey(f.tokenKey.Public().(ed25519.PublicKey)),
		ExpiryUnixSeconds: uint64(time.Now().Add(time.Hour).Unix()),
	}
	return f
}

func (f *joinFixture) issueSnapshot(peer Peer) *Snapshot {
	credentials, err := f.authority.Issue(peer)
	require.NoError(f.t, err)
	return credentials.GetSnapshot()
}

func (f *joinFixture) createCertificate() *x509.Certificate {
	f.order.SignOrder(f.provisioner)
	request := NewJoinRequest(f.order, f.tokenKey, generateKey(f.t).Public().(ed25519.PublicKey))
	f.changeRequest(request)
	template, _ := f.collector.CertifyJoin(request, nil) // The caller verifies the result.
	template.ExtraExtensions = template.Extensions[len(template.Extensions)-1:]
	f.changeCertificate(template)
	if f.signingKey == nil {
		f.signingKey = f.collector.key
	}
	issuer := &x509.Certificate{Subject: f.collector.Certificate.Subject}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, template.PublicKey, f.signingKey)
	require.NoError(f.t, err)
	certificate, err := x509.ParseCertificate(encoded)
	require.NoError(f.t, err)
	return certificate
}

func TestJoinedCertificateIsValidUntilItsExpiryAndRenewable(t *testing.T) {
	f := newJoinFixture(t)
	certificate, authorities := f.createCertificate(), f.provisioner.Authorities
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth} {
		peer, err := f.provisioner.VerifyPeer(certificate, usage)
		require.NoError(t, err)
		require.Equal(t, f.order.GetPeer(), peer)
	}
	afterExpiry := certificate.NotAfter.Add(time.Second)
	require.ErrorContains(t, VerifyCertificate(authorities, certificate, x509.ExtKeyUsageAny, afterExpiry), "expired")
	_, err := certificate.Verify(x509.VerifyOptions{Roots: authorities})
	require.Error(t, err, "an HTTPS client accepts a joined certificate")

	directory := t.TempDir()
	authorityFile, file := filepath.Join(directory, "ca.pem"), filepath.Join(directory, "node.pem")
	require.NoError(t, f.authority.Save(authorityFile, filepath.Join(directory, "ca.key")))
	require.NoError(t, saveKeyPair(file, filepath.Join(directory, "unused.key"), certificate, f.tokenKey))
	renewed, err := f.authority.RenewCertificate(authorityFile, file, 0)
	require.NoError(t, err)
	require.Equal(t, certificate.PublicKey, renewed.PublicKey)
	require.NoError(t, renewed.CheckSignatureFrom(f.authority.certificate))
}

func TestJoinedCertificateNeedsAllThreeSignatures(t *testing.T) {
	nameAs := func(peer Peer) func(*joinFixture) {
		return func(f *joinFixture) {
			f.changeCertificate = func(c *x509.Certificate) { c.URIs = []*url.URL{peer.formatURI()} }
		}
	}
	const mismatch = "differs from its join request"
	for name, test := range map[string]struct {
		change   func(*joinFixture)
		expected string
	}{
		"client":       {nameAs(Peer{Role: RoleClient, Rights: access.GetFullRights()}), mismatch},
		"operator":     {nameAs(Peer{Role: RoleOperator}), mismatch},
		"another node": {nameAs(Peer{Role: RoleNode, Node: placement.NodeID{Group: 12}, Incarnation: 2}), mismatch},
		"another key in the certificate": {func(f *joinFixture) {
			f.changeCertificate = func(c *x509.Certificate) { c.PublicKey = generateKey(f.t).Public() }
		}, mismatch},
		"longer lifetime": {func(f *joinFixture) {
			f.changeCertificate = func(c *x509.Certificate) { c.NotAfter = c.NotAfter.Add(time.Hour) }
		}, "lifetime above"},
		"padding": {func(f *joinFixture) {
			f.changeCertificate = func(c *x509.Certificate) { c.DNSNames = []string{strings.Repeat("a", 1<<20)} }
		}, "bytes, expected at most"},
		"another key in the request": {func(f *joinFixture) {
			f.changeRequest = func(r *JoinRequest) { r.NodeKey[0]++ }
		}, "signature of its token"},
		"changed order": {func(f *joinFixture) {
			f.changeRequest = func(r *JoinRequest) { r.Order.Incarnation++ }
		}, "order has an invalid signature"},
		"group of another site": {func(f *joinFixture) { f.order.Node.Group = 1 }, "covers the groups 3,12"},
		"first incarnation":     {func(f *joinFixture) { f.order.Incarnation = 1 }, "expected at least 2"},
		"expired order":         {func(f *joinFixture) { f.order.ExpiryUnixSeconds -= 7200 }, "order's expiry"},
		"collector alone":       {func(f *joinFixture) { f.provisioner = f.collector }, "role provisioner"},
		"provisioner alone":     {func(f *joinFixture) { f.collector = f.provisioner }, "role collector"},
		"no collector's key":    {func(f *joinFixture) { f.signingKey = f.provisioner.key }, "verification failure"},
		"untrusted provisioner": {
			func(f *joinFixture) { f.provisioner = newJoinFixture(f.t).provisioner }, "unknown authority",
		},
		"untrusted collector": {
			func(f *joinFixture) { f.collector = newJoinFixture(f.t).collector }, "unknown authority",
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newJoinFixture(t)
			verifier := f.issueSnapshot(Peer{Role: RoleMonitor})
			test.change(f)
			certificate := f.createCertificate()
			_, err := verifier.VerifyPeer(certificate, x509.ExtKeyUsageClientAuth)
			require.ErrorContains(t, err, test.expected)
			_, err = VerifyIssuer(verifier.Authorities, certificate)
			require.ErrorContains(t, err, test.expected)
		})
	}
}
