package monitor

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wayward-custody/sharevault/internal/cluster/mapservice"
	"github.com/wayward-custody/sharevault/internal/server/metrics"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

var mapServerFamilies = []family[mapservice.ServerStatus]{
	{"map_server_up", "1 if the map server answered the last poll as a voter.", gauge,
		func(s mapservice.ServerStatus) float64 { return metrics.ConvertBool(s.IsVoter()) }},
}

var mapServiceFamilies = []family[*status.Report]{
	{"map_service_has_leader", "1 if a map server leads, so that the cluster map can change.", gauge,
		func(r *status.Report) float64 { return metrics.ConvertBool(r.HasMapLeader()) }},
	{"map_service_differs", "1 if its map is forked, or may differ from that of an otherwise healthy cluster.", gauge,
		func(r *status.Report) float64 { return metrics.ConvertBool(r.MapServiceProblem != "") }},
}

// certificateFamilies describe the certificate of each role that is the first to need a renewal.
var certificateFamilies = []family[status.Certificate]{
	{"certificate_expiry_timestamp_seconds", "Expiry of the role's certificate that is due first.", gauge,
		func(c status.Certificate) float64 { return float64(c.ExpiryUnixSeconds) }},
	{"certificate_renewal_timestamp_seconds", "Time from which that certificate is due for renewal.", gauge,
		func(c status.Certificate) float64 { return float64(c.GetRenewalTime()) }},
}

func emitMapService(samples chan<- prometheus.Metric, report *status.Report) {
	if len(report.MapServers) == 0 {
		return
	}
	newEmitFunc(samples, mapServiceFamilies)(report)
	emitServer := newEmitFunc(samples, mapServerFamilies, "server")
	for index, server := range report.MapServers {
		emitServer(server, strconv.Itoa(index))
	}
}

// emitCertificates needs certificates in the order of their renewal times.
func emitCertificates(samples chan<- prometheus.Metric, certificates []status.Certificate) {
	emitCertificate, isEmitted := newEmitFunc(samples, certificateFamilies, "role"), map[status.CertificateRole]bool{}
	for _, certificate := range certificates {
		if !isEmitted[certificate.Role] {
			isEmitted[certificate.Role] = true
			emitCertificate(certificate, string(certificate.Role))
		}
	}
}
