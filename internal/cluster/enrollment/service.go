package enrollment

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	// maxClockLead is how far the clock of a provisioner may be ahead.
	maxClockLead = 5 * time.Minute
	// issuedRetention outlasts the reservation of a certificate, and each request that has overlapped with it.
	issuedRetention = 2 * requestTimeout
)

// Service is the part of a collector that countersigns certificates. It is safe for concurrent use.
type Service struct {
	Map          *placement.LiveMap
	Pool         *transport.Pool
	Denylist     *revocation.Denylist
	NodeTemplate config.NodeTemplate
	// HTTPSSuccessorsFile need not exist.
	HTTPSSuccessorsFile string
	Logger              *slog.Logger

	// mutex orders the count of joins and the signature that adds one.
	mutex sync.Mutex
	// issued holds the joins that a concurrent request may not have found at the nodes.
	issued NodeEvidence
	// activeKeys holds the key of each request in progress.
	activeKeys sync.Map
}

// NewTLSConfig returns the configuration of a collector's listener. A caller of a [Service] may present any
// certificate.
func NewTLSConfig(collector *identity.Credentials) *tls.Config {
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		settings := collector.GetSnapshot().NewTLSConfig()
		if hello.ServerName == serverName {
			settings.VerifyConnection = nil
		}
		return settings, nil
	}}
}

// WrapHandler gives next only the requests of connections whose certificates [NewTLSConfig] has verified.
func (s *Service) WrapHandler(next http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+joinPath, s.newEndpoint("join", s.joinNode))
	mux.Handle("POST "+renewalPath, s.newEndpoint("renewal", s.renewCertificate))
	mux.Handle("POST "+httpsRenewalPath, s.newEndpoint("https-renewal", s.releaseHTTPSSuccessor))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.TLS.ServerName != serverName {
			next.ServeHTTP(writer, request)
			return
		}
		writer.Header().Set("Connection", "close")
		mux.ServeHTTP(writer, request)
	})
}

// endpoint takes the unverified certificate of the connection. subject is zero unless the request is authentic.
type endpoint func(
	ctx context.Context, caller *x509.Certificate, body []byte,
) (subject identity.Peer, _ *reply, _ error)

func (s *Service) newEndpoint(operation string, serve endpoint) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxRequestSize))
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		// A caller that disconnects must not interrupt a reservation.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(request.Context()), requestTimeout)
		defer cancel()
		subject, result, err := serve(ctx, request.TLS.PeerCertificates[0], body)
		if err == nil {
			s.Logger.Info("certificate issued", "operation", operation, "subject", subject.String())
			_ = json.NewEncoder(writer).Encode(result) // The caller repeats a request whose reply is lost.
			return
		}
		if subject != (identity.Peer{}) {
			s.Logger.Warn("certificate refused", "operation", operation, "subject", subject.String(), "error", err)
		}
		http.Error(writer, err.Error(), getStatusCode(err))
	}
}

func getStatusCode(err error) int {
	for class, statusCode := range finalStatusCodes {
		if errors.Is(err, class) {
			return statusCode
		}
	}
	return http.StatusServiceUnavailable
}

// checkRevocation pulls the revoked keys first, so it refuses a key as soon as its revocation has succeeded.
func (s *Service) checkRevocation(ctx context.Context, peer identity.Peer, certificate *x509.Certificate) error {
	follower := revocation.NewFollower(s.Denylist, s.Map)
	follower.SetPool(s.Pool)
	if err := follower.AwaitOrders(ctx); err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	if s.Denylist.IsCertificateRevoked(peer, certificate) {
		return fmt.Errorf("%w: the certificate of %v is revoked", ErrDenied, peer)
	}
	return nil
}

