package migrate

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
)

// historyVault serves the mount "kv" with the versions of its paths.
type historyVault struct {
	// versions has a character for each version of a path: "r" is readable, "e" expires later, "d" is deleted,
	// and "x" is destroyed.
	versions              map[string]string
	mountLimit, pathLimit int
}

func (v *historyVault) describeVersion(path string, number int) object {
	state := v.versions[path][number-1]
	return object{
		"version": number, "created_time": time.Unix(int64(number), 1234).UTC(), "destroyed": state == 'x',
		"deletion_time": map[byte]string{'e': "2099-01-01T00:00:00Z", 'd': "2001-01-01T00:00:00Z"}[state],
	}
}

func (v *historyVault) getData(request *http.Request) object {
	kind, path, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/v1/kv/"), "/")
	states, query := v.versions[path], request.URL.Query()
	switch {
	case strings.Contains(path, "/ui/mounts/"):
		return object{"path": "kv/", "uuid": "1", "options": object{"version": "2"}}
	case kind == "config":
		return object{"max_versions": v.mountLimit}
	case query.Has("list"):
		keys := []string{}
		for key := range v.versions {
			keys = append(keys, key)
		}
		return object{"keys": keys}
	case states == "":
		return nil
	case kind == "metadata":
		versions := map[int]object{}
		for index := range states {
			versions[index+1] = v.describeVersion(path, index+1)
		}
		return object{"max_versions": v.pathLimit, "current_version": len(states), "versions": versions}
	}
	number, err := strconv.Atoi(query.Get("version"))
	if err != nil {
		number = len(states)
	}
	if strings.ContainsRune("dx", rune(states[number-1])) {
		return nil
	}
	return object{"data": object{"v": number}, "metadata": v.describeVersion(path, number)}
}

func (v *historyVault) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder, body := httptest.NewRecorder(), object{"errors": []string{}}
	if request.Header.Get("X-Vault-Request") != "true" {
		recorder.WriteHeader(http.StatusBadRequest)
	} else if data := v.getData(request); data == nil {
		recorder.WriteHeader(http.StatusNotFound)
	} else {
		body = object{"data": data}
	}
	err := json.NewEncoder(recorder).Encode(body)
	return recorder.Result(), err
}

// importSecrets returns the results and failures, joined by "|".
func (v *historyVault) importSecrets(t *testing.T, importer Importer, droppedMetadata ...string) string {
	options := VaultOptions{
		Limits: testLimits, Address: "http://127.0.0.1", Location: "kv", KeepsVersions: importer.KeepsVersions,
		DroppedMetadata: droppedMetadata,
	}
	connection, err := newVaultConnection(&options)
	require.NoError(t, err)
	connection.httpClient.Transport = v
	source := &VaultSource{options: options, connection: connection}
	require.NoError(t, source.inspectMount(t.Context()))
	readRecords := source.ReadRecords
	if importer.MirrorsDeletions {
		readRecords = source.NewMirrorSource(importer.Store, "")
	}
	return strings.Join(listResults(t, importer, readRecords), "|")
}

func newVersionImporter(t *testing.T, versionLimit int) Importer {
	store := new(clienttest.MemoryStore)
	require.NoError(t, store.UpdatePolicy(t.Context(), client.PolicyChange{MaxVersions: &versionLimit}))
	return Importer{Store: store, KeepsVersions: true, MountVersionLimit: versionLimit}
}

func listReadableVersions(t *testing.T, store Store, path string) string {
	history, _ := store.GetHistory(t.Context(), path)
	var versions []uint64
	for _, version := range history.Versions {
		if version.IsReadable() {
			versions = append(versions, version.Version)
		}
	}
	return fmt.Sprint(versions)
}

func TestVaultImportKeepsOrNamesEachVersion(t *testing.T) {
	for name, testCase := range map[string]struct {
		vault                    historyVault
		states                   string
		versionLimit             int
		droppedMetadata          []string
		expectedOutput, expected string
	}{
		"lower limit of the path":    {historyVault{mountLimit: 10, pathLimit: 2}, "rrrrr", 3, nil, "^create a$", "[5 4 3 2 1]"},
		"lower limit of the cluster": {historyVault{}, "rrrrr", 3, nil, "version 1 needs max_versions 5", "[]"},
		"accepted limit":             {historyVault{}, "rrrrr", 3, []string{MetadataVersions}, `^create a the versions \[1 2\]$`, "[5 4 3]"},
		"expiry":                     {historyVault{}, "edr", 3, nil, `an expiry of the versions \[1\].*--drop-metadata expiry`, "[]"},
		"accepted expiry":            {historyVault{}, "edxe", 4, []string{MetadataExpiry}, "^create a an expiry", "[4 1]"},
		"eleven versions":            {historyVault{}, "rxxxxxxxxrr", 10, nil, `the versions \[1\], beyond the latest 10`, "[]"},
		"deleted latest":             {historyVault{}, "rd", 3, nil, `lacks the versions \[1\]`, "[]"},
		"all deleted":                {historyVault{}, "xd", 3, nil, "^deleted-in-source a$", "[]"},
	} {
		importer := newVersionImporter(t, testCase.versionLimit)
		testCase.vault.versions = map[string]string{"a": testCase.states}
		require.Regexp(t, testCase.expectedOutput, testCase.vault.importSecrets(t, importer, testCase.droppedMetadata...), name)
		require.Equal(t, testCase.expected, listReadableVersions(t, importer.Store, "a"), name)
	}
}

func TestCutOverDeletesTheVersionsThatVaultHasRemoved(t *testing.T) {
	vault := historyVault{versions: map[string]string{"a": "rrr", "b": "rrr", "c": "rrr", "d": "rrr", "e": "rrr", "f": "rrr"}}
	importer := newVersionImporter(t, 10)
	vault.importSecrets(t, importer)
	vault.versions = map[string]string{"a": "xrr", "b": "drrr", "c": "xxx", "e": "rrr", "f": "rxd"}
	importer.ShouldOverwrite, importer.MirrorsDeletions = true, true
	require.Equal(t, "delete-versions a|overwrite b|delete c|unchanged e|delete f|delete d", vault.importSecrets(t, importer))
	for path, expected := range map[string]string{"a": "[3 2]", "b": "[4 3 2]", "c": "[]", "d": "[]", "e": "[3 2 1]", "f": "[1]"} {
		require.Equal(t, expected, listReadableVersions(t, importer.Store, path), path)
	}
}

func TestCutOverWithoutNumbersDeletesTheCopyOfARemovedVersion(t *testing.T) {
	// The source shows the same metadata for a rotated path as for one that was purged and then written three times.
	vault := historyVault{versions: map[string]string{"leaked": "rr", "recreated": "rr", "unchanged": "rr"}}
	importer := newVersionImporter(t, 10)
	importer.KeepsVersions = false
	vault.importSecrets(t, importer)
	vault.versions = map[string]string{"leaked": "rxr", "recreated": "rrr", "unchanged": "rr"}
	importer.ShouldOverwrite, importer.MirrorsDeletions = true, true
	require.Equal(t, "overwrite leaked|overwrite recreated|unchanged unchanged", vault.importSecrets(t, importer))
	require.Equal(t, "[2]", listReadableVersions(t, importer.Store, "leaked"))
	require.Equal(t, "[2]", listReadableVersions(t, importer.Store, "recreated"))
	require.Equal(t, "[1]", listReadableVersions(t, importer.Store, "unchanged"))
}
