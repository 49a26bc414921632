package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRegionThatIsOneTypingErrorFromAnotherIsRefused(t *testing.T) {
	for first, misspellings := range map[string][]string{
		"east":         {"esat", "aest", "eats", "eas", "est", "easst", "easr", "Fast"},
		"us-central-1": {"us-centrl-1", "US_cetnral1"},
	} {
		for _, second := range misspellings {
			for _, regions := range [][2]string{{first, second}, {second, first}} {
				sites := []Site{{"a", regions[0]}, {"b", regions[1]}}
				require.ErrorContains(t, CheckSiteNames(sites), "one typing error", "the regions are %v", regions)
			}
		}
	}
}

func TestUsualNamesOfRegionsAreAccepted(t *testing.T) {
	var regions regionSet
	for _, name := range []string{
		"east", "west", "north", "south", "central", "northeast", "northwest", "southeast", "eastus", "eastus2", "westus",
		"us-east-1", "us-east-2", "us-west-1", "eu-west-1", "ap-south-1", "ap-southeast-1", "sa-east-1", "ca-west-1", "use1", "usw1",
		"europe-west1", "europe-west10", "region-a", "region-b", "dc1001", "dc1002", "a", "b", "eu", "us", "uk", "east",
	} {
		require.NoError(t, regions.AddName(name))
	}
}

func TestSetSiteCorrectsAMisspelledRegionAndAddsNone(t *testing.T) {
	m := createBalancedMap(t, 6, 1, 6)
	copy(m.Sites, []Site{{"a", "east"}, {"b", "esat"}})
	require.Contains(t, m.DescribeRegionProblems(), "one typing error")
	require.ErrorContains(t, m.SetSite(2, Site{"c", "eastt"}), `region is "eastt", which is one typing error away from "east"`)
	require.NoError(t, m.SetSite(1, Site{"b", "east"}))
	require.NoError(t, m.CheckSiteNames())
}
