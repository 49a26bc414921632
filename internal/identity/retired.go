package identity

import (
	"crypto/x509"
	"errors"
	"os"
	"slices"
)

// LoadAuthoritiesWithRetired includes the retired authorities, under which older logs are signed.
func LoadAuthoritiesWithRetired(file string) (*x509.CertPool, error) {
	current, err := LoadCertificates(file)
	if err != nil {
		return nil, err
	}
	retired, err := LoadCertificates(file + RetiredSuffix)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	authorities := x509.NewCertPool()
	for _, certificate := range slices.Concat(current, retired) {
		authorities.AddCert(certificate)
	}
	return authorities, nil
}