// joinNode answers an [identity.JoinRequest]. The request alone authorizes no reply, because the joined
// certificate shows it to every peer.
func (s *Service) joinNode(ctx context.Context, caller *x509.Certificate, body []byte) (identity.Peer, *reply, error) {
	var request identity.JoinRequest
	if codec.Decode(body, &request) != nil || revocation.GetPublicKey(caller) != request.MachineKey {
		return identity.Peer{}, nil, fmt.Errorf("%w: the request is malformed, or is for another key", ErrDenied)
	}
	signer, provisioner, err := request.VerifySigners(s.Pool.GetCredentials().GetAuthorities(), time.Now())
	if err != nil {
		return identity.Peer{}, nil, fmt.Errorf("%w: %w", ErrDenied, err)
	}
	clusterMap, subject := s.Map.Get(), request.Order.GetPeer()
	if err := s.checkRevocation(ctx, provisioner, signer); err != nil {
		return subject, nil, err
	}
	certificate, err := s.admitMachine(ctx, clusterMap, provisioner, &request)
	if err != nil {
		return subject, nil, fmt.Errorf("%w (by order of %v)", err, provisioner)
	}
	return subject, &reply{
		Certificate: certificate.Raw, Map: mapsync.EncodeMap(s.Map.Get()), NodeTemplate: s.NodeTemplate,
	}, nil
}

// admitMachine returns a certificate only once the nodes have revoked the old machine in favor of its key.
func (s *Service) admitMachine(
	ctx context.Context, clusterMap *placement.Map, provisioner identity.Peer, request *identity.JoinRequest,
) (*x509.Certificate, error) {
	order := &request.Order
	if order.GetPeer().IsForeignNode(clusterMap) {
		return nil, fmt.Errorf("%w: another group has the index of node %v in the map", ErrConflict, order.Node)
	}
	var lease *siteLease
	defer func() {
		if lease != nil {
			lease.releaseLease()
		}
	}()
	evidence, err := inspectNode(ctx, s.Pool, clusterMap, provisioner, order.Node, order.TokenKey, func() (err error) {
		lease, err = s.acquireLease(ctx, clusterMap, order.Node.Group)
		return err
	})
	if err != nil {
		return nil, err
	}
	if lease != nil && time.Now().After(lease.usableUntil) {
		return nil, fmt.Errorf("%w: counting the joins took over %v", ErrUnavailable, leaseUseTime)
	}
	offered, err := s.issueEvidence(clusterMap, provisioner, request, evidence)
	if err != nil {
		return nil, err
	}
	err = revocation.ReserveIncarnation(ctx, s.Pool, clusterMap, order.Node, offered)
	if _, isConflict := errors.AsType[*revocation.ConflictError](err); isConflict {
		return nil, fmt.Errorf("%w: %w; create a token with a new --id", ErrConflict, err)
	} else if err != nil {
		lease = nil // Its expiry leaves the nodes that hold the certificate the time to spread it.
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return offered.Certificate, nil
}

// issueEvidence returns the earlier certificate if request repeats a join.
func (s *Service) issueEvidence(
	clusterMap *placement.Map, provisioner identity.Peer, request *identity.JoinRequest, evidence NodeEvidence,
) (none revocation.Evidence, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	order, now := &request.Order, time.Now()
	for node, issued := range s.issued {
		if now.Sub(identity.ListJoins(issued.Certificate)[0].GetTime()) > issuedRetention {
			delete(s.issued, node)
		} else {
			evidence.addEvidence(node, issued)
		}
	}
	latest, remaining := evidence[order.Node], order.GetExpiry().Sub(now)
	switch incarnation, isUsed, err := evidence.findIncarnation(order.Node, order.TokenKey); {
	case err != nil:
		return none, err
	case incarnation != order.Incarnation:
		return none, fmt.Errorf("%w: the token is for %v, but another replacement has taken that incarnation",
			ErrConflict, order.GetPeer())
	case isUsed && revocation.GetPublicKey(latest.Certificate) != request.MachineKey:
		return none, fmt.Errorf("%w: another machine has used the token for %v", ErrConflict, order.GetPeer())
	case isUsed:
		return latest, nil
	case remaining <= 0 || remaining > maxTokenLifetime+maxClockLead:
		return none, fmt.Errorf("%w: the token's expiry is %s, expected a time within the next %v",
			ErrDenied, order.GetExpiry().UTC().Format(time.RFC3339), maxTokenLifetime)
	}
	if err := evidence.checkLimits(clusterMap, provisioner.JoinRights, order.Node, now); err != nil {
		return none, err
	}
	certificate, err := s.Pool.GetCredentials().GetSnapshot().CertifyJoin(request, latest.Certificate)
	if err != nil {
		return none, err
	}
	if s.issued == nil {
		s.issued = NodeEvidence{}
	}
	s.issued[order.Node] = revocation.Evidence{Incarnation: order.Incarnation, Certificate: certificate}
	return s.issued[order.Node], nil
}
