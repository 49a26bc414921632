package migrate

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"sharevault/client"
	"sharevault/internal/gateway"
)

const (
	vaultRequestTimeout = 5 * time.Minute
	// vaultPageSize is the limit of a LIST. Vault ignores it; OpenBao and the gateway apply it.
	vaultPageSize = 10_000
	// maxListSize and maxReadSize bound a response in bytes. Vault returns a whole directory.
	maxListSize = 4 << 30
	maxReadSize = 2 * maxRecordSize
)

// VaultOptions names a KV version 2 mount of a Vault or OpenBao server.
type VaultOptions struct {
	Limits
	Address, Token, Namespace string
	TLS                       *tls.Config
	// Location is the mount, optionally followed by a directory in it.
	Location string
}

// VaultSource reads the latest version of each secret of a mount. The paths of
// its records are relative to the mount.
type VaultSource struct {
	options    VaultOptions
	address    *url.URL
	httpClient *http.Client
	// mount ends in "/". directory does too, unless it is empty.
	mount, directory    string
	customMetadataCount atomic.Int64
}

// OpenVaultSource checks that options.Location is in a KV version 2 mount.
func OpenVaultSource(ctx context.Context, options VaultOptions) (*VaultSource, error) {
	address, err := url.Parse(options.Address)
	if err != nil || address.Host == "" || address.User != nil || address.Scheme != "https" && address.Scheme != "http" {
		return nil, errors.New("VAULT_ADDR is not a URL of the form https://HOST:PORT")
	}
	location, err := client.ParsePrefix(strings.TrimPrefix(options.Location, "/"))
	if err != nil {
		return nil, fmt.Errorf("mount: %w", err)
	}
	source := &VaultSource{options: options, address: address, httpClient: &http.Client{
		Transport: &http.Transport{TLSClientConfig: options.TLS, MaxIdleConnsPerHost: options.Concurrency + 1},
		Timeout:   vaultRequestTimeout,
		// Following a redirect would send the token to a host that the operator did not name.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	var mount struct {
		Path, Type string
		Options    struct{ Version string }
	}
	if _, err := source.getData(ctx, "sys/internal/ui/mounts/"+strings.TrimSuffix(location, "/"), nil, maxReadSize, &mount); err != nil {
		return nil, fmt.Errorf("look up the mount of %q, which must exist and be readable with VAULT_TOKEN: %w", options.Location, err)
	}
	if mount.Type != "kv" || mount.Options.Version != "2" || !strings.HasPrefix(location, mount.Path) {
		return nil, fmt.Errorf("%q is not in a KV version 2 mount (type %q, version %q)", options.Location, mount.Type, mount.Options.Version)
	}
	source.mount, source.directory = mount.Path, location[len(mount.Path):]
	return source, nil
}

// GetCustomMetadataCount returns the number of secrets read that have custom
// metadata, which is not imported.
func (s *VaultSource) GetCustomMetadataCount() int { return int(s.customMetadataCount.Load()) }

// ReadRecords is a [Source]. Its records are in byte order of their paths.
func (s *VaultSource) ReadRecords(ctx context.Context, start Position, emit func(Record) error) error {
	keyCount, err := s.readDirectory(ctx, s.directory, start.LastPath, emit)
	if err == nil && keyCount == 0 {
		return fmt.Errorf("%q holds no secret", s.options.Location)
	}
	return err
}

func (s *VaultSource) readDirectory(ctx context.Context, directory, lastPath string, emit func(Record) error) (keyCount int, err error) {
	for after := ""; ; {
		keys, err := retryOperation(ctx, s.options.RetryTimeout, func() ([]string, error) { return s.listKeys(ctx, directory, after) })
		if err != nil {
			return 0, fmt.Errorf("list %q: %w", s.mount+directory, err)
		}
		for _, key := range keys {
			if err := s.readEntry(ctx, directory+key, lastPath, emit); err != nil {
				return 0, err
			}
		}
		if keyCount += len(keys); len(keys) != vaultPageSize {
			return keyCount, nil
		}
		after = keys[len(keys)-1]
	}
}

// readEntry emits the secrets above lastPath that path, a secret or a directory, stands for.
func (s *VaultSource) readEntry(ctx context.Context, path, lastPath string, emit func(Record) error) error {
	name, isDirectory := strings.CutSuffix(path, "/")
	switch {
	case path <= lastPath && (!isDirectory || !strings.HasPrefix(lastPath, path)):
		return nil
	case client.ValidatePath(name) != nil:
		return emit(Record{Path: path, Err: client.ValidatePath(name)})
	case isDirectory:
		_, err := s.readDirectory(ctx, path, lastPath, emit)
		return err
	default:
		return emit(Record{Path: path, fetchValue: func(ctx context.Context) ([]byte, error) { return s.readSecret(ctx, path) }})
	}
}

func (s *VaultSource) listKeys(ctx context.Context, directory, after string) ([]string, error) {
	var listing struct{ Keys []string }
	query := url.Values{"list": {"true"}, "limit": {strconv.Itoa(vaultPageSize)}, "after": {after}}
	if _, err := s.getData(ctx, s.mount+"metadata/"+directory, query, maxListSize, &listing); err != nil {
		return nil, err
	}
	slices.Sort(listing.Keys)
	return slices.DeleteFunc(listing.Keys, func(key string) bool { return key <= after }), nil
}

// readSecret returns nil if the latest version is deleted or destroyed.
func (s *VaultSource) readSecret(ctx context.Context, path string) ([]byte, error) {
	var secret struct {
		Data     json.RawMessage
		Metadata struct {
			CustomMetadata map[string]string `json:"custom_metadata"`
		}
	}
	isFound, err := s.getData(ctx, s.mount+"data/"+path, nil, maxReadSize, &secret)
	defer clear(secret.Data)
	if err != nil || !isFound {
		return nil, err
	}
	if len(secret.Metadata.CustomMetadata) > 0 {
		s.customMetadataCount.Add(1)
	}
	value, err := gateway.ConvertObject(secret.Data)
	if err == nil {
		err = client.ValidateValue(value)
	}
	return value, err
}

// getData decodes the member "data" of the response into data. An error that a
// retry can cure is a [client.ErrUnavailable].
func (s *VaultSource) getData(ctx context.Context, path string, query url.Values, maxSize int64, data any) (isFound bool, err error) {
	address := *s.address
	address.Path, address.RawPath, address.RawQuery = strings.TrimSuffix(address.Path, "/")+"/v1/"+path, "", query.Encode()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address.String(), nil)
	if err != nil {
		return false, err
	}
	request.Header.Set("X-Vault-Token", s.options.Token)
	if s.options.Namespace != "" {
		request.Header.Set("X-Vault-Namespace", s.options.Namespace)
	}
	response, err := s.httpClient.Do(request)
	if err != nil {
		return false, &sourceUnavailableError{err}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxSize+1))
	defer clear(body)
	switch {
	case err != nil:
		return false, &sourceUnavailableError{err}
	case int64(len(body)) > maxSize:
		return false, fmt.Errorf("%w: the response exceeds %d bytes", client.ErrInvalidSize, maxSize)
	}
	return parseVaultResponse(response.StatusCode, body, data)
}

