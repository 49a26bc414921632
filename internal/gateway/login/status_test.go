package login

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"io"
	"math/big"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ocsp"

	"github.com/wayward-custody/sharevault/client"
)

const (
	rootStatusURL   = "http://pki.example/root"
	middleStatusURL = "http://pki.example/middle"
)

// statusFixture is a role for the certificates of root, and a gateway whose fetches get contentsByURL.
type statusFixture struct {
	*fixture
	root          *testCertificate
	gateway       *Service
	contentsByURL map[string][]byte
	fetchedURLs   []string
}

func newStatusFixture(t *testing.T, f *fixture) *statusFixture {
	s := &statusFixture{fixture: f, root: issueAuthority(t, nil, "root"), gateway: f.startGateway(0), contentsByURL: map[string][]byte{}}
	s.gateway.statuses.transport = s
	f.setRole(Role{
		Name: "web", Method: MethodCertificate, Subjects: []string{"*"},
		Authorities: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: s.root.Raw}),
	})
	return s
}

func (s *statusFixture) RoundTrip(request *http.Request) (*http.Response, error) {
	s.fetchedURLs = append(s.fetchedURLs, request.URL.String())
	content := s.contentsByURL[request.URL.String()]
	if content == nil {
		return nil, io.ErrClosedPipe
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(content))}, nil
}

func (s *statusFixture) requireLogin(expected error, chain ...*testCertificate) {
	s.t.Helper()
	var credential Certificate
	for _, element := range chain {
		credential.Chain = append(credential.Chain, element.Certificate)
	}
	_, err := s.gateway.LogIn(s.t.Context(), credential)
	require.ErrorIs(s.t, err, expected)
}

// issueLastingCertificate returns a certificate that is valid for a day. It signs itself if parent is nil.
func issueLastingCertificate(t *testing.T, parent *testCertificate, template x509.Certificate) *testCertificate {
	issued := issueCertificate(t, parent, template)
	if parent == nil {
		parent = issued
	}
	issued.NotAfter = time.Now().Add(24 * time.Hour)
	encoded, err := x509.CreateCertificate(rand.Reader, issued.Certificate, parent.Certificate, issued.key.Public(), parent.key)
	require.NoError(t, err)
	issued.Certificate, err = x509.ParseCertificate(encoded)
	require.NoError(t, err)
	return issued
}

func issueAuthority(t *testing.T, parent *testCertificate, name string) *testCertificate {
	return issueLastingCertificate(t, parent, x509.Certificate{
		IsCA: true, Subject: pkix.Name{CommonName: name}, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
		CRLDistributionPoints: []string{rootStatusURL},
	})
}

func issueLeaf(t *testing.T, parent *testCertificate, statusURL string, isOCSP bool) *testCertificate {
	template := x509.Certificate{DNSNames: []string{"web.example"}, CRLDistributionPoints: []string{statusURL}}
	if isOCSP {
		template.CRLDistributionPoints, template.OCSPServer = nil, []string{statusURL}
	}
	return issueLastingCertificate(t, parent, template)
}

func createList(t *testing.T, issuer *testCertificate, list x509.RevocationList, revoked ...*testCertificate) []byte {
	list.Number, list.ThisUpdate = big.NewInt(1), cmp.Or(list.ThisUpdate, time.Now().Add(-time.Hour))
	if list.NextUpdate.IsZero() {
		list.NextUpdate = time.Now().Add(12 * time.Hour)
	}
	for _, certificate := range revoked {
		list.RevokedCertificateEntries = append(list.RevokedCertificateEntries,
			x509.RevocationListEntry{SerialNumber: certificate.SerialNumber, RevocationTime: time.Now()})
	}
	encoded, err := x509.CreateRevocationList(rand.Reader, &list, issuer.Certificate, issuer.key)
	require.NoError(t, err)
	return encoded
}

func createResponse(t *testing.T, issuer, signer, subject *testCertificate, status int) []byte {
	encoded, err := ocsp.CreateResponse(issuer.Certificate, signer.Certificate, ocsp.Response{
		Status: status, SerialNumber: subject.SerialNumber, ThisUpdate: time.Now(), NextUpdate: time.Now().Add(12 * time.Hour),
		RevokedAt: time.Now(), Certificate: signer.Certificate,
	}, signer.key)
	require.NoError(t, err)
	return encoded
}

