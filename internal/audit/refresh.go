package audit

import "sharevault/internal/msglog"

// purposeNextRefresh marks a delta among the facts of the write that it refreshes.
// No log contains it.
const purposeNextRefresh = msglog.PurposeRefresh + 1

// addPreviousItem counts the delta in s.transfer against the previous write too.
//
// A delta is the sum of one slot's items in two writes, so its receiver knows at most
// both items, and exactly both if it holds either. The two polynomials are independent
// except for their constant term. A combination that yields the secret must therefore
// cancel the coefficients of each on its own, and the items of one write suffice for
// it. So the writes need no joint elimination.
func (s *scanner) addPreviousItem(material *msglog.Material) {
	previous := s.transfer
	previous.purpose = purposeNextRefresh
	s.addFact(factKey(material.PreviousWriteID), kindTransfer, &previous)
}
