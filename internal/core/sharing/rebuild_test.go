package sharing

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// newTestRebuildSpec rebuilds share 0 of stripe 0 from stripes 1 and 2.
func newTestRebuildSpec() *RebuildSpec {
	return newRebuildSpec(position{0, 0}, 4, 5, 6, 7, 8, 9, 10, 11)
}

func TestRebuildRestoresEveryItem(t *testing.T) {
	random := newRandom(15)
	split := mustSplit(t, random, make([]byte, 300))
	for _, target := range listPositions() {
		for range 40 {
			shareIndexes := slices.DeleteFunc(rand.New(random).Perm(shareCount), func(index int) bool { return getSharePosition(index) == target })
			spec := newRebuildSpec(target, shareIndexes[:threshold]...)
			if !bytes.Equal(mustSum(t, computeRebuildContributions(t, spec, split)), split.Items[target.stripe][target.slot]) {
				t.Fatalf("shares %v rebuild a wrong item at %v", shareIndexes[:threshold], target)
			}
		}
	}
}

func TestRebuildRestoresEveryItemFromAnyBasis(t *testing.T) {
	random := newRandom(17)
	split, positions := mustSplit(t, random, make([]byte, 300)), listPositions()
	for _, target := range positions {
		for range 10 {
			var basis Basis
			spec := newRebuildSpec(target)
			for _, index := range rand.New(random).Perm(len(positions)) {
				if p := positions[index]; p != target && basis.AddItem(p.stripe, p.slot) {
					spec.Helpers = append(spec.Helpers, newRebuildSpec(p).Target)
				}
			}
			item := mustSum(t, computeRebuildContributions(t, spec, split))
			if !bytes.Equal(item, split.Items[target.stripe][target.slot]) {
				t.Fatalf("helpers %v rebuild a wrong item at %v", spec.Helpers, target)
			}
		}
	}
}

func TestOneRebuildMakesEveryTripleLossLocallyDecodable(t *testing.T) {
	for stripe := range stripeCount {
		for lost := range AllSlots + 1 {
			available := AllSlots &^ lost
			if lost.Count() != 3 || repairInSequence(stripe, available, maxHelperCount) == AllSlots {
				continue
			}
			t.Logf("stripe %d cannot decode the loss of slots %v", stripe, slices.Collect(lost.All()))
			for rebuilt := range lost.All() {
				if repairInSequence(stripe, available.Add(rebuilt), maxHelperCount) != AllSlots {
					t.Errorf("stripe %d, lost slots %07b: rebuilding slot %d is insufficient", stripe, lost, rebuilt)
				}
			}
		}
	}
}

func TestInvalidRebuildSpecYieldsNoContribution(t *testing.T) {
	mutations := map[string]func(*RebuildSpec){
		"negative target stripe":     func(s *RebuildSpec) { s.Target.Stripe = -1 },
		"target stripe out of range": func(s *RebuildSpec) { s.Target.Stripe = 4 },
		"target slot out of range":   func(s *RebuildSpec) { s.Target.Slot = 7 },
		"member out of range":        func(s *RebuildSpec) { s.Helpers[7].Node.Member = 10 },
		"helper slot out of range":   func(s *RebuildSpec) { s.Helpers[7].Slot = 255 },
		"dependent piece":            func(s *RebuildSpec) { s.Helpers[7].Slot = 4 },
		"duplicate node":             func(s *RebuildSpec) { s.Helpers[7].Node = s.Helpers[6].Node },
		"duplicate share":            func(s *RebuildSpec) { s.Helpers[7].Slot = s.Helpers[6].Slot },
		"target is a helper":         func(s *RebuildSpec) { s.Target = s.Helpers[7]; s.Target.Slot = 5 },
		"target item is a helper":    func(s *RebuildSpec) { s.Target.Stripe = 1 },
		"two stripes in one group":   func(s *RebuildSpec) { s.Target.Node = placement.NodeID{Group: 1, Member: 9} },
		"7 helpers":                  func(s *RebuildSpec) { s.Helpers = s.Helpers[:7] },
		"9 helpers":                  func(s *RebuildSpec) { *s = *newRebuildSpec(position{0, 0}, 4, 5, 6, 7, 8, 9, 10, 11, 12) },
	}
	for name, mutateSpec := range mutations {
		spec := newTestRebuildSpec()
		mutateSpec(spec)
		contribution, _, err := ComputeRebuildContribution(spec, spec.Helpers[0].Node, make([]byte, lengthGranularity), getConstantKey)
		if spec.Validate() == nil || err == nil || contribution != nil {
			t.Errorf("%s: spec was accepted", name)
		}
	}
}

func FuzzRebuildSpec(f *testing.F) {
	split := mustSplit(f, newRandom(16), testSecret)
	f.Add(codec.Encode(newTestRebuildSpec()))
	f.Fuzz(func(t *testing.T, data []byte) {
		var spec RebuildSpec
		if codec.Decode(data, &spec) != nil || spec.Validate() != nil {
			return
		}
		if !bytes.Equal(mustSum(t, computeRebuildContributions(t, &spec, split)), split.Items[spec.Target.Stripe][spec.Target.Slot]) {
			t.Fatalf("%+v rebuilds a wrong item", spec)
		}
	})
}
