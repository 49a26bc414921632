package collector

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/audit"
	"github.com/wayward-custody/sharevault/internal/cluster/logship"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// runAudits runs rounds until ctx ends. A failed round stops no reception.
func (s *server) runAudits(
	ctx context.Context, state *audit.Continuous, clusterMap *placement.LiveMap,
) {
	var reclamation sync.WaitGroup
	defer reclamation.Wait()
	reclamation.Go(func() { s.runReclamation(ctx, state) })
	var loggedFailure string
	startedAt := time.Now()
	schedule := newRoundSchedule(s.storage)
	state.AfterLastRead = schedule.admitNextWindow
	for schedule.waitForRound(ctx) == nil {
		s.auditedMap.Store(clusterMap.Get())
		s.reads.removeOldestFiles()
		report, err := s.runRound(ctx, state)
		if ctx.Err() != nil {
			return
		}
		schedule.finishRound(err == nil && report.HasBacklog)
		status := describeRound(*s.status.Load(), report, err)
		// The collectors of a new cluster need a few rounds to exchange their first reports.
		if err == nil && time.Since(startedAt) < audit.DefaultTimeMargin && status.AuditedUntil.IsZero() &&
			errors.Is(report.GetFailure(), audit.ErrUncovered) {
			status.Failure = ""
		}
		status.Partition, status.LogBytes = s.partition, measureSegments(s.storage.directory)
		if report != nil {
			status.Partition = report.Own.Audited
			s.ownReport.Store(report.Own)
			s.storage.reserveSpaceForLateLogs(report.Own.Until, status.StateBytes)
		}
		s.status.Store(&status)
		s.storage.logBytes.Store(status.LogBytes)
		if status.Failure != loggedFailure && !status.IsProved {
			s.logger.Error("the logs are not proved", "cause", status.Failure)
		} else if status.Failure != loggedFailure {
			s.logger.Info("the logs are proved again", "until", status.AuditedUntil)
		}
		loggedFailure = status.Failure
	}
}

func (s *server) runRound(ctx context.Context, state *audit.Continuous) (*audit.Report, error) {
	reclaimErr := s.reclaimSpace(state)
	if err := s.storage.space.checkAuditSpace(s.storage.directory); err != nil {
		return nil, errors.Join(err, reclaimErr)
	} else if reclaimErr != nil {
		s.warnAboutReclamation(reclaimErr)
	}
	authorities, err := identity.LoadAuthoritiesWithRetired(s.authorityFile)
	if err != nil {
		return nil, err
	}
	return state.RunRound(ctx, audit.Options{
		Map: s.auditedMap.Load(), Authorities: authorities, LogDirectories: []string{s.storage.directory},
		Partition: s.partition, Peers: s.fetchPeerReports(ctx),
	})
}

// describeRound returns the successor of status. report is nil if the round failed before its verdict.
func describeRound(status logship.Status, report *audit.Report, err error) logship.Status {
	if status.Failure = ""; report != nil {
		status = describeReport(report)
	}
	if err != nil {
		if status.Failure != "" {
			status.Failure += "; "
		}
		status.Failure += "the last round failed: " + err.Error()
		status.IsProved, status.HasFailedRound = false, true
	}
	return status
}

func describeReport(report *audit.Report) logship.Status {
	status := logship.Status{
		IsProved: report.IsProved, AffectedUntil: report.AffectedUntil, AwaitedLogs: report.AwaitedLogs,
		StateBytes: int64(report.StateBytes),
	}
	if report.Until.Unix() > 0 {
		status.AuditedUntil = report.Until
	}
	if err := report.GetFailure(); err != nil {
		status.Failure = err.Error()
	}
	return status
}

func measureSegments(directory string) (byteCount int64) {
	segments, _ := msglog.ListSegments(directory) // The round has reported the same error.
	for _, segment := range segments {
		byteCount += max(getFileSize(segment.File)-msglog.GetReleasedSize(segment.File), 0)
	}
	return byteCount
}
