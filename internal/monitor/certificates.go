package monitor

import (
	"context"
	"crypto/tls"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"sharevault/internal/config"
	"sharevault/internal/identity"
	"sharevault/internal/tcp"
	"sharevault/internal/timing"
)

const (
	certificateProbeInterval = time.Minute
	certificateProbeTimeout  = 10 * time.Second
)

var serverFamilies = []family[time.Time]{
	{"server_certificate_expiry_timestamp_seconds", "Expiry of the certificate of a collector or map server.", gauge,
		func(expiry time.Time) float64 { return float64(expiry.Unix()) }},
}

type probedServer struct {
	role    identity.Role
	address string
}

// certificateProber reads the certificates of collectors and map servers from TLS handshakes.
type certificateProber struct {
	settings    *config.Client
	credentials *identity.Credentials
	// expiries maps each probedServer to its last known expiry, which thus outlasts the certificate.
	expiries sync.Map
}

func (p *certificateProber) runProbes(ctx context.Context) {
	for {
		for _, address := range p.settings.CollectorAddresses {
			p.probeServer(ctx, probedServer{identity.RoleCollector, address})
		}
		for _, address := range p.settings.MapServiceAddresses {
			p.probeServer(ctx, probedServer{identity.RoleMapServer, address})
		}
		if timing.SleepFor(ctx, certificateProbeInterval) != nil {
			return
		}
	}
}

func (p *certificateProber) probeServer(ctx context.Context, server probedServer) {
	ctx, cancel := context.WithTimeout(ctx, certificateProbeTimeout)
	defer cancel()
	dialer := tcp.Dialer{ConnectTimeout: certificateProbeTimeout, SourceAddress: p.settings.SourceAddress}
	settings := p.credentials.GetSnapshot().NewDialConfig(server.address, server.role)
	conn, err := dialer.DialTLS(ctx, server.address, settings)
	if err != nil {
		return
	}
	p.expiries.Store(server, conn.(*tls.Conn).ConnectionState().PeerCertificates[0].NotAfter)
	_ = conn.Close() // No request was sent.
}

func (p *certificateProber) emitExpiries(samples chan<- prometheus.Metric) {
	emit := newEmitFunc(samples, serverFamilies, "role", "address")
	for key, expiry := range p.expiries.Range {
		server := key.(probedServer)
		emit(expiry.(time.Time), server.role.String(), server.address)
	}
}
