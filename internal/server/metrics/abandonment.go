package metrics

import (
	"errors"
	"io"
	"net/http"
	"os"
	"sync/atomic"
	"time"
)

// minFailureWait is the time that a caller must have waited for its disconnection to show a failure of the service.
const minFailureWait = time.Second

// watchedRequest is a copy of a request that records whether its caller stalled the upload.
type watchedRequest struct {
	http.Request
	body watchedBody
}

type watchedBody struct {
	io.ReadCloser
	hasTimedOut atomic.Bool
}

func (b *watchedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		b.hasTimedOut.Store(true)
	}
	return count, err
}

// watchUpload returns the request to serve, and its body, which is nil without one. It leaves request unchanged,
// because the server inspects the type of its body.
func watchUpload(request *http.Request) (*http.Request, *watchedBody) {
	if request.ContentLength == 0 {
		return request, nil
	}
	watched := &watchedRequest{Request: *request, body: watchedBody{ReadCloser: request.Body}}
	watched.Body = &watched.body
	return &watched.Request, &watched.body
}

// isAbandoned reports whether the caller explains the failure of request after duration. No caller's own conduct may
// make the service appear to fail.
func isAbandoned(request *http.Request, body *watchedBody, duration time.Duration) bool {
	return body != nil && body.hasTimedOut.Load() || request.Context().Err() != nil && duration < minFailureWait
}
