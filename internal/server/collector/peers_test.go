package collector

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/audit"
	"github.com/wayward-custody/sharevault/internal/cluster/logship"
)

func TestCollectorFetchesTheReportsOfTheOthers(t *testing.T) {
	f := newFixture(t, 3)
	own, running, stopped := f.collectors[0], f.collectors[1], f.collectors[2]
	report := &audit.PartitionReport{Until: time.Unix(5, 0).UTC()}
	require.NoError(t, report.Audited.UnmarshalText([]byte("3/4")))
	for _, c := range f.collectors {
		c.ownReport.Store(report)
	}
	stopped.stopServer()
	own.peers = logship.Network{
		Addresses:   []string{own.address, running.address, stopped.address},
		Credentials: own.credentials, Revocations: peerRevocations{own.denylist},
	}.OpenPeers()
	for _, peer := range own.peers {
		defer peer.Close()
	}
	require.Equal(t, map[string]*audit.PartitionReport{running.address: report, stopped.address: nil},
		own.fetchPeerReports(t.Context()))

	statusCode, _ := f.sendRequest(f.issueCredentials(testNode), http.MethodGet, logship.ReportPath, "")
	require.Equal(t, http.StatusForbidden, statusCode)
}
