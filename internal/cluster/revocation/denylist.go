package revocation

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	// DenylistFileName is the name of a server's [Denylist] in its data directory.
	DenylistFileName = "revoked-keys.pem"
	// MaxOrderCount bounds the keys that are revoked under the trusted authorities. One order
	// for each of them fits in one message.
	MaxOrderCount  = 4096
	orderBlockType = "SHAREVAULT REVOCATION ORDER V1"
)

// ErrNotAdded reports an exchange whose valid orders are in effect, but of which some are
// invalid or not durable.
var ErrNotAdded = errors.New("add the revocations of a node")

// OrderRequest delivers Orders, and asks for the orders outside KnownIDs.
type OrderRequest struct {
	KnownIDs []OrderID
	Orders   []Order
}

// GetType implements [protocol.Request].
func (*OrderRequest) GetType() protocol.Type { return protocol.TypeRevocationOrders }

// Code implements [codec.Message].
func (m *OrderRequest) Code(c *codec.Codec) {
	codec.List(c, &m.KnownIDs, func(id *OrderID, c *codec.Codec) { c.Array(id[:]) })
	codeOrders(c, &m.Orders)
	c.Require(len(m.KnownIDs) <= MaxOrderCount && len(m.Orders) <= MaxOrderCount)
}

// OrderReply holds the orders that the requester lacks.
type OrderReply struct {
	Orders []Order
	// IsIncomplete is true if the node is catching up, and so may lack a confirmed order.
	IsIncomplete bool
}

// Code implements [codec.Message].
func (m *OrderReply) Code(c *codec.Codec) {
	codeOrders(c, &m.Orders)
	c.Require(len(m.Orders) <= MaxOrderCount)
	c.Bool(&m.IsIncomplete)
}

// Denylist is the set of revoked keys. It only grows, so all copies converge in any
// order of delivery, although their orders may have different signers. It is safe for concurrent use.
type Denylist struct {
	credentials *identity.Credentials
	file        string
	// subjects is copied on write, under mutex.
	subjects atomic.Pointer[map[PublicKey]bool]

	// reviewSemaphore lets one review serve the concurrent exchanges that bring the same orders.
	reviewSemaphore chan struct{}

	mutex sync.Mutex
	// orders includes those of retired authorities, which stay in effect.
	orders map[OrderID]Order
	// trusted holds those that other processes can verify.
	trusted   *trustedOrders
	isUnsaved bool
}

func newDenylist(credentials *identity.Credentials, file string) *Denylist {
	return &Denylist{credentials: credentials, file: file, orders: map[OrderID]Order{}, reviewSemaphore: make(chan struct{}, 1)}
}

// OpenDenylist returns the list in file, which may be absent. It skips damaged
// orders, because peers supply them again. If file is empty, the list is not saved.
func OpenDenylist(credentials *identity.Credentials, file string) (*Denylist, error) {
	content, err := os.ReadFile(file)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("read the revoked keys: %w", err)
	}
	d := newDenylist(credentials, file)
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		var order Order
		if block.Type != orderBlockType || codec.Decode(block.Bytes, &order) != nil {
			continue
		}
		if _, err := order.verifySignature(); err == nil {
			d.orders[order.getID()] = order
		}
	}
	d.publishSubjectsLocked()
	return d, nil
}

// IsRevoked reports whether the holder of role and key is refused. It takes no lock.
// A nil Denylist revokes nothing.
func (d *Denylist) IsRevoked(role identity.Role, key []byte) bool {
	return d != nil && IsRevocable(role) && len(key) == len(PublicKey{}) && (*d.subjects.Load())[PublicKey(key)]
}

// IsCertificateRevoked is [Denylist.IsRevoked] for the certificate that names peer.
func (d *Denylist) IsCertificateRevoked(peer identity.Peer, certificate *x509.Certificate) bool {
	key := GetPublicKey(certificate)
	return d.IsRevoked(peer.Role, key[:])
}

func (d *Denylist) publishSubjectsLocked() {
	subjects := make(map[PublicKey]bool, len(d.orders))
	for _, order := range d.orders {
		subjects[order.Subject] = true
	}
	d.subjects.Store(&subjects)
}

