package identity

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"sync"
	"time"
)

// httpsReloadInterval is the least time between two reads of an HTTPS certificate.
const httpsReloadInterval = time.Second

// LoadHTTPSCertificate returns a [tls.Config.GetCertificate] that serves the
// current content of the two files. While they are damaged or outside their validity
// period, it serves their last usable content.
func LoadHTTPSCertificate(certificateFile, keyFile string) (func(*tls.ClientHelloInfo) (*tls.Certificate, error), error) {
	initial, err := loadHTTPSKeyPair(certificateFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("load HTTPS certificate: %w", err)
	}
	var mutex sync.Mutex
	current, loadedAt := &initial, time.Now()
	return func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(loadedAt) >= httpsReloadInterval {
			if renewed, err := loadHTTPSKeyPair(certificateFile, keyFile); err == nil && IsInValidityPeriod(renewed.Leaf) {
				current = &renewed
			}
			loadedAt = time.Now()
		}
		return current, nil
	}, nil
}

// loadHTTPSKeyPair also rejects a chain with a damaged block, which [tls.LoadX509KeyPair] skips.
func loadHTTPSKeyPair(certificateFile, keyFile string) (tls.Certificate, error) {
	if _, err := LoadCertificates(certificateFile); err != nil {
		return tls.Certificate{}, err
	}
	pair, err := tls.LoadX509KeyPair(certificateFile, keyFile)
	if err == nil {
		pair.Leaf = selectHTTPSLeaf(certificateFile, pair.Leaf)
		pair.Certificate[0] = pair.Leaf.Raw
	}
	return pair, err
}

// IsInValidityPeriod reports whether the validity period of certificate includes the current time.
func IsInValidityPeriod(certificate *x509.Certificate) bool {
	now := time.Now()
	return !now.Before(certificate.NotBefore) && !now.After(certificate.NotAfter)
}
