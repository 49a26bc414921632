package signedset_test

import (
	"fmt"
	"math/bits"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset/signedsettest"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

func TestEachReadQuorumIntersectsEachWriteQuorum(t *testing.T) {
	testCases := []struct {
		siteCounts                 []int
		expectsWritesWithoutRegion bool
	}{
		{[]int{4, 4, 4}, true}, {[]int{2, 2, 1}, true}, {[]int{1, 1, 1, 1}, true}, {[]int{6, 2, 1}, true},
		{[]int{3, 2, 1}, true}, {[]int{4}, false}, {[]int{3, 3}, false}, {[]int{2, 1, 1}, false},
	}
	for _, testCase := range testCases {
		t.Run(fmt.Sprint(testCase.siteCounts), func(t *testing.T) {
			voters := signedset.PlanVoters(signedsettest.CreateMap(0, testCase.siteCounts...))
			allSites := uint(1)<<len(voters) - 1
			countMembers := func(sites uint) signedset.MemberCounter {
				return func(group placement.GroupID) int { return int(sites>>group&1) * placement.GroupSize }
			}
			for sites := range allSites + 1 {
				isWriteQuorum := voters.IsWriteQuorum(countMembers(sites))
				absent := allSites &^ sites
				require.NotEqual(t, isWriteQuorum, voters.IsReadQuorum(countMembers(absent)), "sites %b", sites)
				require.True(t, bits.OnesCount(absent) > 2 || voters.IsReadQuorum(countMembers(sites)), "sites %b", sites)
			}
			firstSite, writesWithoutRegion := 0, true
			for _, siteCount := range testCase.siteCounts {
				otherSites := allSites &^ ((1<<siteCount - 1) << firstSite)
				writesWithoutRegion = writesWithoutRegion && voters.IsWriteQuorum(countMembers(otherSites))
				firstSite += siteCount
			}
			require.Equal(t, testCase.expectsWritesWithoutRegion, writesWithoutRegion)
		})
	}
}

func TestWriteWithoutARegionIsReadOnOneSideAndRefusedOnTheOther(t *testing.T) {
	runWithCluster(t, []int{2, 2, 2}, func(t *testing.T, f fixture) {
		require.NoError(t, f.writeContents(f.openOperator(0), createTokens(3)...))
		for region := range 3 {
			isolatedSite, otherSite := 2*region, (2*region+2)%6
			isolated := f.openOperator(isolatedSite)
			f.requireVersion(isolated, region, 1)
			f.IsolateSites(isolatedSite, isolatedSite+1)
			require.NoError(t, f.writeContents(f.openOperator(otherSite), createRevocation(region)))
			f.requireVersion(f.openOperator(otherSite), region, signedset.RevokedVersion)
			require.ErrorIs(t, f.readEntries(isolated), signedset.ErrNoQuorum)
			err := isolated.WriteEntries(f.createContext(), isolated.SignEntries(createToken(9))...)
			require.ErrorIs(t, err, signedset.ErrNoQuorum)
			f.IsolateSites()
			f.requireVersion(isolated, region, signedset.RevokedVersion)
		}
		time.Sleep(2 * time.Minute)
		for _, node := range signedsettest.ListNodes(0, 1, 2, 3, 4, 5) {
			for index := range 3 {
				require.True(t, f.GetServer(node).GetEntry(getKey(index)).IsRevocation(), "node %v", node)
			}
		}
	})
}

func TestWriteNeedsSevenMembersAndReadFive(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
		f.StopNodes(signedsettest.ListNodes(3)...)
		members, operator := signedsettest.ListNodes(2), f.openOperator(0)
		f.StopNodes(members[:3]...)
		require.NoError(t, f.writeContents(operator, createToken(0)))
		f.StopNodes(members[3])
		require.ErrorIs(t, f.writeContents(operator, createToken(1)), signedset.ErrNoQuorum)
		f.StopNodes(append(signedsettest.ListNodes(1), members[4])...)
		f.requireVersion(f.openOperator(0), 0, 1)
		f.StopNodes(members[5])
		require.ErrorContains(t, f.readEntries(operator), "3 of 4 sites lack 5 members")
	})
}

func TestOutdatedReaderFindsWritesOfOtherVoters(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
		require.NoError(t, f.writeContents(f.openOperator(0), createTokens(200)...))
		options := f.CreateOptions(f.IssueCredentials(operatorPeer), 0)
		options.Map = placement.NewLiveMap(f.Map.Get())
		outdated, operator := signedset.NewReplica(options), f.openOperator(2)
		f.requireVersion(outdated, 0, 1)
		f.InstallMap(signedsettest.CreateMap(1, 9))
		require.NoError(t, f.readEntries(operator))

		// Voters that do not answer must not be proposed, because all reads would then need them.
		f.IsolateSites(4, 5, 6, 7, 8)
		require.ErrorIs(t, operator.UpdateVoters(f.createContext()), signedset.ErrNoQuorum)
		f.requireVersion(outdated, 0, 1)
		f.IsolateSites(0)
		require.NoError(t, operator.UpdateVoters(f.createContext()))
		require.Equal(t, []signedset.Voters{signedset.PlanVoters(f.Map.Get())}, operator.ListJointVoters())

		f.IsolateSites(0, 1, 2, 3)
		f.requireVersion(f.openOperator(8), 199, 1)
		require.NoError(t, f.writeContents(f.openOperator(8), createRevocation(0)))
		require.ErrorIs(t, f.readEntries(outdated), signedset.ErrNoQuorum)
		f.IsolateSites()
		options.Map.Install(f.Map.Get())
		f.requireVersion(outdated, 0, signedset.RevokedVersion)
	})
}

func TestVotersLeaveRemovedSites(t *testing.T) {
	for name, removedSites := range map[string][]int{"handover": {0}, "no write quorum remains": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
				require.NoError(t, f.writeContents(f.openOperator(3), createToken(0)))
				f.InstallMap(signedsettest.CreateMap(1, 7))
				time.Sleep(time.Minute)
				next := signedsettest.CreateMap(2, 7)
				for _, site := range removedSites {
					next.Groups[site].State = placement.GroupRemoved
				}
				f.StopNodes(signedsettest.ListNodes(removedSites...)...)
				f.InstallMap(next)
				operator := f.openOperator(6)
				f.requireVersion(operator, 0, 1)
				require.NoError(t, operator.UpdateVoters(f.createContext()))
				require.NoError(t, f.writeContents(operator, createRevocation(0)))
				voters := operator.ListJointVoters()
				require.Len(t, voters, 1)
				require.Equal(t, signedset.PlanVoters(next), voters[0])
				f.requireVersion(f.openOperator(4), 0, signedset.RevokedVersion)
			})
		})
	}
}

func TestAddedSiteHasCaughtUpWhenItBecomesAVoter(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
		require.NoError(t, f.writeContents(f.openOperator(0), createRevocation(0)))
		f.IsolateSites(4)
		f.InstallMap(signedsettest.CreateMap(1, 4, 1))
		f.RestartNodes(f.CopyDisks(signedsettest.ListNodes(4)...))
		operator := f.openOperator(2)
		require.NoError(t, f.readEntries(operator))
		var healing sync.WaitGroup
		healing.Go(func() {
			time.Sleep(time.Second)
			f.IsolateSites()
		})
		require.NoError(t, operator.UpdateVoters(f.createContext()))
		healing.Wait()
		f.IsolateSites(0, 1)
		require.NoError(t, f.writeContents(operator, createRevocation(1)))
	})
}
