package rebuild

import (
	"context"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/background"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

const (
	maxSessionCount  = 256
	pairwiseKeyLabel = "sharevault rebuild pairwise key v1"
)

var (
	errNotReady     = errors.New("node is catching up")
	errMissingOrder = errors.New("node has no rebuild order with this identifier")
)

// Replica is the part of [replica.Replica] that a service uses.
type Replica interface {
	IsReady() bool
	ListKeys(bucket replica.Bucket) []placement.KeyID
	GetRecord(key placement.KeyID) (register.Record, error)
	HasUndecidedItem(key placement.KeyID, minAge time.Duration) bool
	HasItem(writeID sharing.WriteID) bool
	GetItem(key placement.KeyID, writeID sharing.WriteID) (*register.Item, bool)
	AddRebuiltItem(item *register.Item) error
}

// CallFunc sends request to node and decodes its answer into reply.
type CallFunc func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error

// ServiceOptions are the dependencies of a [Service].
type ServiceOptions struct {
	Map         *placement.LiveMap
	Credentials *identity.Credentials
	Replica     Replica
	Call        CallFunc
	// Submit runs a ballot for command, and reports whether it applied.
	Submit func(ctx context.Context, path string, command register.Command) bool
	// Sync returns once the replica's earlier changes are durable.
	Sync func(ctx context.Context) error
	// GetSpareSlots returns the slots that this node knows to be assigned to each spare.
	GetSpareSlots func(name sharing.WriteName) register.SpareSlots
	// IsActive reports whether the node is in an active epoch.
	IsActive func() bool
	// OnStore reports a key whose stripe local repair can now complete.
	OnStore func(key placement.KeyID)
	// GetLosses returns the findings of local repair, with at most keyLimit keys in cyclic order from start.
	GetLosses func(start placement.KeyID, keyLimit int) Losses
	// Gate and MessageLog may be nil.
	Gate       *background.Gate
	MessageLog *msglog.Writer
	Logger     *slog.Logger
}

// Service is one node's part in rebuilds: helper and target. It is safe for
// concurrent use.
type Service struct {
	ServiceOptions
	self   identity.Peer
	lifeID LifeID
	// The counts are of stored items, by the signer of their order.
	operatorItemCount, automaticItemCount atomic.Uint64
	// operatorRequestTime is nil before the first request of an operator.
	operatorRequestTime atomic.Pointer[time.Time]

	mutex    sync.Mutex
	sessions map[OrderID]*session
}

// session is the state of one order. It exists in memory only.
type session struct {
	timer *time.Timer

	mutex sync.Mutex
	// privateKey is nil once order is set.
	privateKey   *ecdh.PrivateKey
	order        *Order
	participants map[placement.NodeID]*participant
	// isAutomatic is true if a worker signed order.
	isAutomatic bool
	// verified holds a target's items by task index.
	verified map[int][]byte
}

type participant struct {
	incarnation placement.Incarnation
	pairwiseKey [32]byte
}

// NewService returns the service of one life of a node.
func NewService(options ServiceOptions) *Service {
	s := &Service{ServiceOptions: options, self: options.Credentials.GetPeer(), sessions: map[OrderID]*session{}}
	_, _ = rand.Read(s.lifeID[:]) // It never returns an error.
	return s
}

// GetStoredCounts returns the number of items that the service has stored under the orders of
// operators, and of workers.
func (s *Service) GetStoredCounts() (operatorCount, automaticCount uint64) {
	return s.operatorItemCount.Load(), s.automaticItemCount.Load()
}

func checkSender(peer *identity.Peer, messageType protocol.Type) error {
	isAllowed, expected := peer.Role == identity.RoleOperator, "the role operator"
	switch messageType {
	case protocol.TypeRebuildContribute:
		isAllowed, expected = peer.Role == identity.RoleNode, "the role node"
	case protocol.TypeRebuildList:
	default:
		isAllowed, expected = isAllowed || isWorker(peer), "the role operator or a client with all rights"
	}
	if !isAllowed {
		return fmt.Errorf("%v may not send message type %d, which needs %s", *peer, messageType, expected)
	}
	return nil
}

// HandleRequest authorizes and serves one request of a rebuild message type.
func (s *Service) HandleRequest(
	ctx context.Context, peer identity.Peer, messageType protocol.Type, body []byte,
) (codec.Message, error) {
	if err := checkSender(&peer, messageType); err != nil {
		return nil, err
	}
	if peer.Role == identity.RoleOperator {
		s.operatorRequestTime.Store(new(time.Now()))
	}
	if !s.Replica.IsReady() {
		return nil, errNotReady
	}
	switch messageType {
	case protocol.TypeRebuildList:
		return serveRequest(body, s.listEntries)
	case protocol.TypeRebuildLosses:
		return serveRequest(body, s.reportLosses)
	case protocol.TypeRebuildDescribe:
		return serveRequest(body, s.describeWrites)
	case protocol.TypeRebuildEndHandoff:
		return serveRequest(body, func(request *EndHandoffRequest) (codec.Message, error) { return s.endHandoff(ctx, request) })
	case protocol.TypeRebuildOpen:
		return serveRequest(body, s.openSession)
	case protocol.TypeRebuildAuthorize:
		return serveRequest(body, s.authorizeSession)
	case protocol.TypeRebuildSum:
		return serveRequest(body, func(request *SumRequest) (codec.Message, error) { return s.computeSums(ctx, request) })
	case protocol.TypeRebuildContribute:
		return serveRequest(body, func(request *ContributeRequest) (codec.Message, error) { return s.computeTerms(ctx, peer, request) })
	case protocol.TypeRebuildClose:
		return serveRequest(body, func(request *CloseRequest) (codec.Message, error) { return s.storeItems(ctx, request) })
	default:
		return nil, fmt.Errorf("message type %d is not a rebuild message", messageType)
	}
}

func serveRequest[T any, P interface {
	*T
	codec.Message
}](body []byte, handle func(P) (codec.Message, error)) (codec.Message, error) {
	request := P(new(T))
	if err := codec.Decode(body, request); err != nil {
		return nil, fmt.Errorf("decode %T: %w", request, err)
	}
	return handle(request)
}

func (s *Service) openSession(request *OpenRequest) (codec.Message, error) {
	privateKey, err := ecdh.X25519().GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sessions[request.ID] != nil || len(s.sessions) >= maxSessionCount {
		return nil, fmt.Errorf("rebuild session %x is already open, or the node has %d sessions", request.ID, maxSessionCount)
	}
	s.sessions[request.ID] = &session{privateKey: privateKey, timer: time.AfterFunc(orderLifetime, func() { s.closeSession(request.ID) })}
	return SignNodeKey(s.Credentials, getKeyPrefix(request.ID), privateKey.PublicKey().Bytes()), nil
}

func (s *Service) getSession(id OrderID) *session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sessions[id]
}

