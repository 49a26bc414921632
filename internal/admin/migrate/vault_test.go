package migrate

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
)

type object = map[string]any

// mockVault serves the mount "kv" as OpenBao does.
type mockVault struct {
	// paths is sorted. A name with "hidden" is filtered from listings, and one with "deleted" answers 404.
	paths []string
	// members holds further members of the data of a URL path below the mount.
	members map[string]object
	// deniedPrefix is a URL path below the mount.
	deniedPrefix    string
	paginationLimit int
	// hasInternalError, if set, selects the URL paths below the mount that answer with status 500.
	hasInternalError func(path string) bool
	// A client above quota requests in a second is blocked for blockInterval.
	quota         int
	blockInterval time.Duration

	mutex                     sync.Mutex
	windowStart, blockedUntil time.Time
	windowCount, blockCount   int
}

func (v *mockVault) admitRequest() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	now := time.Now()
	if v.quota == 0 || now.Before(v.blockedUntil) {
		return v.quota == 0
	}
	if now.Sub(v.windowStart) >= time.Second {
		v.windowStart, v.windowCount = now, 0
	}
	if v.windowCount++; v.windowCount > v.quota {
		v.blockedUntil = now.Add(v.blockInterval)
		v.blockCount++
	}
	return v.windowCount <= v.quota
}

func (v *mockVault) listKeys(directory, after string, limit int) (status int, data object) {
	if v.paginationLimit > 0 && limit > v.paginationLimit {
		return http.StatusForbidden, nil
	} else if limit == 0 {
		limit = v.paginationLimit
	}
	var keys []string
	for _, path := range v.paths {
		if rest, isBelow := strings.CutPrefix(path, directory); isBelow && strings.SplitAfter(rest, "/")[0] > after {
			keys = append(keys, strings.SplitAfter(rest, "/")[0])
		}
	}
	if keys = slices.Compact(keys); limit > 0 {
		keys = keys[:min(limit, len(keys))]
	}
	keys = slices.DeleteFunc(keys, func(key string) bool { return strings.Contains(key, "hidden") })
	if len(keys) == 0 {
		return http.StatusNotFound, nil
	}
	return http.StatusOK, object{"keys": keys}
}

func (v *mockVault) RoundTrip(request *http.Request) (*http.Response, error) {
	path, query := strings.TrimPrefix(request.URL.Path, "/v1/kv/"), request.URL.Query()
	status, data := http.StatusOK, object{"data": object{"key": "value"}, "metadata": v.members[path]}
	switch {
	case !v.admitRequest():
		status = http.StatusTooManyRequests
	case strings.Contains(path, "/ui/mounts/"):
		data = object{"path": "kv/", "type": "generic", "options": object{"version": "2"}}
	case v.hasInternalError != nil && v.hasInternalError(path):
		status = http.StatusInternalServerError
	case v.deniedPrefix == path && path != "metadata/":
		status = http.StatusForbidden
	case query.Has("list"):
		limit, _ := strconv.Atoi(query.Get("limit"))
		status, data = v.listKeys(strings.TrimPrefix(path, "metadata/"), query.Get("after"), limit)
	case v.deniedPrefix != "" && strings.HasPrefix(path, v.deniedPrefix):
		status = http.StatusForbidden
	case strings.Contains(path, "deleted"):
		status = http.StatusNotFound
	case v.members[path] != nil && !strings.HasPrefix(path, "data/"):
		data = v.members[path]
	}
	recorder := httptest.NewRecorder()
	recorder.WriteHeader(status)
	body := object{"data": data}
	if status != http.StatusOK {
		body = object{"errors": []string{}}
	}
	err := json.NewEncoder(recorder).Encode(body)
	return recorder.Result(), err
}

func (v *mockVault) openSource(t *testing.T, options VaultOptions) (*VaultSource, error) {
	options.Limits, options.Address, options.Location = testLimits, "http://127.0.0.1", "kv"
	connection, err := newVaultConnection(&options)
	require.NoError(t, err)
	connection.httpClient.Transport = v
	source := &VaultSource{options: options, connection: connection}
	return source, source.inspectMount(t.Context())
}

// listResults returns the results and then the failures of an import.
func listResults(t *testing.T, importer Importer, source Source) (lines []string) {
	t.Helper()
	importer.OnResult = func(result Result) error {
		lines = append(lines, strings.Join(append([]string{string(result.Action), result.Path},
			result.DroppedMetadata...), " "))
		return nil
	}
	if importer.Limits = testLimits; importer.Store == nil {
		importer.Store = new(clienttest.MemoryStore)
	}
	_, _, failures, err := runImport(t, importer, source, Position{})
	require.NoError(t, err)
	return append(lines, failures...)
}

