package collector

import (
	"bytes"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/logship"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// maxBodySize holds the largest frame after a request's other frames.
const maxBodySize = int64(msglog.MaxFrameSize) + 2<<20

var (
	errInvalidRequest = errors.New("invalid request")
	errStaleMap       = errors.New("the collector awaits a later cluster map")
)

type endpoint func(sender identity.Peer, request *http.Request, body []byte) (reply any, err error)

func (s *server) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("PUT "+logship.SegmentPath+"{name}",
		s.authorizeEndpoint(s.appendFrames, identity.RoleNode, identity.RoleClient, identity.RoleOperator))
	mux.Handle("PUT "+logship.StatementPath, s.authorizeEndpoint(s.storeStatement, identity.RoleOperator))
	mux.Handle("GET "+logship.DirectoryPath,
		s.authorizeEndpoint(s.getDirectoryID, identity.RoleNode, identity.RoleClient, identity.RoleOperator))
	mux.Handle("GET "+logship.StatusPath, s.authorizeEndpoint(s.getStatus, identity.RoleOperator, identity.RoleMonitor))
	mux.Handle("GET "+logship.ReportPath, s.authorizeEndpoint(s.getReport, identity.RoleCollector))
	return mux
}

// authorizeEndpoint checks each request, because a connection outlives expiry and revocation.
func (s *server) authorizeEndpoint(serve endpoint, roles ...identity.Role) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		certificate := request.TLS.PeerCertificates[0]
		sender, err := s.credentials.VerifyPeer(certificate, x509.ExtKeyUsageClientAuth)
		var reply any
		switch {
		case err != nil:
			err = fmt.Errorf("%w: %w", errForbidden, err)
		case s.denylist.IsCertificateRevoked(sender, certificate):
			err = fmt.Errorf("%w: the certificate of %v is revoked", errForbidden, sender)
		case !slices.Contains(roles, sender.Role):
			err = fmt.Errorf("%w: the certificate names %v, expected one of the roles %v", errForbidden, sender, roles)
		default:
			var body []byte
			if body, err = io.ReadAll(http.MaxBytesReader(writer, request.Body, maxBodySize)); err != nil {
				err = fmt.Errorf("%w: %w", errInvalidRequest, err)
			} else {
				reply, err = serve(sender, request, body)
			}
		}
		if err == nil {
			_ = json.NewEncoder(writer).Encode(reply) // The sender repeats a request whose reply is lost.
			return
		}
		if errors.Is(err, errForbidden) {
			// The next handshake presents a renewed certificate.
			writer.Header().Set("Connection", "close")
		}
		http.Error(writer, err.Error(), getStatusCode(err))
	}
}

func getStatusCode(err error) int {
	switch {
	case errors.Is(err, errForbidden):
		return http.StatusForbidden
	case errors.Is(err, errInvalidRequest):
		return http.StatusBadRequest
	case errors.Is(err, msglog.ErrCorrupt) && !errors.Is(err, msglog.ErrUnknownFormat):
		return http.StatusConflict
	case errors.Is(err, logship.ErrForeignSegment):
		return http.StatusUnprocessableEntity
	default:
		return http.StatusServiceUnavailable
	}
}

func (s *server) appendFrames(sender identity.Peer, request *http.Request, body []byte) (any, error) {
	query := request.URL.Query()
	segment, isSegment := msglog.ParseSegmentName(request.PathValue("name"))
	offset, offsetErr := strconv.ParseUint(query.Get(logship.OffsetParameter), 10, 63)
	groupCount, groupErr := strconv.ParseUint(query.Get(logship.GroupCountParameter), 10, 31)
	if !isSegment || offsetErr != nil || groupErr != nil {
		return nil, fmt.Errorf("%w: expected the name of a segment, and the numbers %s and %s",
			errInvalidRequest, logship.OffsetParameter, logship.GroupCountParameter)
	}
	audited := s.auditedMap.Load()
	isUnknownNode := sender.Role == identity.RoleNode && !audited.HasGroup(sender.Node.Group)
	if int(groupCount) > len(audited.Groups) || isUnknownNode {
		return nil, errStaleMap
	}
	if sender.IsForeignNode(audited) {
		return nil, fmt.Errorf("%w: another group has the index of %v in the map", errForbidden, sender)
	}
	if offset == 0 {
		if err := s.checkIssuer(body); err != nil {
			return nil, err
		}
	}
	size, generation, err := s.storage.cache.runUpload(s.storage.getCopyFile(sender, segment),
		query.Has(logship.RetainedParameter), query.Get(logship.GenerationParameter),
		func() (int64, error) { return s.storeFrames(sender, segment, int64(offset), body, query) })
	reply := s.createReply(size)
	reply.CacheGeneration = generation
	return reply, err
}

