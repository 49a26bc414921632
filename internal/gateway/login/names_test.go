package login

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCertificateLoginStaysWithinNameConstraints(t *testing.T) {
	domains := []string{".web.example"}
	root := issueCertificate(t, nil, x509.Certificate{IsCA: true, Subject: pkix.Name{CommonName: "root"}})
	team := issueCertificate(t, root, x509.Certificate{
		IsCA: true, Subject: pkix.Name{CommonName: "team"},
		PermittedDNSDomains: domains, PermittedEmailAddresses: domains, PermittedURIDomains: domains,
	})
	withURI := func(text string) x509.Certificate {
		parsed, err := url.Parse(text)
		require.NoError(t, err)
		return x509.Certificate{URIs: []*url.URL{parsed}}
	}
	withCommonName := x509.Certificate{Subject: pkix.Name{CommonName: "a.batch.example"}, DNSNames: []string{"a.web.example"}}
	withEmail := x509.Certificate{EmailAddresses: []string{"a.batch.example@a.web.example"}}
	for _, testCase := range []struct {
		issuer           *testCertificate
		template         x509.Certificate
		pattern          string
		expectedAccepted bool
	}{
		{root, withCommonName, "*.batch.example", true},
		{team, withCommonName, "*.batch.example", false},
		{team, withCommonName, "*.web.example", true},
		{team, x509.Certificate{Subject: withCommonName.Subject}, "*", true},
		{team, withEmail, "a.batch.*", false},
		{team, withEmail, "*@a.web.example", true},
		{team, withEmail, "*", true},
		{team, x509.Certificate{EmailAddresses: []string{`"a@batch."@a.web.example`}}, "*@batch.*", false},
		{team, withURI("spiffe://a.web.example/a.batch.example"), "*.batch.example", false},
		{team, withURI("spiffe://a.web.example/a.batch.example/b"), "spiffe://*.batch.example/*", false},
		{team, withURI("spiffe://a.batch.example@a.web.example/b"), "spiffe://a.batch.*", false},
		{team, withURI("spiffe://a.web.example/b/c"), "spiffe://*.web.example/*", true},
		{team, withURI("spiffe://a.web.example/b/c"), "spiffe://a.web.example", false},
		{team, withURI("spiffe://a.web.example/b/c"), "spiffe://*", true},
		{team, withURI("spiffe://a.web.example/b/c"), "*", true},
		{root, withURI("urn:service:web"), "urn:service:*", true},
		{team, withURI("spiffe://a.web.example/b/c"), "spiffe:*", true},
		{team, withURI("https://a.web.example/b/c"), "spiffe:*", false},
		{team, withURI("spiffe://a.web.example/a.batch.example"), "spiffe:*.batch.example", false},
	} {
		role := &Role{
			Method: MethodCertificate, Subjects: []string{testCase.pattern},
			Authorities: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Raw}),
		}
		leaf := issueCertificate(t, testCase.issuer, testCase.template)
		subject, err := Certificate{Chain: []*x509.Certificate{leaf.Certificate, team.Certificate}}.findSubject(&attempt{now: time.Now()}, role)
		require.NoError(t, err)
		require.Equal(t, testCase.expectedAccepted, subject != "", "pattern %q, subject %q", testCase.pattern, subject)
	}
}
