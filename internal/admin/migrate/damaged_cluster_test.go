package migrate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
)

// lostSecretStore cannot read version 1 of a/00001.
type lostSecretStore struct {
	*clienttest.MemoryStore
	cause error
}

func (s lostSecretStore) Get(ctx context.Context, path string) (client.Secret, error) {
	secret, err := s.MemoryStore.Get(ctx, path)
	if path == "a/00001" && secret.Version == 1 {
		return client.Secret{}, &client.UnreadableError{Version: 1, Cause: s.cause}
	}
	return secret, err
}

func (s lostSecretStore) GetWithHistory(ctx context.Context, path string) (client.Secret, client.History, error) {
	secret, err := s.Get(ctx, path)
	history, _ := s.GetHistory(ctx, path)
	return secret, history, err
}

func TestImportReplacesALostSecretOnlyWithOverwrite(t *testing.T) {
	for _, cause := range []error{client.ErrUnavailable, errors.Join(client.ErrUnavailable, client.ErrUnauthenticated)} {
		for _, start := range []Position{{}, {RecordCount: 2, LastPath: "a/00001"}} {
			synctest.Test(t, func(t *testing.T) {
				importer := Importer{Limits: testLimits, Store: lostSecretStore{newFilledStore(t, 2), cause}}
				source := newTextSource(generateLines(3), FileOptions{})
				counts, _, failures, err := runImport(t, importer, source, Position{})
				require.NoError(t, err)
				require.Equal(t, ImportCounts{Unchanged: 1, Unreadable: 1, Created: 1}, counts)
				require.Contains(t, failures[0], "--overwrite")

				importer.ShouldOverwrite = true
				if start != (Position{}) {
					counts, _, failures, err = runImport(t, importer, source, start)
					require.NoError(t, err)
					require.Equal(t, []int{0, 1}, []int{counts.Overwritten, counts.Unreadable}, "a finished record may have changed since")
					require.Contains(t, failures[0], "--state")
				}
				counts, _, _, err = runImport(t, importer, source, Position{})
				require.NoError(t, err)
				require.Equal(t, 1, counts.Overwritten)
				secret, err := importer.Store.Get(t.Context(), "a/00001")
				require.NoError(t, err)
				require.Equal(t, "SECRET 1", string(secret.Value))
			})
		}
	}
}

// unknownKeyStore reads a/00001 as a value whose writer key is unknown, but not known to be lost.
type unknownKeyStore struct{ *clienttest.MemoryStore }

func (s unknownKeyStore) GetWithHistory(ctx context.Context, path string) (client.Secret, client.History, error) {
	if path == "a/00001" {
		return client.Secret{}, client.History{}, errors.Join(client.ErrUnavailable, client.ErrUnauthenticated, writerkey.ErrUnknownKey)
	}
	return s.MemoryStore.GetWithHistory(ctx, path)
}

func TestImportKeepsASecretWithAnUnknownKeyAndContinues(t *testing.T) {
	for _, shouldOverwrite := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store := newFilledStore(t, 2)
			importer := Importer{Limits: testLimits, Store: unknownKeyStore{store}, ShouldOverwrite: shouldOverwrite}
			counts, _, failures, err := runImport(t, importer, newTextSource(generateLines(100), FileOptions{}), Position{})
			require.NoError(t, err)
			require.Equal(t, ImportCounts{Unchanged: 1, Unreadable: 1, Created: 98}, counts)
			require.Contains(t, failures[0], "a/00001")
			secret, err := store.Get(t.Context(), "a/00001")
			require.NoError(t, err)
			require.EqualValues(t, 1, secret.Version)
		})
	}
}

// undeletingStore undeletes each secret just after it is read.
type undeletingStore struct{ *clienttest.MemoryStore }

func (s undeletingStore) GetWithHistory(ctx context.Context, path string) (client.Secret, client.History, error) {
	secret, history, err := s.MemoryStore.GetWithHistory(ctx, path)
	return secret, history, errors.Join(err, s.Undelete(ctx, path))
}

func TestRestoreKeepsAConcurrentUndelete(t *testing.T) {
	store := undeletingStore{newFilledStore(t, 1)}
	require.NoError(t, store.Delete(t.Context(), "a/00000"))
	lines := listResults(t, Importer{Store: store, ShouldRestore: true}, newTextSource("path,value\na/00000,2\n", FileOptions{}))
	require.Equal(t, "keep-different a/00000", lines[0])
	verifyLines(t, store, 1)
}

// unlistableStore fails each listing. Its first missingScanCount scans lack key range 7, which holds a/00002.
type unlistableStore struct {
	lostSecretStore
	missingScanCount int
}

func (*unlistableStore) List(context.Context, client.ListOptions) (client.Page, error) {
	return client.Page{}, client.ErrUnavailable
}

func (s *unlistableStore) ScanPaths(ctx context.Context, options client.ScanOptions) (client.ScanPage, error) {
	page, err := s.MemoryStore.ScanPaths(ctx, options)
	if s.missingScanCount--; s.missingScanCount >= 0 {
		page.MissingRanges = []int{7}
		for index, scanned := range page.Paths {
			page.Paths[index].IsRangeMissing = scanned.Path == "a/00002"
		}
	}
	return page, err
}

func TestExportSavesWhatAnUnlistableClusterCanRead(t *testing.T) {
	const secretCount = client.DefaultListLimit + 10
	key, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	for missingScanCount, expectedRanges := range map[int][]int{0: nil, 2: nil, 1000: {7}} {
		synctest.Test(t, func(t *testing.T) {
			var omissions []error
			exporter := Exporter{
				Limits: testLimits, Recipients: []age.Recipient{key.Recipient()}, OnProgress: func(int) {},
				Store:        &unlistableStore{lostSecretStore{newFilledStore(t, secretCount), client.ErrUnavailable}, missingScanCount},
				OnUnreadable: func(err error) { omissions = append(omissions, err) },
			}
			var backup bytes.Buffer
			_, err := exporter.WriteBackup(t.Context(), &backup)
			require.NoError(t, err)
			require.Equal(t, expectedRanges, exporter.UnlistedRanges)
			require.Len(t, omissions, 1, "a/00002 is readable, although its key range cannot be listed")
			for index, omission := range omissions {
				require.ErrorContains(t, omission, fmt.Sprintf("a/%05d", index+1))
			}
			restored := listResults(t, Importer{}, newTextSource(backup.String(), FileOptions{Identities: []age.Identity{key}}))
			require.Len(t, restored, secretCount+len(expectedRanges))
			require.Equal(t, "create ", restored[secretCount-2][:len("create ")])
			require.Contains(t, restored[secretCount-1], `the export skipped "a/00001"`)
			if len(expectedRanges) > 0 {
				require.Contains(t, restored[secretCount], "could not list the key ranges [7]")
			}
		})
	}
}
