package keyadmin

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
)

const versionedPathCount, versionCount = 10, 3

// versionedVault has one path in each page. A scan must process one path at a time.
type versionedVault struct {
	ring *writerkey.Ring
	// keyIDs holds the key of each version of each path, or nothing for a version that is unreadable.
	keyIDs    map[string]*[versionCount + 1]string
	readPaths []string
	// failedReadDuration is the time that the read of an unreadable version takes.
	failedReadDuration time.Duration
}

func newVersionedVault(t *testing.T) *versionedVault {
	ring, ids := createSavedRing(t)
	v := &versionedVault{ring: ring, keyIDs: map[string]*[versionCount + 1]string{}}
	for index := range versionedPathCount {
		v.keyIDs[fmt.Sprint(index)] = &[...]string{"", ids[0].String(), ids[0].String(), ids[0].String()}
	}
	return v
}

func (v *versionedVault) ScanPaths(_ context.Context, options client.ScanOptions) (page client.ScanPage, err error) {
	if path := cmp.Or(options.Start, "0"); options.Prefix == "" && v.keyIDs[path] != nil {
		page.Paths, page.Next = []client.ScannedPath{{Path: path}}, string(path[0]+1)
	}
	return page, nil
}

func (v *versionedVault) RewriteValue(
	_ context.Context, path string, maxVersion uint64, shouldRewrite client.RewriteFilter,
) (usage client.KeyUsage, err error) {
	version := cmp.Or(maxVersion, versionCount)
	if v.readPaths = append(v.readPaths, path); v.keyIDs[path][version] == "" {
		time.Sleep(v.failedReadDuration)
		return usage, &client.UnreadableError{Version: version, Cause: client.ErrUnavailable}
	}
	usage = client.KeyUsage{Version: version, WriterKeyID: v.keyIDs[path][version], OlderVersion: version - 1}
	if usage.IsRewritten, err = shouldRewrite(usage); usage.IsRewritten {
		usage.WriterKeyID = v.ring.GetActiveID().String()
		v.keyIDs[path][version] = usage.WriterKeyID
	}
	return usage, err
}

func TestLostOldVersionBlocksOnlyTheRemovalOfAKey(t *testing.T) {
	// On a cluster, the read of a lost version ends only at its timeout.
	for _, failedReadDuration := range []time.Duration{0, time.Second, client.DefaultTimeout} {
		synctest.Test(t, func(t *testing.T) {
			vault := newVersionedVault(t)
			vault.keyIDs["4"][2], vault.failedReadDuration = "", failedReadDuration
			usage, err := ScanValues(t.Context(), vault, ScanOptions{RewriteRing: vault.ring})
			require.NoError(t, err, "a failed read takes %v", failedReadDuration)
			const expectedCount = versionedPathCount*versionCount - 1
			require.Equal(t, &WriterKeyUsage{
				ValueCounts:    map[string]int{vault.ring.GetActiveID().String(): expectedCount},
				RewrittenCount: expectedCount, UnreadableOldCount: 1,
			}, usage)
			_, err = ScanValues(t.Context(), vault, ScanOptions{})
			require.ErrorContains(t, err, `version 2 of "4"`)
		})
	}
}

// recoveringVault has an old version that is unreadable until readableAt.
type recoveringVault struct {
	*versionedVault
	readableAt time.Time
}

func (v recoveringVault) RewriteValue(
	ctx context.Context, path string, maxVersion uint64, shouldRewrite client.RewriteFilter,
) (client.KeyUsage, error) {
	if path == "4" && maxVersion == 2 && time.Now().Before(v.readableAt) {
		return client.KeyUsage{}, &client.UnreadableError{Version: maxVersion, Cause: client.ErrUnavailable}
	}
	return v.versionedVault.RewriteValue(ctx, path, maxVersion, shouldRewrite)
}

func TestRewriteRetriesABrieflyUnreadableOldVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		vault := recoveringVault{newVersionedVault(t), time.Now().Add(2 * time.Second)}
		usage, err := ScanValues(t.Context(), vault, ScanOptions{RewriteRing: vault.ring})
		require.NoError(t, err)
		require.Zero(t, usage.UnreadableOldCount)
		require.Equal(t, versionedPathCount*versionCount, usage.RewrittenCount)
	})
}

func TestRewriteResumesAtItsFailedPath(t *testing.T) {
	file := filepath.Join(t.TempDir(), "checkpoint")
	synctest.Test(t, func(t *testing.T) {
		vault := newVersionedVault(t)
		runRewrite := func() (*WriterKeyUsage, error) {
			checkpoint, err := bulk.OpenCheckpoint(file, "rewrite")
			require.NoError(t, err)
			vault.readPaths = nil
			options := ScanOptions{RewriteRing: vault.ring, Options: bulk.Options{Checkpoint: checkpoint}}
			return ScanValues(t.Context(), vault, options)
		}
		oldID := vault.keyIDs["8"][versionCount]
		vault.keyIDs["8"][versionCount] = ""
		_, err := runRewrite()
		require.ErrorContains(t, err, `1 paths failed, first "8"`)

		vault.keyIDs["8"][versionCount] = oldID
		usage, err := runRewrite()
		require.NoError(t, err)
		require.Equal(t, []string{"8", "9"}, slices.Compact(vault.readPaths))
		require.Equal(t, map[string]int{vault.ring.GetActiveID().String(): versionedPathCount * versionCount},
			usage.ValueCounts)
	})
}

func TestRewriteOfAShardTakesOnlyItsKeyRanges(t *testing.T) {
	vault := newVersionedVault(t)
	options := ScanOptions{RewriteRing: vault.ring, GetRange: func(path string) placement.RangeIndex {
		return placement.RangeIndex(path[0]-'0') * 110
	}}
	require.NoError(t, options.Shard.Set("2/2"))
	_, err := ScanValues(t.Context(), vault, options)
	require.NoError(t, err)
	require.Equal(t, []string{"5", "6", "7", "8", "9"}, slices.Compact(vault.readPaths))
}
