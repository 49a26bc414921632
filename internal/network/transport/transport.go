// Package transport carries requests, replies and notifications over mutual
// TLS 1.3. A [Pool] dials nodes and sends; a [Server] receives and replies.
//
// Delivery is at most once. Messages of one priority from one Pool to one node
// arrive in order while their connection lasts. The package never retries a
// message, and it does not authorize: the handler checks [Request.Peer].
package transport

import (
	"errors"
	"time"

	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// Priority selects the connection and the queue of a message. A reply has the
// priority of its request.
type Priority uint8

const (
	// PriorityControl is for heartbeats. It precedes queued PriorityClient messages.
	PriorityControl Priority = iota
	// PriorityClient is for client operations.
	PriorityClient
	// PriorityBackground is for repair and catch-up. It has its own connection.
	PriorityBackground
)

// MaxBodySize is the largest message body in bytes.
const MaxBodySize = 8 << 20

// MaxClientBodySize exceeds a store of the largest item and an accept of the largest state.
const MaxClientBodySize = 256 << 10

// GetMaxRequestSize returns the largest body that a peer with role may send. A [Pool] refuses a larger
// one with [ErrBodyTooLarge], because a [Server] would end the connection, and all its calls with it.
func GetMaxRequestSize(role identity.Role) int {
	if role == identity.RoleClient {
		return MaxClientBodySize
	}
	return MaxBodySize
}

// MaxCallDelay limits each part of a [Slack], so that a delayed call does not pass
// for a silent node.
const MaxCallDelay = minPingDelay / 2

// Slack is the time by which a call may take longer, so that it shares work with other calls.
type Slack struct {
	// Send is the time for which the request may wait to share a packet.
	Send time.Duration
	// Reply is the time for which the server may wait to share a sync. It is rounded down to milliseconds.
	Reply time.Duration
}

// Errors of calls that were not sent.
var (
	ErrUnreachable  = errors.New("node is unreachable")
	ErrQueueFull    = errors.New("send queue is full")
	ErrBodyTooLarge = errors.New("message body is too large")
)

// Errors of calls that the node may have executed.
var (
	ErrConnectionLost = errors.New("connection was lost")
	ErrCallExpired    = errors.New("call expired without a reply")
	ErrClosed         = errors.New("transport is closed")
)

// RemoteError is the result of a call that the server ended with [Request.Fail].
type RemoteError struct{ Message string }

func (e *RemoteError) Error() string { return "remote error: " + e.Message }

// timeouts holds the long intervals of a Pool, which tests shorten.
type timeouts struct {
	// silence limits the time without a byte after a ping, and the time that
	// messages wait for a dial.
	silence time.Duration
	// call limits the time from a request to its reply.
	call time.Duration
	// backgroundIdle is the lifetime of an unused background connection.
	backgroundIdle time.Duration
	// redialIdle ends the redialing of a node that has no sends or state queries.
	redialIdle time.Duration
}

var defaultTimeouts = timeouts{
	silence:        3 * time.Second,
	call:           30 * time.Second,
	backgroundIdle: time.Minute,
	redialIdle:     30 * time.Second,
}

var clockOrigin = time.Now()

// readClock returns monotonic time. It reads one clock; time.Now reads two.
func readClock() time.Duration { return time.Since(clockOrigin) }
