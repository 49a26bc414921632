package identity

import (
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"

	"sharevault/internal/atomicfile"
)

func encodeKeyPair(certificate *x509.Certificate, key crypto.Signer) (certificatePEM, keyPEM []byte, err error) {
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), nil
}

func saveKeyPair(certificateFile, keyFile string, certificate *x509.Certificate, key crypto.Signer) error {
	certificatePEM, keyPEM, err := encodeKeyPair(certificate, key)
	if err != nil {
		return err
	}
	if err := atomicfile.Write(keyFile, keyPEM); err != nil {
		return err
	}
	return atomicfile.Write(certificateFile, certificatePEM)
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
