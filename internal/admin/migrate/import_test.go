package migrate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/gateway"
	"github.com/wayward-custody/sharevault/internal/gateway/gatewaytest"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
)

var testLimits = Limits{Concurrency: 64, RetryTimeout: time.Minute}

// faultyStore lets a test decide the result of each write.
type faultyStore struct {
	clienttest.MemoryStore
	onWrite func(path string, value []byte, write func() error) error
}

func (s *faultyStore) PutIf(ctx context.Context, path string, value []byte, condition client.Condition) (metadata client.Metadata, err error) {
	err = s.onWrite(path, value, func() (err error) {
		metadata, err = s.MemoryStore.PutIf(ctx, path, value, condition)
		return err
	})
	if err != nil {
		return client.Metadata{}, err // A client that gets no reply learns no version.
	}
	return metadata, nil
}

func generateLines(count int) string {
	var text strings.Builder
	for index := range count {
		fmt.Fprintf(&text, `{"path":"a/%05d","value":"SECRET %d"}`+"\n", index, index)
	}
	return text.String()
}

func runImport(t *testing.T, importer Importer, source Source, start Position) (counts ImportCounts, finished Position, failures []string, err error) {
	importer.Concurrency = testLimits.Concurrency
	importer.OnFailure = func(failure *RecordError) { failures = append(failures, failure.Error()) }
	importer.OnProgress = func(_ int, position Position) error {
		finished = position
		return nil
	}
	counts, err = importer.ImportSource(t.Context(), source, start)
	return counts, finished, failures, err
}

// verifyLines requires that store holds the records of generateLines, each written once.
func verifyLines(t *testing.T, store Store, count int) {
	t.Helper()
	for index := range count {
		if secret, err := store.Get(t.Context(), fmt.Sprintf("a/%05d", index)); err != nil || secret.Version != 1 || string(secret.Value) != fmt.Sprint("SECRET ", index) {
			t.Fatalf("secret %d is %q with version %d and error %v", index, secret.Value, secret.Version, err)
		}
	}
}

func TestImportWritesOnceThroughLostReplies(t *testing.T) {
	store := &faultyStore{onWrite: func(_ string, _ []byte, write func() error) error {
		switch seedtest.GetRandom(t).IntN(8) {
		case 0:
			return errors.Join(write(), client.ErrIndeterminate)
		case 1:
			return client.ErrIndeterminate
		default:
			return write()
		}
	}}
	counts, _, _, err := runImport(t, Importer{Limits: testLimits, Store: store}, newTextSource(generateLines(200), FileOptions{}), Position{})
	if err != nil || counts != (ImportCounts{Created: 200}) {
		t.Fatalf("import counted %+v with error %v", counts, err)
	}
	verifyLines(t, store, 200)
}

func TestImportKeepsTheSuccessorOfAnIndeterminateWrite(t *testing.T) {
	store := new(faultyStore)
	var writeCount atomic.Int64
	store.onWrite = func(path string, _ []byte, write func() error) error {
		writeCount.Add(1)
		writeErr := write()
		if path == "a/00000" {
			return errors.Join(writeErr, store.Delete(t.Context(), path), client.ErrIndeterminate)
		}
		_, err := store.Put(t.Context(), path, []byte("later"))
		return errors.Join(writeErr, err, client.ErrIndeterminate)
	}
	synctest.Test(t, func(t *testing.T) {
		counts, _, _, err := runImport(t, Importer{Limits: testLimits, Store: store, ShouldOverwrite: true, ShouldRestore: true},
			newTextSource(generateLines(2), FileOptions{}), Position{})
		require.Equal(t, int64(2), writeCount.Load())
		require.NoError(t, err)
		require.Equal(t, ImportCounts{Conflicting: 2}, counts)
	})
}

