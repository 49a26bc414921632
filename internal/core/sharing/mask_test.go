package sharing

import (
	"bytes"
	"crypto/subtle"
	"slices"
	"testing"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// newZeroSplit returns items that are all zero, so each contribution is its masks.
func newZeroSplit(itemSize int) *Split {
	split, _ := allocateSplit(itemSize)
	return split
}

func TestMasksCancelOnlyInTheCompleteSum(t *testing.T) {
	const itemSize = 4096
	split := newZeroSplit(itemSize)
	for name, masks := range map[string][][]byte{
		"3 helpers": computeRepairContributions(t, newTestRepairSpec(), split),
		"4 helpers": computeRepairContributions(t, newRepairSpec(position{0, 0}, 0b1110010), split),
		"rebuild":   computeRebuildContributions(t, newTestRebuildSpec(), split),
	} {
		completeSet := 1<<len(masks) - 1
		for subset := 1; subset <= completeSet; subset++ {
			sum := make([]byte, itemSize)
			for index, mask := range masks {
				if subset>>index&1 == 1 {
					subtle.XORBytes(sum, sum, mask)
				}
			}
			if subset == completeSet && !bytes.Equal(sum, make([]byte, itemSize)) {
				t.Errorf("%s: the masks do not cancel", name)
			} else if subset != completeSet && !isUniform(sum) {
				t.Errorf("%s: the sum of the masks of helpers %b is not uniform", name, subset)
			}
		}
	}
}

// requireMasksNotToCancel replaces the first of original by the first of changed.
func requireMasksNotToCancel(t *testing.T, name string, original, changed [][]byte) {
	t.Helper()
	if !isUniform(mustSum(t, slices.Concat([][]byte{changed[0][:len(original[0])]}, original[1:]))) {
		t.Errorf("the masks are not bound to the %s", name)
	}
}

func TestRepairMasksBindEveryField(t *testing.T) {
	split := newZeroSplit(4096)
	original := computeRepairContributions(t, newTestRepairSpec(), split)
	for name, mutateSpec := range map[string]func(*RepairSpec){
		"epoch number":       func(s *RepairSpec) { s.Epoch.Number++ },
		"epoch nonce":        func(s *RepairSpec) { s.Epoch.Nonce++ },
		"repair ID":          func(s *RepairSpec) { s.RepairID[15]++ },
		"write ID":           func(s *RepairSpec) { s.WriteID[15]++ },
		"stripe":             func(s *RepairSpec) { s.Stripe++ },
		"target slot":        func(s *RepairSpec) { s.TargetSlot, s.Helpers[2].Slot = s.Helpers[2].Slot, s.TargetSlot },
		"target member":      func(s *RepairSpec) { s.Target.Member = 9 },
		"target incarnation": func(s *RepairSpec) { s.Target.Incarnation++ },
		"helper member":      func(s *RepairSpec) { s.Helpers[2].Member = 9 },
		"helper incarnation": func(s *RepairSpec) { s.Helpers[2].Incarnation++ },
		"helper slots":       func(s *RepairSpec) { s.Helpers[1].Slot, s.Helpers[2].Slot = 3, 5 },
	} {
		spec := newTestRepairSpec()
		mutateSpec(spec)
		requireMasksNotToCancel(t, name, original, computeRepairContributions(t, spec, split))
	}
	requireMasksNotToCancel(t, "item size", original, computeRepairContributions(t, newTestRepairSpec(), newZeroSplit(4224)))

	otherKeyContribution, _, err := computeContribution(newTestRepairSpec(), 1, split.Items[1][1],
		func(member placement.MemberIndex) [32]byte { return derivePairwiseKey(100, int(member)) })
	if err != nil {
		t.Fatal(err)
	}
	requireMasksNotToCancel(t, "pairwise keys", original, [][]byte{otherKeyContribution})
}

func TestRebuildMasksBindEveryField(t *testing.T) {
	split := newZeroSplit(4096)
	original := computeRebuildContributions(t, newTestRebuildSpec(), split)
	for name, mutateSpec := range map[string]func(*RebuildSpec){
		"rebuild ID":         func(s *RebuildSpec) { s.RebuildID[15]++ },
		"write ID":           func(s *RebuildSpec) { s.WriteID[15]++ },
		"target group":       func(s *RebuildSpec) { s.Target.Node.Group = 300 },
		"target member":      func(s *RebuildSpec) { s.Target.Node.Member++ },
		"target incarnation": func(s *RebuildSpec) { s.Target.Incarnation++ },
		"target stripe":      func(s *RebuildSpec) { s.Target.Stripe = 3 },
		"target slot":        func(s *RebuildSpec) { s.Target.Slot++ },
		"helper member":      func(s *RebuildSpec) { s.Helpers[7].Node.Member = 9 },
		"helper incarnation": func(s *RebuildSpec) { s.Helpers[7].Incarnation++ },
	} {
		spec := newTestRebuildSpec()
		mutateSpec(spec)
		requireMasksNotToCancel(t, name, original, computeRebuildContributions(t, spec, split))
	}
}

func TestContributionFromAnotherSplitFailsTheDigest(t *testing.T) {
	random, spec := newRandom(17), newTestRepairSpec()
	split := mustSplit(t, random, testSecret)
	contributions := computeRepairContributions(t, spec, split)
	contributions[1] = computeRepairContributions(t, spec, mustSplit(t, random, testSecret))[1]
	if HashItem(spec.WriteID, spec.Stripe, spec.TargetSlot, mustSum(t, contributions)) == split.Digests[spec.Stripe][spec.TargetSlot] {
		t.Error("a sum over two splits matches the writer's digest")
	}
}

func TestSumContributionsRejectsInvalidInput(t *testing.T) {
	item := make([]byte, 256)
	for name, contributions := range map[string][][]byte{
		"none":            nil,
		"2 contributions": {item, item},
		"empty":           {nil, nil, nil},
		"unaligned":       {item[:64], item[:64], item[:64]},
		"shorter":         {item, item, item[:128]},
		"longer":          {item[:128], item, item[:128]},
	} {
		if sum, err := SumContributions(contributions); err == nil || sum != nil {
			t.Errorf("%s: input was accepted", name)
		}
	}
}
