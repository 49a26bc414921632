package bench

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/tidwall/gjson"
	"golang.org/x/net/http/httpguts"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/gateway"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// conflictMessage is what distinguishes a failed check-and-set in a response of Vault.
const conflictMessage = "check-and-set parameter did not match"

// DefaultConnectionWait keeps a request from starting just before its deadline, at which its connection would be
// closed.
const DefaultConnectionWait = time.Second

// errUnsent reports that the generator had no connection for a request.
var errUnsent = fmt.Errorf("%w: request was not sent", client.ErrUnavailable)

// errMalformedValue is a wrong answer, not a refusal.
var errMalformedValue = errors.New("value_base64 of a successful response is invalid")

// HTTPOptions locates a Vault KV version 2 mount.
type HTTPOptions struct {
	Address string
	Mount   string
	Token   string
	// AuthorityFile holds the trusted certificates; empty means the system's.
	AuthorityFile string
	// AllowsPlaintext permits an http address on another host.
	AllowsPlaintext bool
	UsesHTTP2       bool
	// HasUnboundedDials starts a dial for each request that finds no idle connection, and ignores ConnectionWait.
	HasUnboundedDials bool
	// ConnectionWait is the time after which a request fails unsent; 0 means [DefaultConnectionWait].
	ConnectionWait time.Duration
}

type httpResult struct {
	// The body of response has been read into content.
	response *http.Response
	content  []byte
	// responseTime omits the wait for a connection.
	responseTime time.Duration
}

// shedError is a gateway's refusal for overload.
type shedError struct{ responseTime time.Duration }

var shedCauses = []error{client.ErrUnavailable, client.ErrOverloaded}

func (shedError) Error() string   { return "the gateway has refused the request for overload" }
func (shedError) Unwrap() []error { return shedCauses }

// requestSender is one version of HTTP.
type requestSender interface {
	// sendRequest takes an escaped path as target. The error is [errUnsent] if the request got no connection.
	sendRequest(ctx context.Context, method, target string, body []byte) (httpResult, error)
	closeIdleConnections()
}

// HTTPStore is a [Store] on a gateway or any other KV version 2 server. It never
// resends a write.
type HTTPStore struct {
	connections requestSender
	// dataPath is escaped.
	dataPath string
}

// NewHTTPStore returns a store that uses one HTTP/1.1 connection per request in flight, or HTTP/2.
func NewHTTPStore(options HTTPOptions) (*HTTPStore, error) {
	address, err := identity.ParseServerURL(options.Address, options.AllowsPlaintext)
	if err != nil {
		return nil, fmt.Errorf("address: %w", err)
	}
	tlsConfig := &tls.Config{MinVersion: tls.VersionTLS12, ClientSessionCache: tls.NewLRUClientSessionCache(0)}
	if options.AuthorityFile != "" {
		if tlsConfig.RootCAs, err = identity.LoadAuthorities(options.AuthorityFile); err != nil {
			return nil, err
		}
	}
	if !httpguts.ValidHeaderFieldValue(options.Token) {
		return nil, errors.New("token has a control character")
	}
	dataPath := "/" + strings.TrimPrefix(address.JoinPath("v1", options.Mount, "data").EscapedPath(), "/")
	options.ConnectionWait = cmp.Or(options.ConnectionWait, DefaultConnectionWait)
	if options.UsesHTTP2 || options.HasUnboundedDials {
		return &HTTPStore{newTransportSender(address, tlsConfig, options), dataPath}, nil
	}
	return &HTTPStore{newConnectionPool(address, tlsConfig, options), dataPath}, nil
}

// Close closes the idle connections.
func (s *HTTPStore) Close() error {
	s.connections.closeIdleConnections()
	return nil
}

// Get reads a secret that was written as bytes.
func (s *HTTPStore) Get(ctx context.Context, path string) (secret client.Secret, err error) {
	err = s.sendRequest(ctx, http.MethodGet, path, nil, func(data gjson.Result) (err error) {
		secret.Version = data.Get("metadata.version").Uint()
		if secret.Value, err = base64.StdEncoding.DecodeString(data.Get("data.value_base64").Str); err != nil {
			return fmt.Errorf("%w: %w", errMalformedValue, err)
		}
		return nil
	})
	return secret, err
}

// Put writes value as bytes.
func (s *HTTPStore) Put(ctx context.Context, path string, value []byte) (client.Metadata, error) {
	return s.writeValue(ctx, path, value, "")
}

// CheckAndSet is [HTTPStore.Put] if the current version is expectedVersion.
func (s *HTTPStore) CheckAndSet(ctx context.Context, path string, value []byte, expectedVersion uint64) (client.Metadata, error) {
	return s.writeValue(ctx, path, value, fmt.Sprintf(`,"options":{"cas":%d}`, expectedVersion))
}

// Delete deletes the latest version.
func (s *HTTPStore) Delete(ctx context.Context, path string) error {
	return s.sendRequest(ctx, http.MethodDelete, path, nil, nil)
}

func (s *HTTPStore) writeValue(ctx context.Context, path string, value []byte, optionsMember string) (metadata client.Metadata, err error) {
	body := append(base64.StdEncoding.AppendEncode([]byte(`{"data":{"value_base64":"`), value), `"}`+optionsMember+`}`...)
	err = s.sendRequest(ctx, http.MethodPost, path, body, func(data gjson.Result) error {
		metadata.Version = data.Get("version").Uint()
		return nil
	})
	return metadata, err
}

// sendRequest passes the "data" member of a successful response to parseData.
func (s *HTTPStore) sendRequest(ctx context.Context, method, path string, body []byte, parseData func(gjson.Result) error) error {
	target := s.dataPath + "/" + (&url.URL{Path: path}).EscapedPath()
	result, err := s.connections.sendRequest(ctx, method, target, body)
	if err != nil {
		return err
	}
	switch response, content := result.response, result.content; {
	case method == http.MethodDelete && response.StatusCode/100 == 2:
		return nil
	case response.StatusCode == http.StatusOK:
		return parseData(gjson.GetBytes(content, "data"))
	case response.StatusCode == http.StatusNotFound:
		return client.ErrNotFound
	case response.StatusCode == http.StatusBadRequest && bytes.Contains(content, []byte(conflictMessage)):
		return fmt.Errorf("%w: HTTP %d: %.200s", client.ErrConflict, response.StatusCode, content)
	case gateway.IsOverloadRefusal(response):
		return shedError{result.responseTime}
	case gateway.IsRefusal(response):
		return fmt.Errorf("%w: HTTP %d: %.200s", client.ErrUnavailable, response.StatusCode, content)
	default:
		return fmt.Errorf("HTTP %d: %.200s", response.StatusCode, content)
	}
}
