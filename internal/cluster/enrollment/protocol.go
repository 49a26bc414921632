// Package enrollment issues certificates without the authority's key. For a join, a provisioner signs a token, the
// new machine generates its keys, and a collector countersigns within limits. A collector also renews the
// certificates of servers.
//
// No party saves state for this: the nodes' evidence of replacements records which tokens were used, and when.
package enrollment

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/network/tcp"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	// serverName is the TLS server name of the [Service] of a collector.
	serverName = "enrollment.sharevault.invalid"
	// joinPath takes an [identity.JoinRequest] for the key of the connection.
	joinPath = "/v1/joins"
	// renewalPath takes no body, and renews the certificate of the connection.
	renewalPath = "/v1/renewals"
	// httpsRenewalPath takes the caller's HTTPS certificate, in DER form.
	httpsRenewalPath = "/v1/https-renewals"

	maxRequestSize = 8 << 10
	maxReplySize   = 16 << 20
	dialTimeout    = 5 * time.Second
	requestTimeout = time.Minute
)

// Classes of errors.
var (
	// ErrDenied reports an invalid, expired or revoked credential or token.
	ErrDenied = errors.New("denied")
	// ErrConflict reports a used token or ID, or an old machine that runs.
	ErrConflict = errors.New("conflict")
	// ErrLimited reports a reached daily limit.
	ErrLimited = errors.New("daily limit reached")
	// ErrUnavailable reports that too few nodes or no collector answered. The request can be repeated.
	ErrUnavailable = errors.New("too few servers answer")
)

// finalStatusCodes has the classes of errors for which a client asks no further collector.
var finalStatusCodes = map[error]int{
	ErrDenied: http.StatusForbidden, ErrConflict: http.StatusConflict, ErrLimited: http.StatusTooManyRequests,
}

// reply has only the certificate after a renewal.
type reply struct {
	Certificate  []byte              `json:"certificate"`
	Map          json.RawMessage     `json:"map,omitempty"`
	NodeTemplate config.NodeTemplate `json:"node_template,omitzero"`
}

// remoteError is a collector's message, which names its class.
type remoteError struct {
	class   error
	message string
}

func (e remoteError) Error() string { return e.message }
func (e remoteError) Unwrap() error { return e.class }

// requestCertificate returns a certificate that names expected and the key of caller.
func requestCertificate(
	ctx context.Context,
	caller *identity.Snapshot,
	expected identity.Peer,
	addresses []string,
	path string,
	body []byte,
) (*x509.Certificate, *reply, error) {
	return askCollectors(ctx, caller, addresses, path, body, func(certificate *x509.Certificate) error {
		return verifyCertificate(caller, expected, certificate)
	})
}

// askCollectors asks one collector after the other until one refuses, or sends a certificate that verify accepts.
func askCollectors(
	ctx context.Context, caller *identity.Snapshot, addresses []string, path string, body []byte,
	verify func(*x509.Certificate) error,
) (*x509.Certificate, *reply, error) {
	failures := ErrUnavailable
	for _, address := range addresses {
		received, err := callCollector(ctx, caller, address, path, body)
		if _, isFinal := errors.AsType[remoteError](err); isFinal {
			return nil, nil, err
		}
		var certificate *x509.Certificate
		if err == nil {
			certificate, err = x509.ParseCertificate(received.Certificate)
		}
		if err == nil {
			if err = verify(certificate); err == nil {
				return certificate, received, nil
			}
		}
		failures = fmt.Errorf("%w\ncollector %s: %w", failures, address, err)
	}
	return nil, nil, failures
}

func verifyCertificate(caller *identity.Snapshot, expected identity.Peer, certificate *x509.Certificate) error {
	// The expiry is not checked, because the loader of the certificate reports it with the file name.
	peer, err := identity.VerifyIssuer(caller.Authorities, certificate)
	hasOwnKey := bytes.Equal(certificate.RawSubjectPublicKeyInfo, caller.Certificate.RawSubjectPublicKeyInfo)
	if err == nil && (peer != expected || !hasOwnKey) {
		err = fmt.Errorf("it sent a certificate of %v, expected one of %v with this machine's key", peer, expected)
	}
	return err
}

func callCollector(ctx context.Context, caller *identity.Snapshot, address, path string, body []byte) (*reply, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout+dialTimeout)
	defer cancel()
	settings := caller.NewDialConfig(address, identity.RoleCollector)
	settings.ServerName = serverName
	dial := func(context.Context, string, string) (net.Conn, error) {
		return tcp.Dialer{ConnectTimeout: dialTimeout}.DialTLS(ctx, address, settings)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := (&http.Transport{DialTLSContext: dial, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(response.Body, maxReplySize))
	if err = errors.Join(err, response.Body.Close()); err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		received := new(reply)
		return received, json.Unmarshal(content, received)
	}
	message := string(bytes.TrimSpace(content[:min(len(content), maxRequestSize)]))
	for class, statusCode := range finalStatusCodes {
		if response.StatusCode == statusCode {
			return nil, remoteError{class: class, message: message}
		}
	}
	return nil, fmt.Errorf("status %d: %s", response.StatusCode, message)
}