// closeSession erases the keys and the items of a session.
func (s *Service) closeSession(id OrderID) {
	s.mutex.Lock()
	closed := s.sessions[id]
	delete(s.sessions, id)
	s.mutex.Unlock()
	if closed == nil {
		return
	}
	closed.timer.Stop()
	closed.mutex.Lock()
	defer closed.mutex.Unlock()
	for _, other := range closed.participants {
		clear(other.pairwiseKey[:])
	}
	for _, item := range closed.verified {
		clear(item)
	}
	closed.privateKey, closed.order, closed.participants, closed.verified = nil, nil, nil, nil
}

// useSession calls use with the locked session of id, if it has an unexpired order.
func (s *Service) useSession(id OrderID, use func(*session) error) error {
	current := s.getSession(id)
	if current == nil {
		return errMissingOrder
	}
	current.mutex.Lock()
	defer current.mutex.Unlock()
	if current.order == nil {
		return errMissingOrder
	}
	if err := current.order.checkExpiry(time.Now()); err != nil {
		return err
	}
	return use(current)
}

func (s *Service) authorizeSession(request *AuthorizeRequest) (codec.Message, error) {
	order, signer, err := request.verifyOrder(s.Credentials)
	if err != nil {
		return nil, fmt.Errorf("rebuild order: %w", err)
	}
	if err := order.checkExpiry(time.Now()); err != nil {
		return nil, err
	}
	current := s.getSession(order.ID)
	if current == nil {
		return nil, fmt.Errorf("rebuild session %x is not open", order.ID)
	}
	current.mutex.Lock()
	defer current.mutex.Unlock()
	if current.privateKey == nil {
		return nil, fmt.Errorf("rebuild session %x already has an order", order.ID)
	}
	if current.participants, err = s.derivePairwiseKeys(order, current.privateKey); err != nil {
		return nil, fmt.Errorf("rebuild order: ephemeral key: %w", err)
	}
	current.privateKey, current.order, current.verified = nil, order, map[int][]byte{}
	current.isAutomatic = signer.Role != identity.RoleOperator
	s.Logger.Info("accepted a rebuild order", "order", fmt.Sprintf("%x", order.ID), "signer", signer,
		"target_group", order.TargetGroup, "stripes", len(order.Tasks))
	return &protocol.Empty{}, nil
}

