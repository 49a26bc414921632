package sharing

import (
	"bytes"
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/reedsolomon"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const testPath = "accounts/42"

var testWriteID = WriteID{1, 2, 3}

func newRandom(seed byte) *rand.ChaCha8 { return rand.NewChaCha8([32]byte{seed}) }

func generateBytes(random *rand.ChaCha8, size int) []byte {
	data := make([]byte, size)
	_, _ = random.Read(data)
	return data
}

func mustSplit(tb testing.TB, random *rand.ChaCha8, secret []byte) *Split {
	tb.Helper()
	return mustSplitAs(tb, FormatCompact, random, secret)
}

func mustSplitAs(tb testing.TB, format Format, random io.Reader, secret []byte) *Split {
	tb.Helper()
	split, err := format.SplitSecret(random, testPath, testWriteID, secret)
	require.NoError(tb, err)
	return split
}

// mustRefresh returns the refreshed items of split, without digests.
func mustRefresh(tb testing.TB, random io.Reader, split *Split) *Split {
	tb.Helper()
	deltas, err := SplitZero(random, WriteID{2}, len(split.Items[0][0]))
	require.NoError(tb, err)
	refreshed := new(Split)
	for _, p := range listPositions() {
		refreshed.Items[p.stripe][p.slot] = bytes.Clone(split.Items[p.stripe][p.slot])
		require.NoError(tb, AddDelta(refreshed.Items[p.stripe][p.slot], deltas.Items[p.stripe][p.slot]))
	}
	return refreshed
}

var allFormats = []Format{FormatCompact, FormatShamir}

func runEachFormat(t *testing.T, test func(t *testing.T, format Format)) {
	t.Helper()
	for _, format := range allFormats {
		t.Run(string(format), func(t *testing.T) { test(t, format) })
	}
}

func mustSum(tb testing.TB, contributions [][]byte) []byte {
	tb.Helper()
	item, err := SumContributions(contributions)
	if err != nil {
		tb.Fatal(err)
	}
	return item
}

func getSharePosition(shareIndex int) position {
	return position{shareIndex / sharesPerStripe, Slot(shareIndex % sharesPerStripe)}
}

func listPositions() (positions []position) {
	for stripe := range stripeCount {
		for slot := range AllSlots.All() {
			positions = append(positions, position{stripe, slot})
		}
	}
	return positions
}

// listShares returns the 16 shares of split in index order.
func listShares(split *Split) (shares []Share) {
	for index := range shareCount {
		p := getSharePosition(index)
		shares = append(shares, Share{p.stripe, p.slot, split.Items[p.stripe][p.slot]})
	}
	return shares
}

func requireSecret(tb testing.TB, shares []Share, expected []byte) {
	tb.Helper()
	actual, err := CombineShares(testPath, testWriteID, shares)
	if err != nil || !bytes.Equal(actual, expected) {
		tb.Fatalf("CombineShares returned %d bytes and error %v, expected the secret of %d bytes", len(actual), err, len(expected))
	}
}

func derivePairwiseKey(a, b int) [32]byte {
	return sha256.Sum256([]byte{byte(min(a, b)), byte(max(a, b))})
}

// newRepairSpec assigns each slot to the member with the same index.
func newRepairSpec(target position, helpers SlotSet) *RepairSpec {
	spec := &RepairSpec{
		Epoch: placement.Epoch{Number: 5, Nonce: 6}, RepairID: [16]byte{7}, WriteID: testWriteID,
		Stripe: target.stripe, TargetSlot: target.slot, Target: Participant{placement.MemberIndex(target.slot), 1},
	}
	for slot := range helpers.All() {
		spec.Helpers = append(spec.Helpers, Helper{Participant{placement.MemberIndex(slot), 1}, slot})
	}
	return spec
}

// computeRepairContributions derives pairwise keys from the indexes in spec.Helpers.
func computeRepairContributions(tb testing.TB, spec *RepairSpec, split *Split) (contributions [][]byte) {
	tb.Helper()
	indexes := map[placement.MemberIndex]int{}
	for index, helper := range spec.Helpers {
		indexes[helper.Member] = index
	}
	for index, helper := range spec.Helpers {
		contribution, _, err := computeContribution(spec, helper.Member, split.Items[spec.Stripe][helper.Slot],
			func(member placement.MemberIndex) [32]byte { return derivePairwiseKey(index, indexes[member]) })
		if err != nil {
			tb.Fatal(err)
		}
		contributions = append(contributions, contribution)
	}
	return contributions
}

// newRebuildSpec assigns each stripe and slot to the group and member with the same index.
func newRebuildSpec(target position, shareIndexes ...int) *RebuildSpec {
	newHolder := func(p position) Holder {
		return Holder{placement.NodeID{Group: placement.GroupID(p.stripe), Member: placement.MemberIndex(p.slot)}, 1, p.stripe, p.slot}
	}
	spec := &RebuildSpec{RebuildID: [16]byte{8}, WriteID: testWriteID, Target: newHolder(target)}
	for _, index := range shareIndexes {
		spec.Helpers = append(spec.Helpers, newHolder(getSharePosition(index)))
	}
	return spec
}

// computeRebuildContributions derives pairwise keys from the indexes in spec.Helpers.
func computeRebuildContributions(tb testing.TB, spec *RebuildSpec, split *Split) (contributions [][]byte) {
	tb.Helper()
	indexes := map[placement.NodeID]int{}
	for index, helper := range spec.Helpers {
		indexes[helper.Node] = index
	}
	for index, helper := range spec.Helpers {
		contribution, _, err := ComputeRebuildContribution(spec, helper.Node, split.Items[helper.Stripe][helper.Slot],
			func(node placement.NodeID) [32]byte { return derivePairwiseKey(index, indexes[node]) })
		if err != nil {
			tb.Fatal(err)
		}
		contributions = append(contributions, contribution)
	}
	return contributions
}

// listKernels returns the CPU code paths that this processor can run. Each
// option only disables instructions, so on an older processor paths coincide.
func listKernels() map[string]kernel {
	kernels := map[string]kernel{"portable": portableKernel{}}
	if hasVectorInstructions() {
		options := []reedsolomon.Option{
			reedsolomon.WithGFNI(false), reedsolomon.WithAVX512(false),
			reedsolomon.WithAVXGFNI(false), reedsolomon.WithSVE(false), reedsolomon.WithAVX2(false),
		}
		kernels["default"] = newVectorKernel()
		kernels["without AVX-512"] = newVectorKernel(options[:2]...)
		kernels["without GFNI and SVE"] = newVectorKernel(options[:4]...)
		kernels["without AVX2"] = newVectorKernel(options...)
	}
	return kernels
}

// useKernel replaces the package's kernel until tb ends. tb must not be parallel.
func useKernel(tb testing.TB, k kernel) {
	originalKernel, originalGetEncoder := activeKernel, getEncoder
	tb.Cleanup(func() { activeKernel, getEncoder = originalKernel, originalGetEncoder })
	e := newEncoder(k)
	activeKernel, getEncoder = k, func() *encoder { return e }
}

func computeContribution(spec *RepairSpec, self placement.MemberIndex, item []byte, getPairwiseKey func(placement.MemberIndex) [32]byte) ([]byte, Form, error) {
	contribution := make([]byte, len(item))
	form, err := NewContributor(self, getPairwiseKey).WriteContribution(spec, item, contribution)
	if err != nil {
		return nil, Form{}, err
	}
	return contribution, form, nil
}
