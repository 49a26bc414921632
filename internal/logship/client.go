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
	"time"

	"sharevault/internal/config"
	"sharevault/internal/identity"
	"sharevault/internal/msglog"
	"sharevault/internal/partition"
	"sharevault/internal/tcp"
)

const (
	dialTimeout = 5 * time.Second
	// requestTimeout lets the largest frame cross a slow link.
	requestTimeout = time.Minute
	maxReplySize   = 64 << 10
)

// Network names the collectors and how a process reaches them.
type Network struct {
	Addresses   []string
	Credentials *identity.Credentials
	// SourceAddress and PartitionFile have the meaning that they have in [config.Client].
	SourceAddress, PartitionFile string
	// IsRevoked, if set, selects the collectors whose replies are refused, and to which no new connection is used.
	IsRevoked func(identity.Peer, *x509.Certificate) bool
}

// NewNetwork returns the network of a client.
func NewNetwork(settings *config.Client, credentials *identity.Credentials) Network {
	return Network{
		Addresses: settings.CollectorAddresses, Credentials: credentials,
		SourceAddress: settings.SourceAddress, PartitionFile: settings.PartitionFile,
	}
}

// client calls one collector.
type client struct {
	address   string
	transport *http.Transport
	// partitions is nil outside local clusters.
	partitions *partition.Filter
	// checkRevocation fails for a connection to a revoked collector.
	checkRevocation func(*tls.ConnectionState) error
}

func (n Network) checkRevocation(state *tls.ConnectionState) error {
	if n.IsRevoked != nil && n.IsRevoked(identity.Peer{Role: identity.RoleCollector}, state.PeerCertificates[0]) {
		return errors.New("the certificate of the collector is revoked")
	}
	return nil
}

func (n Network) newClient(address string) *client {
	c := &client{address: address, checkRevocation: n.checkRevocation}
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
			return errors.Join(verifyRole(state), n.checkRevocation(&state))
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
	if err := c.checkRevocation(response.TLS); err != nil {
		defer c.closeConnections()
		return errors.Join(err, response.Body.Close())
	}
	content, err := io.ReadAll(io.LimitReader(response.Body, maxReplySize))
	switch err = errors.Join(err, response.Body.Close()); {
	case err != nil:
		return err
	case response.StatusCode == http.StatusOK:
		return json.Unmarshal(content, reply)
	case response.StatusCode == http.StatusConflict:
		return fmt.Errorf("%w: %s", msglog.ErrCorrupt, bytes.TrimSpace(content))
	default:
		return fmt.Errorf("status %d: %s", response.StatusCode, bytes.TrimSpace(content))
	}
}

// FetchStatuses asks each collector once. It needs the operator or monitor role.
func (n Network) FetchStatuses(ctx context.Context) []Status {
	statuses := make([]Status, len(n.Addresses))
	var calls sync.WaitGroup
	for index, address := range n.Addresses {
		calls.Go(func() {
			c, status := n.newClient(address), &statuses[index]
			defer c.closeConnections()
			if err := c.callCollector(ctx, http.MethodGet, StatusPath, nil, status); err != nil {
				*status = Status{Error: err.Error()}
			}
			status.Address = address
		})
	}
	calls.Wait()
	return statuses
}