func (v *mockVault) importSecrets(t *testing.T, options VaultOptions) (lines, warnings []string) {
	t.Helper()
	source, err := v.openSource(t, options)
	require.NoError(t, err)
	return listResults(t, Importer{}, source.ReadRecords), source.ListWarnings()
}

func generatePaths(prefix string, count int) (paths []string) {
	for index := range count {
		paths = append(paths, fmt.Sprintf("%s%05d", prefix, index))
	}
	return paths
}

func TestVaultListingContinuesAfterAFilteredPage(t *testing.T) {
	for name, vault := range map[string]*mockVault{
		"short page": {paths: slices.Concat([]string{"a", "b"}, generatePaths("hidden", vaultPageSize),
			[]string{"z"})},
		"empty page":       {paths: slices.Concat(generatePaths("0hidden", vaultPageSize), []string{"a", "b", "z"})},
		"pagination_limit": {paths: []string{"a", "a-hidden", "b", "hidden", "z"}, paginationLimit: 2},
	} {
		var options VaultOptions
		if vault.paginationLimit > 0 {
			options.DroppedMetadata = []string{MetadataUnlistedKeys}
		}
		lines, _ := vault.importSecrets(t, options)
		require.Equal(t, []string{"create a", "create b", "create z"}, lines, name)
	}
}

func TestPageLimitThatCanHideKeysNeedsConsent(t *testing.T) {
	vault := &mockVault{paths: []string{"a", "b", "hidden-1", "hidden-2", "z"}, paginationLimit: 2}
	source, err := vault.openSource(t, VaultOptions{})
	require.NoError(t, err)
	_, _, _, err = runImport(t, Importer{Limits: testLimits, Store: new(clienttest.MemoryStore)}, source.ReadRecords, Position{})
	require.ErrorIs(t, err, errPageLimit)

	lines, warnings := vault.importSecrets(t, VaultOptions{DroppedMetadata: []string{MetadataUnlistedKeys}})
	require.Equal(t, []string{"create a", "create b"}, lines)
	require.Len(t, warnings, 1)

	vault.paginationLimit = 0
	lines, _ = vault.importSecrets(t, VaultOptions{})
	require.Equal(t, []string{"create a", "create b", "create z"}, lines)
}

func TestVaultMetadataIsNeverLostSilently(t *testing.T) {
	vault := &mockVault{paths: []string{"cas", "custom", "expiring", "future", "plain"}, members: map[string]object{
		"metadata/cas": {"cas_required": true}, "data/custom": {"custom_metadata": object{"owner": "a"}, "version": 2},
		"data/expiring":   {"deletion_time": "2099-01-01T00:00:00Z"},
		"metadata/future": {"delete_version_after": "1h0m0s"},
		"metadata/plain":  {"delete_version_after": "0s"},
	}}
	vault.paths = append(vault.paths, "unfit")
	vault.members["data/unfit"] = object{"custom_metadata": object{"a": ""}}
	vault.members["metadata/unfit"] = object{"max_versions": 11}
	source, err := vault.openSource(t, VaultOptions{})
	require.NoError(t, err)
	store := new(clienttest.MemoryStore)
	lines, warnings := listResults(t, Importer{Store: store}, source.ReadRecords), source.ListWarnings()
	require.Regexp(t, `^create cas\|create custom\|create plain\|`+
		`"expiring": .*2099.*--drop-metadata expiry\|"future": .*1h0m0s.*--drop-metadata expiry\|`+
		`"unfit": .*max_versions above 10 and custom metadata.*--drop-metadata versions,custom_metadata$`,
		strings.Join(lines, "|"))
	lines, _ = vault.importSecrets(t, VaultOptions{DroppedMetadata: []string{MetadataVersions, MetadataCustom}})
	require.Contains(t, lines, "create unfit max_versions above 10 custom metadata")
	require.Contains(t, describePath(t, store, "cas"), "0 true map[] 1=")
	require.Contains(t, describePath(t, store, "custom"), "0 false map[owner:a] 1=")
	vault.paths = vault.paths[:len(vault.paths)-1]
	require.Regexp(t, "^1 secrets are above version 1[^|]*$", strings.Join(warnings, "|"))

	lines, _ = vault.importSecrets(t, VaultOptions{DroppedMetadata: []string{MetadataExpiry, MetadataCASRequired}})
	require.Regexp(t, `^create cas cas_required\|.*create expiring an expiry .*\|create future an expiry `,
		strings.Join(lines, "|"))

	vault.deniedPrefix = "metadata/"
	lines, warnings = vault.importSecrets(t, VaultOptions{})
	require.Regexp(t, `create plain\|"expiring": `, strings.Join(lines, "|"))
	require.Contains(t, warnings[0], "are unchecked")

	vault.members["config"] = object{"cas_required": true, "delete_version_after": "24h0m0s"}
	_, err = vault.openSource(t, VaultOptions{})
	require.ErrorContains(t, err, "--drop-metadata expiry,cas_required")
}

