package logship

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/network/partition"
	"github.com/wayward-custody/sharevault/internal/network/tcp"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

const (
	dialTimeout = 5 * time.Second
	// requestTimeout lets the largest frame cross a slow link.
	requestTimeout = time.Minute
	maxReplySize   = 64 << 10
	// maxReportSize holds the stray deltas of about 100,000 writes.
	maxReportSize = 32 << 20
)

var errRevoked = errors.New("the certificate of the collector is revoked")

// Revocations is the list of revoked keys of a sender.
type Revocations interface {
	// AwaitOrders returns nil once the list is current.
	AwaitOrders(ctx context.Context) error
	IsCertificateRevoked(peer identity.Peer, certificate *x509.Certificate) bool
}

// Network names the collectors and how a process reaches them.
type Network struct {
	Addresses   []string
	Credentials *identity.Credentials
	// SourceAddress and PartitionFile have the meaning that they have in [config.Client].
	SourceAddress, PartitionFile string
	// Revocations selects the collectors that get no request, and whose replies are refused. It is required.
	Revocations Revocations
}

// NewNetwork returns the network of a client.
func NewNetwork(settings *config.Client, credentials *identity.Credentials, revocations Revocations) Network {
	return Network{
		Addresses: settings.CollectorAddresses, Credentials: credentials, Revocations: revocations,
		SourceAddress: settings.SourceAddress, PartitionFile: settings.PartitionFile,
	}
}

// client calls one collector.
type client struct {
	address   string
	transport *http.Transport
	// partitions is nil outside local clusters.
	partitions  *partition.Filter
	revocations Revocations
	replyLimit  int64
	// certificate is that of the latest handshake, or nil.
	certificate atomic.Pointer[x509.Certificate]
}

func (c *client) checkRevocation(certificate *x509.Certificate) error {
	if certificate != nil && c.revocations.IsCertificateRevoked(identity.Peer{Role: identity.RoleCollector}, certificate) {
		return errRevoked
	}
	return nil
}

func (n Network) newClient(address string) *client {
	c := &client{address: address, revocations: n.Revocations, replyLimit: maxReplySize}
	dialer := tcp.Dialer{ConnectTimeout: dialTimeout, SourceAddress: n.SourceAddress}
	if n.PartitionFile != "" {
		source, _ := netip.ParseAddr(n.SourceAddress) // It is valid or empty.
		c.partitions = partition.NewFilter(n.PartitionFile, source)
	}
	c.transport = &http.Transport{DialTLSContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		// The transport detaches a dial from the deadline of its request.
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		settings := n.Credentials.GetSnapshot().NewDialConfig(address, identity.RoleCollector)
		verifyRole := settings.VerifyConnection
		settings.VerifyConnection = func(state tls.ConnectionState) error {
			if err := verifyRole(state); err != nil {
				return err
			}
			c.certificate.Store(state.PeerCertificates[0])
			return c.checkRevocation(state.PeerCertificates[0])
		}
		return dialer.DialTLS(ctx, address, settings)
	}}
	return c
}

func (c *client) closeConnections() { c.transport.CloseIdleConnections() }

// callCollector returns an error that matches [msglog.ErrCorrupt] if the collector's copy of a
// segment has another history.
func (c *client) callCollector(ctx context.Context, method, path string, body []byte, reply any) error {
	destination, _ := netip.ParseAddrPort(c.address) // A local cluster has no host names.
	if c.partitions != nil && c.partitions.IsSeparated(destination.Addr()) {
		return errors.New("an emulated partition separates the collector")
	}
	if c.checkRevocation(c.certificate.Load()) != nil {
		c.closeConnections() // The next handshake fails, unless the collector has a new key.
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, "https://"+c.address+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	// Every request is idempotent. An empty key lets the transport retry after a stale connection.
	request.Header["Idempotency-Key"] = nil
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	if err := c.checkRevocation(response.TLS.PeerCertificates[0]); err != nil {
		defer c.closeConnections()
		return errors.Join(err, response.Body.Close())
	}
	content, err := io.ReadAll(io.LimitReader(response.Body, c.replyLimit))
	switch err = errors.Join(err, response.Body.Close()); {
	case err != nil:
		return err
	case response.StatusCode == http.StatusOK:
		return json.Unmarshal(content, reply)
	case response.StatusCode == http.StatusConflict:
		return fmt.Errorf("%w: %s", msglog.ErrCorrupt, bytes.TrimSpace(content))
	case response.StatusCode == http.StatusUnprocessableEntity:
		return ErrForeignSegment
	default:
		return fmt.Errorf("status %d: %s", response.StatusCode, bytes.TrimSpace(content))
	}
}

// FetchStatuses asks each collector once. It needs the operator or monitor role. A verdict
// is also of use while no node answers, so stale revocations only set [Status.IsUnverified].
func (n Network) FetchStatuses(ctx context.Context) []Status {
	if len(n.Addresses) == 0 {
		return nil
	}
	pullContext, cancel := context.WithTimeout(ctx, revocation.PullInterval)
	defer cancel()
	isUnverified := n.Revocations.AwaitOrders(pullContext) != nil
	statuses := make([]Status, len(n.Addresses))
	var calls sync.WaitGroup
	for index, address := range n.Addresses {
		calls.Go(func() {
			c, status := n.newClient(address), &statuses[index]
			defer c.closeConnections()
			err := c.callCollector(ctx, http.MethodGet, StatusPath, nil, status)
			if err != nil {
				*status = Status{Error: err.Error()}
			}
			status.Address, status.IsRevoked = address, errors.Is(err, errRevoked)
			status.IsUnverified = isUnverified && err == nil
		})
	}
	calls.Wait()
	return statuses
}

// Peer is a collector's connection to another collector.
type Peer struct{ client *client }

// OpenPeers returns a peer for each address. The caller must close each.
func (n Network) OpenPeers() (peers []Peer) {
	for _, address := range n.Addresses {
		peer := Peer{n.newClient(address)}
		peer.client.replyLimit = maxReportSize
		peers = append(peers, peer)
	}
	return peers
}

// GetAddress returns the address of p.
func (p Peer) GetAddress() string { return p.client.address }

// FetchReport decodes the reply to [ReportPath] into reply.
func (p Peer) FetchReport(ctx context.Context, reply any) error {
	return p.client.callCollector(ctx, http.MethodGet, ReportPath, nil, reply)
}

// Close closes the connections of p.
func (p Peer) Close() { p.client.closeConnections() }
