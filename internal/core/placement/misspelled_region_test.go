package placement_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

func TestMisspelledRegionHoldsThreeStripes(t *testing.T) {
	countExposedRanges := func(thirdRegion string) (rangeCount int) {
		var sites []placement.Site
		var groups []placement.Group
		for index, region := range []string{"east", "east", thirdRegion, "west", "west", "central", "central"} {
			sites, groups = append(sites, placement.Site{Name: fmt.Sprint(index), Region: region}), append(groups, placement.Group{Site: index})
		}
		clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), sites, groups)
		require.NoError(t, err)
		require.Empty(t, clusterMap.DescribeRegionProblems())
		for _, primaries := range clusterMap.Ranges {
			if slices.Contains(primaries[:], 0) && slices.Contains(primaries[:], 1) && slices.Contains(primaries[:], 2) {
				rangeCount++
			}
		}
		return rangeCount
	}
	require.Zero(t, countExposedRanges("east"))
	rangeCount := countExposedRanges("atlantic")
	knownbugtest.ExpectSymptom(t, "misspelled-region-holds-three-stripes", rangeCount > 0, "%d key ranges have 3 stripes in the east", rangeCount)
}
