package identity

import (
	"crypto/tls"
	"fmt"
	"sync"
	"time"
)

// httpsReloadInterval is the least time between two reads of an HTTPS certificate.
const httpsReloadInterval = time.Second

// LoadHTTPSCertificate returns a [tls.Config.GetCertificate] that serves the
// current content of the two files. While they are unusable, it serves their last
// usable content.
func LoadHTTPSCertificate(certificateFile, keyFile string) (func(*tls.ClientHelloInfo) (*tls.Certificate, error), error) {
	initial, err := tls.LoadX509KeyPair(certificateFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("load HTTPS certificate: %w", err)
	}
	var mutex sync.Mutex
	current, loadedAt := &initial, time.Now()
	return func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(loadedAt) >= httpsReloadInterval {
			if renewed, err := tls.LoadX509KeyPair(certificateFile, keyFile); err == nil {
				current = &renewed
			}
			loadedAt = time.Now()
		}
		return current, nil
	}, nil
}
