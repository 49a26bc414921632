package signedset_test

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset/signedsettest"
	"github.com/wayward-custody/sharevault/internal/core/codec"
)

func TestEntriesOfFormat3KeepTheirEncodingAndOpen(t *testing.T) {
	content := signedset.Content{Key: getKey(0), Version: 1, ExpiryUnixMilliseconds: 2, Payload: []byte{3}}
	require.Equal(t, slices.Concat([]byte{4}, make([]byte, 32), []byte{1, 2, 1, 3}), codec.Encode(&content))
	runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
		require.NoError(t, f.writeContents(f.openOperator(0), createToken(0)))
		disks := f.CopyDisks(signedsettest.ListNodes(0, 1, 2, 3)...)
		for _, disk := range disks {
			for id, value := range disk {
				disk[id] = append([]byte{3}, value[1:]...)
			}
		}
		f.RestartNodes(disks)
		f.requireVersion(f.openOperator(0), 0, 1)
	})
}

func TestRevocationCannotBeReplacedByOneThatIsDroppedEarlier(t *testing.T) {
	valid := signedset.Revocation{ExpiryUnixMilliseconds: 100, HorizonIndex: math.MaxUint32}.CreateContent()
	var decoded signedset.Content
	require.NoError(t, codec.Decode(codec.Encode(&valid), &decoded))
	require.Equal(t, valid, decoded)
	otherExpiry, otherIndex := valid, valid
	otherExpiry.ExpiryUnixMilliseconds, otherIndex.HorizonIndex = 101, 0
	for _, content := range []signedset.Content{otherExpiry, otherIndex} {
		require.Error(t, codec.Decode(codec.Encode(&content), new(signedset.Content)))
	}
}

func TestEachVersionOfAWriterKeyOrRoleHasASuccessor(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
		operator := f.openOperator(0)
		for _, kind := range []signedset.Kind{signedset.KindWriterKey, signedset.KindRole} {
			highest := signedset.Content{Key: signedset.Key{Kind: kind}, Version: math.MaxUint64}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			err := operator.WriteEntries(ctx, operator.SignEntries(highest)...)
			require.ErrorContains(t, err, "may not sign version")
			cancel()
			highest.Version = math.MaxUint32 + uint64(time.Now().UnixMilli())
			for range 2 {
				require.NoError(t, f.writeContents(operator, highest))
				require.Equal(t, highest.Version, operator.GetEntry(highest.Key).Version)
				highest.Version++
			}
		}
	})
}

func TestWriterOfSecretsReceivesNoEntryOfLogins(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
		role := signedset.Content{Key: signedset.Key{Kind: signedset.KindRole}}
		require.NoError(t, f.writeContents(f.openOperator(0), role, signedset.Revocation{}.CreateContent()))
		options := f.CreateOptions(f.IssueCredentials(operatorPeer), 0)
		options.OmitsTokens = true
		writer := signedset.NewReplica(options)
		require.NoError(t, f.readEntries(writer))
		require.Nil(t, writer.GetEntry(role.Key))
		require.Empty(t, writer.ListEntries(signedset.KindRevocation))
	})
}
