package sharing

import (
	"bytes"
	"errors"
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefreshedSharesCombineOnlyWithEachOther(t *testing.T) {
	runEachFormat(t, func(t *testing.T, format Format) {
		random := newRandom(1)
		secret := generateBytes(random, 300)
		previous := mustSplitAs(t, format, random, secret)
		refreshed := mustRefresh(t, random, previous)
		previousShares, refreshedShares := listShares(previous), listShares(refreshed)
		for first := range shareCount - threshold + 1 {
			requireSecret(t, refreshedShares[first:first+threshold], secret)
			// Each bit of choice selects the previous share at one of 8 positions.
			for choice := uint8(1); choice < 0xff; choice++ {
				mixed := append([]Share(nil), refreshedShares[first:first+threshold]...)
				for index := range mixed {
					if choice&(1<<index) != 0 {
						mixed[index] = previousShares[first+index]
					}
				}
				if _, err := CombineShares(testPath, testWriteID, mixed); !errors.Is(err, ErrIntegrity) {
					t.Fatalf("%d previous and %d refreshed shares gave the error %v, expected ErrIntegrity", bits.OnesCount8(choice), bits.OnesCount8(^choice), err)
				}
			}
		}
		for _, target := range listPositions() {
			helpers, _ := ChooseHelpers(target.stripe, target.slot, AllSlots.Remove(target.slot), 0)
			if sum := mustSum(t, computeRepairContributions(t, newRepairSpec(target, helpers), refreshed)); !bytes.Equal(sum, refreshed.Items[target.stripe][target.slot]) {
				t.Errorf("repair of the refreshed item at %v gave other bytes", target)
			}
		}
	})
}

func TestDealerDetectsEachWrongShareDelta(t *testing.T) {
	runEachFormat(t, func(t *testing.T, format Format) {
		deltas, err := SplitZero(newRandom(1), testWriteID, format.GetItemSize(len(testSecret)))
		if err != nil {
			t.Fatal(err)
		}
		for _, share := range listShares(deltas) {
			if share.Data[5] ^= 1; deltas.isSharingOfZero() {
				t.Errorf("deltas with a wrong bit at %v pass as a sharing of zero", share.getPosition())
			}
			share.Data[5] ^= 1
		}
		if _, err := SplitZero(newRandom(1), testWriteID, 129); err == nil {
			t.Errorf("SplitZero accepted the item size %d", 129)
		}
	})
}

// A dealer learns the item size from nodes, which may lie.
func TestDeltaForAnyItemSizeRefreshesOrIsRefused(t *testing.T) {
	runEachFormat(t, func(t *testing.T, format Format) {
		random := newRandom(2)
		secret := generateBytes(random, 300)
		for claimedSize := range 1024 {
			deltas, err := SplitZero(random, WriteID{2}, claimedSize)
			require.Equal(t, IsValidItemSize(claimedSize), err == nil, "item size %d", claimedSize)
			if err != nil {
				continue
			}
			shares := listShares(mustSplitAs(t, format, random, secret))
			isMatch := claimedSize == len(shares[0].Data) || format == FormatCompact && claimedSize%128 != 0
			for _, share := range shares {
				previous := bytes.Clone(share.Data)
				err := AddDelta(share.Data, deltas.Items[share.Stripe][share.Slot])
				require.Equal(t, isMatch, err == nil, "delta for item size %d", claimedSize)
				require.Equal(t, isMatch, !bytes.Equal(previous, share.Data), "delta for item size %d", claimedSize)
			}
			requireSecret(t, shares[:threshold], secret)
			requireSecret(t, shares[threshold:], secret)
		}
	})
}

func TestRefreshChangesOnlyTheKeyColumns(t *testing.T) {
	random := newRandom(3)
	previous := mustSplitAs(t, FormatCompact, random, generateBytes(random, 300))
	refreshed := mustRefresh(t, random, previous)
	for _, p := range listPositions() {
		previousKey, previousBody := splitColumns(previous.Items[p.stripe][p.slot])
		key, body := splitColumns(refreshed.Items[p.stripe][p.slot])
		require.Equal(t, previousBody, body, "%v", p)
		require.NotEqual(t, previousKey[0], key[0], "%v", p)
		require.NotEqual(t, previousKey[1], key[1], "%v", p)
	}
	item := previous.Items[0][0]
	require.Error(t, AddDelta(item, make([]byte, len(item))), "a delta for all columns would destroy the ciphertext")
}
