package migrate

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http/httpproxy"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	vaultRequestTimeout = 5 * time.Minute
	// blockTimeoutFactor times the retry timeout is the longest wait for a rate limit.
	blockTimeoutFactor = 10
)

var (
	errRateLimited        = errors.New("status 429: rate limit exceeded")
	errUnsupportedRequest = errors.New("the Vault server does not support the request")
)

// conclusiveStatuses say what the source holds or permits, but only if Vault itself has sent them.
var conclusiveStatuses = []int{http.StatusOK, http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed}

// vaultConnection sends GET requests to a Vault or OpenBao server.
type vaultConnection struct {
	options    *VaultOptions
	address    *url.URL
	httpClient *http.Client
	throttle   *throttle
}

func newVaultConnection(options *VaultOptions) (*vaultConnection, error) {
	address, err := identity.ParseServerURL(options.Address, options.AllowsPlaintext)
	if err != nil {
		return nil, fmt.Errorf("VAULT_ADDR: %w", err)
	}
	proxies := httpproxy.FromEnvironment()
	proxies.HTTPProxy = "" // A proxy would see the token of a plaintext request.
	findProxy := proxies.ProxyFunc()
	throttle := newThrottle(blockTimeoutFactor * options.RetryTimeout)
	return &vaultConnection{options: options, address: address, throttle: throttle, httpClient: &http.Client{
		Transport: &http.Transport{
			TLSClientConfig: options.TLS, MaxIdleConnsPerHost: options.Concurrency + 1,
			Proxy: func(request *http.Request) (*url.URL, error) { return findProxy(request.URL) },
		},
		Timeout: vaultRequestTimeout,
		// Following a redirect would send the token to a host that the operator did not name, or in plaintext.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}, nil
}

// vaultResponse is what a response says besides its data.
type vaultResponse struct {
	isFound bool
	// ignoresPaging is true if the server warns that it does not know "limit", as Vault does.
	ignoresPaging bool
}

// getData decodes the member "data" of the response into data. It waits for a rate
// limit. Another error that a retry can cure is a [client.ErrUnavailable].
func (c *vaultConnection) getData(
	ctx context.Context, path string, query url.Values, maxSize int64, data any,
) (vaultResponse, error) {
	for {
		if err := c.throttle.waitForTurn(ctx); err != nil {
			return vaultResponse{}, &sourceUnavailableError{cause: err}
		}
		sentAt := time.Now()
		response, err := c.sendRequest(ctx, path, query, maxSize, data)
		if errors.Is(err, errRateLimited) {
			c.throttle.recordRefusal(sentAt)
			continue
		}
		if !errors.Is(err, client.ErrUnavailable) {
			rate := c.throttle.recordAcceptance(sentAt)
			if rate > 0 && c.options.OnThrottle != nil {
				c.options.OnThrottle(rate)
			}
		}
		return response, err
	}
}

func (c *vaultConnection) sendRequest(
	ctx context.Context, path string, query url.Values, maxSize int64, data any,
) (vaultResponse, error) {
	address := *c.address
	address.Path = strings.TrimSuffix(address.Path, "/") + "/v1/" + path
	address.RawPath, address.RawQuery = "", query.Encode()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address.String(), nil)
	if err != nil {
		return vaultResponse{}, err
	}
	request.Header.Set("X-Vault-Token", c.options.Token)
	request.Header.Set("X-Vault-Request", "true") // A Vault Agent or Proxy may require it.
	if c.options.Namespace != "" {
		request.Header.Set("X-Vault-Namespace", c.options.Namespace)
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return vaultResponse{}, &sourceUnavailableError{cause: err}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxSize+1))
	defer clear(body)
	switch {
	case err != nil:
		return vaultResponse{}, &sourceUnavailableError{cause: err}
	case int64(len(body)) > maxSize:
		return vaultResponse{}, fmt.Errorf("%w: the response exceeds %d bytes", client.ErrInvalidSize, maxSize)
	}
	return parseVaultResponse(response.StatusCode, body, data)
}

// sourceUnavailableError is retried like an unavailable cluster.
type sourceUnavailableError struct {
	cause error
	// isInternalError is true for status 500, which may concern a single path.
	isInternalError bool
}

func (e *sourceUnavailableError) Error() string {
	return "the Vault server is unavailable: " + e.cause.Error()
}

func (e *sourceUnavailableError) Unwrap() error { return client.ErrUnavailable }

// isDeletedVersion reports whether data is what Vault sends with status 404 for a deleted version.
func isDeletedVersion(data json.RawMessage) bool {
	var secret struct{ Metadata versionMetadata }
	return json.Unmarshal(data, &secret) == nil && secret.Metadata.Version > 0
}

func parseVaultResponse(status int, body []byte, data any) (vaultResponse, error) {
	var content struct {
		Data             json.RawMessage
		Errors, Warnings []string
	}
	isJSON := json.Unmarshal(body, &content) == nil
	defer clear(content.Data)
	// Each error of Vault has the array "errors", which is empty for an absent path.
	isVaultError := isJSON && content.Errors != nil
	switch {
	case status == http.StatusOK && isJSON && bytes.HasPrefix(content.Data, []byte("{")) &&
		json.Unmarshal(content.Data, data) == nil:
		ignoresPaging := slices.ContainsFunc(content.Warnings, func(warning string) bool {
			return strings.Contains(warning, "unrecognized parameters") && strings.Contains(warning, "limit")
		})
		return vaultResponse{isFound: true, ignoresPaging: ignoresPaging}, nil
	// A 404 with a message, as for an unknown mount, does not say that the secret is absent.
	case status == http.StatusNotFound && len(content.Errors) == 0 && (isVaultError || isDeletedVersion(content.Data)):
		return vaultResponse{}, nil
	case !isVaultError && slices.Contains(conclusiveStatuses, status):
		return vaultResponse{}, &sourceUnavailableError{cause: fmt.Errorf(
			"the response with status %d is not in Vault's format; check the proxy at VAULT_ADDR", status)}
	case status == http.StatusForbidden:
		return vaultResponse{}, fmt.Errorf(
			"%w by the Vault server; VAULT_TOKEN needs list on metadata/ and read on data/", client.ErrPermissionDenied)
	case status == http.StatusTooManyRequests:
		return vaultResponse{}, errRateLimited
	case status == http.StatusMethodNotAllowed:
		return vaultResponse{}, errUnsupportedRequest
	case status/100 == 3:
		return vaultResponse{}, fmt.Errorf(
			"the Vault server redirects with status %d; set VAULT_ADDR to its active node", status)
	}
	err := fmt.Errorf("unexpected response with status %d and errors %.200q", status, content.Errors)
	if status >= http.StatusInternalServerError || status == http.StatusPreconditionFailed {
		isInternalError := status == http.StatusInternalServerError
		return vaultResponse{}, &sourceUnavailableError{cause: err, isInternalError: isInternalError}
	}
	return vaultResponse{}, err
}
