package mapsync

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	// Interval is the period of [Exchanger.ExchangeWithRandomNode].
	Interval = 2 * time.Second
	// exchangeTimeout bounds one exchange.
	exchangeTimeout = 2 * time.Second
	// maxClientDocumentSize is below a node's limit on the requests of clients. Only nodes
	// and operators deliver a larger map.
	maxClientDocumentSize = 192 << 10
	// surveyNodeCount is the number of nodes that [Exchanger.FetchLatest] asks at once.
	surveyNodeCount = 8
)

// Offer is both the request and the reply of an exchange.
type Offer struct {
	// Version is that of the sender's map.
	Version uint64
	// Document is the sender's map if the receiver is known to have an earlier one.
	Document []byte
	// Fingerprint is that of the sender's map.
	Fingerprint uint64
	// MinVersion, in a request, asks for the promise to install no earlier map. Only an operator may set it.
	// In a reply, it is the promise that the sender had made before the request.
	MinVersion uint64
}

// GetType implements [protocol.Request].
func (*Offer) GetType() protocol.Type { return protocol.TypeExchangeMap }

// Code implements [codec.Message].
func (m *Offer) Code(c *codec.Codec) {
	codec.Uint(c, &m.Version)
	c.Bytes(&m.Document)
	codec.Uint(c, &m.Fingerprint)
	codec.Uint(c, &m.MinVersion)
}

// Exchanger keeps the map of one process current. It is safe for concurrent use.
type Exchanger struct {
	Map         *placement.LiveMap
	Credentials *identity.Credentials
	Pool        *transport.Pool
	// SourceAddress and PartitionFile are those of Pool.
	SourceAddress, PartitionFile string
	// IsRevoked, if set, reports whether the certificate of a signer is revoked. Without
	// it, a map from a peer takes effect only once 8 nodes in 2 sites have it.
	IsRevoked func(identity.Peer, *x509.Certificate) bool
	// PullRevocations adds the revocations of node to those of IsRevoked, and is set with it.
	PullRevocations func(ctx context.Context, node placement.NodeID) error
	// Save, if set, receives each later map before it takes effect, and can prevent that.
	Save func(document []byte) error
	// SavePromise, if set, is Save for each promise of [Offer.MinVersion].
	SavePromise func(minVersion uint64) error
	// OnInstall, if set, runs after a later map from a peer has taken effect, and in [Exchanger.NotifyInstall].
	OnInstall func(*placement.Map)

	// timeout replaces exchangeTimeout.
	timeout      time.Duration
	installMutex sync.Mutex
	// promisedVersion is the lowest version that may be installed. It changes under installMutex.
	promisedVersion atomic.Uint64
	exchanges       singleflight.Group
	admissions      singleflight.Group
}

func (e *Exchanger) getTimeout() time.Duration { return cmp.Or(e.timeout, exchangeTimeout) }

// InstallDocument adopts the map in document if it is signed and later than the present one.
// document must come from a trusted source, not from a peer. It does not call OnInstall, because
// no node may have that map.
func (e *Exchanger) InstallDocument(document []byte) error {
	next, err := DecodeSignedMap(e.Credentials.GetAuthorities(), document)
	if err != nil {
		return err
	}
	if err := e.checkSigner(next); err != nil {
		return err
	}
	return e.installMap(next)
}

func (e *Exchanger) checkSigner(next *placement.Map) error {
	if e.IsRevoked == nil {
		return nil
	}
	if signer, certificate, err := parseSigner(e.Credentials.GetAuthorities(), next); err != nil || e.IsRevoked(signer, certificate) {
		return fmt.Errorf("signer %v of cluster map version %d is revoked", signer, next.Version)
	}
	return nil
}

func (e *Exchanger) installMap(next *placement.Map) error {
	e.installMutex.Lock()
	defer e.installMutex.Unlock()
	current := e.Map.Get()
	if next.Version <= current.Version {
		return nil
	}
	if next.Version < e.promisedVersion.Load() {
		return ErrSuperseded
	}
	if err := current.CheckSuccessor(next); err != nil {
		return err
	}
	if e.Save != nil {
		if err := e.Save(EncodeMap(next)); err != nil {
			return fmt.Errorf("save cluster map version %d: %w", next.Version, err)
		}
	}
	e.Map.Install(next)
	return nil
}

