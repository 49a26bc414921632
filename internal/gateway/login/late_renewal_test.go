package login

import (
	"bytes"
	"context"
	"io"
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
)

// delayedRenewal is a token whose renewal has ended indeterminate, because the network holds one of its two writes.
type delayedRenewal struct {
	Grant
	deliverRequests func()
}

func (f *fixture) delayRenewal(delaysIntent bool) delayedRenewal {
	credentials := f.IssueCredentials(tokentest.Gateway)
	options := f.CreateOptions(credentials, 0)
	callNode := options.Call
	var delayedElement atomic.Pointer[[]byte]
	var delayed sync.Map
	options.Call = func(ctx context.Context, node placement.NodeID, request *signedset.Request, reply *signedset.Reply) error {
		if element, encoded := delayedElement.Load(), codec.Encode(request); element != nil && bytes.Contains(encoded, *element) {
			delayed.Store(node, encoded)
			return io.ErrClosedPipe
		}
		return callNode(ctx, node, request, reply)
	}
	gateway := f.startService(token.Registry{Store: tokentest.Store{Options: options}, Credentials: credentials})
	grant := f.logIn(gateway)
	id := gateway.getSession(grant.Text).id
	delayedElement.Store(new(codec.Encode(&renewalList{{id.tagAndNonce, id.maxExpiryUnixMilliseconds, delaysIntent}})))
	_, err := gateway.RenewToken(f.t.Context(), grant.Text, testMaxTTL)
	require.ErrorIs(f.t, err, client.ErrIndeterminate)
	return delayedRenewal{grant, func() {
		for node, encoded := range delayed.Range {
			var request signedset.Request
			require.NoError(f.t, codec.Decode(encoded.([]byte), &request))
			require.NoError(f.t, callNode(f.t.Context(), node.(placement.NodeID), &request, new(signedset.Reply)))
		}
		time.Sleep(token.DefaultMaxAge)
	}}
}

func TestDelayedRenewalRevivesNoRefusedToken(t *testing.T) {
	for name, delaysIntent := range map[string]bool{"intent": true, "renewal": false} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
				delayed, other := f.delayRenewal(delaysIntent), f.startGateway(1)
				time.Sleep(time.Until(delayed.ExpiresAt))
				if !delaysIntent {
					f.requireVerdict(other, delayed.Text, token.ErrUnavailable)
					time.Sleep(maxChangeDuration + time.Second)
				}
				f.requireVerdict(other, delayed.Text, token.ErrExpired)
				delayed.deliverRequests()
				for _, gateway := range []*Service{other, f.startGateway(2)} {
					_, err := gateway.VerifyToken(t.Context(), delayed.Text)
					require.Contains(t, []error{token.ErrExpired, token.ErrUnknown}, err)
				}
			})
		})
	}
}

func TestDelayedRenewalExtendsATokenThatNoGatewayHasRefused(t *testing.T) {
	runWithCluster(t, []int{4}, func(_ *testing.T, f *fixture) {
		delayed, other := f.delayRenewal(false), f.startGateway(1)
		time.Sleep(time.Until(delayed.ExpiresAt))
		f.requireVerdict(other, delayed.Text, token.ErrUnavailable)
		delayed.deliverRequests()
		f.requireVerdict(other, delayed.Text, nil)
	})
}

func TestRenewalWhoseIntentIsLateHasNoEffect(t *testing.T) {
	runWithCluster(t, []int{4}, func(t *testing.T, f *fixture) {
		credentials := f.IssueCredentials(tokentest.Gateway)
		options := f.CreateOptions(credentials, 0)
		callNode := options.Call
		var resumeAt atomic.Pointer[time.Time]
		options.Call = func(ctx context.Context, node placement.NodeID, request *signedset.Request, reply *signedset.Reply) error {
			if instant := resumeAt.Load(); instant != nil {
				time.Sleep(time.Until(*instant))
			}
			return callNode(ctx, node, request, reply)
		}
		gateway := f.startService(token.Registry{Store: tokentest.Store{Options: options}, Credentials: credentials})
		grant := f.logIn(gateway)
		time.Sleep(time.Until(grant.ExpiresAt) - time.Millisecond)
		resumeAt.Store(new(grant.ExpiresAt.Add(intentGracePeriod + time.Millisecond)))
		_, err := gateway.RenewToken(t.Context(), grant.Text, 0)
		require.ErrorIs(t, err, errLateRenewal)
		time.Sleep(maxChangeDuration)
		f.requireVerdict(f.startGateway(1), grant.Text, token.ErrExpired)
	})
}
