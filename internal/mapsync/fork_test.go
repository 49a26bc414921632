package mapsync

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/identity"
	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
)

// createLineage returns a signed map with version, in which edit has changed the initial one.
func (s *mapServers) createLineage(t *testing.T, version uint64, edit func(*placement.Map)) *placement.Map {
	next := s.initial.CreateSuccessor()
	edit(next)
	next.Version = version
	SignMap(issueCredentials(t, s.authority, identity.RoleOperator), next)
	return next
}

func newAddressEdit(group placement.GroupID) func(*placement.Map) {
	return func(next *placement.Map) { next.Groups[group].Addresses[0] = "127.0.0.1:1" }
}

func newRemovalEdit(group placement.GroupID) func(*placement.Map) {
	return func(next *placement.Map) { next.Groups[group].State = placement.GroupRemoved }
}

func TestBothLineagesAcceptTheSuccessorOfAFork(t *testing.T) {
	servers := startMapServers(t, nil)
	authorities := issueCredentials(t, servers.authority, identity.RoleOperator).GetAuthorities()
	for name, test := range map[string]struct {
		editStored, editInstalled func(*placement.Map)
		installedVersion          uint64
		isStoredExpected          bool
	}{
		"addresses":                     {newAddressEdit(0), newAddressEdit(1), 1, true},
		"addresses, installed is later": {newAddressEdit(0), newAddressEdit(1), 3, false},
		"stored removal":                {newRemovalEdit(0), newAddressEdit(1), 1, true},
		"stored removal, but earlier":   {newRemovalEdit(0), newAddressEdit(1), 3, true},
		"installed removal":             {newAddressEdit(0), newRemovalEdit(1), 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			stored, installed := servers.createLineage(t, 1, test.editStored), servers.createLineage(t, test.installedVersion, test.editInstalled)
			require.True(t, IsUnordered(stored, installed))
			base, err := SelectForkBase(authorities, stored, installed)
			require.NoError(t, err)
			require.Equal(t, test.installedVersion, base.Version)
			require.NoError(t, stored.CheckSuccessor(base.CreateSuccessor()))
			require.NoError(t, installed.CheckSuccessor(base.CreateSuccessor()))
			require.Equal(t, test.isStoredExpected, base.GetFingerprint() == stored.GetFingerprint())
		})
	}
	_, err := SelectForkBase(authorities, servers.createLineage(t, 1, newRemovalEdit(0)), servers.createLineage(t, 1, newRemovalEdit(1)))
	require.ErrorIs(t, err, ErrForkedMap)
}

// Only one lineage has a move, which version 1 has started.
func TestForkWithMovesInOneLineageHasNoSuccessor(t *testing.T) {
	servers := startMapServers(t, nil)
	authorities := issueCredentials(t, servers.authority, identity.RoleOperator).GetAuthorities()
	startMove := func(next *placement.Map) {
		added := next.Groups[next.Ranges[0][0]]
		for member := range added.Addresses {
			added.Addresses[member] = fmt.Sprintf("127.0.0.2:%d", member+1)
		}
		next.Groups = append(next.Groups, added)
		next.StartMove(0, 0, placement.StripeCount)
	}
	moved := servers.createLineage(t, 1, startMove)
	require.NoError(t, errors.Join(moved.Validate(), servers.initial.CheckSuccessor(moved)))
	_, storedMoveErr := SelectForkBase(authorities, moved, servers.createLineage(t, 3, newAddressEdit(1)))
	_, installedMoveErr := SelectForkBase(authorities, servers.createLineage(t, 1, newAddressEdit(1)), servers.createLineage(t, 3, startMove))
	for _, err := range []error{storedMoveErr, installedMoveErr} {
		isRefused := errors.Is(err, ErrForkedMap) && strings.Contains(err.Error(), "they differ in stripe 0 of key range 0")
		knownbugtest.ExpectSymptom(t, "one-sided-move-refuses-fork-repair", isRefused, "the error is %v", err)
	}
}

// Every node answers, and has version 1 or an earlier one.
func TestMapThatTheServiceHasNotOrderedIsNotTheLatest(t *testing.T) {
	servers := startMapServers(t, listNodes(10, 10))
	for _, version := range []uint64{0, 1} {
		stored := servers.createLineage(t, version, newAddressEdit(0))
		_, err := servers.openExchanger(identity.RoleClient).FindLatestMap(t.Context(), newStoredMapGetter(stored))
		require.ErrorIs(t, err, ErrForkedMap)
		require.ErrorContains(t, err, "0/0 at 127.0.0.1:1")
	}
}

// An emptied map service has ordered version 1 while the holders of version 2 were unreachable.
func TestHiddenMapOfALaterVersionRevertsAnAddress(t *testing.T) {
	servers := startMapServers(t, nil)
	exchanger := servers.openExchanger(identity.RoleNode)
	acknowledged, node := servers.createLineage(t, 1, newAddressEdit(0)), placement.NodeID{}
	require.NoError(t, exchanger.InstallDocument(EncodeMap(acknowledged)))
	err := exchanger.InstallDocument(EncodeMap(servers.createLineage(t, 2, newAddressEdit(1))))
	isReverted := exchanger.Map.GetAddress(node) != acknowledged.GetAddress(node)
	knownbugtest.ExpectSymptom(t, "repeated-change-deepens-map-fork", isReverted, "the error is %v", err)
}
