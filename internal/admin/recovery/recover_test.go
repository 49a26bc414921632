package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/admin/recovery/recoverytest"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

const testPath = "accounts/1"

var oldSecret, newSecret = []byte("old secret"), []byte("new secret")

func openNodes(t *testing.T, cluster *recoverytest.Cluster, nodes []placement.NodeID, clusterMap *placement.Map) *DiskSet {
	t.Helper()
	keys, err := LoadKeys([]string{cluster.KeyDirectory})
	require.NoError(t, err)
	disks, err := OpenDisks(cluster.ListDirectories(nodes...), keys, clusterMap)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, disks.Close()) })
	return disks
}

func TestAnyEightShareHoldersSuffice(t *testing.T) {
	cluster := recoverytest.NewCluster(t)
	cluster.Put(testPath, cluster.Put(testPath, register.State{}, oldSecret), newSecret)
	cluster.Stop()
	holders, random := cluster.ListShareHolders(testPath), rand.New(rand.NewPCG(1, 2))
	foreignMap := *cluster.Map
	foreignMap.Salt = bytes.Repeat([]byte{1}, placement.SaltSize)
	for _, clusterMap := range slices.Repeat([]*placement.Map{cluster.Map, nil, &foreignMap}, 5) {
		random.Shuffle(len(holders), func(a, b int) { holders[a], holders[b] = holders[b], holders[a] })
		result := openNodes(t, cluster, holders[:8], clusterMap).RecoverSecret(t.Context(), testPath, sharing.WriteID{})
		if !bytes.Equal(result.Secret, newSecret) || result.Version != 2 || !result.IsCommitted || result.Warnings != nil {
			t.Fatalf("result from nodes %v is %+v, expected committed version 2", holders[:8], result)
		}
	}
}

func TestVersionSelection(t *testing.T) {
	type scenario struct {
		*recoverytest.Cluster
		first   register.State
		holders []placement.NodeID
	}
	testCases := []struct {
		name            string
		change          func(s scenario)
		expectedSecret  []byte
		expectedError   error
		expectedWarning string
	}{
		{"one disk shows the commit", func(s scenario) {
			s.Commit(testPath, s.first, s.StoreShares(testPath, newSecret, 16), s.holders[15:])
		}, newSecret, nil, ""},
		{"one disk shows the accept", func(s scenario) {
			s.Accept(testPath, s.first, s.StoreShares(testPath, newSecret, 16), s.holders[:1])
		}, newSecret, nil, "committed version 1 is write"},
		{"a higher ballot discards the accept", func(s scenario) {
			command := s.StoreShares(testPath, newSecret, 16)
			s.Accept(testPath, s.first, command, s.holders[:1])
			s.Accept(testPath, s.first, register.Command{Kind: register.CommandFence, Birth: command.Birth}, s.holders[1:])
		}, oldSecret, nil, ""},
		{"no disk shows the accept", func(s scenario) { s.StoreShares(testPath, newSecret, 9) }, oldSecret, nil, "(9 shares on the disks)"},
		{"the latest version has 7 shares", func(s scenario) {
			s.Commit(testPath, s.first, s.StoreShares(testPath, newSecret, 7), s.holders[:1])
		}, nil, sharing.ErrTooFewShares, ""},
		{"one disk shows a committed delete", func(s scenario) {
			s.Commit(testPath, s.first, s.NewCommand(register.CommandDelete), s.holders[15:])
		}, nil, ErrDeleted, ""},
		{"one disk shows a soft delete", func(s scenario) {
			command := s.NewCommand(register.CommandDelete)
			command.Deletion = register.DeletionSoft
			s.Commit(testPath, s.first, command, s.holders[15:])
		}, nil, ErrDeleted, ""},
		{"one disk shows an accepted delete", func(s scenario) {
			s.Accept(testPath, s.first, s.NewCommand(register.CommandDelete), s.holders[:1])
		}, nil, ErrDeleted, "committed version 1 is write"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			cluster := recoverytest.NewCluster(t)
			s := scenario{cluster, cluster.Put(testPath, register.State{}, oldSecret), cluster.ListShareHolders(testPath)}
			testCase.change(s)
			cluster.Stop()
			disks := openNodes(t, cluster, s.holders, cluster.Map)
			result := disks.RecoverSecret(t.Context(), testPath, sharing.WriteID{})
			if !bytes.Equal(result.Secret, testCase.expectedSecret) || !errors.Is(result.Err, testCase.expectedError) {
				t.Errorf("result is %q, %v, expected %q, %v", result.Secret, result.Err, testCase.expectedSecret, testCase.expectedError)
			}
			warnings := strings.Join(result.Warnings, "\n")
			if !strings.Contains(warnings, testCase.expectedWarning) || (warnings == "") != (testCase.expectedWarning == "") {
				t.Errorf("warnings are %q, expected %q", warnings, testCase.expectedWarning)
			}
			if result := disks.RecoverSecret(t.Context(), testPath, s.first.WriteID); !bytes.Equal(result.Secret, oldSecret) {
				t.Errorf("result for the first write ID is %+v, expected %q", result, oldSecret)
			}
			if result := disks.RecoverSecret(t.Context(), "other", s.first.WriteID); !errors.Is(result.Err, sharing.ErrIntegrity) {
				t.Errorf("result for the write ID under another path is %+v, expected %v", result, sharing.ErrIntegrity)
			}
		})
	}
}

