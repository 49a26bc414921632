package login

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
)

func newFetchTransport(settings *tls.Config) http.RoundTripper {
	return &http.Transport{TLSClientConfig: settings, Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true}
}

// fetchDocument returns the first maxSize bytes of the answer to a GET, or to a POST of ocspRequest unless that is nil.
// It follows no redirect, which could lead away from TLS or from the host that the operator or the issuer has named.
func fetchDocument(ctx context.Context, transport http.RoundTripper, url string, ocspRequest []byte, maxSize int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, bytes.NewReader(ocspRequest))
	if err != nil {
		return nil, err
	}
	if ocspRequest != nil {
		request.Method = http.MethodPost
		request.Header.Set("Content-Type", "application/ocsp-request")
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("status is %d, expected 200", response.StatusCode)
	}
	return io.ReadAll(io.LimitReader(response.Body, maxSize))
}