// NotifyInstall calls OnInstall with installed, unless a later map has replaced it.
func (e *Exchanger) NotifyInstall(installed *placement.Map) {
	e.installMutex.Lock()
	defer e.installMutex.Unlock()
	if e.OnInstall != nil && e.Map.Get() == installed {
		e.OnInstall(installed)
	}
}

// HandleOffer makes the promise and installs the map of offer, and returns this one's if the sender's is earlier.
func (e *Exchanger) HandleOffer(offer *Offer) (reply *Offer, err error) {
	promisedVersion := e.promisedVersion.Load()
	if offer.MinVersion > 0 {
		if promisedVersion, err = e.promiseVersion(offer.MinVersion); err != nil {
			return nil, err
		}
	}
	if len(offer.Document) > 0 && offer.Version > e.Map.Get().Version && offer.Version >= promisedVersion {
		if err := e.admitDocument(offer.Document); err != nil {
			return nil, err
		}
	}
	reply = e.createOffer(offer.Version)
	reply.MinVersion = promisedVersion
	return reply, nil
}

func (e *Exchanger) createOffer(peerVersion uint64) *Offer {
	current := e.Map.Get()
	offer := &Offer{Version: current.Version, Fingerprint: current.GetFingerprint()}
	if current.Version > peerVersion {
		offer.Document = EncodeMap(current)
	}
	return offer
}

// SendOffer sends the map to node if peerVersion is earlier, and installs a later one from
// its reply. It returns the version that node reports.
func (e *Exchanger) SendOffer(ctx context.Context, node placement.NodeID, peerVersion uint64) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, e.getTimeout())
	defer cancel()
	offer := e.createOffer(peerVersion)
	if len(offer.Document) > maxClientDocumentSize && e.Credentials.GetPeer().Role == identity.RoleClient {
		offer.Document = nil
	}
	var reply Offer
	err := rpc.CallNode(ctx, e.Pool, node, transport.PriorityClient, offer, &reply)
	if err != nil {
		return 0, err
	}
	if len(reply.Document) > 0 && reply.Version > e.Map.Get().Version {
		err = e.admitDocument(reply.Document)
	}
	if current := e.Map.Get(); err == nil && current.IsForkedFrom(reply.Version, reply.Fingerprint) {
		err = newForkError(node, current.Version)
	} else if err == nil && reply.refusesVersion(current.Version) {
		err = fmt.Errorf("node %v refuses version %d: %w", node, current.Version, ErrSuperseded)
	}
	return reply.Version, err
}

// ExchangeMap leaves node and this process with the later of their maps, unless ctx ends
// or the exchange fails. Concurrent calls for one node share an exchange.
func (e *Exchanger) ExchangeMap(ctx context.Context, node placement.NodeID) error {
	results := e.exchanges.DoChan(strconv.Itoa(int(node.Group)*placement.GroupSize+int(node.Member)), func() (any, error) {
		peerVersion, err := e.SendOffer(context.Background(), node, e.Map.Get().Version)
		if err == nil && peerVersion < e.Map.Get().Version {
			_, err = e.SendOffer(context.Background(), node, peerVersion)
		}
		return nil, err
	})
	select {
	case result := <-results:
		return result.Err
	case <-ctx.Done():
		return timing.GetCause(ctx)
	}
}

// ExchangeWithRandomNode exchanges maps with a connected node. It does nothing if there is none.
func (e *Exchanger) ExchangeWithRandomNode(ctx context.Context) error {
	nodes := e.Pool.ListConnectedNodes()
	if len(nodes) == 0 {
		return nil
	}
	return e.ExchangeMap(ctx, nodes[rand.N(len(nodes))])
}

// FetchLatest exchanges maps with random nodes of the map, and returns once two have
// answered or all have failed. It finds a later map while one of them is in the cluster.
func (e *Exchanger) FetchLatest(ctx context.Context) {
	nodes := slices.Collect(e.Map.AllNodes())
	rand.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	answerCount := 0
	for chunk := range slices.Chunk(nodes, surveyNodeCount) {
		results := make(chan error, len(chunk))
		for _, node := range chunk {
			go func() { results <- e.ExchangeMap(ctx, node) }()
		}
		for range chunk {
			if <-results == nil {
				answerCount++
			}
			if answerCount == 2 || ctx.Err() != nil {
				return
			}
		}
	}
}
