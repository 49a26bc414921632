package migrate

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// LoadVaultTLS returns the configuration that the vault command takes from the same environment variables.
func LoadVaultTLS(getVariable func(name string) string) (*tls.Config, error) {
	authorities, err := loadVaultAuthorities(getVariable)
	if err != nil {
		return nil, err
	}
	settings := &tls.Config{
		MinVersion: tls.VersionTLS12, RootCAs: authorities, ServerName: getVariable("VAULT_TLS_SERVER_NAME"),
	}
	certificateFile, keyFile := getVariable("VAULT_CLIENT_CERT"), getVariable("VAULT_CLIENT_KEY")
	if (certificateFile == "") != (keyFile == "") {
		return nil, errors.New("only one of VAULT_CLIENT_CERT and VAULT_CLIENT_KEY is set, expected both or neither")
	}
	if certificateFile != "" {
		certificate, err := tls.LoadX509KeyPair(certificateFile, keyFile)
		if err != nil {
			return nil, fmt.Errorf("VAULT_CLIENT_CERT and VAULT_CLIENT_KEY: %w", err)
		}
		// Config.Certificates would omit a certificate whose issuer the server does not announce.
		settings.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &certificate, nil
		}
	}
	return settings, nil
}

// loadVaultAuthorities returns nil for the authorities of the system.
func loadVaultAuthorities(getVariable func(name string) string) (pool *x509.CertPool, err error) {
	file, text, directory := getVariable("VAULT_CACERT"), getVariable("VAULT_CACERT_BYTES"), getVariable("VAULT_CAPATH")
	switch {
	case file != "":
		if pool, err = identity.LoadAuthorities(file); err != nil {
			return nil, fmt.Errorf("VAULT_CACERT: %w", err)
		}
	case text != "":
		if pool = x509.NewCertPool(); !pool.AppendCertsFromPEM([]byte(text)) {
			return nil, errors.New("VAULT_CACERT_BYTES holds no certificate in PEM format")
		}
	case directory != "":
		if pool, err = loadAuthorityDirectory(directory); err != nil {
			return nil, fmt.Errorf("VAULT_CAPATH %s: %w", directory, err)
		}
	}
	return pool, nil
}

// loadAuthorityDirectory includes the subdirectories, and skips the files without a certificate.
func loadAuthorityDirectory(directory string) (*x509.CertPool, error) {
	pool, hasCertificate, files := x509.NewCertPool(), false, os.DirFS(directory)
	err := fs.WalkDir(files, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		// Stat follows symbolic links, of which a mounted Kubernetes secret consists.
		if information, err := fs.Stat(files, name); err != nil || !information.Mode().IsRegular() {
			return err
		}
		content, err := fs.ReadFile(files, name)
		hasCertificate = pool.AppendCertsFromPEM(content) || hasCertificate
		return err
	})
	if err == nil && !hasCertificate {
		err = errors.New("no file holds a certificate in PEM format")
	}
	return pool, err
}
