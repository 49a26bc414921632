package coordinator

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/wayward-custody/sharevault/internal/base/hardening"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/logship"
	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/security/signing"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// reloadWarningInterval is the least time between two warnings about unusable credential files.
const reloadWarningInterval = time.Minute

// OpenPool loads the cluster map and the credentials that settings names, and
// returns a connection pool for them. The pool refuses replaced nodes, and keeps
// the map current.
func OpenPool(settings *config.Client) (*placement.LiveMap, *transport.Pool, error) {
	exchanger, err := OpenExchanger(settings)
	if err != nil {
		return nil, nil, err
	}
	return exchanger.Map, exchanger.Pool, nil
}

// OpenExchanger returns the exchanger that holds the results of [OpenPool]. Its map may be
// outdated if the nodes are slow; see [mapsync.Exchanger.AdoptLaterMap].
func OpenExchanger(settings *config.Client) (*mapsync.Exchanger, error) {
	clusterMap, credentials, err := loadFiles(settings)
	if err != nil {
		return nil, err
	}
	pool, _, err := startPool(settings, clusterMap, credentials, nil, nil)
	if err != nil {
		return nil, err
	}
	exchanger := startExchanger(settings, clusterMap, credentials, pool)
	fetchLatestMap(context.Background(), exchanger)
	return exchanger, nil
}

// Open returns the coordinator of a client, which logs all that it sends.
func Open(settings *config.Client) (*Coordinator, error) {
	if err := hardening.CheckConstantTimeAES(); err != nil {
		return nil, err
	}
	clusterMap, credentials, err := loadFiles(settings)
	if err != nil {
		return nil, err
	}
	follower := revocation.NewMemoryFollower(credentials, clusterMap)
	shipping := logship.NewClientOptions(settings, credentials, clusterMap, follower)
	shipping.Logger = slog.Default()
	messageLog, err := logship.OpenLog(shipping, msglog.Options{})
	if err != nil {
		return nil, fmt.Errorf("%w; set message_log_directory to a writable directory", err)
	}
	pool, joins, err := startPool(settings, clusterMap, credentials, messageLog.ObserveSends(), follower.Denylist)
	if err != nil {
		return nil, errors.Join(err, messageLog.Close())
	}
	c := New(clusterMap, pool)
	c.messageLog, c.shippedLog = messageLog.Writer, messageLog
	c.exchanger = startExchanger(settings, clusterMap, credentials, pool)
	c.exchangeMap = c.exchanger.ExchangeMap
	follower.StartPulls(pool)
	c.follower, c.joins = follower, joins
	authenticator := signing.NewAuthenticator(credentials)
	authenticator.MayBeRevoked, c.authenticator = follower.MayBeRevoked, authenticator
	return c, nil
}

// GetMap returns the cluster map.
func (c *Coordinator) GetMap() *placement.LiveMap { return c.clusterMap }

// GetPool returns the pool through which c sends.
func (c *Coordinator) GetPool() *transport.Pool { return c.connections }

// NotifyNode sends notice, which has no reply, without delay.
func (c *Coordinator) NotifyNode(node placement.NodeID, notice protocol.Request) {
	c.pool.Notify(node, uint8(notice.GetType()), transport.PriorityClient, codec.Encode(notice))
}

// GetMessageLog returns the log of all that c sends, or nil unless c is from [Open].
func (c *Coordinator) GetMessageLog() *msglog.Writer { return c.messageLog }

// CheckMessageLog returns an error while the log cannot be written, so no item can be sent.
func (c *Coordinator) CheckMessageLog() error { return c.messageLog.CheckHealth() }

// GetLogBacklogBytes returns the size of the message log that a collector lacks.
func (c *Coordinator) GetLogBacklogBytes() int64 { return c.shippedLog.GetBacklogBytes() }

// IsAuditLagging reports whether every collector is unreachable or behind with its audit.
func (c *Coordinator) IsAuditLagging() bool { return c.shippedLog.IsAuditLagging() }

// Close closes the pool and the message log.
func (c *Coordinator) Close() error {
	c.delegate.stopBallots()
	c.shippedLog.PrepareClose()
	c.connections.Close()
	c.joins.Close()
	return c.shippedLog.Close()
}

func loadFiles(settings *config.Client) (*placement.LiveMap, *identity.Credentials, error) {
	clusterMap, err := config.LoadMap(settings.MapFile)
	if err != nil {
		return nil, nil, err
	}
	credentials, err := settings.TLS.LoadCredentials()
	return placement.NewLiveMap(clusterMap), credentials, err
}

// startPool returns a checker of joins unless denylist is nil. The caller closes it after the pool.
func startPool(
	settings *config.Client, clusterMap *placement.LiveMap, credentials *identity.Credentials, observer transport.Observer,
	denylist *revocation.Denylist,
) (_ *transport.Pool, joins *revocation.JoinChecker, _ error) {
	var pool *transport.Pool
	revocations := revocation.NewList(revocation.Options{
		Credentials: credentials, File: settings.GetRevocationFile(), Denylist: denylist,
		OnRevocation: func(replacement identity.Peer, _ *x509.Certificate) {
			pool.RaiseIncarnation(replacement.Node, replacement.Incarnation)
		},
	})
	reloadWarnings := rate.Sometimes{Interval: reloadWarningInterval}
	options := transport.PoolOptions{
		SourceAddress: settings.SourceAddress, PartitionFile: settings.PartitionFile, Observer: observer,
		// An unwritable file costs only the knowledge across restarts.
		OnReplacement: func(certificate *x509.Certificate) { _ = revocations.AddCertificates(certificate.Raw) },
		OnReloadError: func(err error) {
			reloadWarnings.Do(func() { slog.Warn("keeping the previous certificate", "error", err) })
		},
	}
	if denylist != nil {
		joins = &revocation.JoinChecker{List: revocations, Map: clusterMap, OpenPool: func() *transport.Pool {
			return transport.NewPool(credentials, clusterMap.GetAddress, transport.PoolOptions{
				SourceAddress: settings.SourceAddress, PartitionFile: settings.PartitionFile, Observer: observer,
			})
		}}
		options.CheckReplacement = joins.CheckJoin
	}
	pool = transport.NewPool(credentials, clusterMap.GetAddress, options)
	if err := revocations.LoadFile(); err != nil {
		pool.Close()
		return nil, nil, err
	}
	pool.StartPeriodicTask(revocation.PullInterval, func(ctx context.Context) {
		_ = revocations.PullFromConnectedNode(ctx, pool) // The next pull asks another node.
	})
	return pool, joins, nil
}
