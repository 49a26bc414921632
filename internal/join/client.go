package join

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"sharevault/internal/identity"
	"sharevault/internal/tcp"
)

const (
	dialTimeout    = 5 * time.Second
	requestTimeout = time.Minute
	maxReplySize   = 16 << 20
)

// collectorClient calls collectors as provisioner, or without a certificate if that is nil.
type collectorClient struct {
	addresses   []string
	provisioner *identity.Snapshot
	authorities *x509.CertPool
}

// remoteError is a collector's message, which names its class.
type remoteError struct {
	class   error
	message string
}

func (e remoteError) Error() string { return e.message }
func (e remoteError) Unwrap() error { return e.class }

// callAny asks one collector after the other until one decides.
func (c collectorClient) callAny(ctx context.Context, path string, body []byte, reply any) error {
	if len(c.addresses) == 0 {
		return errors.New("the provisioner's configuration has no collector_addresses")
	}
	var failures error
	for _, address := range c.addresses {
		err := c.callCollector(ctx, address, path, body, reply)
		if _, isFinal := errors.AsType[remoteError](err); err == nil || isFinal {
			return err
		}
		failures = errors.Join(failures, fmt.Errorf("collector %s: %w", address, err))
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, failures)
}

func (c collectorClient) newTLSConfig(address string) *tls.Config {
	if c.provisioner != nil {
		return c.provisioner.NewDialConfig(address, identity.RoleCollector)
	}
	settings := identity.NewAnonymousDialConfig(c.authorities, address, identity.RoleCollector)
	settings.ServerName = ServerName
	return settings
}

func (c collectorClient) callCollector(ctx context.Context, address, path string, body []byte, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	dialer := tcp.Dialer{ConnectTimeout: dialTimeout}
	dial := func(context.Context, string, string) (net.Conn, error) {
		return dialer.DialTLS(ctx, address, c.newTLSConfig(address))
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := (&http.Transport{DialTLSContext: dial, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	content, err := io.ReadAll(io.LimitReader(response.Body, maxReplySize))
	if err = errors.Join(err, response.Body.Close()); err != nil {
		return err
	}
	if response.StatusCode == http.StatusOK {
		return json.Unmarshal(content, reply)
	}
	for class, statusCode := range StatusCodes {
		if response.StatusCode == statusCode {
			return remoteError{class: class, message: string(bytes.TrimSpace(content))}
		}
	}
	return fmt.Errorf("status %d: %s", response.StatusCode, bytes.TrimSpace(content))
}
