package main

import (
	"fmt"
	"slices"
)

// starvationPressure is the CPU pressure above which a failed request is reported as STARVED. It
// changes the label of a failure, and never makes a check pass.
const starvationPressure = 0.5

func isInMinority(w window, o operation) bool {
	return w.Fault == faultSiteIsolated && o.Site == w.IsolatedSite
}

// mustBeAnswered tells whether the documentation promises an answer to o in w. With two sites down
// it does not for a path whose writer was interrupted, so only static paths count.
func mustBeAnswered(w window, o operation) bool {
	if w.Fault == faultTwoSitesDown || w.Fault == faultDeadHomes {
		return isUncontendedRead(o)
	}
	return o.ShortTimeout == 0 && !isInMinority(w, o)
}

// checkAvailability requires an answer to every promised operation in the windows of faults.
func checkAvailability(faults ...faultKind) func(*record, *verdict) {
	return checkRequiredAnswers(mustBeAnswered, faults...)
}

// checkRequiredAnswers requires an answer to each operation in the windows of faults that satisfies isRequired.
func checkRequiredAnswers(isRequired func(window, operation) bool, faults ...faultKind) func(*record, *verdict) {
	return func(r *record, v *verdict) {
		for _, w := range r.Windows {
			if !slices.Contains(faults, w.Fault) {
				continue
			}
			answeredCount, requiredCount := 0, 0
			for _, o := range r.Operations {
				if !w.containsOperation(o) || !isRequired(w, o) {
					continue
				}
				requiredCount++
				if o.isAnswered() {
					answeredCount++
					continue
				}
				v.addViolation("%s: %v", w.Name, o)
				if w.CPUPressure > starvationPressure {
					v.starvedCount++
				}
			}
			v.addEvidence(answeredCount, fmt.Sprintf("of %d with %s, CPU pressure %.0f%%", requiredCount, w.Name, 100*w.CPUPressure))
		}
		for _, fault := range faults {
			if !slices.ContainsFunc(r.Windows, func(w window) bool { return w.Fault == fault }) {
				v.addViolation("not exercised: no window with the fault %q", fault)
			}
		}
	}
}

func checkMinority(r *record, v *verdict) {
	refusalCount := 0
	for _, o := range r.Operations {
		w, _ := findWindow(r, o, faultSiteIsolated)
		switch {
		case !isInMinority(w, o):
		case o.isAnswered():
			v.addViolation("the isolated site answered %v", o)
		default:
			refusalCount++
		}
	}
	v.addEvidence(refusalCount, "requests without an answer")
}
