package sharing

import "fmt"

// RestoreItem returns the item at target from the items at the slots of helpers, a result of
// [ChooseHelpers]. items is indexed by slot.
func RestoreItem(stripe int, target Slot, helpers SlotSet, items *[slotsPerStripe][]byte) ([]byte, error) {
	if !(position{stripe, target}).isValid() || findRepairEquation(position{stripe, target}, helpers) == nil {
		return nil, fmt.Errorf("helper slots %07b are not a minimal set that determines slot %d of stripe %d", helpers, target, stripe)
	}
	var restored []byte
	for slot := range helpers.All() {
		if restored == nil {
			restored = make([]byte, len(items[slot]))
		}
		if len(items[slot]) != len(restored) || validateItemSize(len(restored)) != nil {
			clear(restored)
			return nil, fmt.Errorf("item at slot %d has %d bytes, expected a valid size that all helpers share", slot, len(items[slot]))
		}
		addItemProduct(findRepairEquation(position{stripe, target}, helpers).coefficients[slot], items[slot], restored)
	}
	return restored, nil
}
