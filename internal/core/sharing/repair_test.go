package sharing

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// newTestRepairSpec repairs share 0 of stripe 1 from slots 1, 2 and 4.
func newTestRepairSpec() *RepairSpec { return newRepairSpec(position{1, 0}, 0b0010110) }

func getConstantKey[T any](T) [32]byte { return [32]byte{1} }

func TestEveryValidRepairRestoresItsTarget(t *testing.T) {
	split := mustSplit(t, newRandom(13), make([]byte, 300))
	for _, target := range listPositions() {
		validCount := 0
		for helpers := range AllSlots + 1 {
			spec := newRepairSpec(target, helpers)
			if spec.Validate() != nil {
				continue
			}
			validCount++
			item := mustSum(t, computeRepairContributions(t, spec, split))
			if HashItem(testWriteID, target.stripe, target.slot, item) != split.Digests[target.stripe][target.slot] {
				t.Errorf("helpers %07b restore a wrong item at %v", helpers, target)
			}
		}
		if expected := len(getRepairEquations()[target.stripe][target.slot]); validCount != expected || validCount == 0 {
			t.Errorf("%v has %d valid helper sets, expected %d and at least 1", target, validCount, expected)
		}
	}
}

func TestInvalidRepairSpecYieldsNoContribution(t *testing.T) {
	mutations := map[string]func(*RepairSpec){
		"negative stripe":            func(s *RepairSpec) { s.Stripe = -1 },
		"stripe out of range":        func(s *RepairSpec) { s.Stripe = 4 },
		"target slot out of range":   func(s *RepairSpec) { s.TargetSlot = 7 },
		"target member out of range": func(s *RepairSpec) { s.Target.Member = 10 },
		"helper slot out of range":   func(s *RepairSpec) { s.Helpers = append(s.Helpers, Helper{Participant{9, 1}, 8}) },
		"helper member out of range": func(s *RepairSpec) { s.Helpers[2].Member = 16 },
		"duplicate member":           func(s *RepairSpec) { s.Helpers[2].Participant = Participant{2, 7} },
		"duplicate slot":             func(s *RepairSpec) { s.Helpers = append(s.Helpers, Helper{Participant{9, 1}, 4}) },
		"target is a helper":         func(s *RepairSpec) { s.Target.Member = 2 },
		"target slot is a helper":    func(s *RepairSpec) { s.Helpers = append(s.Helpers, Helper{Participant{9, 1}, 0}) },
		"no helpers":                 func(s *RepairSpec) { s.Helpers = nil },
		"2 helpers":                  func(s *RepairSpec) { s.Helpers = s.Helpers[:2] },
		"undetermined target":        func(s *RepairSpec) { s.Helpers[2].Slot = 3 },
		"zero coefficient":           func(s *RepairSpec) { s.Helpers = append(s.Helpers, Helper{Participant{9, 1}, 3}) },
	}
	for name, mutateSpec := range mutations {
		spec := newTestRepairSpec()
		mutateSpec(spec)
		contribution, _, err := computeContribution(spec, 1, make([]byte, lengthGranularity), getConstantKey)
		if spec.Validate() == nil || err == nil || contribution != nil {
			t.Errorf("%s: spec was accepted", name)
		}
	}
}

func TestInvalidHelperInputYieldsNoContribution(t *testing.T) {
	testCases := map[string]struct {
		self     placement.MemberIndex
		itemSize int
		key      [32]byte
	}{
		"self is the target":   {0, 128, [32]byte{1}},
		"self is not a helper": {9, 128, [32]byte{1}},
		"empty item":           {1, 0, [32]byte{1}},
		"unaligned item":       {1, 192, [32]byte{1}},
		"oversized item":       {1, MaxItemSize + 128, [32]byte{1}},
		"zero pairwise key":    {1, 128, [32]byte{}},
	}
	for name, testCase := range testCases {
		contribution, _, err := computeContribution(newTestRepairSpec(), testCase.self, make([]byte, testCase.itemSize),
			func(placement.MemberIndex) [32]byte { return testCase.key })
		if err == nil || contribution != nil {
			t.Errorf("%s: input was accepted", name)
		}
	}
}

func FuzzRepairSpec(f *testing.F) {
	split := mustSplit(f, newRandom(14), testSecret)
	f.Add(codec.Encode(newTestRepairSpec()))
	f.Fuzz(func(t *testing.T, data []byte) {
		var spec, copied RepairSpec
		if codec.Decode(data, &spec) != nil || spec.Validate() != nil {
			return
		}
		if err := codec.Decode(codec.Encode(&spec), &copied); err != nil || !reflect.DeepEqual(spec, copied) {
			t.Fatalf("round trip of %+v yields %+v and error %v", spec, copied, err)
		}
		if !bytes.Equal(mustSum(t, computeRepairContributions(t, &spec, split)), split.Items[spec.Stripe][spec.TargetSlot]) {
			t.Fatalf("%+v restores a wrong item", spec)
		}
	})
}
