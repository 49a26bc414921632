package sharing

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(string(text))
	return err
}

type splitVector struct {
	Path           string
	WriteID        hexBytes `json:"write_id"`
	Format         Format
	Random, Secret hexBytes
	Items, Digests [stripeCount][slotsPerStripe]hexBytes
}

type failureVector struct {
	Name, Failure, Path string
	WriteID             hexBytes `json:"write_id"`
	Shares              []struct {
		Stripe int
		Slot   Slot
		Data   hexBytes
	}
}

// maskedSumVector applies to the items of the first split vector.
type maskedSumVector struct {
	Spec          hexBytes
	Contributions []hexBytes
	// MaskIDs holds the concatenated identifiers of each helper's masks.
	MaskIDs []hexBytes `json:"mask_ids"`
}

// refreshVector applies to the items of the first split vector.
type refreshVector struct {
	Random hexBytes
	Items  [stripeCount][slotsPerStripe]hexBytes
}

func TestVectorsOnEveryKernel(t *testing.T) {
	var vectors struct {
		Splits          []splitVector
		Failures        []failureVector
		Refresh         refreshVector
		Repair, Rebuild maskedSumVector
	}
	data, err := os.ReadFile("testdata/vectors.json")
	if err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal(data, &vectors); err != nil || len(vectors.Splits) == 0 || len(vectors.Failures) == 0 {
		t.Fatalf("vectors are empty or malformed: %v", err)
	}
	var repairSpec RepairSpec
	var rebuildSpec RebuildSpec
	if err := errors.Join(codec.Decode(vectors.Repair.Spec, &repairSpec), codec.Decode(vectors.Rebuild.Spec, &rebuildSpec)); err != nil {
		t.Fatal(err)
	}
	for name, k := range listKernels() {
		t.Run(name, func(t *testing.T) {
			useKernel(t, k)
			var splits []*Split
			for index := range vectors.Splits {
				splits = append(splits, checkSplitVector(t, &vectors.Splits[index]))
			}
			for _, vector := range vectors.Failures {
				checkFailureVector(t, vector)
			}
			split := splits[0]
			checkMaskedSumVector(t, vectors.Repair, computeRepairContributions(t, &repairSpec, split), split.Items[repairSpec.Stripe][repairSpec.TargetSlot])
			checkMaskedSumVector(t, vectors.Rebuild, computeRebuildContributions(t, &rebuildSpec, split), split.Items[rebuildSpec.Target.Stripe][rebuildSpec.Target.Slot])
			checkMaskIDs(t, &repairSpec, split, vectors.Repair.MaskIDs[0])
			checkRefreshVector(t, &vectors.Refresh, split)
		})
	}
}

func checkSplitVector(t *testing.T, vector *splitVector) *Split {
	t.Helper()
	random := bytes.NewReader(vector.Random)
	split, err := vector.Format.SplitSecret(random, vector.Path, WriteID(vector.WriteID), vector.Secret)
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range listPositions() {
		if !bytes.Equal(split.Items[p.stripe][p.slot], vector.Items[p.stripe][p.slot]) || split.Digests[p.stripe][p.slot] != Digest(vector.Digests[p.stripe][p.slot]) {
			t.Fatalf("path %q: the item or digest at %v differs from the vector", vector.Path, p)
		}
	}
	for shares := range slices.Chunk(listShares(split), threshold) {
		if secret, err := CombineShares(vector.Path, WriteID(vector.WriteID), shares); err != nil || !bytes.Equal(secret, vector.Secret) {
			t.Errorf("path %q: CombineShares returned %x and error %v, expected %x", vector.Path, secret, err, vector.Secret)
		}
	}
	return split
}

// checkMaskIDs checks the masks of the first helper of spec.
func checkMaskIDs(t *testing.T, spec *RepairSpec, split *Split, expected []byte) {
	t.Helper()
	getKey := func(member placement.MemberIndex) [32]byte {
		isMember := func(helper Helper) bool { return helper.Member == member }
		return derivePairwiseKey(0, slices.IndexFunc(spec.Helpers, isMember))
	}
	first := spec.Helpers[0]
	_, form, err := computeContribution(spec, first.Member, split.Items[spec.Stripe][first.Slot], getKey)
	require.NoError(t, err)
	expectedForm := Form{Coefficient: form.Coefficient, SpecDigest: HashSpec(codec.Encode(spec))}
	expectedForm.AddMask(1, MaskID(expected))
	expectedForm.AddMask(2, MaskID(expected[len(MaskID{}):]))
	require.Equal(t, expectedForm, form)
}

func checkRefreshVector(t *testing.T, vector *refreshVector, split *Split) {
	t.Helper()
	refreshed := mustRefresh(t, bytes.NewReader(vector.Random), split)
	for _, p := range listPositions() {
		require.Equal(t, []byte(vector.Items[p.stripe][p.slot]), refreshed.Items[p.stripe][p.slot], "%v", p)
	}
}

func checkFailureVector(t *testing.T, vector failureVector) {
	t.Helper()
	expected := map[string]error{"too_few_shares": ErrTooFewShares, "integrity": ErrIntegrity, "unsupported_format": ErrUnsupportedFormat}[vector.Failure]
	var shares []Share
	for _, share := range vector.Shares {
		shares = append(shares, Share{share.Stripe, share.Slot, share.Data})
	}
	if secret, err := CombineShares(vector.Path, WriteID(vector.WriteID), shares); secret != nil || !errors.Is(err, expected) {
		t.Errorf("%s: CombineShares returned %d bytes and error %v, expected %s", vector.Name, len(secret), err, vector.Failure)
	}
}

func checkMaskedSumVector(t *testing.T, vector maskedSumVector, contributions [][]byte, expectedItem []byte) {
	t.Helper()
	if !slices.EqualFunc(contributions, vector.Contributions, func(a []byte, b hexBytes) bool { return bytes.Equal(a, b) }) {
		t.Errorf("the %d contributions differ from the vector", len(contributions))
	}
	if !bytes.Equal(mustSum(t, contributions), expectedItem) {
		t.Errorf("the sum of %d contributions differs from the target item", len(contributions))
	}
}
