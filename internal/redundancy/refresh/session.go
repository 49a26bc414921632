package refresh

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// callTimeout bounds one exchange with a node, and the submission of a command. It
// is below the age at which nodes fence an undecided item.
const callTimeout = 10 * time.Second

var errUnreachable = errors.New("node is unreachable")

// Session is a dealer's connection to a cluster. It is safe for concurrent use.
type Session struct {
	coordinator *coordinator.Coordinator
}

// OpenSession connects to the cluster of settings, which must name the certificate of
// an operator, or of a client that may write the paths to refresh.
func OpenSession(settings *config.Client) (*Session, error) {
	opened, err := coordinator.Open(settings)
	if err != nil {
		return nil, err
	}
	opened.FetchLatestMap(context.Background())
	return NewSession(opened), nil
}

// NewSession returns a session that uses opened, a result of [coordinator.Open].
func NewSession(opened *coordinator.Coordinator) *Session { return &Session{coordinator: opened} }

// Close closes the session's coordinator.
func (s *Session) Close() error { return s.coordinator.Close() }

// GetMap returns the session's cluster map.
func (s *Session) GetMap() *placement.LiveMap { return s.coordinator.GetMap() }

// GetDealer returns a dealer for the session's present cluster map.
func (s *Session) GetDealer() *Dealer {
	return &Dealer{
		Map: s.coordinator.GetMap().Get(), Call: s.callNode, RunAll: rpc.RunAll, Submit: s.submitCommand,
		NewTimestamp: s.coordinator.NewTimestamp, GetWallTime: s.coordinator.GetWallTime,
		Random: rand.Reader, MessageLog: s.coordinator.GetMessageLog(),
		NeedsSignedKeys: s.coordinator.GetPool().GetCredentials().GetPeer().Role == identity.RoleOperator,
	}
}

// RefreshPath is [Dealer.RefreshPath].
func (s *Session) RefreshPath(ctx context.Context, target Target) (Outcome, error) {
	return s.GetDealer().RefreshPath(ctx, target)
}

func (s *Session) callNode(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
	pool := s.coordinator.GetPool()
	if !pool.GetPeerState(node).IsReachable {
		return errUnreachable
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	encoded := codec.Encode(request)
	defer clear(encoded) // It may hold a delta.
	body, err := pool.Call(ctx, node, uint8(request.GetType()), transport.PriorityBackground, encoded)
	if err != nil {
		return err
	}
	return codec.Decode(body, reply)
}

func (s *Session) submitCommand(ctx context.Context, path string, command register.Command) register.Status {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return GetSubmitStatus(new(s.coordinator.SubmitCommand(ctx, path, command, 0)))
}
