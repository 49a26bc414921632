package maintenance

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

// latestCertificateFileName, among the records of a node, holds the certificate that caused a conflict.
const latestCertificateFileName = "latest.pem"

// ErrOutdatedDirectory reports an incarnation that the cluster directory did not issue.
var ErrOutdatedDirectory = errors.New("another copy of the cluster directory has replaced the node")

// getPendingFiles returns the files that hold an incarnation until it is reserved. No bundle receives them.
func (r Replacement) getPendingFiles(name string, incarnation placement.Incarnation) config.TLS {
	files, base := provision.GetTLSFiles(r.Files.Directory, name), r.getRecordPath(name, fmt.Sprintf("pending-%d", incarnation))
	files.CertificateFile, files.KeyFile = base+".pem", base+".key"
	return files
}

func (r Replacement) removePendingCredentials(name string, incarnation placement.Incarnation) error {
	files := r.getPendingFiles(name, incarnation)
	return errors.Join(os.RemoveAll(files.CertificateFile), os.RemoveAll(files.KeyFile))
}

// loadPendingCredentials finds none if they have expired or their authority is retired. No machine has
// their key, and no renewal covers them, so they would block every later replacement of the node.
func loadPendingCredentials(files config.TLS) (credentials *identity.Credentials, isFound bool, err error) {
	if _, err := os.Stat(files.CertificateFile); errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	}
	credentials, err = files.LoadCredentials()
	if _, isRetired := errors.AsType[x509.UnknownAuthorityError](err); isRetired || errors.Is(err, identity.ErrExpired) {
		return nil, false, nil
	}
	return credentials, err == nil, err
}

// prepareCredentials returns the pending credentials of incarnation next, which nodes may already
// know. If there are none, it verifies that next is unused and issues it, without saving it.
func (r Replacement) prepareCredentials(ctx context.Context, collector *status.Collector, name string, next placement.Incarnation) (*identity.Credentials, error) {
	if pending, isFound, err := loadPendingCredentials(r.getPendingFiles(name, next)); isFound || err != nil {
		return pending, err
	}
	survey := revocation.SurveyNodes(ctx, collector.GetPool(), collector.GetMap(), r.Node, nil)
	if latest := revocation.FindLatestEvidence(survey.Evidence); latest.Incarnation >= next {
		return nil, r.abandonIncarnation(name, next, latest)
	}
	if err := r.applyMajorityWaiver(survey.CheckMajority()); err != nil {
		return nil, err
	}
	return provision.IssueNextIncarnation(r.Files, name)
}

// reserveIncarnation is [revocation.ReserveIncarnation] with the operator's waiver and remedies.
func (r Replacement) reserveIncarnation(
	ctx context.Context, collector *status.Collector, name string, offered revocation.Evidence,
) error {
	err := revocation.ReserveIncarnation(ctx, collector.GetPool(), collector.GetMap(), r.Node, offered)
	if conflict, isConflict := errors.AsType[*revocation.ConflictError](err); isConflict {
		return r.abandonIncarnation(name, offered.Incarnation, conflict.Latest)
	}
	return r.applyMajorityWaiver(err)
}

// applyMajorityWaiver takes nil or a [revocation.MajorityError].
func (r Replacement) applyMajorityWaiver(majorityErr error) error {
	if majorityErr == nil || r.IsMajorityWaived {
		return nil
	}
	return fmt.Errorf("%w: %w; repeat the command, with --without-majority if no join and no other copy "+
		"of the cluster directory has replaced the node", client.ErrUnavailable, majorityErr)
}

// abandonIncarnation also removes the record, so that r.ChangeID is not credited with the incarnation of latest.
func (r Replacement) abandonIncarnation(name string, incarnation placement.Incarnation, latest revocation.Evidence) error {
	err := errors.Join(os.RemoveAll(r.getRecordFile(name)), r.removePendingCredentials(name, incarnation))
	return errors.Join(r.reportConflict(name, latest), err)
}

// reportConflict saves the certificate of latest, from which an outdated directory can continue, and returns [ErrOutdatedDirectory].
func (r Replacement) reportConflict(name string, latest revocation.Evidence) error {
	if identity.ListJoins(latest.Certificate) != nil {
		return newJoinConflict(name, latest.Incarnation)
	}
	file := r.getRecordPath(name, latestCertificateFileName)
	return errors.Join(
		fmt.Errorf("%w: %s has incarnation %d; use that copy, or, to replace that incarnation from this one, move %s to %s and use a new --id",
			ErrOutdatedDirectory, name, latest.Incarnation, file, provision.GetTLSFiles(r.Files.Directory, name).CertificateFile),
		atomicfile.Write(file, identity.EncodeCertificate(latest.Certificate)))
}

func newJoinConflict(name string, incarnation placement.Incarnation) error {
	return fmt.Errorf("%w: a machine has joined as incarnation %d of %s; to replace that one too, use a new --id",
		client.ErrConflict, incarnation, name)
}
