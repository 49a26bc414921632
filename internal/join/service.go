package join

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"sharevault/internal/codec"
	"sharevault/internal/identity"
	"sharevault/internal/placement"
	"sharevault/internal/provision"
	"sharevault/internal/revocation"
	"sharevault/internal/status"
	"sharevault/internal/transport"
)

const (
	// quorumSize is a majority of a group, so two machines cannot both have their key confirmed.
	quorumSize = placement.GroupSize/2 + 1
	// exclusionTimeout bounds the wait until a group has noticed that a member is off.
	exclusionTimeout = 10 * time.Second
	// maxClockLead is how far the clock of a provisioner may be ahead.
	maxClockLead = 5 * time.Minute
)

// Service is the part of a collector that countersigns joins. It is safe for concurrent use.
type Service struct {
	Map      *placement.LiveMap
	Pool     *transport.Pool
	Denylist *revocation.Denylist
	// Evidence caches what the nodes know of replacements.
	Evidence *revocation.List
	// TemplateFile is for [provision.LoadNodeTemplate]. If it is empty, the service refuses all requests.
	TemplateFile string
	LimitPeriod  time.Duration
	Logger       *slog.Logger

	// mutex orders the count of joins and the signature that adds one.
	mutex sync.Mutex
}

// CheckReplacement answers an encoded [CheckRequest] of provisioner. It changes nothing.
func (s *Service) CheckReplacement(ctx context.Context, provisioner identity.Peer, body []byte) (*CheckReply, error) {
	var request CheckRequest
	if err := json.Unmarshal(body, &request); err != nil || request.Node.Member >= placement.GroupSize {
		return nil, fmt.Errorf("%w: the request is malformed", ErrDenied)
	}
	node := request.Node
	if !provisioner.Groups.Contains(node.Group) {
		return nil, fmt.Errorf("%w: %v covers the groups %s, but not node %v",
			ErrDenied, provisioner, provisioner.Groups, node)
	}
	if _, err := s.prepareRequest(ctx, node); err != nil {
		return nil, err
	}
	reply, latest := new(CheckReply), s.Evidence.GetCertificate(node)
	if latest != nil {
		reply.Latest = latest.Raw
	}
	if _, isUsed, err := findIncarnation(latest, request.TokenKey); err != nil || isUsed {
		return reply, err
	}
	if err := s.waitUntilExcluded(ctx, node); err != nil {
		return nil, err
	}
	return reply, s.checkLimits(node.Group)
}

// JoinNode answers an encoded [redemption]. It succeeds only once a majority of the group has
// revoked the old machine in favor of the request's key.
func (s *Service) JoinNode(ctx context.Context, body []byte) (*Reply, error) {
	var redeemed redemption
	if codec.Decode(body, &redeemed) != nil || !redeemed.hasValidProof() {
		return nil, fmt.Errorf("%w: the request is malformed, or lacks the signature of its node key", ErrDenied)
	}
	request := &redeemed.request
	signer, err := request.VerifySigners(s.Pool.GetCredentials().GetAuthorities(), time.Now())
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDenied, err)
	}
	provisioner, err := identity.ParsePeer(signer)
	if err != nil || s.Denylist.IsCertificateRevoked(provisioner, signer) {
		return nil, fmt.Errorf("%w: the certificate of %v is revoked", ErrDenied, provisioner)
	}
	reply, err := s.serveJoin(ctx, request)
	logger := s.Logger.With("node", request.Order.GetPeer().String(), "provisioner", provisioner.Name)
	if err != nil {
		logger.Warn("join failed", "error", err)
		return nil, err
	}
	logger.Info("node joined")
	return reply, nil
}