// derivePairwiseKeys verifies the keys of the nodes that share a task with this one, and ignores the others.
// The order must contain the public key of privateKey, so that it is valid for one session only.
func (s *Service) derivePairwiseKeys(order *Order, privateKey *ecdh.PrivateKey) (map[placement.NodeID]*participant, error) {
	participants, hasOwnKey := map[placement.NodeID]*participant{}, false
	isPeer := order.listPeers(s.self.Node)
	for _, signed := range order.Keys {
		if claimed, err := signed.parseSigner(); err == nil && !isPeer[claimed.Node] {
			continue
		}
		signer, err := signed.VerifyNodeKey(s.Credentials, getKeyPrefix(order.ID))
		if err != nil {
			return nil, err
		}
		if !s.Map.HasGroup(signer.Node.Group) || participants[signer.Node] != nil {
			return nil, fmt.Errorf("%v is outside the cluster map or has two keys", signer)
		}
		publicKey, err := ecdh.X25519().NewPublicKey(signed.Payload)
		if err != nil {
			return nil, err
		}
		sharedSecret, err := privateKey.ECDH(publicKey)
		if err != nil {
			return nil, err
		}
		pairwiseKey, err := hkdf.Key(sha256.New, sharedSecret, order.ID[:], pairwiseKeyLabel, sha256.Size)
		if err != nil {
			return nil, err
		}
		participants[signer.Node] = &participant{incarnation: signer.Incarnation, pairwiseKey: [32]byte(pairwiseKey)}
		clear(sharedSecret)
		clear(pairwiseKey)
		hasOwnKey = hasOwnKey || signer == s.self && publicKey.Equal(privateKey.PublicKey())
	}
	if !hasOwnKey {
		return nil, fmt.Errorf("the key of %v for this session is absent", s.self)
	}
	return participants, nil
}

// checkTarget returns an error unless order names the node and incarnation of target.
func checkTarget(order *Order, target identity.Peer) error {
	if target.Node.Group != order.TargetGroup || order.Incarnations[target.Node.Member] != target.Incarnation {
		return fmt.Errorf("%v is not a target of the rebuild order, which names group %d with incarnations %v", target, order.TargetGroup, order.Incarnations)
	}
	return nil
}

// mayRebuild reports whether stripe of key may be rebuilt in the primary group that
// locations names. Any node can commit a state, so the signed map must name that group too.
func mayRebuild(clusterMap *placement.Map, key placement.KeyID, locations *register.Locations, stripe uint8) bool {
	return locations.HasDistinctSites(clusterMap) && clusterMap.AssignsStripe(key, int(stripe), locations[stripe].PrimaryGroup)
}

// isTaskValid reports whether, by this node's own record, task is for a committed
// write that is kept, and the target and each source are where placement puts their slots.
func (s *Service) isTaskValid(order *Order, task *Task) bool {
	record, err := s.Replica.GetRecord(task.Key)
	value := record.Committed.State.FindWrite(task.WriteID)
	if err != nil || value == nil || value.Locations[task.Stripe].PrimaryGroup != order.TargetGroup ||
		!mayRebuild(s.Map.Get(), task.Key, &value.Locations, task.Stripe) {
		return false
	}
	for _, source := range task.Sources {
		position := placement.GetPositions(task.Key, source.Node.Group).FindPosition(source.Node.Member)
		if !value.Locations[source.Stripe].NamesGroup(source.Node.Group) || position < placement.SlotsPerStripe && position != int(source.Slot) {
			return false
		}
	}
	return task.isVerifiable() || order.AllowsUnverified
}
