package cli

import (
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/gateway"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// gatewayReadiness holds the parts of a gateway without which it refuses all reads or all puts.
type gatewayReadiness struct {
	drainer             gateway.Drainer
	accessLog           *gateway.MonitoredLog
	coordinator         *coordinator.Coordinator
	tokens              *token.Verifier
	getHTTPSCertificate gateway.CertificateSource
}

// getProblem returns why the gateway is not ready, or "". The text is public, so it names no file.
func (r gatewayReadiness) getProblem() string {
	switch {
	case r.drainer.IsDraining():
		return "the gateway is draining"
	case !r.hasValidHTTPSCertificate():
		return "the gateway's HTTPS certificate has expired or is not yet valid"
	case !r.accessLog.IsWritable():
		return "the gateway cannot write its access log"
	case r.coordinator.CheckMessageLog() != nil:
		return "the gateway cannot write its message log"
	case time.Now().After(r.coordinator.GetPool().GetCredentials().GetSnapshot().Certificate.NotAfter):
		return "the gateway's client certificate has expired"
	case !r.tokens.IsCurrent():
		return "the gateway has no current token table: it cannot read from the cluster"
	case r.tokens.IsClockSkewed():
		return "the gateway's clock differs from those of the nodes by more than " + token.MaxClockSkew.String()
	case !r.coordinator.CanReachEnoughNodes():
		return "the gateway reaches too few nodes to read any secret"
	default:
		return ""
	}
}

// countUnreachableNodes omits the groups whose members are all reachable.
func (r gatewayReadiness) countUnreachableNodes() map[placement.GroupID]int {
	counts := map[placement.GroupID]int{}
	for node := range r.coordinator.GetMap().AllNodes() {
		if !r.coordinator.GetPool().GetPeerState(node).IsReachable {
			counts[node.Group]++
		}
	}
	return counts
}

func (r gatewayReadiness) hasValidHTTPSCertificate() bool {
	certificate, err := r.getHTTPSCertificate(nil)
	return err == nil && identity.IsInValidityPeriod(certificate.Leaf)
}