func TestVaultImportNamesDeletedPaths(t *testing.T) {
	source, err := (&mockVault{paths: []string{"deleted-a", "deleted-b"}}).openSource(t, VaultOptions{})
	require.NoError(t, err)
	store := new(clienttest.MemoryStore)
	_, err = store.Put(t.Context(), "deleted-b", []byte("an earlier import"))
	require.NoError(t, err)
	require.Equal(t, []string{"deleted-in-source deleted-a", "deleted-only-in-source deleted-b"},
		listResults(t, Importer{Store: store}, source.ReadRecords))
}

func TestVaultSelectionMatchesWholeSegments(t *testing.T) {
	vault := &mockVault{paths: []string{"a", "a/b/c", "a/bc", "ab/c", "d"}}
	lines, _ := vault.importSecrets(t, VaultOptions{Selection: Selection{"a/b", "d"}})
	require.Equal(t, []string{"create a/b/c", "create d"}, lines)
	source, err := vault.openSource(t, VaultOptions{Selection: Selection{"absent"}})
	require.NoError(t, err)
	require.ErrorContains(t, source.ReadRecords(t.Context(), Position{}, nil), "matches no path")
	for root, expected := range map[string]bool{"a/b": true, "d": true, "a/c": false} {
		actual, err := source.HasSecretWithin(t.Context(), root)
		require.NoError(t, err)
		require.Equal(t, expected, actual, root)
	}
}

func TestVaultImportAdaptsToARateLimit(t *testing.T) {
	const secretCount = 1000
	for _, quota := range []int{1, 10, 200} {
		for _, blockInterval := range []time.Duration{0, 30 * time.Second, 5 * time.Minute} {
			synctest.Test(t, func(t *testing.T) {
				vault, startedAt := &mockVault{paths: generatePaths("", secretCount), quota: quota,
					blockInterval: blockInterval}, time.Now()
				lines, _ := vault.importSecrets(t, VaultOptions{})
				require.Len(t, lines, secretCount)
				require.Equal(t, "create 00999", lines[secretCount-1])
				t.Logf("quota %d, block %v: %v, %d blocks", quota, blockInterval, time.Since(startedAt),
					vault.blockCount)
				minDuration := 2 * secretCount * time.Second / time.Duration(quota) // The clock is virtual.
				require.Less(t, time.Since(startedAt), 3*minDuration+3*blockInterval)
			})
		}
	}
}

func TestVaultImportStopsAtAPermanentBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		vault := &mockVault{paths: generatePaths("", 100), quota: 10, blockInterval: time.Hour}
		source, err := vault.openSource(t, VaultOptions{})
		require.NoError(t, err)
		_, _, _, err = runImport(t, Importer{Limits: testLimits, Store: new(clienttest.MemoryStore)},
			source.ReadRecords, Position{})
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.ErrorContains(t, err, "rate limit exceeded for 10m")
	})
}

func TestVaultSourceFollowsNoRedirect(t *testing.T) {
	var requestCount atomic.Int64
	target := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }))
	defer target.Close()
	server := httptest.NewTLSServer(http.RedirectHandler(target.URL, http.StatusTemporaryRedirect))
	defer server.Close()
	options := VaultOptions{Address: server.URL, Location: "kv",
		TLS: server.Client().Transport.(*http.Transport).TLSClientConfig}
	_, err := OpenVaultSource(t.Context(), options)
	require.ErrorContains(t, err, "redirects")
	require.Zero(t, requestCount.Load())

	_, err = newVaultConnection(&VaultOptions{Address: "http://vault.invalid:8200"})
	require.ErrorContains(t, err, "unencrypted")
}

func TestVaultSourceTunnelsThroughTheHTTPSProxy(t *testing.T) {
	requests := make(chan string, 16)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requests <- request.Method + " " + request.Host + " " + request.Header.Get("X-Vault-Token")
		writer.WriteHeader(http.StatusForbidden)
	}))
	defer proxy.Close()
	for name, value := range map[string]string{"HTTPS_PROXY": proxy.URL, "HTTP_PROXY": proxy.URL, "NO_PROXY": "", "no_proxy": ""} {
		t.Setenv(name, value)
	}
	connection, err := newVaultConnection(&VaultOptions{Address: "https://vault.invalid:8200", Token: "token"})
	require.NoError(t, err)
	_, err = connection.sendRequest(t.Context(), "sys/health", nil, 1, nil)
	require.Error(t, err)
	require.Equal(t, "CONNECT vault.invalid:8200 ", <-requests)

	transport, _ := connection.httpClient.Transport.(*http.Transport)
	selected, err := transport.Proxy(httptest.NewRequest(http.MethodGet, "http://vault.invalid:8200", nil))
	require.NoError(t, err)
	require.Nil(t, selected, "the proxy of a plaintext request")
}
