package main

import (
	"fmt"
	"io"
)

const maxPrintedViolations = 5

// A verdict is the result of checking one promise against a record.
type verdict struct {
	evidence   string
	violations []string
	// starvedCount counts the violations of availability during CPU starvation. They fail the run too.
	starvedCount int
}

func (v *verdict) addViolation(format string, arguments ...any) {
	v.violations = append(v.violations, fmt.Sprintf(format, arguments...))
}

// addEvidence reports count observations. A promise does not pass on none.
func (v *verdict) addEvidence(count int, description string) {
	if v.evidence != "" {
		v.evidence += "; "
	}
	v.evidence += fmt.Sprintf("%d %s", count, description)
	if count == 0 {
		v.addViolation("not exercised: 0 %s", description)
	}
}

// printReport prints one line for each promise, and returns whether all checked ones hold.
func printReport(output io.Writer, plan scenarioPlan, r *record) bool {
	isPassed := true
	for _, p := range plan.checkedPromises {
		var v verdict
		p.check(r, &v)
		result := "PASS"
		if len(v.violations) > 0 {
			result, isPassed = "FAIL", false
			if v.starvedCount == len(v.violations) {
				result = "STARVED"
			}
		}
		fmt.Fprintf(output, "%-10s %s: %s [%s]\n", result, p.name, p.statement, v.evidence)
		for _, violation := range v.violations[:min(len(v.violations), maxPrintedViolations)] {
			fmt.Fprintf(output, "%10s - %s\n", "", violation)
		}
		if omittedCount := len(v.violations) - maxPrintedViolations; omittedCount > 0 {
			fmt.Fprintf(output, "%10s - and %d more\n", "", omittedCount)
		}
	}
	for _, statement := range plan.unobservedPromises {
		fmt.Fprintf(output, "%-10s %s\n", "UNOBSERVED", statement)
	}
	if r.AbortReason != "" {
		fmt.Fprintf(output, "%-10s checks also fail for the evidence that is missing after: %s\n", "ABORTED", r.AbortReason)
	}
	return isPassed
}
