package login

import (
	"bytes"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"

	"github.com/go-jose/go-jose/v4"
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

func parsePEMKeys(content []byte) (keys []jose.JSONWebKey, err error) {
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		var key jose.JSONWebKey
		switch block.Type {
		case "PUBLIC KEY":
			key.Key, err = x509.ParsePKIXPublicKey(block.Bytes)
		case "RSA PUBLIC KEY":
			key.Key, err = x509.ParsePKCS1PublicKey(block.Bytes)
		case "CERTIFICATE":
			var certificate *x509.Certificate
			if certificate, err = x509.ParseCertificate(block.Bytes); err == nil {
				key.Key = certificate.PublicKey
			}
		default:
			err = fmt.Errorf("a PEM block has type %.40q, expected a public key or a certificate", block.Type)
		}
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return selectSignatureKeys(keys)
}

// parseKeySet skips the keys that it does not understand, as RFC 7517 recommends.
func parseKeySet(content []byte) (keys []jose.JSONWebKey, err error) {
	var set struct {
		Keys []json.RawMessage `json:"keys"`
	}
	if json.Unmarshal(content, &set) != nil {
		return nil, errors.New(`the key set is not a JSON object with the array "keys"`)
	}
	for _, encoded := range set.Keys {
		var key jose.JSONWebKey
		if key.UnmarshalJSON(encoded) != nil {
			continue
		}
		if !key.IsPublic() {
			return nil, errPrivateKey
		}
		keys = append(keys, jose.JSONWebKey{Key: key.Key, KeyID: key.KeyID, Algorithm: key.Algorithm, Use: key.Use})
	}
	return selectSignatureKeys(keys)
}

func selectSignatureKeys(keys []jose.JSONWebKey) ([]jose.JSONWebKey, error) {
	keys = slices.DeleteFunc(keys, func(key jose.JSONWebKey) bool {
		rsaKey, isRSA := key.Key.(*rsa.PublicKey)
		return !key.IsPublic() || key.Use == "enc" || isRSA && rsaKey.N.BitLen() < minRSABitCount
	})
	if len(keys) == 0 {
		return nil, fmt.Errorf("found no public signature key: expected ECDSA, Ed25519, or RSA of %d bits or more",
			minRSABitCount)
	}
	return keys, nil
}

// findKey returns nil if isSigner accepts one of the keys of role.
func (a *attempt) findKey(role *Role, isSigner func(jose.JSONWebKey) bool) error {
	if role.KeySetURL != "" {
		return a.remoteKeys.getSource(role).findKey(a.ctx, isSigner)
	}
	if keys, _ := parseKeySet(role.KeySet); !slices.ContainsFunc(keys, isSigner) { // After an error, keys is empty.
		return errUnknownSigner
	}
	return nil
}