func TestSevenSharesNameTheMissingHolders(t *testing.T) {
	cluster := recoverytest.NewCluster(t)
	cluster.Put(testPath, register.State{}, newSecret)
	cluster.Stop()
	holders := cluster.ListShareHolders(testPath)
	withDuplicate := append(slices.Clone(holders[:7]), holders[0])
	result := openNodes(t, cluster, withDuplicate, cluster.Map).RecoverSecret(t.Context(), testPath, sharing.WriteID{})
	if expected := fmt.Sprint("share holders ", holders[7:]); !errors.Is(result.Err, sharing.ErrTooFewShares) || !strings.Contains(result.Err.Error(), expected) {
		t.Errorf("error is %v, expected too few shares and %q", result.Err, expected)
	}
}

func TestUnusableDirectoriesAreReported(t *testing.T) {
	cluster := recoverytest.NewCluster(t)
	cluster.Put(testPath, register.State{}, newSecret)
	holders := cluster.ListShareHolders(testPath)
	if disks := openNodes(t, cluster, holders, nil); disks.CountUsable() != 0 {
		t.Errorf("%d directories of running nodes were opened", disks.CountUsable())
	}
	cluster.Stop()
	keys, err := LoadKeys([]string{cluster.GetKeyFile(holders[0])})
	require.NoError(t, err)
	disks, err := OpenDisks(append(cluster.ListDirectories(holders[:2]...), t.TempDir(), filepath.Join(t.TempDir(), "absent")), keys, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, disks.Close()) }()
	if disk := disks.Disks[0]; disk.Err != nil || disk.KeyFile != keys[0].File || *disk.Owner != holders[0] {
		t.Errorf("first disk is %+v, expected node %v with key %s", disk, holders[0], keys[0].File)
	}
	if disks.CountUsable() != 1 || !errors.Is(disks.Disks[1].Err, ErrMissingKey) {
		t.Errorf("%d disks are usable and the second has error %v, expected 1 and %v", disks.CountUsable(), disks.Disks[1].Err, ErrMissingKey)
	}
}

func TestDamagedDisksCostSharesOnly(t *testing.T) {
	cluster := recoverytest.NewCluster(t)
	cluster.Put(testPath, cluster.Put(testPath, register.State{}, oldSecret), newSecret)
	cluster.Stop()
	holders := cluster.ListShareHolders(testPath)
	for index, directory := range cluster.ListDirectories(holders[:8]...) {
		for file, content := range readTree(t, directory) {
			for offset := index * 40; offset < len(content); offset += 300 {
				content[offset] ^= 1
			}
			require.NoError(t, os.WriteFile(file, content, 0o600))
		}
	}
	if result := openNodes(t, cluster, holders, cluster.Map).RecoverSecret(t.Context(), testPath, sharing.WriteID{}); !bytes.Equal(result.Secret, newSecret) {
		t.Errorf("result is %+v, expected %q", result, newSecret)
	}
}
