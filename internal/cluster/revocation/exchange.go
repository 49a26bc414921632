package revocation

import (
	"context"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	// PullInterval is the period at which a process asks one connected node for evidence.
	PullInterval = 2 * time.Second
	// maxCertificateCount bounds the evidence in one reply. The next pull gets more.
	maxCertificateCount = 256
)

// Floor is the highest incarnation of a node that a requester knows.
type Floor struct {
	Node        placement.NodeID
	Incarnation placement.Incarnation
}

// Code implements [codec.Message].
func (f *Floor) Code(c *codec.Codec) {
	codec.Uint(c, &f.Node.Group)
	codec.Index(c, &f.Node.Member, placement.GroupSize)
	codec.Uint(c, &f.Incarnation)
}

// Request asks for the evidence beyond Floors, and may deliver one certificate.
type Request struct {
	Floors      []Floor
	Certificate []byte
	// NeedsConfirmation asks for no evidence, and for a failure unless Certificate has taken effect.
	NeedsConfirmation bool
	// Lease, unless nil, replaces the other fields. Only a collector may send one.
	Lease *JoinLease
}

// GetType implements [protocol.Request].
func (*Request) GetType() protocol.Type { return protocol.TypeRevocations }

// Code implements [codec.Message].
func (m *Request) Code(c *codec.Codec) {
	codec.List(c, &m.Floors, (*Floor).Code)
	c.Bytes(&m.Certificate)
	c.Bool(&m.NeedsConfirmation)
	codec.Optional(c, &m.Lease, (*JoinLease).Code)
}

// Reply holds certificates in DER form.
type Reply struct {
	Certificates [][]byte
	// UnixSeconds is the wall time of the node.
	UnixSeconds uint64
}

// Code implements [codec.Message].
func (m *Reply) Code(c *codec.Codec) {
	codec.List(c, &m.Certificates, func(certificate *[]byte, c *codec.Codec) { c.Bytes(certificate) })
	c.Require(len(m.Certificates) <= maxCertificateCount)
	codec.Uint(c, &m.UnixSeconds)
}

// ConfirmCertificate adds certificate, in DER form, and returns nil if the list then
// revokes the incarnation before it.
func (l *List) ConfirmCertificate(encoded []byte) error {
	_ = l.addFromSource(sourceCaller, encoded) // The evidence takes effect even if saving fails.
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return err
	}
	peer, err := identity.ParsePeer(certificate)
	if err == nil && (*l.entries.Load())[peer.Node].incarnation < max(peer.Incarnation, 1) {
		return fmt.Errorf("the certificate of %v is no evidence of a replacement under a trusted authority", peer)
	}
	return err
}

// HandleRequest returns the evidence that the requester lacks.
func (l *List) HandleRequest(request *Request) *Reply {
	if request.Certificate != nil {
		_ = l.addFromSource(sourceCaller, request.Certificate) // The next pull retries the save and reports its error.
	}
	floors := make(map[placement.NodeID]placement.Incarnation, len(request.Floors))
	for _, floor := range request.Floors {
		floors[floor.Node] = floor.Incarnation
	}
	reply := &Reply{UnixSeconds: uint64(time.Now().Unix())}
	for node, known := range *l.entries.Load() {
		if !known.isStale && known.incarnation > floors[node] && len(reply.Certificates) < maxCertificateCount {
			reply.Certificates = append(reply.Certificates, known.certificate.Raw)
		}
	}
	return reply
}

// PullFromNode adds the evidence of node.
func (l *List) PullFromNode(ctx context.Context, pool *transport.Pool, node placement.NodeID, priority transport.Priority) error {
	request := new(Request)
	for replaced, known := range *l.entries.Load() {
		if !known.isStale {
			request.Floors = append(request.Floors, Floor{Node: replaced, Incarnation: known.incarnation})
		}
	}
	ctx, cancel := context.WithTimeout(ctx, PullInterval)
	defer cancel()
	var reply Reply
	if err := rpc.CallNode(ctx, pool, node, priority, request, &reply); err != nil {
		return err
	}
	err := l.AddCertificates(reply.Certificates...)
	if !slices.ContainsFunc(reply.Certificates, l.needsWitnesses) {
		return err
	}
	return l.addFromSource(sourceConfirmed, fetchWitnessedEvidence(ctx, pool, node.Group, priority, request)...)
}

// DeliverCertificate gives node the evidence in certificate, and returns nil only if
// node has applied it.
func DeliverCertificate(ctx context.Context, pool *transport.Pool, node placement.NodeID, certificate *x509.Certificate) error {
	ctx, cancel := context.WithTimeout(ctx, PullInterval)
	defer cancel()
	return rpc.CallNode(ctx, pool, node, transport.PriorityClient, &Request{Certificate: certificate.Raw, NeedsConfirmation: true}, new(Reply))
}

// PullFromConnectedNode adds the evidence of a random node that pool is connected
// to, if there is one.
func (l *List) PullFromConnectedNode(ctx context.Context, pool *transport.Pool) error {
	nodes := pool.ListConnectedNodes()
	if len(nodes) == 0 {
		return nil
	}
	return l.PullFromNode(ctx, pool, nodes[rand.N(len(nodes))], transport.PriorityClient)
}
