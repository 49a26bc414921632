package sim

import (
	"strings"
	"testing"

	"sharevault/internal/knownbugtest"
)

func TestOperationOutlastsTheFaults(t *testing.T) {
	violation := runSeed(runOptions{seed: 4100903}).violation
	knownbugtest.ExpectSymptom(t, "operation-outlasts-the-faults",
		violation != nil && strings.Contains(violation.Error(), "an operation from the fault period did not return"), "%v", violation)
}

func TestObsoleteItemOutlastsTheFaults(t *testing.T) {
	violation := runSeed(runOptions{seed: 4104371}).violation
	knownbugtest.ExpectSymptom(t, "obsolete-item-outlasts-the-faults",
		violation != nil && strings.Contains(violation.Error(), "keeps an obsolete item"), "%v", violation)
}
