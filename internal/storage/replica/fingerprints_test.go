package replica

import (
	"math/rand/v2"
	"testing"
)

func TestFingerprintTableCountsEachElement(t *testing.T) {
	const valueCount, stepCount = 200, 20_000
	var table fingerprintTable
	var counts [valueCount]int
	random := rand.New(rand.NewPCG(1, 2)) //nolint:gosec // The sequence must be reproducible.
	for step := range stepCount {
		// The table first grows, and then shrinks.
		if value := random.IntN(valueCount); random.IntN(stepCount) > step*3/2 {
			table.addElement(computeFingerprint(value))
			counts[value]++
		} else {
			table.removeElement(computeFingerprint(value))
			counts[value] = max(counts[value]-1, 0)
		}
		value := random.IntN(valueCount)
		if isFound := table.findIndex(computeFingerprint(value)) >= 0; isFound != (counts[value] > 0) {
			t.Fatalf("step %d: findIndex finds %d: %t, but its count is %d", step, value, isFound, counts[value])
		}
	}
}
