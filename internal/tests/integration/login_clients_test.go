package integration

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/testbed/devcluster"
	"github.com/wayward-custody/sharevault/internal/tests/programtest"
)

// agentTokenTTL makes Vault Agent renew within a test. An agent that misses a renewal logs in again.
const agentTokenTTL = 6 * time.Second

func (b *binary) runRoleCommand(arguments ...string) []byte {
	timeoutFlag := []string{"--timeout", waitTimeout.String()}
	return b.expectExitCode(exitSuccess, slices.Concat([]string{"role"}, arguments, timeoutFlag)...)
}

// createLoginRoles creates the roles "approle", "jwt" and "cert", and returns the directory of their credentials.
func (b *binary) createLoginRoles(t *testing.T, ttl time.Duration) string {
	directory := t.TempDir()
	writeFile := func(name string, content []byte) string {
		file := filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(file, content, 0o600))
		return file
	}
	publicKey, key, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "web"}, NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	certificateFile := writeFile("client.pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))
	writeFile("client.key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}))
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: key}, nil)
	require.NoError(t, err)
	for name, audience := range map[string]string{"jwt": "sharevault", "wrong-audience": "other"} {
		text, err := jwt.Signed(signer).Claims(jwt.Claims{
			Issuer: "issuer", Subject: "web", Audience: jwt.Audience{audience},
			Expiry: jwt.NewNumericDate(template.NotAfter),
		}).Serialize()
		require.NoError(t, err)
		writeFile(name, []byte(text))
	}
	setRole := func(method string, flags ...string) []byte {
		arguments := []string{"set", method, "--method", method, "--allow", "read:login", "--ttl", ttl.String()}
		return b.runRoleCommand(append(arguments, flags...)...)
	}
	writeFile("role-id", setRole("approle", "--bound-cidr", "127.0.0.0/8"))
	writeFile("secret-id", b.runRoleCommand("secret-id", "create", "approle"))
	setRole("jwt", "--issuer", "issuer", "--audience", "sharevault",
		"--subject", "web", "--public-key-file", certificateFile)
	setRole("cert", "--subject", "web", "--authority-file", certificateFile)
	return directory
}

// agentMethods holds the "config" block of each auto-auth method of Vault Agent.
var agentMethods = map[string]string{
	"approle":    `role_id_file_path = "role-id", secret_id_file_path = "secret-id"`,
	"jwt":        `role = "jwt", path = "jwt", remove_jwt_after_reading = false`,
	"kubernetes": `role = "jwt", token_path = "jwt"`,
	"cert":       `client_cert = "client.pem", client_key = "client.key"`,
}

// startAgent runs Vault Agent, which writes its token to METHOD.token and the secret to METHOD.output.
func (s kvServer) startAgent(t *testing.T, directory, method string) {
	config := fmt.Sprintf(`auto_auth {
  method %[1]q { config = { %[2]s } }
  sink "file" { config = { path = "%[1]s.token" } }
}
template {
  contents = "{{ with secret \"secret/data/login/a\" }}{{ .Data.data.value_base64 | base64Decode }}{{ end }}"
  destination = "%[1]s.output"
}`, method, agentMethods[method])
	require.NoError(t, os.WriteFile(filepath.Join(directory, method+".hcl"), []byte(config), 0o600))
	var output bytes.Buffer
	agent := s.newCommand(t, "vault", "agent", "-config", method+".hcl")
	agent.Dir, agent.Stdout, agent.Stderr = directory, &output, &output
	require.NoError(t, agent.Start())
	t.Cleanup(func() {
		_ = agent.Process.Kill()
		if _ = agent.Wait(); t.Failed() {
			t.Logf("output of the agent of method %s:\n%s", method, &output)
		}
	})
}

// checkLoginClients runs hvac and Vault Agent with each login method.
func (b *binary) checkLoginClients(t *testing.T, gateway kvServer) {
	cluster, err := devcluster.Open(b.directory)
	require.NoError(t, err)
	waitUntil(t, "the gateway stores the secret", func() error {
		_, err := openGateway(t, cluster, 0, cluster.GetToken()).Put(t.Context(), "login/a", []byte("original"))
		return err
	})
	anonymous := slices.DeleteFunc(slices.Clone(gateway), func(variable string) bool {
		return strings.HasPrefix(variable, "VAULT_TOKEN=")
	})
	t.Run("hvac", func(t *testing.T) {
		programtest.RequireCommand(t, systemPython, "-c", "import hvac")
		expected, err := os.ReadFile(filepath.Join(compatibilityDirectory, "hvac_login.expected"))
		require.NoError(t, err)
		program := filepath.Join(compatibilityDirectory, "hvac_login.py")
		directory := b.createLoginRoles(t, 5*time.Minute)
		require.Equal(t, string(expected), anonymous.runProgram(t, systemPython, program, directory))
	})
	t.Run("agent", func(t *testing.T) {
		programtest.FindProgram(t, "vault")
		directory := b.createLoginRoles(t, agentTokenTTL)
		readFile := func(name string) string {
			content, _ := os.ReadFile(filepath.Join(directory, name)) // The agent may not have written it yet.
			return string(content)
		}
		for method := range agentMethods {
			anonymous.startAgent(t, directory, method)
		}
		renewedTexts := map[string]string{}
		for method := range agentMethods {
			waitUntil(t, "the agent of method "+method+" renders the secret, and has renewed its token", func() error {
				info, err := os.Stat(filepath.Join(directory, method+".token"))
				if err != nil || time.Since(info.ModTime()) < agentTokenTTL || readFile(method+".output") != "original" {
					return errors.New("the output file lacks the secret, or the token is within its first lifetime")
				}
				renewedTexts[method] = readFile(method + ".token")
				// The agents use the first gateway.
				other := kvServer{"VAULT_ADDR=" + cluster.GetGatewayURLs()[1], "VAULT_TOKEN=" + renewedTexts[method]}
				return slices.Concat(anonymous, other).checkRenewal(t)
			})
		}
		for _, role := range []string{"approle", "jwt", "cert"} {
			b.runRoleCommand("revoke-tokens", role)
		}
		for method, renewedText := range renewedTexts {
			waitForRefusal(t, openGateway(t, cluster, 1, renewedText), "login/a", "invalid token")
			waitUntil(t, "the agent of method "+method+" logs in again", func() error {
				_, err := openGateway(t, cluster, 1, readFile(method+".token")).Get(t.Context(), "login/a")
				return err
			})
		}
	})
}

// checkRenewal returns nil if the token of s is valid, although its first lifetime has ended.
func (s kvServer) checkRenewal(t *testing.T) error {
	startedAt := time.Now()
	output, err := s.newCommand(t, "vault", "token", "lookup", "-format=json").Output()
	var response struct {
		Data struct {
			CreationTime int64 `json:"creation_time"`
		} `json:"data"`
	}
	if err := errors.Join(err, json.Unmarshal(output, &response)); err != nil {
		return err
	}
	if age := startedAt.Sub(time.Unix(response.Data.CreationTime+1, 0)); age < agentTokenTTL {
		return fmt.Errorf("the token has the age %v, expected %v or more", age, agentTokenTTL)
	}
	return nil
}
