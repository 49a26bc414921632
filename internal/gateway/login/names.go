package login

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"net/url"
	"slices"
	"strings"
)

// Invariant: the host in a pattern is compared only with a host that the name constraints of the chain cover. Those
// cover a DNS name, the domain of an email address and the host of a URI, but no common name (RFC 5280, 4.2.1.10).
// So a pattern selects one kind of name, and no wildcard crosses the end of a host. Only "*" matches every name.

var nameConstraintsID = asn1.ObjectIdentifier{2, 5, 29, 30}

// isUnconstrained reports whether no authority of a verified chain has name constraints.
func isUnconstrained(chain []*x509.Certificate) bool {
	return !slices.ContainsFunc(chain[1:], func(authority *x509.Certificate) bool {
		return slices.ContainsFunc(authority.Extensions, func(extension pkix.Extension) bool {
			return extension.Id.Equal(nameConstraintsID)
		})
	})
}

// findAlternativeName returns a subject alternative name of leaf that matches one of patterns, or "".
func findAlternativeName(patterns []string, leaf *x509.Certificate) string {
	for _, pattern := range patterns {
		isURI := strings.Contains(pattern, ":")
		isEmail := !isURI && strings.Contains(pattern, "@")
		for _, name := range leaf.DNSNames {
			if name != "" && !isURI && !isEmail && matchesPattern(pattern, name) {
				return name
			}
		}
		for _, address := range leaf.EmailAddresses {
			if address != "" && (pattern == "*" || isEmail && matchesEmailAddress(pattern, address)) {
				return address
			}
		}
		for _, uri := range leaf.URIs {
			if pattern == "*" || isURI && matchesURI(pattern, uri) {
				return uri.String()
			}
		}
	}
	return ""
}

// matchesEmailAddress refuses a second "@", which a quoted local part can hold.
func matchesEmailAddress(pattern, address string) bool {
	return strings.Count(address, "@") == 1 && matchesPattern(pattern, address)
}

// matchesURI lets a pattern that ends with a wildcard in its host match every path.
func matchesURI(pattern string, uri *url.URL) bool {
	schemePattern, restPattern, hasHost := strings.Cut(pattern, "://")
	if !hasHost {
		return pattern == uri.Scheme+":*" || uri.Opaque != "" && matchesPattern(pattern, uri.String())
	}
	hostPattern, _, hasPath := strings.Cut(restPattern, "/")
	pathPattern := restPattern[len(hostPattern):]
	if !hasPath && strings.HasSuffix(hostPattern, "*") {
		pathPattern = "*"
	}
	path, hasPlainHost := strings.CutPrefix(uri.String(), uri.Scheme+"://"+uri.Host)
	return hasPlainHost && uri.User == nil && matchesPattern(schemePattern, uri.Scheme) &&
		matchesPattern(hostPattern, uri.Host) && matchesPattern(pathPattern, path)
}
