package mapservice

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"sharevault/internal/identity"
	"sharevault/internal/revocation"
)

// revocationsPath adds to the local list of one server, so it needs no leader.
const revocationsPath = "/v1/revocations"

// refuseRevokedPeers checks each request, so it also covers open connections.
func (s *Server) refuseRevokedPeers(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		certificate := request.TLS.PeerCertificates[0]
		if peer, _ := identity.ParsePeer(certificate); s.denylist.IsCertificateRevoked(peer, certificate) {
			writer.Header().Set("Connection", "close")
			http.Error(writer, fmt.Sprintf("the certificate of %v is revoked", peer), http.StatusForbidden)
			return
		}
		next.ServeHTTP(writer, request)
	}
}

func (s *Server) addRevocations(orders []revocation.Order) error {
	return s.denylist.AddOrders(orders...)
}

// SendRevocations delivers orders to every server, and returns the error of each
// that did not confirm them. It needs the operator role.
func (c *Client) SendRevocations(ctx context.Context, orders []revocation.Order) []error {
	failures := make([]error, len(c.addresses))
	var calls sync.WaitGroup
	for index, address := range c.addresses {
		calls.Go(func() { failures[index] = c.callServer(ctx, address, revocationsPath, orders, &struct{}{}) })
	}
	calls.Wait()
	return slices.DeleteFunc(failures, func(err error) bool { return err == nil })
}