// storeFrames stores the admitted prefix of frames, and returns the size of the copy.
func (s *server) storeFrames(
	sender identity.Peer, segment msglog.Segment, offset int64, frames []byte, query url.Values,
) (size int64, err error) {
	file, admitted := s.storage.getCopyFile(sender, segment), frames
	switch {
	case len(frames) == 0 && s.storage.cache.isConsumed(file, offset):
		return offset, nil // The copy may be pruned.
	case len(frames) == 0 || getFileSize(file) < offset:
		// A deferral of these frames must not hide from their sender that earlier ones are discarded.
		return s.storage.appendFrames(sender, segment, offset, nil)
	}
	senderSize, sizeErr := strconv.ParseInt(query.Get(logship.SizeParameter), 10, 64)
	isPaced := query.Has(logship.BacklogParameter)
	var unfinishedFrom time.Time
	if isPaced && s.storage.pacer != nil {
		defer func() { s.storage.pacer.recordUpload(getSenderName(sender), unfinishedFrom) }()
	}
	if isPaced {
		if admitted, err = s.storage.selectFrames(sender, frames, offset); err != nil {
			return 0, err
		}
	}
	size, err = s.storage.appendFrames(sender, segment, offset, admitted)
	if len(admitted) == len(frames) && (errors.Is(err, errReserve) || err == nil && size < senderSize) {
		_, unfinishedFrom = msglog.FindFrameAfter(frames, offset, time.Time{})
	}
	if err == nil && sizeErr == nil {
		s.storage.uploads.recordRequest(file, 0 < size && size < senderSize)
	}
	return size, err
}

// checkIssuer takes the first frames of a segment, and leaves all other checks of them to the storage.
//
// Invariant: each stored segment is under an authority that the audit trusts. The name of its writer does not
// suffice, because another cluster can have a client of that name.
func (s *server) checkIssuer(frames []byte) error {
	first, _ := msglog.ReadFrames(nil, 0, bytes.NewReader(frames), 1)
	if first.Header == nil {
		return nil
	}
	if _, err := identity.VerifyIssuer(s.credentials.GetAuthorities(), first.Header.Certificate); err == nil {
		return nil
	}
	authorities, err := identity.LoadAuthoritiesWithRetired(s.authorityFile)
	if err != nil {
		return err
	}
	if _, err := identity.VerifyIssuer(authorities, first.Header.Certificate); err != nil {
		return fmt.Errorf("%w: %w", logship.ErrForeignSegment, err)
	}
	return nil
}

func (s *server) createReply(size int64) logship.AppendReply {
	reply := logship.AppendReply{Size: size, DirectoryID: s.directoryID, CollectorCount: s.collectorCount}
	reply.Partition = s.partition
	// A collector has no verdict until its first round ends, and has then usually lagged for seconds.
	if status := s.status.Load(); status != nil && (!status.AuditedUntil.IsZero() || status.Failure != "") {
		reply.IsAuditLagging = status.IsLagging(time.Now())
	}
	return reply
}

func (s *server) storeStatement(_ identity.Peer, _ *http.Request, body []byte) (any, error) {
	return s.createReply(0), s.storage.storeStatement(body)
}

func (s *server) getDirectoryID(identity.Peer, *http.Request, []byte) (any, error) {
	return s.createReply(0), nil
}

func (s *server) getStatus(identity.Peer, *http.Request, []byte) (any, error) {
	return s.status.Load(), nil
}
