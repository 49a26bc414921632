package gateway

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/gateway/gatewaytest"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
)

const configRoute = "secret/config"

func TestInvalidSettingsChangeNothing(t *testing.T) {
	steps := []step{{"PUT", metadataRoute, `{"max_versions":"2","custom_metadata":{"k":"<"}}`, 204, ""}}
	for body, expectedText := range map[string]string{
		`{"max_versions":11}`:                                          "0 to 10",
		`{"max_versions":-1}`:                                          "0 to 10",
		`{"max_versions":[3]}`:                                         "0 to 10",
		`{"max_versions":3,"cas_required":"yes"}`:                      "not a boolean",
		`{"max_versions":3,"delete_version_after":"1h"}`:               "delete_version_after",
		`{"max_versions":3,"delete_version_after":60}`:                 "delete_version_after",
		`{"max_versions":3,"cas_requierd":true}`:                       "unsupported field",
		`{"max_versions":3,"custom_metadata":["k"]}`:                   "",
		`{"max_versions":3,"custom_metadata":{"k":"\u0000"}}`:          "",
		`{"custom_metadata":{"k":"` + strings.Repeat("v", 513) + `"}}`: "",
	} {
		steps = append(steps, step{"PUT", metadataRoute, body, 400, expectedText},
			step{"PATCH", metadataRoute, body, 400, expectedText}, step{"PUT", configRoute, body, 400, expectedText})
	}
	runSteps(t, newTestHandler(), append(steps,
		step{"GET", metadataRoute, "", 200, `"max_versions":2`},
		step{"PUT", dataRoute, testBody, 200, `"custom_metadata":{"k":"\u003c"}`},
		step{"GET", configRoute, "", 200, `"max_versions":0`},
		step{"PUT", configRoute + "/a", `{"max_versions":3}`, 405, ""},
	))
}

func TestVersionsAndSettingsNeedTheirRights(t *testing.T) {
	store := &clienttest.MemoryStore{}
	runWithRights := func(grants string, steps ...step) {
		t.Helper()
		rights, err := access.ParseRights(grants)
		require.NoError(t, err)
		tokens := gatewaytest.Tokens{testToken: {Name: "test", Rights: rights}}
		runSteps(t, NewHandler(store, tokens, &gatewaytest.Log{}, 1), steps)
	}
	runWithRights("read+write:a",
		step{"PUT", metadataRoute, `{"max_versions":3}`, 204, ""},
		step{"PUT", dataRoute, `{"data":{"k":1}}`, 200, ""},
		step{"PUT", dataRoute, `{"data":{"k":2}}`, 200, ""},
		step{"GET", dataRoute + "?version=1", "", 403, "history"},
		step{"GET", dataRoute + "?version=2", "", 200, `{"k":2}`},
		step{"GET", dataRoute + "?version=3", "", 404, ""},
		step{"GET", metadataRoute, "", 200, `"1":{`},
		step{"PUT", metadataRoute, `{"max_versions":2}`, 403, ""},
		step{"PATCH", metadataRoute, `{"max_versions":null}`, 403, "right to delete"},
		step{"GET", configRoute, "", 403, ""},
	)
	runWithRights("history:a", step{"GET", dataRoute + "?version=1", "", 403, "right read"})
	runWithRights("read+history:a",
		step{"GET", dataRoute + "?version=1", "", 200, `{"k":1}`},
		step{"PUT", metadataRoute, `{"cas_required":true}`, 403, "right write"},
	)
	runWithRights("read+write:*,delete:a",
		step{"PATCH", metadataRoute, `{"max_versions":2}`, 204, ""},
		step{"GET", configRoute, "", 200, ""},
		step{"PUT", configRoute, `{"max_versions":1}`, 403, "right delete"},
	)
	runWithRights("write+delete:*", step{"PUT", configRoute, `{"cas_required":true}`, 204, ""})
	runWithRights("read+write:a",
		step{"PUT", dataRoute, testBody, 400, "check-and-set parameter required for this call"},
		step{"PATCH", dataRoute, testBody, 400, "check-and-set parameter required for this call"},
		step{"PATCH", dataRoute, `{"data":{},"options":{"cas":2}}`, 200, ""},
	)
}

func TestConcurrentMetadataPatchesLoseNoEntry(t *testing.T) {
	const gatewayCount = 16
	store := &clienttest.MemoryStore{}
	_, err := store.Put(t.Context(), "a", []byte("a"))
	require.NoError(t, err)
	var gateways sync.WaitGroup
	for index := range gatewayCount {
		gateways.Go(func() {
			handler := NewHandler(store, testTokens, &gatewaytest.Log{}, 1)
			body := fmt.Sprintf(`{"max_versions":2,"custom_metadata":{"%d":"set"}}`, index)
			assert.Equal(t, 204, sendRequest(handler, "PATCH", metadataRoute, body).Code)
		})
	}
	gateways.Wait()
	history, err := store.GetHistory(t.Context(), "a")
	require.NoError(t, err)
	require.Len(t, history.Settings.CustomMetadata.GetEntries(), gatewayCount)
}
