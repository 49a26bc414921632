package gateway

import (
	"context"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/gateway/gatewaytest"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
)

// hookedWriter calls beforeWrite before each write of the body.
type hookedWriter struct {
	*httptest.ResponseRecorder
	beforeWrite func()
}

func (w hookedWriter) Write(body []byte) (int, error) {
	w.beforeWrite()
	return w.ResponseRecorder.Write(body)
}

// stallingStore calls stall in each read of the path "slow".
type stallingStore struct {
	clienttest.MemoryStore
	stall func()
}

func (s *stallingStore) Get(ctx context.Context, path string) (client.Secret, error) {
	if path == "slow" {
		s.stall()
	}
	return s.MemoryStore.Get(ctx, path)
}

func TestStalledRequestsOfOneAccountBlockNoOther(t *testing.T) {
	tokens := gatewaytest.Tokens{testToken: testTokens[testToken]}
	for _, name := range []string{"first", "second"} {
		record := testTokens[testToken]
		record.Name = name
		tokens[name] = record
	}
	for name, testCase := range map[string]struct {
		method, path, body           string
		stallsUpload, stallsDownload bool
		tokenTexts                   []string
	}{
		"upload":    {"PUT", dataRoute, `{"data":{}}`, true, false, []string{"first", "second"}},
		"download":  {"GET", dataRoute, "", false, true, []string{"first", "second"}},
		"listing":   {"LIST", "secret/metadata/", "", false, true, []string{"first", "second"}},
		"operation": {"GET", "secret/data/slow", "", false, false, []string{"first"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, resume := context.WithCancel(t.Context())
				createHook := func(isStalled bool) func() {
					return func() {
						if isStalled {
							<-ctx.Done()
						}
					}
				}
				handler := NewHandler(&stallingStore{stall: createHook(true)}, tokens, &gatewaytest.Log{}, maxListingCount)
				runSteps(t, handler, []step{{"PUT", dataRoute, `{"data":{}}`, 200, ""}})
				getStatus := func(tokenText string, beforeRead, beforeWrite func()) int {
					writer := hookedWriter{httptest.NewRecorder(), beforeWrite}
					handler.ServeHTTP(writer, createHookedRequest(testCase.method, testCase.path, testCase.body, tokenText, beforeRead))
					return writer.Code
				}
				for _, tokenText := range testCase.tokenTexts {
					for range maxListingCount {
						go getStatus(tokenText, createHook(testCase.stallsUpload), createHook(testCase.stallsDownload))
						synctest.Wait()
					}
				}
				runSteps(t, handler, []step{{"GET", dataRoute, "", 200, ""}, {"LIST", "secret/metadata/", "", 200, `["a"]`}})
				require.Equal(t, 503, getStatus("first", func() {}, func() {}), "the stalled requests are bounded")
				resume()
				synctest.Wait()
				require.NotEqual(t, 503, getStatus("first", func() {}, func() {}))
				for _, pool := range []*slotPool{handler.operationSlots, handler.listingSlots} {
					require.Empty(t, pool.countsByAccount)
					require.Zero(t, pool.workCount.Load())
				}
			})
		})
	}
}
