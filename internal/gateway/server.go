package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"
)

const (
	readHeaderTimeout = 10 * time.Second
	readTimeout       = 20 * time.Second
	writeTimeout      = 90 * time.Second
	idleTimeout       = 5 * time.Minute
	shutdownTimeout   = 6 * time.Second
	maxHeaderSize     = 16 << 10
)

// CertificateSource returns the certificate for one handshake.
type CertificateSource = func(*tls.ClientHelloInfo) (*tls.Certificate, error)

// ServeHTTPS serves handler on listener, over TLS only, until ctx ends. It then
// waits a bounded time for the requests in flight.
func ServeHTTPS(ctx context.Context, listener net.Listener, getCertificate CertificateSource, handler http.Handler, logger *slog.Logger) error {
	server := &http.Server{
		Handler:           handler,
		TLSConfig:         &tls.Config{GetCertificate: getCertificate, MinVersion: tls.VersionTLS12},
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       readTimeout,
		WriteTimeout:      writeTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderSize,
		ConnContext:       attachConnection,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- server.ServeTLS(trackingListener{listener}, "", "") }()
	select {
	case err := <-serveErrors:
		return err
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if err := server.Shutdown(shutdownContext); err != nil {
		return errors.Join(err, server.Close())
	}
	return nil
}
