package bench

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"
	"time"
)

// streamPool sends HTTP/2 requests through [http.Transport], as Vault's Go client does.
type streamPool struct {
	origin         string
	headers        http.Header
	transport      *http.Transport
	connectionWait time.Duration
}

func newStreamPool(address *url.URL, tlsConfig *tls.Config, options HTTPOptions) *streamPool {
	protocols := new(http.Protocols)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &streamPool{
		origin: address.Scheme + "://" + address.Host, headers: http.Header{"X-Vault-Token": {options.Token}},
		connectionWait: options.ConnectionWait,
		transport: &http.Transport{
			TLSClientConfig: tlsConfig, Protocols: protocols, MaxConnsPerHost: maxDialCount, DisableCompression: true,
		},
	}
}

// sendRequest resends only a request that the server has not processed.
func (p *streamPool) sendRequest(ctx context.Context, method, target string, body []byte) (httpResult, error) {
	var connectedAt atomic.Pointer[time.Time]
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(p.connectionWait, func() {
		if connectedAt.Load() == nil {
			cancel(errNoConnection)
		}
	}).Stop()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		// A further attempt shows that the server has not processed the previous one.
		GetConn: func(string) { connectedAt.Store(nil) },
		GotConn: func(httptrace.GotConnInfo) { connectedAt.Store(new(time.Now())) },
	})
	request, err := http.NewRequestWithContext(ctx, method, p.origin+target, bytes.NewReader(body))
	if err != nil {
		return httpResult{}, err
	}
	request.Header = p.headers
	response, err := p.transport.RoundTrip(request)
	if err != nil && connectedAt.Load() == nil {
		return httpResult{}, fmt.Errorf("%w: %w", errUnsent, err)
	} else if err != nil {
		return httpResult{}, err
	}
	defer response.Body.Close()
	return readResult(response, *connectedAt.Load())
}

func (p *streamPool) closeIdleConnections() { p.transport.CloseIdleConnections() }
