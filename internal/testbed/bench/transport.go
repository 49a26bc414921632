package bench

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"
	"time"
)

// transportSender sends requests through [http.Transport], as Vault's Go client does.
type transportSender struct {
	origin         string
	headers        http.Header
	transport      *http.Transport
	connectionWait time.Duration
}

func newTransportSender(address *url.URL, tlsConfig *tls.Config, options HTTPOptions) *transportSender {
	sender := &transportSender{
		origin: address.Scheme + "://" + address.Host, headers: http.Header{"X-Vault-Token": {options.Token}},
		connectionWait: options.ConnectionWait,
		transport: &http.Transport{
			TLSClientConfig: tlsConfig, Protocols: new(http.Protocols), MaxConnsPerHost: maxDialCount, DisableCompression: true,
		},
	}
	sender.transport.Protocols.SetHTTP1(!options.UsesHTTP2)
	sender.transport.Protocols.SetHTTP2(options.UsesHTTP2)
	sender.transport.Protocols.SetUnencryptedHTTP2(options.UsesHTTP2)
	if options.HasUnboundedDials {
		// Like a default transport, it resumes no TLS session and waits for a connection until the request's timeout.
		tlsConfig.ClientSessionCache, sender.connectionWait = nil, math.MaxInt64
		sender.transport.MaxConnsPerHost, sender.transport.MaxIdleConnsPerHost = 0, math.MaxInt
	}
	return sender
}

// sendRequest resends only a request that the server has not processed.
func (p *transportSender) sendRequest(ctx context.Context, method, target string, body []byte) (httpResult, error) {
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

func (p *transportSender) closeIdleConnections() { p.transport.CloseIdleConnections() }
