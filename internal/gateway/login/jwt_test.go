package login

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
)

const (
	testIssuer  = "https://issuer.example"
	testSubject = "system:serviceaccount:shop:web"
)

func generateKey(t *testing.T) *ecdsa.PrivateKey {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	return key
}

func encodePublicKey(t *testing.T, key any) []byte {
	encoded, err := x509.MarshalPKIXPublicKey(key)
	require.NoError(t, err)
	return pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: encoded})
}

func encodeKeySet(t *testing.T, keys ...any) []byte {
	var set jose.JSONWebKeySet
	for _, key := range keys {
		set.Keys = append(set.Keys, jose.JSONWebKey{Key: key})
	}
	encoded, err := json.Marshal(set)
	require.NoError(t, err)
	return encoded
}

func createJWTRole(keySet []byte) Role {
	return Role{
		Name: "web", Method: MethodJWT, Issuer: testIssuer, Audiences: []string{"sharevault"}, KeySet: keySet,
		Subjects: []string{"system:serviceaccount:shop:*"}, Claims: []string{"groups=ops", "groups=web", "project=42"},
	}
}

// signJWT returns a JWT that createJWTRole accepts for an hour, except for changes. A nil change removes a claim.
func signJWT(t *testing.T, algorithm jose.SignatureAlgorithm, key any, changes map[string]any) JWT {
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: algorithm, Key: key}, nil)
	require.NoError(t, err)
	all := map[string]any{
		"iss": testIssuer, "aud": []string{"other", "sharevault"}, "sub": testSubject, "project": 42,
		"groups": []string{"dev", "web"}, "exp": time.Now().Add(time.Hour).Unix(), "iat": time.Now().Unix(),
	}
	maps.Copy(all, changes)
	maps.DeleteFunc(all, func(_ string, value any) bool { return value == nil })
	text, err := jwt.Signed(signer).Claims(all).Serialize()
	require.NoError(t, err)
	return JWT{RoleName: "web", Text: text}
}

func TestJWTLoginChecksEachClaim(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		key, gateway := generateKey(t), f.startGateway(0)
		f.setRole(createJWTRole(encodeKeySet(t, key.Public())))
		replayed := signJWT(t, jose.ES256, key, map[string]any{"exp": time.Now().Add(10 * time.Second).Unix()})
		grant, err := gateway.LogIn(t.Context(), replayed)
		require.NoError(t, err)
		require.Equal(t, testSubject, grant.Subject)
		for _, testCase := range []struct {
			claim        string
			value        any
			expectedText string
		}{
			{"exp", time.Now().Unix() - 1, "has expired"},
			{"exp", nil, "lacks the claim exp"},
			{"exp", "tomorrow", "malformed"},
			{"nbf", time.Now().Add(time.Hour).Unix(), "(nbf)"},
			{"iat", time.Now().Add(time.Hour).Unix(), "(iat)"},
			{"aud", "other", "(aud)"},
			{"aud", nil, "(aud)"},
			{"iss", testIssuer + "/", "(iss)"},
			{"iss", nil, "(iss)"},
			{"sub", "system:serviceaccount:shopping:web", "subject"},
			{"sub", nil, "subject"},
			{"groups", []string{"dev"}, `claim "groups"`},
			{"project", 421, `claim "project"`},
			{"project", nil, `claim "project"`},
		} {
			changed := signJWT(t, jose.ES256, key, map[string]any{testCase.claim: testCase.value})
			f.requireDenial(gateway, changed, testCase.expectedText)
		}
		time.Sleep(10 * time.Second)
		f.requireDenial(gateway, replayed, "has expired")
		f.requireVerdict(gateway, grant.Text, nil)
	})
}

func TestJWTLoginAcceptsOnlyTheKeysOfItsRole(t *testing.T) {
	rsaKey, err := rsa.GenerateKey(rand.Reader, minRSABitCount)
	require.NoError(t, err)
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
		require.NoError(t, err)
		keySet, err := ConvertKeys(encodePublicKey(t, rsaKey.Public()), encodeKeySet(t, publicKey))
		require.NoError(t, err)
		f.setRole(createJWTRole(keySet))
		gateway, valid := f.startGateway(0), signJWT(t, jose.RS256, rsaKey, nil)
		for _, credential := range []JWT{valid, signJWT(t, jose.EdDSA, privateKey, nil)} {
			_, err = gateway.LogIn(t.Context(), credential)
			require.NoError(t, err)
		}
		parts := strings.Split(valid.Text, ".")
		otherParts := strings.Split(signJWT(t, jose.RS256, rsaKey, map[string]any{"jti": "other"}).Text, ".")
		for _, credential := range []JWT{
			signJWT(t, jose.ES256, generateKey(t), nil), {"absent", valid.Text}, {f.role.Name, valid.Text},
			{"web", parts[0] + "." + otherParts[1] + "." + parts[2]},
		} {
			f.requireDenial(gateway, credential, "none of its keys")
		}
		unsigned := base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + parts[1] + "."
		for _, credential := range []JWT{
			{"web", unsigned}, {"web", "text"}, signJWT(t, jose.HS256, encodePublicKey(t, rsaKey.Public()), nil),
		} {
			f.requireDenial(gateway, credential, "malformed")
		}
	})
}

