package transport

import (
	"context"
	"crypto/x509"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// GetCredentials returns the credentials that p presents and keeps reloading.
func (p *Pool) GetCredentials() *identity.Credentials { return p.credentials }

// RaiseIncarnation makes p refuse the incarnations of node below incarnation. It
// ends a connection to one of them within idleCheckInterval.
func (p *Pool) RaiseIncarnation(node placement.NodeID, incarnation placement.Incarnation) {
	_ = p.ensurePeer(node).checkIncarnation(incarnation) // Fails if a higher one is known.
	p.monitor.requestChecks()
}

// GetIncarnation returns the highest incarnation of node that p knows, or 0.
func (p *Pool) GetIncarnation(node placement.NodeID) placement.Incarnation {
	if peer := p.findPeer(node); peer != nil {
		return placement.Incarnation(peer.highestIncarnation.Load())
	}
	return 0
}

// ListNodeCertificates returns the certificate of the latest connection to each node.
func (p *Pool) ListNodeCertificates() (certificates []*x509.Certificate) {
	for peer := range p.iteratePeers() {
		if certificate := peer.certificate.Load(); certificate != nil {
			certificates = append(certificates, certificate)
		}
	}
	return certificates
}

// ListConnectedNodes returns the reachable nodes that have a connection for
// PriorityClient. Unlike [Pool.GetPeerState], it does not keep redials active.
func (p *Pool) ListConnectedNodes() (nodes []placement.NodeID) {
	for peer := range p.iteratePeers() {
		if link := &peer.foreground; link.session.Load() != nil && link.failure.Load() == nil && !link.isSuspected.Load() {
			nodes = append(nodes, peer.node)
		}
	}
	return nodes
}

// StartPeriodicTask calls task after each interval until [Pool.Close], which ends
// the task's context and waits for it.
func (p *Pool) StartPeriodicTask(interval time.Duration, task func(context.Context)) {
	p.goroutines.Go(func() { repeatTask(p.ctx, interval, task) })
}
