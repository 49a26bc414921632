package monitor

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"sharevault/internal/config"
	"sharevault/internal/identity"
	"sharevault/internal/metrics"
	"sharevault/internal/status"
	"sharevault/internal/tcp"
)

const (
	scrapeTimeout = 2 * time.Second
	maxScrapeSize = 1 << 20
)

// GatewayClient reads the monitoring endpoints of the gateways.
type GatewayClient struct {
	urls      []string
	tokens    metrics.TokenFile
	transport *http.Transport
}

// NewGatewayClient returns a client of the gateways that settings name.
func NewGatewayClient(settings *config.Monitor) (*GatewayClient, error) {
	tokens := metrics.TokenFile(settings.MonitoringTokenFile)
	if _, err := tokens.ReadTokens(); err != nil {
		return nil, err
	}
	authorityFile := cmp.Or(settings.GatewayAuthorityFile, settings.Client.TLS.AuthorityFile)
	if _, err := identity.LoadAuthorities(authorityFile); err != nil {
		return nil, err
	}
	// Each connection reads the file again, so a new authority needs no restart.
	transport := &http.Transport{DialTLSContext: newTLSDialer(authorityFile), DisableCompression: true}
	return &GatewayClient{urls: settings.GatewayURLs, tokens: tokens, transport: transport}, nil
}

func newTLSDialer(authorityFile string) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		authorities, err := identity.LoadAuthorities(authorityFile)
		if err != nil {
			return nil, err
		}
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, scrapeTimeout) // The transport does not cancel a dial with its request.
		defer cancel()
		dialer := tcp.Dialer{ConnectTimeout: scrapeTimeout / 2}
		return dialer.DialTLS(ctx, address, &tls.Config{RootCAs: authorities, ServerName: host})
	}
}

// Close closes the idle connections.
func (c *GatewayClient) Close() { c.transport.CloseIdleConnections() }

// FetchStatuses returns the value of [status.Report.Gateways].
func (c *GatewayClient) FetchStatuses(ctx context.Context) []status.Gateway {
	gateways := make([]status.Gateway, len(c.urls))
	errs := c.fetchFromAll(ctx, metrics.StatusPath, func(index int, body io.Reader) error {
		return json.NewDecoder(body).Decode(&gateways[index])
	})
	for index, err := range errs {
		// Without the address in their text, equal errors merge.
		if networkError, isNetworkError := errors.AsType[*net.OpError](err); isNetworkError {
			gateways[index] = status.Gateway{IsUnreachable: true, Error: "unreachable: " + networkError.Err.Error()}
		} else if errors.Is(err, context.DeadlineExceeded) {
			gateways[index] = status.Gateway{IsUnreachable: true, Error: fmt.Sprintf("no answer in %v", scrapeTimeout)}
		} else if err != nil {
			gateways[index] = status.Gateway{Error: err.Error()}
		}
		gateways[index].URL = c.urls[index]
	}
	return gateways
}

// fetchFromAll calls parseBody concurrently, and returns the error of each gateway.
func (c *GatewayClient) fetchFromAll(ctx context.Context, path string, parseBody func(int, io.Reader) error) []error {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	errs := make([]error, len(c.urls))
	var calls sync.WaitGroup
	for index, url := range c.urls {
		calls.Go(func() {
			errs[index] = c.fetchBody(ctx, url+path, func(body io.Reader) error { return parseBody(index, body) })
		})
	}
	calls.Wait()
	return errs
}

func (c *GatewayClient) fetchBody(ctx context.Context, url string, parseBody func(io.Reader) error) error {
	tokens, err := c.tokens.ReadTokens()
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, http.NoBody)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+tokens[0])
	response, err := c.transport.RoundTrip(request) // No redirect may carry the token elsewhere.
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		return parseBody(io.LimitReader(response.Body, maxScrapeSize))
	case http.StatusUnauthorized:
		return errors.New("the gateway's monitoring_token_file lacks the monitor's first token")
	default:
		return fmt.Errorf("HTTP status is %d, expected 200", response.StatusCode)
	}
}