func TestImportDetectsAlteredBytes(t *testing.T) {
	store := &faultyStore{onWrite: func(_ string, value []byte, write func() error) error {
		value[0]++
		defer func() { value[0]-- }()
		return write()
	}}
	if _, _, _, err := runImport(t, Importer{Store: store}, newTextSource(generateLines(1), FileOptions{}), Position{}); !errors.Is(err, ErrVerification) {
		t.Errorf("import returned %v, expected a failed verification", err)
	}
}

func TestImportKeepsAConcurrentWrite(t *testing.T) {
	store := new(faultyStore)
	store.onWrite = func(path string, _ []byte, write func() error) error {
		_, err := store.Put(t.Context(), path, []byte("concurrent"))
		return errors.Join(err, write())
	}
	counts, finished, failures, err := runImport(t, Importer{Store: store}, newTextSource(generateLines(1), FileOptions{}), Position{})
	secret, _ := store.Get(t.Context(), "a/00000")
	if err != nil || counts != (ImportCounts{Conflicting: 1}) || finished != (Position{}) || string(secret.Value) != "concurrent" ||
		!slices.Equal(failures, []string{`line 1: "a/00000": ` + ErrDifferentSecret.Error()}) {
		t.Errorf("import counted %+v, reported %q and %v, and left %q", counts, failures, err, secret.Value)
	}
}

func TestImportResumesAfterAnOutage(t *testing.T) {
	source, file := newTextSource(generateLines(1000), FileOptions{}), filepath.Join(t.TempDir(), "state")
	store := &faultyStore{onWrite: func(path string, _ []byte, write func() error) error {
		if path == "a/00300" {
			return client.ErrUnavailable
		}
		return write()
	}}
	_, finished, _, err := runImport(t, Importer{Store: store}, source, Position{})
	if !errors.Is(err, client.ErrUnavailable) || finished.RecordCount != 300 {
		t.Fatalf("import ended at %+v with %v, expected a refusal after 300 records", finished, err)
	}
	state, err := OpenStateFile(file, "first")
	require.NoError(t, err)
	require.NoError(t, errors.Join(state.SetPosition(finished), state.SaveState(), state.Close()))
	if content, _ := os.ReadFile(file); bytes.Contains(content, []byte("SECRET")) {
		t.Errorf("the state file holds a secret: %s", content)
	}
	if _, err := OpenStateFile(file, "second"); err == nil {
		t.Error("the state file of another import was accepted")
	}
	state, err = OpenStateFile(file, "first")
	require.NoError(t, err)
	if counts, _, _, err := runImport(t, Importer{Store: &store.MemoryStore}, source, state.GetPosition()); err != nil || counts.Resumed != 300 || counts.Created+counts.Unchanged != 700 {
		t.Fatalf("the second import counted %+v with error %v", counts, err)
	}
	verifyLines(t, store, 1000)
}

func newFilledStore(t *testing.T, count int) *clienttest.MemoryStore {
	store := new(clienttest.MemoryStore)
	_, _, _, err := runImport(t, Importer{Store: store}, newTextSource(generateLines(count), FileOptions{}), Position{})
	require.NoError(t, err)
	return store
}

// unreadableStore refuses to read one path.
type unreadableStore struct{ Store }

func (s unreadableStore) GetWithHistory(ctx context.Context, path string) (client.Secret, client.History, error) {
	if path == "a/09000" {
		return client.Secret{}, client.History{}, client.ErrUnavailable
	}
	return s.Store.GetWithHistory(ctx, path)
}