func TestCertificateLoginFollowsTheStatusOfItsIssuer(t *testing.T) {
	for name, isOCSP := range map[string]bool{"CRL": false, "OCSP": true} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
				s := newStatusFixture(t, f)
				leaf, other := issueLeaf(t, s.root, rootStatusURL, isOCSP), issueLeaf(t, s.root, rootStatusURL, isOCSP)
				responder := issueLastingCertificate(t, s.root, x509.Certificate{ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageOCSPSigning}})
				earlier := createList(t, s.root, x509.RevocationList{})
				if isOCSP {
					earlier = createResponse(t, s.root, responder, leaf, ocsp.Good)
				}
				s.contentsByURL[rootStatusURL] = earlier
				s.requireLogin(nil, leaf)
				s.requireLogin(nil, leaf)
				require.Len(t, s.fetchedURLs, 1)

				time.Sleep(keyRefreshAge)
				s.contentsByURL[rootStatusURL] = createList(t, s.root, x509.RevocationList{}, leaf)
				if isOCSP {
					s.contentsByURL[rootStatusURL] = createResponse(t, s.root, s.root, leaf, ocsp.Revoked)
				}
				s.requireLogin(errCertificateRevoked, leaf)
				if isOCSP {
					s.contentsByURL[rootStatusURL] = createResponse(t, s.root, s.root, other, ocsp.Good)
				}
				s.requireLogin(nil, other)

				time.Sleep(keyRefreshAge)
				s.contentsByURL[rootStatusURL] = earlier
				s.requireLogin(errCertificateRevoked, leaf)
				s.requireLogin(nil, other)
				time.Sleep(maxKeyAge)
				s.requireLogin(client.ErrUnavailable, other)
			})
		})
	}
}

func TestRevokedIntermediateEndsItsCertificates(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		s := newStatusFixture(t, f)
		revoked, valid := issueAuthority(t, s.root, "revoked"), issueAuthority(t, s.root, "valid")
		s.contentsByURL[rootStatusURL] = createList(t, s.root, x509.RevocationList{}, revoked)
		s.contentsByURL[middleStatusURL] = pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: createList(t, valid, x509.RevocationList{})})
		s.requireLogin(errCertificateRevoked, issueLeaf(t, revoked, middleStatusURL, false), revoked)
		s.requireLogin(client.ErrPermissionDenied, issueLeaf(t, issueAuthority(t, nil, "foreign"), middleStatusURL, false))
		require.Equal(t, []string{rootStatusURL}, s.fetchedURLs)
		s.requireLogin(nil, issueLeaf(t, valid, middleStatusURL, false), valid)
	})
}

func TestUnusableStatusAdmitsNoCertificate(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		s := newStatusFixture(t, f)
		withExtension := func(id asn1.ObjectIdentifier, value ...byte) []byte {
			return createList(t, s.root, x509.RevocationList{ExtraExtensions: []pkix.Extension{{Id: id, Critical: true, Value: value}}})
		}
		withScope := func(statusURL string) []byte {
			size := byte(len(statusURL))
			return withExtension(issuingDistributionPointID, append([]byte{0x30, size + 6, 0xa0, size + 4, 0xa0, size + 2, 0x86, size}, statusURL...)...)
		}
		listed, queried := issueLeaf(t, s.root, rootStatusURL, false), issueLeaf(t, s.root, rootStatusURL, true)
		for _, testCase := range []struct {
			name     string
			leaf     *testCertificate
			content  []byte
			expected error
		}{
			{"no answer", listed, nil, client.ErrUnavailable},
			{"other signer", listed, createList(t, issueAuthority(t, nil, "root"), x509.RevocationList{}), client.ErrUnavailable},
			{"expired list", listed, createList(t, s.root, x509.RevocationList{NextUpdate: time.Now().Add(-time.Minute)}), client.ErrUnavailable},
			{"delta list", listed, withExtension(asn1.ObjectIdentifier{2, 5, 29, 27}, 2, 1, 1), client.ErrUnavailable},
			{"list of authorities", listed, withExtension(issuingDistributionPointID, 0x30, 3, 0x82, 1, 0xff), client.ErrUnavailable},
			{"other partition", listed, withScope(rootStatusURL + "2"), client.ErrUnavailable},
			{"own partition", listed, withScope(rootStatusURL), nil},
			{"response by its subject", queried, createResponse(t, s.root, queried, queried, ocsp.Good), client.ErrUnavailable},
			{"unknown to the responder", queried, createResponse(t, s.root, s.root, queried, ocsp.Unknown), client.ErrUnavailable},
			{"LDAP only", issueLeaf(t, s.root, "ldap://pki.example/root", false), nil, errNoStatusSource},
		} {
			t.Log(testCase.name)
			s.contentsByURL[rootStatusURL] = testCase.content
			s.requireLogin(testCase.expected, testCase.leaf)
			time.Sleep(minFetchInterval)
		}
	})
}

func TestListOfVersion1AdmitsOnlyTheCertificatesThatItOmits(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		s := newStatusFixture(t, f)
		revoked := issueLeaf(t, s.root, rootStatusURL, false)
		var list pkix.CertificateList
		_, err := asn1.Unmarshal(createList(t, s.root, x509.RevocationList{}, revoked), &list)
		require.NoError(t, err)
		list.TBSCertList.Raw, list.TBSCertList.Version, list.TBSCertList.Extensions = nil, 0, nil
		signed, err := asn1.Marshal(list.TBSCertList)
		require.NoError(t, err)
		signature, err := crypto.SignMessage(s.root.key, rand.Reader, signed, crypto.SHA256)
		require.NoError(t, err)
		list.SignatureValue = asn1.BitString{Bytes: signature, BitLength: 8 * len(signature)}
		s.contentsByURL[rootStatusURL], err = asn1.Marshal(list)
		require.NoError(t, err)
		s.requireLogin(nil, issueLeaf(t, s.root, rootStatusURL, false))
		s.requireLogin(errCertificateRevoked, revoked)
	})
}