func (s *Service) serveJoin(ctx context.Context, request *identity.JoinRequest) (reply *Reply, err error) {
	reply, node := new(Reply), request.Order.Node
	if reply.Settings, err = s.prepareRequest(ctx, node); err != nil {
		return nil, err
	}
	certificate, err := findIssuedCertificate(s.Evidence.GetCertificate(node), request)
	if err == nil && certificate == nil {
		certificate, err = s.issueCertificate(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	// The members announce the evidence to the other groups.
	err = callQuorum(node.Group, func(member placement.NodeID) error {
		return revocation.DeliverCertificate(ctx, s.Pool, member, certificate)
	})
	if err != nil {
		return nil, fmt.Errorf("revoke the old machine: %w", err)
	}
	reply.Certificate = certificate.Raw
	reply.Map, err = json.Marshal(s.Map.Get())
	return reply, err
}

// prepareRequest brings s.Evidence up to date with a majority of the node's group.
func (s *Service) prepareRequest(ctx context.Context, node placement.NodeID) (none provision.NodeSettings, err error) {
	if s.TemplateFile == "" {
		return none, errors.New("the collector has no node_template_file; " +
			"run `sharevault init`, install the collector's bundle and restart it")
	}
	if clusterMap := s.Map.Get(); !clusterMap.HasGroup(node.Group) || clusterMap.IsRemoved(node.Group) {
		return none, fmt.Errorf("%w: the cluster map has no group %d", ErrConflict, node.Group)
	}
	err = callQuorum(node.Group, func(member placement.NodeID) error {
		return s.Evidence.PullAllFromNode(ctx, s.Pool, member)
	})
	if err != nil {
		return none, fmt.Errorf("fetch the incarnations: %w", err)
	}
	return provision.LoadNodeTemplate(s.TemplateFile)
}

// findIssuedCertificate returns latest if request repeats its join, and nil if request asks for the next one.
func findIssuedCertificate(latest *x509.Certificate, request *identity.JoinRequest) (*x509.Certificate, error) {
	order := &request.Order
	incarnation, isUsed, err := findIncarnation(latest, order.TokenKey)
	switch {
	case err != nil:
		return nil, err
	case incarnation != order.Incarnation:
		return nil, fmt.Errorf("%w: the token is for %v, expected incarnation %d; create a new token",
			ErrConflict, order.GetPeer(), incarnation)
	case !isUsed:
		return nil, nil
	case revocation.GetPublicKey(latest) != request.NodeKey:
		return nil, fmt.Errorf("%w: another machine has used the token for %v", ErrConflict, order.GetPeer())
	default:
		return latest, nil
	}
}

func (s *Service) issueCertificate(ctx context.Context, request *identity.JoinRequest) (*x509.Certificate, error) {
	order := &request.Order
	if remaining := time.Until(order.GetExpiry()); remaining <= 0 || remaining > MaxTokenLifetime+maxClockLead {
		return nil, fmt.Errorf("%w: the token's expiry is %s, expected a time within the next %v",
			ErrDenied, order.GetExpiry().UTC().Format(time.RFC3339), MaxTokenLifetime)
	}
	if err := s.waitUntilExcluded(ctx, order.Node); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	latest := s.Evidence.GetCertificate(order.Node)
	if certificate, err := findIssuedCertificate(latest, request); err != nil || certificate != nil {
		return certificate, err
	}
	if err := s.checkLimits(order.Node.Group); err != nil {
		return nil, err
	}
	certificate, err := s.Pool.GetCredentials().GetSnapshot().CertifyJoin(request, latest)
	if err != nil {
		return nil, err
	}
	return certificate, s.Evidence.AddCertificates(certificate.Raw)
}

func (s *Service) checkLimits(group placement.GroupID) error {
	listJoins := func(node placement.NodeID) []identity.Join {
		return identity.ListJoins(s.Evidence.GetCertificate(node))
	}
	return checkLimits(s.Map.Get(), group, listJoins, time.Now(), s.LimitPeriod)
}

// waitUntilExcluded returns nil once node does not answer, and a majority of its group has no epoch with it.
func (s *Service) waitUntilExcluded(ctx context.Context, node placement.NodeID) error {
	var witnessCount int
	report, err := status.NewCollector(s.Map, s.Pool).WaitUntil(ctx, exclusionTimeout, func(report *status.Report) bool {
		witnessCount = 0
		for member := range placement.AllMembers.All() {
			witness := report.FindNode(placement.NodeID{Group: node.Group, Member: member})
			if witness != nil && !witness.Members.Contains(node.Member) {
				witnessCount++
			}
		}
		return report.FindNode(node) != nil || witnessCount >= quorumSize
	})
	switch {
	case err != nil:
		return err
	case report.FindNode(node) != nil:
		return fmt.Errorf("%w: node %v is running; power its machine off first", ErrConflict, node)
	case witnessCount < quorumSize:
		return fmt.Errorf("%d members confirm that node %v has left their epoch, expected at least %d",
			witnessCount, node, quorumSize)
	}
	return nil
}

// callQuorum calls every member of group, and returns nil if a majority succeeded.
func callQuorum(group placement.GroupID, call func(member placement.NodeID) error) error {
	var calls sync.WaitGroup
	var successCount atomic.Int32
	var failures [placement.GroupSize]error
	for member := range placement.AllMembers.All() {
		calls.Go(func() {
			if failures[member] = call(placement.NodeID{Group: group, Member: member}); failures[member] == nil {
				successCount.Add(1)
			}
		})
	}
	if calls.Wait(); successCount.Load() >= quorumSize {
		return nil
	}
	return fmt.Errorf("%d members of group %d confirmed, expected at least %d: %w",
		successCount.Load(), group, quorumSize, errors.Join(failures[:]...))
}