func TestBackupRestoresOrIsRefused(t *testing.T) {
	const count = client.MaxListLimit + 10
	key, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	exporter := Exporter{Limits: Limits{Concurrency: 8}, Store: newFilledStore(t, count), Recipients: []age.Recipient{key.Recipient()}, OnProgress: func(int) {}}
	var backup, unfinished bytes.Buffer
	_, err = exporter.WriteBackup(t.Context(), &backup)
	require.NoError(t, err)
	options, restored := FileOptions{Identities: []age.Identity{key}}, new(clienttest.MemoryStore)
	_, _, _, err = runImport(t, Importer{Store: restored}, newTextSource(backup.String(), options), Position{})
	require.NoError(t, err)
	verifyLines(t, restored, count)

	exporter.Store = unreadableStore{exporter.Store}
	if _, err := exporter.WriteBackup(t.Context(), &unfinished); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("export of an unreadable secret returned %v", err)
	}
	var unreadable []error
	exporter.OnUnreadable = func(err error) { unreadable = append(unreadable, err) }
	if secretCount, err := exporter.WriteBackup(t.Context(), new(bytes.Buffer)); err != nil || secretCount != count-1 || len(unreadable) != 1 {
		t.Errorf("export that skips unreadable secrets wrote %d, skipped %v and returned %v", secretCount, unreadable, err)
	}
	header, err := age.ExtractHeader(bytes.NewReader(backup.Bytes()))
	require.NoError(t, err)
	const nonceSize, chunkSize = 16, 64<<10 + 16
	text, start := backup.String(), len(header)+nonceSize
	for name, damaged := range map[string]string{
		"failed export": unfinished.String(), "in the header": text[:50], "before the first chunk": text[:start], "at a chunk's end": text[:start+2*chunkSize],
		"last byte": text[:len(text)-1], "missing chunk": text[:start+chunkSize] + text[start+2*chunkSize:],
	} {
		if description := describeFile(damaged, options); !strings.Contains(description, "truncated or damaged") {
			t.Errorf("%s: the result ends in %q, expected a report of damage", name, description[max(len(description)-100, 0):])
		}
	}
}

func TestVaultSourcePagesRetriesAndResumes(t *testing.T) {
	const count = vaultPageSize + 10
	original := newFilledStore(t, count)
	for _, path := range []string{"a", "a-/b", "a0/b/c"} {
		_, err := original.Put(t.Context(), path, []byte{0xff})
		require.NoError(t, err)
	}
	handler := gateway.NewHandler(original, gatewaytest.Tokens{"token": {Name: "test", Rights: access.GetFullRights()}}, &gatewaytest.Log{}, 1000)
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1)%3 == 0 && requestCount.Load() < 10 {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		handler.ServeHTTP(writer, request)
	}))
	defer server.Close()
	source, err := OpenVaultSource(t.Context(), VaultOptions{Limits: testLimits, Address: server.URL, Token: "token", Location: "secret"})
	require.NoError(t, err)
	imported := new(clienttest.MemoryStore)
	importer := Importer{Limits: testLimits, Store: imported}
	for _, step := range []struct {
		lastPath string
		expected ImportCounts
	}{
		{"", ImportCounts{Created: count + 3}},
		{"a/09999", ImportCounts{Resumed: vaultPageSize + 2, Unchanged: 11}},
		{"a", ImportCounts{Resumed: 1, Unchanged: count + 2}},
	} {
		if counts, _, _, err := runImport(t, importer, source.ReadRecords, Position{LastPath: step.lastPath}); err != nil || counts != step.expected {
			t.Fatalf("import after %s counted %+v with error %v, expected %+v", step.lastPath, counts, err, step.expected)
		}
	}
	verifyLines(t, imported, count)
}

// FuzzVaultResponses requires that only a 404 counts as a deleted secret.
func FuzzVaultResponses(f *testing.F) {
	f.Add(200, []byte(`{"data":{"keys":["a"]}}`))
	f.Add(200, []byte(`{"data":null}`))
	f.Add(404, []byte(`<html>`))
	f.Fuzz(func(t *testing.T, status int, body []byte) {
		if response, err := parseVaultResponse(status, body, new(struct{ Keys []string })); err == nil &&
			status != map[bool]int{true: 200, false: 404}[response.isFound] {
			t.Errorf("status %d with body %q gives isFound %t and no error", status, body, response.isFound)
		}
	})
}