func TestPrivateKeysAreNotStoredInARole(t *testing.T) {
	key := generateKey(t)
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	privatePEM := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded})
	for _, content := range [][]byte{
		privatePEM, encodeKeySet(t, key), encodeKeySet(t, []byte("shared")), nil, []byte("{}"),
	} {
		_, err := ConvertKeys(content)
		require.Error(t, err)
		_, err = ConvertAuthorities(content)
		require.Error(t, err)
	}
}

// keyServer is an issuer that serves keySet, or fails if that is nil.
type keyServer struct {
	keySet     []byte
	fetchCount int
	// beforeReply may be nil.
	beforeReply func()
}

func (s *keyServer) RoundTrip(*http.Request) (*http.Response, error) {
	if s.beforeReply != nil {
		s.beforeReply()
	}
	if s.fetchCount++; s.keySet == nil {
		return nil, io.ErrUnexpectedEOF
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(s.keySet))}, nil
}

func TestLoginInProgressDoesNotOutlastTheExclusionOfItsSubject(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		key, gateway, role := generateKey(t), f.startGateway(0), createJWTRole(nil)
		role.KeySetURL = testIssuer + "/keys"
		f.setRole(role)
		gateway.remoteKeys.transport = &keyServer{keySet: encodeKeySet(t, key.Public()), beforeReply: func() {
			role.Subjects = []string{"other"}
			f.setRole(role)
			assert.NoError(t, f.admin.RevokeRoleTokens(t.Context(), role.Name))
			time.Sleep(propagationTime)
		}}
		credential := signJWT(t, jose.ES256, key, nil)
		grant, err := gateway.LogIn(t.Context(), credential)
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.Empty(t, grant.Text)
		f.requireDenial(gateway, credential, "does not accept the subject")
	})
}

func TestFetchedKeysFollowTheirIssuer(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		oldKey, newKey, gateway, role := generateKey(t), generateKey(t), f.startGateway(0), createJWTRole(nil)
		server := &keyServer{keySet: encodeKeySet(t, oldKey.Public())}
		gateway.remoteKeys.transport, role.KeySetURL = server, testIssuer+"/keys"
		f.setRole(role)
		requireResult := func(key *ecdsa.PrivateKey, expected error, expectedFetchCount int) {
			t.Helper()
			_, err := gateway.LogIn(t.Context(), signJWT(t, jose.ES256, key, nil))
			require.ErrorIs(t, err, expected)
			require.Equal(t, expectedFetchCount, server.fetchCount)
		}
		ageKeys := func(age time.Duration) {
			source := gateway.remoteKeys.getSource(&role)
			state := *source.state.Load()
			state.fetchedAt, state.attemptedAt = state.fetchedAt.Add(-age), state.attemptedAt.Add(-age)
			source.state.Store(&state)
		}
		requireResult(oldKey, nil, 1)
		server.keySet = encodeKeySet(t, oldKey.Public(), newKey.Public())
		requireResult(newKey, errKeysOutdated, 1)
		ageKeys(minFetchInterval)
		requireResult(newKey, nil, 2)
		server.keySet = encodeKeySet(t, newKey.Public())
		ageKeys(keyRefreshAge)
		requireResult(oldKey, errUnknownSigner, 3)
		server.keySet = nil
		ageKeys(keyRefreshAge)
		requireResult(newKey, nil, 4)
		ageKeys(maxKeyAge)
		requireResult(newKey, client.ErrUnavailable, 5)
	})
}

func TestKeyFetchVerifiesTheServerAndFollowsNoRedirect(t *testing.T) {
	keySet := encodeKeySet(t, generateKey(t).Public())
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/keys" {
			http.Redirect(writer, request, "/keys", http.StatusFound)
		}
		_, _ = writer.Write(keySet)
	}))
	defer server.Close()
	authorities := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	fetchKeys := func(path string, authorities []byte) error {
		source := new(remoteKeys).getSource(&Role{KeySetURL: server.URL + path, Authorities: authorities})
		_, err := source.fetchKeys(t.Context())
		return err
	}
	require.NoError(t, fetchKeys("/keys", authorities))
	require.ErrorContains(t, fetchKeys("/keys", nil), "certificate")
	require.ErrorContains(t, fetchKeys("/moved", authorities), "status is 302")
}
