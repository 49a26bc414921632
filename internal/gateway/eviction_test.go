package gateway

import (
	"context"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/gateway/gatewaytest"
)

// deadlineWriter calls interrupt for each deadline that has passed.
type deadlineWriter struct {
	hookedWriter
	interrupt func(isRead bool)
}

func (w deadlineWriter) SetReadDeadline(deadline time.Time) error {
	return w.setDeadline(true, deadline)
}
func (w deadlineWriter) SetWriteDeadline(deadline time.Time) error {
	return w.setDeadline(false, deadline)
}

func (w deadlineWriter) setDeadline(isRead bool, deadline time.Time) error {
	if deadline.Before(time.Now()) {
		w.interrupt(isRead)
	}
	return nil
}

func TestNewRequestEvictsAStalledOneOfItsAccount(t *testing.T) {
	for name, testCase := range map[string]struct {
		stalled                      step
		stallsUpload, stallsDownload bool
	}{
		"upload":    {step{method: "PUT", path: dataRoute, body: `{"data":{}}`}, true, false},
		"download":  {step{method: "GET", path: dataRoute}, false, true},
		"listing":   {step{method: "LIST", path: "secret/metadata/"}, false, true},
		"operation": {step{method: "GET", path: "secret/data/slow"}, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := &stallingStore{stall: func() { <-t.Context().Done() }}
				handler, stalled := NewHandler(store, testTokens, &gatewaytest.Log{}, maxListingCount), testCase.stalled
				runSteps(t, handler, []step{{"PUT", dataRoute, `{"data":{}}`, 200, ""}})
				var endedCount atomic.Int64
				for range maxListingCount {
					ctx, resume := context.WithCancel(t.Context())
					createHook := func(isStalled bool) func() {
						return func() {
							if isStalled {
								<-ctx.Done()
							}
						}
					}
					writer := deadlineWriter{hookedWriter{httptest.NewRecorder(), createHook(testCase.stallsDownload)}, func(isRead bool) {
						if isRead == testCase.stallsUpload {
							resume()
						}
					}}
					go func() {
						defer resume()
						handler.ServeHTTP(writer, createHookedRequest(stalled.method, stalled.path, stalled.body, testToken, createHook(testCase.stallsUpload)))
						endedCount.Add(1)
					}()
					synctest.Wait()
				}
				probe := step{method: "GET", path: dataRoute}
				if stalled.method == "LIST" {
					probe = stalled
				}
				require.Equal(t, 503, sendCancelableRequest(t.Context(), handler, probe))
				time.Sleep(minStallTime)
				expectedStatus, expectedEndedCount := 503, 0
				if testCase.stallsUpload || testCase.stallsDownload {
					expectedStatus, expectedEndedCount = 200, 1
				}
				for range 2 {
					require.Equal(t, expectedStatus, sendCancelableRequest(t.Context(), handler, probe))
					synctest.Wait()
					require.EqualValues(t, expectedEndedCount, endedCount.Load())
				}
				secret, err := store.Get(t.Context(), "a")
				require.NoError(t, err)
				require.EqualValues(t, 1, secret.Version, "an evicted upload has had an effect")
			})
		})
	}
}
