package transport

import (
	"crypto/x509"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/tests/addresstest"
)

func TestOnlyTwoMembersOfOneGroupEstablishARevocation(t *testing.T) {
	f := newFixture(t)
	nodes := []placement.NodeID{{Group: 0, Member: 0}, {Group: 1, Member: 0}, {Group: 1, Member: 1}}
	addresses, refusals := map[placement.NodeID]string{}, make([]atomic.Bool, len(nodes))
	for index, node := range nodes {
		refusals[index].Store(true)
		options := ServerOptions{IsRevoked: func(identity.Peer, *x509.Certificate) bool { return refusals[index].Load() }}
		server, err := Listen(addresstest.ReserveAddress(t), f.issueNodeCredentials(node, 1), handleTestRequest, options)
		require.NoError(t, err)
		t.Cleanup(server.Close)
		addresses[node] = server.GetAddress()
	}
	pool := NewPool(f.issueCredentials(clientPeer), func(node placement.NodeID) string { return addresses[node] }, PoolOptions{})
	t.Cleanup(pool.Close)
	callNode := func(node placement.NodeID) error {
		_, err := pool.Call(t.Context(), node, typeEcho, PriorityClient, nil)
		return err
	}

	for _, liar := range nodes[:2] {
		waitUntil(t, "a liar's refusal is recorded", func() bool {
			return errors.Is(callNode(liar), errCertificateRevoked) && pool.findPeer(liar).foreground.refused.Load() != nil
		})
	}
	require.False(t, pool.IsRevoked(), "with one liar in each group")
	require.False(t, pool.HasConnection())

	waitUntil(t, "two members of group 1 refuse", func() bool { return callNode(nodes[2]) != nil && pool.IsRevoked() })

	refusals[2].Store(false)
	waitUntil(t, "one of them accepts", func() bool { return callNode(nodes[2]) == nil })
	require.False(t, pool.IsRevoked())
	require.True(t, pool.HasConnection())
}

func TestNewCertificateEndsARevocationBeforeItsWitnessesAnswer(t *testing.T) {
	f := newFixture(t)
	credentials, files := f.loadCredentials(clientPeer)
	pool := NewPool(credentials, f.getAddress, PoolOptions{})
	t.Cleanup(pool.Close)
	for member := range placement.MemberIndex(revocationWitnessCount) {
		pool.ensurePeer(placement.NodeID{Member: member}).foreground.recordRevocation(credentials.GetSnapshot())
	}
	require.True(t, pool.IsRevoked())
	require.NoError(t, f.issueCredentials(clientPeer).Save(files.certificateFile, files.keyFile))
	waitUntil(t, "the pool loads the new certificate", func() bool { return !pool.IsRevoked() })
}