// getTrustedLocked verifies all orders again after a change of the authorities.
func (d *Denylist) getTrustedLocked() *trustedOrders {
	current := d.credentials.GetSnapshot().AuthorityCertificates
	if d.trusted == nil || !slices.EqualFunc(current, d.trusted.authorities, (*x509.Certificate).Equal) {
		d.trusted = newTrustedOrders(current)
		for _, order := range d.orders {
			_, _ = d.trusted.addOrder(order) // An order of a retired authority is not sent.
		}
	}
	return d.trusted
}

// ListOrders returns one order for each key that is revoked under the trusted authorities, sorted by subject.
func (d *Denylist) ListOrders() []Order {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.SortedFunc(maps.Values(d.getTrustedLocked().indexOrders()), func(a, b Order) int { return bytes.Compare(a.Subject[:], b.Subject[:]) })
}

// AddOrders adds the valid ones among orders, and returns nil only if all are redundant, or valid
// and durable. They take effect even if saving fails, and the next call retries it.
func (d *Denylist) AddOrders(orders ...Order) (err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	trusted := d.getTrustedLocked()
	for _, order := range orders {
		order.Signer = bytes.Clone(order.Signer)
		if isAdded, cause := trusted.addOrder(order); cause != nil {
			err = cause
		} else if isAdded {
			d.orders[order.getID()], d.isUnsaved = order, true
		}
	}
	if d.isUnsaved {
		d.publishSubjectsLocked()
		err = errors.Join(err, d.saveLocked())
	}
	return err
}

func (d *Denylist) saveLocked() error {
	if d.file != "" {
		var content []byte
		for _, order := range d.orders {
			content = append(content, pem.EncodeToMemory(&pem.Block{Type: orderBlockType, Bytes: codec.Encode(&order)})...)
		}
		if err := atomicfile.Write(d.file, content); err != nil {
			return fmt.Errorf("write the revoked keys: %w", err)
		}
	}
	d.isUnsaved = false
	return nil
}

// HandleRequest adds the orders of request and returns those that the requester
// lacks. The caller accepts orders only from an operator that is not revoked.
func (d *Denylist) HandleRequest(request *OrderRequest) (*OrderReply, error) {
	if len(request.Orders) > 0 {
		if err := d.AddOrders(request.Orders...); err != nil {
			return nil, err
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	missing := d.getTrustedLocked().indexOrders()
	for _, id := range request.KnownIDs {
		delete(missing, id)
	}
	return &OrderReply{Orders: slices.SortedFunc(maps.Values(missing), compareSigners)}, nil
}

// ExchangeWithNode delivers orders, which may be empty, and adds the orders of node that its group does not refute.
func (d *Denylist) ExchangeWithNode(ctx context.Context, pool *transport.Pool, node placement.NodeID, priority transport.Priority, orders []Order) error {
	reply, err := d.fetchOrders(ctx, pool, node, priority, orders)
	if err != nil {
		return err
	}
	review := orderReview{denylist: d}
	if review.addReply(node.Member, reply); review.hasNewSubjects() {
		select {
		case d.reviewSemaphore <- struct{}{}:
			defer func() { <-d.reviewSemaphore }()
		case <-time.After(PullInterval):
		}
	}
	if review.hasNewSubjects() {
		// A liar could answer just before the end of ctx.
		review.pollMembers(context.WithoutCancel(ctx), pool, node.Group, transport.PriorityClient, informedMemberCount)
	}
	if err := review.addUnrefutedOrders(); err != nil {
		return fmt.Errorf("%w: %w", ErrNotAdded, err)
	}
	return nil
}

func (d *Denylist) fetchOrders(
	ctx context.Context, pool *transport.Pool, node placement.NodeID, priority transport.Priority, delivered []Order,
) (*OrderReply, error) {
	d.mutex.Lock()
	request := &OrderRequest{KnownIDs: slices.Collect(maps.Keys(d.getTrustedLocked().indexOrders())), Orders: delivered}
	d.mutex.Unlock()
	reply := new(OrderReply)
	return reply, rpc.CallNode(ctx, pool, node, priority, request, reply)
}
