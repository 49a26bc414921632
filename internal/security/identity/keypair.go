package identity

import (
	"crypto"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
)

const certificateBlockType = "CERTIFICATE"

// EncodeCertificate returns certificate as a PEM block.
func EncodeCertificate(certificate *x509.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: certificate.Raw})
}

// LoadCertificate returns the first certificate in a PEM file, without verifying it.
func LoadCertificate(file string) (*x509.Certificate, error) {
	certificates, err := LoadCertificates(file)
	if err != nil {
		return nil, err
	}
	return certificates[0], nil
}

// LoadAuthorities returns a pool of the PEM certificates in file, which must have one.
func LoadAuthorities(file string) (*x509.CertPool, error) {
	certificates, err := LoadCertificates(file)
	if err != nil {
		return nil, fmt.Errorf("read authority certificate: %w", err)
	}
	return newCertificatePool(certificates), nil
}

func newCertificatePool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}

func encodeKeyPair(certificate *x509.Certificate, key crypto.Signer) (certificatePEM, keyPEM []byte, err error) {
	keyPEM, err = encodeKey(key)
	return EncodeCertificate(certificate), keyPEM, err
}

func encodeKey(key crypto.Signer) ([]byte, error) {
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), err
}

// EnsureCertificateKey generates the private key of a peer in file unless that exists, and returns it.
func EnsureCertificateKey(file string) (ed25519.PrivateKey, error) {
	_, generated, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	content, err := encodeKey(generated)
	if err != nil {
		return nil, err
	}
	if err := atomicfile.Create(file, content); err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	if content, err = os.ReadFile(file); err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(content); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes) // The type assertion fails after an error.
		if key, isEd25519 := parsed.(ed25519.PrivateKey); isEd25519 {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s holds no Ed25519 private key in PEM form", file)
}

func saveKeyPair(certificateFile, keyFile string, certificate *x509.Certificate, key crypto.Signer) error {
	certificatePEM, keyPEM, err := encodeKeyPair(certificate, key)
	if err != nil {
		return err
	}
	if err := atomicfile.WriteOrReplace(keyFile, keyPEM); err != nil {
		return err
	}
	return atomicfile.WriteOrReplace(certificateFile, certificatePEM)
}

func loadKeyPair(certificateFile, keyFile string) (*x509.Certificate, crypto.Signer, error) {
	pair, err := tls.LoadX509KeyPair(certificateFile, keyFile)
	if err != nil {
		return nil, nil, fmt.Errorf("load certificate %s and key %s: %w", certificateFile, keyFile, err)
	}
	key, isSigner := pair.PrivateKey.(crypto.Signer)
	if !isSigner {
		return nil, nil, fmt.Errorf("key %s is not a signing key", keyFile)
	}
	certificate, err := x509.ParseCertificate(pair.Certificate[0])
	return certificate, key, err
}
