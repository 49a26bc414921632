package login

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
	"github.com/wayward-custody/sharevault/internal/gateway/token/tokentest"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// The network delivers the renewal only after the token has expired.
func TestIndeterminateRenewalRevivesAnExpiredToken(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		credentials := f.IssueCredentials(tokentest.Gateway)
		options := f.CreateOptions(credentials, 0)
		callNode := options.Call
		var delayedID atomic.Pointer[[]byte]
		var delayed sync.Map
		options.Call = func(ctx context.Context, node placement.NodeID, request *signedset.Request, reply *signedset.Reply) error {
			if id, encoded := delayedID.Load(), codec.Encode(request); id != nil && bytes.Contains(encoded, *id) {
				delayed.Store(node, encoded)
				return io.ErrClosedPipe
			}
			return callNode(ctx, node, request, reply)
		}
		gateway := f.startService(token.Registry{Store: tokentest.Store{Options: options}, Credentials: credentials})
		grant := f.logIn(gateway)
		delayedID.Store(new(gateway.getSession(grant.Text).id.tagAndNonce[:]))
		_, err := gateway.RenewToken(t.Context(), grant.Text, testMaxTTL)
		require.ErrorIs(t, err, client.ErrIndeterminate)
		delayedID.Store(nil)
		time.Sleep(testTTL + time.Second)
		f.requireVerdict(gateway, grant.Text, token.ErrExpired)

		for node, encoded := range delayed.Range {
			var request signedset.Request
			require.NoError(t, codec.Decode(encoded.([]byte), &request))
			require.NoError(t, callNode(t.Context(), node.(placement.NodeID), &request, new(signedset.Reply)))
		}
		time.Sleep(30 * time.Second)
		_, err = gateway.VerifyToken(t.Context(), grant.Text)
		knownbugtest.ExpectSymptom(t, "indeterminate-change-outlasts-token", err == nil, "the expired token has the verdict %v", err)
	})
}

func TestFullRoleRefusesTheSelfRevocationOfAnotherToken(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		gateway := f.startGateway(0)
		last, other := f.logIn(gateway), f.logIn(gateway)
		gateway.index.mutex.Lock()
		gateway.index.content.sizesByRole[roleTag(f.role.ID[:])] = maxRoleSize - revocationSize
		gateway.index.mutex.Unlock()
		require.NoError(t, gateway.RevokeToken(t.Context(), last.Text))
		err := gateway.RevokeToken(t.Context(), other.Text)
		knownbugtest.ExpectSymptom(t, "one-token-exhausts-its-role", errors.Is(err, errRoleFull), "the revocation returned the error %v", err)
	})
}

func TestRestoreOfAllDisksRevivesARevokedToken(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		gateway := f.startGateway(0)
		grant := f.logIn(gateway)
		disks := f.CopyDisks(slices.Collect(f.Map.Get().AllNodes())...)
		require.NoError(t, gateway.RevokeToken(t.Context(), grant.Text))
		_, err := f.startGateway(1).VerifyToken(t.Context(), grant.Text)
		require.Error(t, err)

		f.RestartNodes(disks)
		time.Sleep(testTTL / 4)
		_, err = f.startGateway(2).VerifyToken(t.Context(), grant.Text)
		knownbugtest.ExpectSymptom(t, "restored-disks-revive-revoked-tokens", err == nil, "a new gateway has the verdict %v", err)
	})
}
