package login

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
)

// maxClockSkew is the time by which "nbf" and "iat" may be ahead. "exp" has no allowance.
const maxClockSkew = time.Minute

// signatureAlgorithms omits "none" and HMAC, whose key would be public here.
var signatureAlgorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512,
	jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// errUnknownSigner also stands for an unknown role, so that a caller without a valid JWT learns no role's name.
var errUnknownSigner = newDenial("the role is unknown, or none of its keys has signed the JWT")

func (r *Role) validateJWTFields() error {
	switch {
	case r.Issuer == "" || len(r.Audiences) == 0:
		return errors.New("method jwt needs an issuer and an audience")
	case len(r.Subjects)+len(r.Claims) == 0:
		return errors.New("method jwt needs a subject or a claim, because an issuer may sign any audience for anyone")
	case (len(r.KeySet) == 0) == (r.KeySetURL == ""):
		return errors.New("method jwt needs either keys or the URL of a key set")
	case r.KeySetURL == "" && len(r.Authorities) > 0:
		return errors.New("method jwt takes an authority only for the URL of a key set")
	}
	for _, claim := range r.Claims {
		if name, pattern, _ := strings.Cut(claim, "="); name == "" || pattern == "" {
			return fmt.Errorf("claim %.80q is not of the form NAME=PATTERN", claim)
		}
	}
	if r.KeySetURL == "" {
		_, err := parseKeySet(r.KeySet)
		return err
	}
	parsed, err := url.Parse(r.KeySetURL)
	if err != nil || parsed.Scheme != "https" || parsed.Host == "" || parsed.User != nil {
		return errors.New("the URL of a key set must start with https://, name a host and have no credentials")
	}
	return nil
}

// JWT is the [Credential] of [MethodJWT].
type JWT struct{ RoleName, Text string }

func (j JWT) authenticate(attempt *attempt) (*proof, error) {
	// The errors of the library can quote the JWT.
	parsed, err := jwt.ParseSigned(j.Text, signatureAlgorithms)
	if err != nil {
		return nil, newDenial("the JWT is malformed, or its algorithm is not one of %v", signatureAlgorithms)
	}
	role := findRole(attempt.set, getRoleKey(j.RoleName))
	if role == nil || role.Method != MethodJWT {
		return nil, errUnknownSigner
	}
	var registered jwt.Claims
	var all map[string]any
	header := parsed.Headers[0]
	err = attempt.findKey(role, func(key jose.JSONWebKey) bool {
		return (key.KeyID == "" || header.KeyID == "" || key.KeyID == header.KeyID) &&
			(key.Algorithm == "" || key.Algorithm == header.Algorithm) && parsed.Claims(key.Key) == nil
	})
	if err != nil {
		return nil, err
	}
	// findKey has verified the signature.
	if parsed.UnsafeClaimsWithoutVerification(&registered, &all) != nil {
		return nil, newDenial("the claims of the JWT are malformed")
	}
	if err := role.checkClaims(&registered, all, attempt.now); err != nil {
		return nil, err
	}
	return &proof{role: role, subject: registered.Subject}, nil
}

func (r *Role) checkClaims(registered *jwt.Claims, all map[string]any, now time.Time) error {
	if registered.Expiry == nil || !now.Before(registered.Expiry.Time()) {
		return newDenial("the JWT has expired, or lacks the claim exp")
	}
	expected := jwt.Expected{Issuer: r.Issuer, AnyAudience: r.Audiences, Time: now}
	if err := registered.ValidateWithLeeway(expected, maxClockSkew); err != nil {
		return newDenial("%s", strings.TrimPrefix(err.Error(), "go-jose/go-jose/jwt: "))
	}
	if len(r.Subjects) > 0 && (registered.Subject == "" || !matchesAnyPattern(r.Subjects, registered.Subject)) {
		return newDenial("the role does not accept the subject %.200q", registered.Subject)
	}
	patternsByName := map[string][]string{}
	for _, claim := range r.Claims {
		name, pattern, _ := strings.Cut(claim, "=")
		patternsByName[name] = append(patternsByName[name], pattern)
	}
	for name, patterns := range patternsByName {
		if !matchesClaim(patterns, all[name]) {
			return newDenial("the claim %q is absent, or the role does not accept its value", name)
		}
	}
	return nil
}

// matchesClaim accepts a list if one of its elements matches.
func matchesClaim(patterns []string, value any) bool {
	switch typed := value.(type) {
	case string:
		return matchesAnyPattern(patterns, typed)
	case bool:
		return matchesAnyPattern(patterns, strconv.FormatBool(typed))
	case float64:
		// Larger numbers have been rounded, so another one could match.
		const exactLimit = 1 << 53
		return max(typed, -typed) < exactLimit && matchesAnyPattern(patterns, strconv.FormatFloat(typed, 'f', -1, 64))
	case []any:
		return slices.ContainsFunc(typed, func(element any) bool { return matchesClaim(patterns, element) })
	default:
		return false
	}
}
