package gateway

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"fmt"
	"net/http"
	"os"
	"strings"
)

// TokenSet holds the SHA-256 digests of the accepted tokens.
type TokenSet [][sha256.Size]byte

// LoadTokenSet reads one hexadecimal SHA-256 digest per line. It skips empty
// lines and lines that start with "#".
func LoadTokenSet(file string) (TokenSet, error) {
	content, err := os.ReadFile(file)
	if err != nil {
		return nil, fmt.Errorf("read token file: %w", err)
	}
	var tokens TokenSet
	for index, line := range strings.Split(string(content), "\n") {
		line = strings.TrimSpace(line)
		if line == "" || strings.HasPrefix(line, "#") {
			continue
		}
		digest, err := hex.DecodeString(line)
		if err != nil || len(digest) != sha256.Size {
			return nil, fmt.Errorf("token file %s: line %d is not a hexadecimal SHA-256 digest", file, index+1)
		}
		tokens = append(tokens, [sha256.Size]byte(digest))
	}
	if len(tokens) == 0 {
		return nil, fmt.Errorf("token file %s has no digest", file)
	}
	return tokens, nil
}

// containsToken compares token with every digest in constant time.
func (s TokenSet) containsToken(token string) bool {
	digest := sha256.Sum256([]byte(token))
	match := 0
	for index := range s {
		match |= subtle.ConstantTimeCompare(s[index][:], digest[:])
	}
	return match == 1 && token != ""
}

func getRequestToken(request *http.Request) string {
	if token := request.Header.Get("X-Vault-Token"); token != "" {
		return token
	}
	if token, isBearer := strings.CutPrefix(request.Header.Get("Authorization"), "Bearer "); isBearer {
		return token
	}
	return ""
}
