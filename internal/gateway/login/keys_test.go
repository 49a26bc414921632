package login

import (
	"bytes"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"
)

func TestKeySetWithoutAUsableKeyWithdrawsTheCachedOnes(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		key, gateway, role, server := generateKey(t), f.startGateway(0), createJWTRole(nil), new(keyServer)
		gateway.remoteKeys.transport, role.KeySetURL = server, testIssuer+"/keys"
		f.setRole(role)
		logInWithSet := func(keySet []byte) error {
			server.keySet = keySet
			source := gateway.remoteKeys.getSource(&role)
			source.state.Store(&keyState{keys: source.state.Load().keys, fetchedAt: time.Now().Add(-keyRefreshAge)})
			_, err := gateway.LogIn(t.Context(), signJWT(t, jose.ES256, key, nil))
			return err
		}
		for keySet, expected := range map[string]error{
			`{"keys":[]}`:                             errUnknownSigner,
			`{"keys":null}`:                           errUnknownSigner,
			`{"keys":[{"kty":"unknown"}]}`:            errUnknownSigner,
			`{"keys":[{"kty":"oct","k":"c2VjcmV0"}]}`: errUnknownSigner,
			string(encodeKeySet(t, key)):              errUnknownSigner,
			`{"error":"try again"}`:                   nil,
			`<html>`:                                  nil,
		} {
			require.NoError(t, logInWithSet(encodeKeySet(t, key.Public())))
			require.ErrorIs(t, logInWithSet([]byte(keySet)), expected, "%.20s", keySet)
		}
	})
}

func TestFlawInAnOptionalFieldDropsNoKey(t *testing.T) {
	key := generateKey(t)
	keySet := strings.Replace(string(encodeKeySet(t, key.Public())), `"kty"`, `"x5c":["?"],"x5t":"?","kty"`, 1)
	keys, err := parseKeySet([]byte(keySet))
	require.NoError(t, err)
	require.True(t, key.PublicKey.Equal(keys[0].Key))
}

func TestAuthorityOfACertificateChainSignsNoJWT(t *testing.T) {
	root := issueCertificate(t, nil, x509.Certificate{IsCA: true, Subject: pkix.Name{CommonName: "root"}})
	selfSigned := issueCertificate(t, nil, x509.Certificate{IsCA: true, Subject: pkix.Name{CommonName: "other"}})
	leaf := issueCertificate(t, root, x509.Certificate{})
	var content []byte
	for _, certificate := range []*testCertificate{leaf, root, selfSigned} {
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})...)
	}
	keys, err := parsePEMKeys(content)
	require.NoError(t, err)
	require.Equal(t, []jose.JSONWebKey{{Key: leaf.PublicKey}, {Key: selfSigned.PublicKey}}, keys)
}

func TestPEMFileWithASkippedBlockIsRefused(t *testing.T) {
	root := issueCertificate(t, nil, x509.Certificate{IsCA: true, Subject: pkix.Name{CommonName: "root"}})
	leafText := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: issueCertificate(t, root, x509.Certificate{}).Raw})
	rootText := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Raw})
	for name, testCase := range map[string]struct {
		content []byte
		isValid bool
	}{
		"clean":              {slices.Concat(leafText, rootText), true},
		"CR LF":              {bytes.ReplaceAll(slices.Concat(leafText, rootText), []byte("\n"), []byte("\r\n")), true},
		"byte order mark":    {slices.Concat([]byte("\ufeff"), leafText, rootText), false},
		"damaged first line": {slices.Concat(leafText[1:], rootText), false},
		"no line feed":       {slices.Concat(bytes.TrimSpace(leafText), rootText, rootText), false},
	} {
		_, keyErr := ConvertKeys(testCase.content)
		_, authorityErr := ConvertAuthorities(testCase.content)
		for _, err := range []error{keyErr, authorityErr} {
			if testCase.isValid {
				require.NoError(t, err, name)
			} else {
				require.ErrorContains(t, err, "byte order mark", name)
			}
		}
	}
}
