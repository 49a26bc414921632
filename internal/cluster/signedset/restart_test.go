package signedset_test

import (
	"errors"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset/signedsettest"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// revokeWithoutSite revokes token 0 while site is cut off, and returns the earlier disks of restoredSites.
func (f fixture) revokeWithoutSite(site int, restoredSites ...int) map[placement.NodeID]signedsettest.Disk {
	require.NoError(f.t, f.writeContents(f.openOperator(1), createToken(0)))
	disks := f.CopyDisks(signedsettest.ListNodes(restoredSites...)...)
	f.IsolateSites(site)
	require.NoError(f.t, f.writeContents(f.openOperator(1), createRevocation(0)))
	return disks
}

func TestRestoredSiteDoesNotAnswerBeforeItHasCaughtUp(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
		disks := f.revokeWithoutSite(0, 1)
		f.StopNodes(signedsettest.ListNodes(1)...)
		f.IsolateSites(0, 1)
		f.RestartNodes(disks)
		reader := f.openOperator(0)
		require.ErrorIs(t, f.readEntries(reader), signedset.ErrNoQuorum)
		f.IsolateSites()
		time.Sleep(operationTimeout)
		f.IsolateSites(0, 1)
		f.requireVersion(reader, 0, signedset.RevokedVersion)
	})
}

func TestRestartOfAllNodesToleratesTwoRestoredSites(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
		disks := f.revokeWithoutSite(0, 1, 2)
		maps.Copy(disks, f.CopyDisks(signedsettest.ListNodes(0, 3)...))
		f.IsolateSites(3)
		f.RestartNodes(disks)
		require.ErrorIs(t, f.readEntries(f.openOperator(0)), signedset.ErrNoQuorum)
		f.IsolateSites()
		f.requireVersion(f.openOperator(0), 0, signedset.RevokedVersion)
	})
}

func TestForcedCatchUpNeedsOnlyAReadQuorum(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
		f.revokeWithoutSite(0)
		nodes := signedsettest.ListNodes(1, 2, 3)
		f.RestartNodes(f.CopyDisks(nodes...))
		require.ErrorIs(t, f.readEntries(f.openOperator(1)), signedset.ErrNoQuorum)
		for _, node := range nodes {
			f.GetServer(node).ForceCatchUp()
		}
		f.requireVersion(f.openOperator(1), 0, signedset.RevokedVersion)
	})
}

func TestEmptyNodeCatchesUpInsideItsIsolatedSite(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
		require.NoError(t, f.writeContents(f.openOperator(0), createToken(0)))
		f.IsolateSites(0)
		node := placement.NodeID{Member: 9}
		f.RestartNodes(map[placement.NodeID]signedsettest.Disk{node: nil})
		time.Sleep(time.Second)
		require.True(t, f.GetServer(node).IsCurrent())
		require.NotNil(t, f.GetServer(node).GetEntry(getKey(0)))
	})
}

func TestSiteRestartsDuringTheOutageOfARegion(t *testing.T) {
	runWithCluster(t, []int{4, 4, 4}, func(t *testing.T, f fixture) {
		require.NoError(t, f.writeContents(f.openOperator(0), createToken(0)))
		f.StopNodes(signedsettest.ListNodes(0, 1, 2, 3)...)
		f.RestartNodes(f.CopyDisks(signedsettest.ListNodes(4, 5, 6, 7, 8, 9, 10, 11)...))
		require.NoError(t, f.writeContents(f.openOperator(4), createRevocation(0)))
		f.requireVersion(f.openOperator(11), 0, signedset.RevokedVersion)
	})
}

// Site 1 stores the revocation, loses it and catches up, before the revocation reaches sites 2 and 3.
func TestWriteDoesNotCountTheAnswersOfAnEndedLife(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
		operator := f.openOperator(1)
		require.NoError(t, f.writeContents(operator, createToken(0)))
		disks, restored := f.CopyDisks(signedsettest.ListNodes(1)...), make(chan struct{})
		f.SetInterceptor(func(node placement.NodeID, callServer signedsettest.ServerCall) (*signedset.Reply, error) {
			if node.Group == 0 {
				return nil, errors.New("the writer does not reach site 0")
			}
			if node.Group != 1 {
				<-restored
			}
			return callServer()
		})
		var writer sync.WaitGroup
		var err error
		revocation := operator.SignEntries(createRevocation(0))
		writer.Go(func() { err = operator.WriteEntries(f.createContext(), revocation...) })
		time.Sleep(2 * signedsettest.RoundTripTime)
		f.RestartNodes(disks)
		time.Sleep(3 * time.Second)
		close(restored)
		writer.Wait()
		require.NoError(t, err)
		f.SetInterceptor(nil)
		f.IsolateSites(0, 1)
		f.requireVersion(f.openOperator(0), 0, signedset.RevokedVersion)
	})
}

// A site that has caught up no longer counts as restored, so its disks must hold what it has received.
func TestCatchUpSurvivesAPowerLoss(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
		require.NoError(t, f.writeContents(f.openOperator(1), createToken(0)))
		f.StopNodes(signedsettest.ListNodes(0)...)
		disks := f.CopyDisks(signedsettest.ListNodes(0, 2, 3)...)
		restoredDisks := f.CopyDisks(signedsettest.ListNodes(1)...)
		require.NoError(t, f.writeContents(f.openOperator(1), createRevocation(0)))
		f.RestartNodes(restoredDisks)
		time.Sleep(operationTimeout)
		require.True(t, f.GetServer(placement.NodeID{Group: 1}).IsCurrent())
		maps.Copy(disks, f.CopyDisks(signedsettest.ListNodes(1)...))
		f.RestartNodes(disks)
		f.requireVersion(f.openOperator(0), 0, signedset.RevokedVersion)
	})
}

// The 8 added sites are a quorum of the map, but the voters are the first 4.
func TestAddedSitesDoNotCatchUpAmongThemselves(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
		require.NoError(t, f.writeContents(f.openOperator(0), createRevocation(0)))
		f.IsolateSites(0, 1, 2, 3)
		f.InstallMap(signedsettest.CreateMap(1, 4, 4, 4))
		f.RestartNodes(f.CopyDisks(signedsettest.ListNodes(4, 5, 6, 7, 8, 9, 10, 11)...))
		reader := f.openOperator(11)
		require.ErrorIs(t, f.readEntries(reader), signedset.ErrNoQuorum)
		f.IsolateSites()
		f.requireVersion(reader, 0, signedset.RevokedVersion)
	})
}

func TestReaderKeepsAnInterruptedEntryThatAllNodesHaveLost(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f fixture) {
		require.NoError(t, f.writeContents(f.openOperator(1), createToken(0)))
		reader, writer := f.openOperator(0), f.openOperator(0)
		disks := f.CopyDisks(signedsettest.ListNodes(0)...)
		require.NoError(t, f.readEntries(writer))
		f.IsolateSites(0)
		require.ErrorIs(t, writer.WriteEntries(f.createContext(), writer.SignEntries(createToken(1))...), signedset.ErrNoQuorum)
		require.ErrorIs(t, f.readEntries(reader), signedset.ErrNoQuorum)
		f.RestartNodes(disks)
		f.IsolateSites()
		time.Sleep(operationTimeout)
		require.NoError(t, f.readEntries(reader))
		other := f.openOperator(1)
		f.requireVersion(other, 0, 1)
		knownbugtest.ExpectSymptom(t, "lost-revocation-splits-gateways",
			reader.GetEntry(getKey(1)) != nil && other.GetEntry(getKey(1)) == nil, "the readers disagree on token 1")
	})
}
