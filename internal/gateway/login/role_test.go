package login

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wayward-custody/sharevault/internal/gateway/token"
)

func TestPatternsMatchLikeRegularExpressions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pattern := rapid.StringMatching(`[ab*]{0,6}`).Draw(t, "pattern")
		text := rapid.StringMatching(`[ab]{0,6}`).Draw(t, "text")
		expected := regexp.MustCompile("^" + strings.ReplaceAll(pattern, "*", ".*") + "$").MatchString(text)
		require.Equal(t, expected, matchesAnyPattern([]string{pattern}, text))
	})
}

func TestIncompleteOrAmbiguousRoleIsRefused(t *testing.T) {
	valid := createJWTRole(encodeKeySet(t, generateKey(t).Public()))
	valid.Rights, valid.TTL, valid.MaxTTL = parseRights(t, "read:a"), testTTL, testMaxTTL
	require.NoError(t, valid.ValidateFields())
	for expectedText, changeRole := range map[string]func(*Role){
		"name must":            func(r *Role) { r.Name = "a b" },
		"no rights":            func(r *Role) { r.Rights = parseRights(t, "") },
		"TTL <= maximum":       func(r *Role) { r.MaxTTL = MaxLifetime + time.Second },
		"whole seconds":        func(r *Role) { r.TTL += time.Millisecond },
		"rate limit":           func(r *Role) { r.Limits.TotalRateLimit = token.MaxRateLimit + 1 },
		"expected approle":     func(r *Role) { r.Method = "userpass" },
		"approle takes no":     func(r *Role) { r.Method = MethodAppRole },
		"cert needs":           func(r *Role) { r.Method = MethodCertificate },
		"an audience":          func(r *Role) { r.Audiences = nil },
		"empty subject":        func(r *Role) { r.Audiences = []string{""} },
		"a subject or a claim": func(r *Role) { r.Subjects, r.Claims = nil, nil },
		"NAME=PATTERN":         func(r *Role) { r.Claims = []string{"project"} },
		"either keys":          func(r *Role) { r.KeySetURL = testIssuer },
		"https://":             func(r *Role) { r.KeySet, r.KeySetURL = nil, "http://issuer.example" },
	} {
		role := valid
		changeRole(&role)
		require.ErrorContains(t, role.ValidateFields(), expectedText)
	}
}

type testCertificate struct {
	*x509.Certificate
	key *ecdsa.PrivateKey
}

// issueCertificate returns a certificate that is valid for a minute. It signs itself if parent is nil.
func issueCertificate(t *testing.T, parent *testCertificate, template x509.Certificate) *testCertificate {
	issued := &testCertificate{&template, generateKey(t)}
	template.NotBefore, template.NotAfter, template.BasicConstraintsValid = time.Now(), time.Now().Add(time.Minute), true
	if parent == nil {
		parent = issued
	}
	encoded, err := x509.CreateCertificate(rand.Reader, &template, parent.Certificate, issued.key.Public(), parent.key)
	require.NoError(t, err)
	issued.Certificate, err = x509.ParseCertificate(encoded)
	require.NoError(t, err)
	return issued
}

func TestCertificateLoginChecksTheChainAndItsNames(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		const message = "no role accepts"
		root := issueCertificate(t, nil, x509.Certificate{IsCA: true, Subject: pkix.Name{CommonName: "root"}})
		middle := issueCertificate(t, root, x509.Certificate{IsCA: true, Subject: pkix.Name{CommonName: "middle"}})
		role := f.setRole(Role{
			Name: "web", Method: MethodCertificate, Subjects: []string{"*.web.example", "spiffe://example/web"},
			Authorities: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Raw}),
		})
		createCredential := func(parent *testCertificate, template x509.Certificate) Certificate {
			leaf := issueCertificate(t, parent, template)
			return Certificate{Chain: []*x509.Certificate{leaf.Certificate, middle.Certificate}}
		}
		gateway, names := f.startGateway(0), []string{"a.web.example"}
		for expectedSubject, template := range map[string]x509.Certificate{
			"a.web.example":        {DNSNames: names},
			"b.web.example":        {Subject: pkix.Name{CommonName: "b.web.example"}},
			"spiffe://example/web": {URIs: []*url.URL{{Scheme: "spiffe", Host: "example", Path: "/web"}}},
		} {
			grant, err := gateway.LogIn(t.Context(), createCredential(middle, template))
			require.NoError(t, err)
			require.Equal(t, expectedSubject, grant.Subject)
		}
		valid := createCredential(middle, x509.Certificate{DNSNames: names})
		serverUsage := []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
		f.requireDenial(gateway, createCredential(middle, x509.Certificate{DNSNames: []string{"a.db.example"}}), message)
		server := createCredential(middle, x509.Certificate{DNSNames: names, ExtKeyUsage: serverUsage})
		f.requireDenial(gateway, server, message)
		f.requireDenial(gateway, createCredential(nil, x509.Certificate{DNSNames: names}), message)
		f.requireDenial(gateway, Certificate{Chain: valid.Chain[:1]}, message)
		f.requireDenial(gateway, Certificate{RoleName: f.role.Name, Chain: valid.Chain}, message)
		f.requireDenial(gateway, Certificate{}, "no client certificate")

		role.Name = "second"
		f.setRole(role)
		f.requireDenial(gateway, valid, "several roles")
		valid.RoleName = role.Name
		grant, err := gateway.LogIn(t.Context(), valid)
		require.NoError(t, err)
		require.Equal(t, role.Name, grant.Name)
		time.Sleep(time.Minute)
		f.requireDenial(gateway, valid, message)
	})
}
