package main

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"
)

// loginSite is outside isolatedRegion.
const loginSite = (isolatedRegion + 1) * sitesPerRegion

// A loginBody is the JSON body of a login request.
type loginBody map[string]string

// A loginSet holds the credentials and tokens that precede the isolation of a region.
type loginSet struct {
	validBodies []loginBody
	validToken  string
	revocations []revocation
}

// A revocation is one way to end token.
type revocation struct {
	name, token string
	apply       func()
}

// createAppRole creates the role name with one secret ID.
func (s *scenario) createAppRole(name string) (body loginBody, secretIDAccessor string) {
	roleID := s.requireCommand("role", "set", name, "--method", "approle", "--allow", "read:"+rootDirectory)
	var created struct {
		SecretID string `json:"secret_id"`
		Accessor string `json:"secret_id_accessor"`
	}
	s.requireNoError(json.Unmarshal(s.requireCommand("role", "secret-id", "create", name, "--json"), &created))
	return loginBody{"role_id": strings.TrimSpace(string(roleID)), "secret_id": created.SecretID}, created.Accessor
}

// createJWTRole creates the role name, and returns a function that signs a login for it.
func (s *scenario) createJWTRole(name string) (signLogin func(subject string, lifetime time.Duration) loginBody) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	s.requireNoError(err)
	encodedKey, err := x509.MarshalPKIXPublicKey(publicKey)
	s.requireNoError(err)
	keyFile := s.joinPath("..", name+".pem")
	block := pem.Block{Type: "PUBLIC KEY", Bytes: encodedKey}
	s.requireNoError(os.WriteFile(keyFile, pem.EncodeToMemory(&block), 0o600))
	s.requireCommand("role", "set", name, "--method", "jwt", "--allow", "read:"+rootDirectory,
		"--public-key-file", keyFile, "--issuer", name, "--audience", name, "--subject", name)
	return func(subject string, lifetime time.Duration) loginBody {
		encode, expiry := base64.RawURLEncoding.EncodeToString, time.Now().Add(lifetime).Unix()
		claims := fmt.Appendf(nil, `{"iss":%q,"aud":%[1]q,"sub":%q,"exp":%d}`, name, subject, expiry)
		content := encode([]byte(`{"alg":"EdDSA","typ":"JWT"}`)) + "." + encode(claims)
		return loginBody{"role": name, "jwt": content + "." + encode(ed25519.Sign(privateKey, []byte(content)))}
	}
}

// probeLogin logs in at loginSite, and returns the token, or "" after a refusal.
func (s *scenario) probeLogin(name, expectedStatus string, body loginBody) string {
	response, err := s.recorder.gateways.sendRequest(loginSite, "", http.MethodPost, "auth/probe/login", body)
	s.requireNoError(err)
	s.addProbe(topicLogins, name, expectedStatus, response.formatStatus())
	var result struct {
		Auth struct {
			Token string `json:"client_token"`
		}
	}
	s.requireNoError(json.Unmarshal(response.body, &result))
	return result.Auth.Token
}

// lookUpToken needs no quorum of a key range, so its status shows only whether site accepts token.
func (s *scenario) lookUpToken(site int, token string) string {
	return s.requestResourceStatus(site, token, http.MethodGet, "auth/token/lookup-self", nil)
}

func (s *scenario) probeSelfService(token, call, expectedStatus string) {
	status := s.requestResourceStatus(loginSite, token, http.MethodPost, "auth/token/"+call, map[string]any{})
	s.addProbe(topicLogins, call+" without a region", expectedStatus, status)
}

// createLogins probes the conditions and rights of logins, and lets each gateway cache the tokens.
func (s *scenario) createLogins() loginSet {
	signLogin := s.createJWTRole("jwt")
	validBody, _ := s.createAppRole("valid")
	otherBody, accessor := s.createAppRole("secret-id")
	generationBody, _ := s.createAppRole("generation")
	deletedBody, _ := s.createAppRole("deleted")
	s.probeLogin("login with another role's secret ID", "403 denied",
		loginBody{"role_id": validBody["role_id"], "secret_id": otherBody["secret_id"]})
	s.probeLogin("login with another subject", "403 denied", signLogin("other", time.Hour))
	s.probeLogin("login with an expired JWT", "403 denied", signLogin("jwt", -time.Hour))

	logIn := func(body loginBody) string { return s.probeLogin("login", "200", body) }
	logins := loginSet{validBodies: []loginBody{validBody, signLogin("jwt", time.Hour)}, validToken: logIn(validBody)}
	ownToken := logIn(signLogin("jwt", time.Hour))
	logins.revocations = []revocation{
		{"revoke-self", ownToken, func() { s.probeSelfService(ownToken, "revoke-self", "204") }},
		{"secret-id revoke", logIn(otherBody), func() { s.requireCommand("role", "secret-id", "revoke", accessor) }},
		{"revoke-tokens", logIn(generationBody), func() { s.requireCommand("role", "revoke-tokens", "generation") }},
		{"role delete", logIn(deletedBody), func() { s.requireCommand("role", "delete", "deleted") }},
	}
	path := formatPath(staticDirectory, 0)
	for site := range s.siteCount {
		for _, next := range logins.revocations {
			s.addProbe(topicLogins, "get with a login token", "200",
				s.requestStatus(site, next.token, http.MethodGet, path, nil))
		}
		s.addProbe(topicLogins, "delete without the right", "403 denied",
			s.requestStatus(site, logins.validToken, http.MethodDelete, path, nil))
	}
	return logins
}

// probeLoginsInOutage revokes tokens while isolatedRegion is cut off, and asks each gateway maxRevocationDelay later.
func (s *scenario) probeLoginsInOutage(logins loginSet) {
	for _, next := range logins.revocations {
		next.apply()
	}
	deadline := time.Now().Add(maxRevocationDelay)
	s.sleepFor(maxFailoverDuration)
	for _, body := range logins.validBodies {
		s.probeSelfService(s.probeLogin("login without a region", "200", body), "renew-self", "200")
	}
	s.sleepFor(time.Until(deadline))
	for site := range s.siteCount {
		if site/sitesPerRegion == isolatedRegion {
			s.probeTokens(site, logins, "503 unavailable", "503 unavailable")
		} else {
			s.probeTokens(site, logins, "200", "403 denied")
		}
	}
}

func (s *scenario) probeLoginsAfterOutage(logins loginSet) {
	for site := range s.siteCount {
		s.waitUntil("the gateway accepts a valid token",
			func() bool { return s.lookUpToken(site, logins.validToken) == "200" })
		s.probeTokens(site, logins, "200", "403 denied")
	}
}

func (s *scenario) probeTokens(site int, logins loginSet, validStatus, revokedStatus string) {
	s.addProbe(topicLogins, fmt.Sprint("valid token in site ", site), validStatus,
		s.lookUpToken(site, logins.validToken))
	for _, next := range logins.revocations {
		name := fmt.Sprintf("token in site %d after %s", site, next.name)
		s.addProbe(topicLogins, name, revokedStatus, s.lookUpToken(site, next.token))
	}
}
