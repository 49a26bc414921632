package mapsync

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/addresstest"
	"sharevault/internal/identity"
	"sharevault/internal/placement"
)

// openMovedClient returns a client whose map has the present addresses of only remaining.
func (s *mapServers) openMovedClient(remaining ...placement.NodeID) *Exchanger {
	earlier := *s.initial
	earlier.Groups = slices.Clone(earlier.Groups)
	for node := range earlier.AllNodes() {
		if !slices.Contains(remaining, node) {
			earlier.Groups[node.Group].Addresses[node.Member] = addresstest.ReserveAddress(s.t)
		}
	}
	s.initial = &earlier
	return s.openExchanger(identity.RoleClient)
}

func TestOldMapWithOnePresentAddressIsUpdated(t *testing.T) {
	remaining := listNodes(1)[0]
	client := startMapServers(t, listNodes(10, 10, 10)).openMovedClient(remaining)
	require.NoError(t, client.ExchangeMap(t.Context(), remaining))
	require.EqualValues(t, 1, client.Map.Get().Version)
}

func TestNewAddressesConfirmNoMapThatAGroupDenies(t *testing.T) {
	sender := listNodes(1)[0]
	client := startMapServers(t, listNodes(10, 10, 10)).openMovedClient(sender, placement.NodeID{Member: 0}, placement.NodeID{Member: 1})
	require.ErrorIs(t, client.ExchangeMap(t.Context(), sender), errUnconfirmed)
}

func TestReplacedMachinesAtNewAddressesConfirmNoMap(t *testing.T) {
	holders := listNodes(10, 10, 10)
	client := startMapServers(t, holders).openMovedClient(holders[0])
	for _, node := range holders[1:] {
		client.Pool.RaiseIncarnation(node, 2)
	}
	require.ErrorIs(t, client.ExchangeMap(t.Context(), holders[0]), errUnconfirmed)
}