// sourceUnavailableError is retried like an unavailable cluster.
type sourceUnavailableError struct{ cause error }

func (e *sourceUnavailableError) Error() string {
	return "the Vault server is unavailable: " + e.cause.Error()
}

func (e *sourceUnavailableError) Unwrap() error { return client.ErrUnavailable }

func parseVaultResponse(status int, body []byte, data any) (isFound bool, err error) {
	content := struct {
		Data   any
		Errors []string
	}{Data: data}
	isJSON := json.Unmarshal(body, &content) == nil
	switch {
	case status == http.StatusOK && isJSON && content.Data != nil:
		return true, nil
	// A 404 with a message, or one of a proxy, does not say that the secret is absent.
	case status == http.StatusNotFound && isJSON && len(content.Errors) == 0:
		return false, nil
	case status == http.StatusForbidden:
		return false, fmt.Errorf("%w by the Vault server; VAULT_TOKEN needs list on metadata/ and read on data/", client.ErrPermissionDenied)
	case status/100 == 3:
		return false, fmt.Errorf("the Vault server redirects with status %d; set VAULT_ADDR to its active node", status)
	}
	err = fmt.Errorf("unexpected response with status %d and errors %.200q", status, content.Errors)
	if status >= http.StatusInternalServerError || status == http.StatusTooManyRequests || status == http.StatusPreconditionFailed {
		return false, &sourceUnavailableError{err}
	}
	return false, err
}
