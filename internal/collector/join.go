package collector

import (
	"cmp"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"time"

	"sharevault/internal/config"
	"sharevault/internal/identity"
	"sharevault/internal/join"
	"sharevault/internal/placement"
	"sharevault/internal/revocation"
	"sharevault/internal/transport"
)

// joinEvidenceFileName also holds a certificate that no node has confirmed yet.
const joinEvidenceFileName = "joins.pem"

func (s *server) openJoinService(
	settings *config.Collector, clusterMap *placement.LiveMap, pool *transport.Pool,
) error {
	evidence := revocation.NewList(revocation.Options{
		Map: clusterMap, Credentials: s.credentials, File: filepath.Join(settings.DataDirectory, joinEvidenceFileName),
		OnRevocation: func(identity.Peer, *x509.Certificate) {},
	})
	s.joins = &join.Service{
		Map: clusterMap, Pool: pool, Denylist: s.denylist, Evidence: evidence, Logger: s.logger,
		TemplateFile: settings.NodeTemplateFile,
		LimitPeriod:  cmp.Or(time.Duration(settings.JoinLimitPeriodSeconds)*time.Second, join.DefaultLimitPeriod),
	}
	return evidence.LoadFile()
}

func (s *server) checkReplacement(sender identity.Peer, request *http.Request, body []byte) (any, error) {
	return s.joins.CheckReplacement(request.Context(), sender, body)
}

// joinNode needs no certificate: the signatures in the body authorize it.
func (s *server) joinNode(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Connection", "close")
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, join.MaxRequestSize))
	if err != nil {
		writeReply(writer, nil, fmt.Errorf("%w: %w", errInvalidRequest, err))
		return
	}
	reply, err := s.joins.JoinNode(request.Context(), body)
	writeReply(writer, reply, err)
}
