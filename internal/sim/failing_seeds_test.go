package sim

import (
	"strings"
	"testing"

	"sharevault/internal/knownbugtest"
)

func expectViolation(t *testing.T, bugName string, seed uint64, symptom string) {
	t.Helper()
	violation := runSeed(runOptions{seed: seed}).violation
	knownbugtest.ExpectSymptom(t, bugName, violation != nil && strings.Contains(violation.Error(), symptom), "seed %d: %v", seed, violation)
}

func TestOperationOutlastsTheFaults(t *testing.T) {
	expectViolation(t, "operation-outlasts-the-faults", 4100903, "an operation from the fault period did not return")
}

func TestObsoleteItemOutlastsTheFaults(t *testing.T) {
	expectViolation(t, "obsolete-item-outlasts-the-faults", 4104371, "keeps an obsolete item")
}
