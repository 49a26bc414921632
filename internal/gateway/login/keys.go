package login

import (
	"bytes"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-jose/go-jose/v4"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const minRSABitCount = 2048

var errPrivateKey = errors.New("a key is private or symmetric, expected only public keys")

// ConvertKeys returns one JSON Web Key Set with the keys of files. Each is such a set, or holds PEM public
// keys or certificates.
func ConvertKeys(files ...[]byte) ([]byte, error) {
	var converted jose.JSONWebKeySet
	for _, content := range files {
		parse := parsePEMKeys
		if bytes.HasPrefix(bytes.TrimSpace(content), []byte("{")) {
			parse = parseKeySet
		}
		keys, err := parse(content)
		if err != nil {
			return nil, err
		}
		converted.Keys = append(converted.Keys, keys...)
	}
	return json.Marshal(converted)
}

// parsePEMKeys omits the authorities in a chain of certificates, which sign no JWT.
func parsePEMKeys(content []byte) (keys []jose.JSONWebKey, err error) {
	var certificates []*x509.Certificate
	blocks, err := identity.DecodePEMBlocks(content)
	if err != nil {
		return nil, err
	}
	for _, block := range blocks {
		var key jose.JSONWebKey
		switch block.Type {
		case "PUBLIC KEY":
			key.Key, err = x509.ParsePKIXPublicKey(block.Bytes)
		case "RSA PUBLIC KEY":
			key.Key, err = x509.ParsePKCS1PublicKey(block.Bytes)
		case "CERTIFICATE":
			var certificate *x509.Certificate
			certificate, err = x509.ParseCertificate(block.Bytes)
			certificates = append(certificates, certificate)
		default:
			err = fmt.Errorf("a PEM block has type %.40q, expected a public key or a certificate", block.Type)
		}
		if err != nil {
			return nil, err
		} else if key.Key != nil {
			keys = append(keys, key)
		}
	}
	for _, certificate := range certificates {
		isIssued := func(other *x509.Certificate) bool {
			return !bytes.Equal(other.RawSubjectPublicKeyInfo, certificate.RawSubjectPublicKeyInfo) &&
				other.CheckSignatureFrom(certificate) == nil
		}
		if !slices.ContainsFunc(certificates, isIssued) {
			keys = append(keys, jose.JSONWebKey{Key: certificate.PublicKey})
		}
	}
	return requireSignatureKeys(keys)
}

// decodeKeySet fails only if content is no key set. It skips the keys that it does not understand, as RFC 7517
// recommends.
func decodeKeySet(content []byte) (keys []jose.JSONWebKey, err error) {
	var set map[string]json.RawMessage
	var elements []json.RawMessage
	if json.Unmarshal(content, &set) != nil || json.Unmarshal(set["keys"], &elements) != nil {
		return nil, errors.New(`the key set is not a JSON object with the array "keys"`)
	}
	for _, element := range elements {
		var fields map[string]json.RawMessage
		_ = json.Unmarshal(element, &fields) // An element without fields is skipped below.
		// The library refuses a key for a flaw in these optional fields, which no login uses.
		maps.DeleteFunc(fields, func(name string, _ json.RawMessage) bool { return strings.HasPrefix(name, "x5") })
		var key jose.JSONWebKey
		if encoded, err := json.Marshal(fields); err == nil && key.UnmarshalJSON(encoded) == nil {
			keys = append(keys, key)
		}
	}
	return keys, nil
}

// parseKeySet parses a key set that an operator has supplied.
func parseKeySet(content []byte) ([]jose.JSONWebKey, error) {
	keys, err := decodeKeySet(content)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(keys, func(key jose.JSONWebKey) bool { return !key.IsPublic() }) {
		return nil, errPrivateKey
	}
	return requireSignatureKeys(keys)
}

func selectSignatureKeys(keys []jose.JSONWebKey) []jose.JSONWebKey {
	return slices.DeleteFunc(keys, func(key jose.JSONWebKey) bool {
		rsaKey, isRSA := key.Key.(*rsa.PublicKey)
		return !key.IsPublic() || key.Use == "enc" || isRSA && rsaKey.N.BitLen() < minRSABitCount
	})
}

func requireSignatureKeys(keys []jose.JSONWebKey) ([]jose.JSONWebKey, error) {
	if keys = selectSignatureKeys(keys); len(keys) == 0 {
		return nil, fmt.Errorf("found no public signature key: expected ECDSA, Ed25519, or RSA of %d bits or more",
			minRSABitCount)
	}
	return keys, nil
}

// findKey returns nil if isSigner accepts one of the keys of role.
func (a *attempt) findKey(role *Role, isSigner func(jose.JSONWebKey) bool) error {
	if role.KeySetURL != "" {
		return a.remoteKeys.getSource(role).findKey(a.ctx, a.startedAt, isSigner)
	}
	if keys, _ := parseKeySet(role.KeySet); !slices.ContainsFunc(keys, isSigner) { // After an error, keys is empty.
		return errUnknownSigner
	}
	return nil
}
