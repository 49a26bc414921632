package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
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
	maxHeaderSize     = 16 << 10
	// shutdownTimeout covers the headers of a request, and the longest time for which a change then runs.
	shutdownTimeout = readHeaderTimeout + maxChangeAge + 5*time.Second
	// cancellationTimeout is the time in which a canceled request sends its response. With shutdownTimeout
	// and the drain time of 10 s, it is below the systemd unit's TimeoutStopSec of 60 s.
	cancellationTimeout = 5 * time.Second
)

// CertificateSource returns the certificate for one handshake.
type CertificateSource = func(*tls.ClientHelloInfo) (*tls.Certificate, error)

// ServeHTTPS serves handler on listener, over TLS only, until ctx ends. It then
// waits for the requests in flight, and cancels those that remain after shutdownTimeout.
func ServeHTTPS(ctx context.Context, listener net.Listener, getCertificate CertificateSource, handler http.Handler, logger *slog.Logger) error {
	requestContext, cancelRequests := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelRequests()
	// The handshake proves the key of an optional client certificate, and a login verifies its chain.
	tlsConfig := &tls.Config{
		GetCertificate: getCertificate, MinVersion: tls.VersionTLS12, ClientAuth: tls.RequestClientCert,
	}
	server := &http.Server{
		BaseContext:       func(net.Listener) context.Context { return requestContext },
		Handler:           handler,
		TLSConfig:         tlsConfig,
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
	defer time.AfterFunc(shutdownTimeout, cancelRequests).Stop()
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout+cancellationTimeout)
	defer cancel()
	if err := server.Shutdown(shutdownContext); err != nil {
		return errors.Join(fmt.Errorf("requests were still in flight %v after the listener closed: %w",
			shutdownTimeout+cancellationTimeout, err), server.Close())
	}
	return nil
}
