package provision

import (
	"errors"

	"sharevault/internal/config"
	"sharevault/internal/identity"
	"sharevault/internal/metrics"
)

// Files of the monitor, which the operator runs from the cluster directory.
const (
	MonitorFile         = monitorName + ".toml"
	MonitoringTokenFile = "monitoring-token"
)

const (
	monitorName    = "monitor"
	monitorAddress = "127.0.0.1:18202"
)

// createMonitorKeys writes the monitor's two certificates, and the token that the gateways also accept.
func (g *generator) createMonitorKeys() error {
	return errors.Join(
		metrics.TokenFile(g.getPath(MonitoringTokenFile)).Create(),
		g.issueCertificate(identity.Peer{Role: identity.RoleMonitor, Name: monitorName}, monitorName),
		g.ensureHTTPSCertificate(Process{Name: monitorName, httpsNames: []string{"127.0.0.1", "localhost"}}),
	)
}

// saveMonitorConfig keeps the operator's changes of an existing file, its listen address included.
func (g *generator) saveMonitorConfig(processes []Process) error {
	https := GetTLSFiles(".", monitorName+httpsSuffix)
	settings := config.Monitor{
		ListenAddress: monitorAddress, HTTPSCertificateFile: https.CertificateFile, HTTPSKeyFile: https.KeyFile,
		MonitoringTokenFile: MonitoringTokenFile, Client: g.NewClientConfig(".", monitorName),
	}
	settings.Client.WriterKeyFile = ""
	for _, process := range processes {
		if process.Kind == KindGateway {
			settings.GatewayURLs = append(settings.GatewayURLs, "https://"+string(process.Address))
		}
	}
	if hasFile(g.getPath(MonitorFile)) {
		return config.UpdateKeys(g.getPath(MonitorFile), settings, []string{"gateway_urls", "map_service_addresses"})
	}
	return config.Save(g.getPath(MonitorFile), settings)
}
