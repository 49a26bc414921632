package maintenance

import (
	"cmp"
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

const (
	// recordDirectory, in a cluster directory, has one record for each node and change ID.
	recordDirectory     = "replacements"
	recordFormatVersion = 1
	// drainTimeout bounds the wait until a running old machine can stop.
	drainTimeout = time.Minute
)

var changeIDPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// ValidateChangeID checks the name of a replacement.
func ValidateChangeID(id string) error {
	if !changeIDPattern.MatchString(id) {
		return fmt.Errorf("--id is %q, expected 1 to 128 letters, digits, dots, hyphens and underscores", id)
	}
	return nil
}

// ErrNotFenced reports an old machine that may still answer reads.
var ErrNotFenced = errors.New("the old machine may still be running")

// record is written once the old machine is fenced, and before the new keys.
type record struct {
	FormatVersion int                   `json:"format_version"`
	Incarnation   placement.Incarnation `json:"incarnation"`
}

// Replacement describes the substitution of one node's machine.
type Replacement struct {
	// Files names the cluster directory, whose lock the caller holds. Its inventory,
	// if set, gives the node's address.
	Files    provision.Options
	Operator *config.Client
	Node     placement.NodeID
	// Selection includes Node.
	Selection Selection
	// ChangeID makes a repeated replacement complete the first one.
	ChangeID string
	// IsPoweredOff is the operator's statement that the old machine cannot run.
	IsPoweredOff bool
	// IsMajorityWaived is the operator's statement that no other copy of the cluster
	// directory has replaced the node, which otherwise a majority of the nodes must confirm.
	IsMajorityWaived bool
	// AcceptsDataLoss permits the replacement of a disk for which a group recovery waits, or would wait.
	AcceptsDataLoss bool
	// LogDirectories hold the surviving message logs. The default without collectors is Files.Directory.
	LogDirectories []string
}

// Result reports a replacement.
type Result struct {
	Node        string                `json:"node"`
	Name        string                `json:"name"`
	Incarnation placement.Incarnation `json:"incarnation"`
	Address     string                `json:"address"`
	Bundle      string                `json:"bundle,omitempty"`
}

// ReplaceNode fences the old machine, issues the next incarnation, and writes its bundle.
//
// Two running machines with one member index break the intersection of quorums: a
// write can count the new one while a read counts the old one. So no key of the new
// one exists until the old one has confirmed its revocation, or is stated to be off.
func ReplaceNode(ctx context.Context, collector *status.Collector, r Replacement) (*Result, error) {
	if err := ValidateChangeID(r.ChangeID); err != nil {
		return nil, err
	}
	clusterMap := collector.GetMap()
	name := provision.GetNodeName(clusterMap, r.Node)
	change, err := r.prepareAddressChange(ctx, clusterMap)
	if err != nil {
		return nil, err
	}
	if change != nil {
		defer change.session.Close()
	}
	if err := r.ensureIncarnation(ctx, collector, clusterMap, name); err != nil {
		return nil, err
	}
	certificate, peer, err := provision.LoadNodeCertificate(r.Files.Directory, name)
	if err != nil {
		return nil, err
	}
	// A node that misses the evidence learns it from the others.
	survey := revocation.SurveyNodes(ctx, collector.GetPool(), clusterMap, r.Node, certificate.Raw)
	if latest := revocation.FindLatestEvidence(survey.Evidence); latest.Incarnation > peer.Incarnation {
		return nil, r.reportConflict(name, latest)
	}
	if change != nil {
		if clusterMap, err = change.publishMap(ctx); err != nil {
			return nil, err
		}
	}
	bundle, err := provision.WriteNodeBundle(r.Files.Directory, clusterMap, r.Node)
	return &Result{Node: r.Node.String(), Name: name, Incarnation: peer.Incarnation, Address: clusterMap.GetAddress(r.Node), Bundle: bundle}, err
}

// ensureIncarnation leaves the cluster directory with the incarnation of r.ChangeID.
func (r Replacement) ensureIncarnation(ctx context.Context, collector *status.Collector, initialMap *placement.Map, name string) error {
	currentCertificate, current, err := provision.LoadNodeCertificate(r.Files.Directory, name)
	if err != nil {
		return err
	}
	if !collector.GetMap().Groups[r.Node.Group].AcceptsCertificateName(current.Name) {
		return fmt.Errorf("another copy of the cluster directory has added group %d, and %s here belongs to other machines; use that copy", r.Node.Group, name)
	}
	recordFile, isFenced := r.getRecordFile(name), false
	switch saved, err := loadRecord(recordFile); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case saved.Incarnation == current.Incarnation && identity.ListJoins(currentCertificate) != nil:
		return errors.Join(newJoinConflict(name, current.Incarnation),
			r.removePendingCredentials(name, current.Incarnation))
	case saved.Incarnation == current.Incarnation:
		return r.removePendingCredentials(name, current.Incarnation)
	case saved.Incarnation == current.Incarnation+1:
		isFenced = true
	default:
		return fmt.Errorf("--id %s issued incarnation %d of %s, which now has incarnation %d; use a new --id", r.ChangeID, saved.Incarnation, name, current.Incarnation)
	}
	next := current.Incarnation + 1
	credentials, err := r.prepareCredentials(ctx, collector, name, next)
	if err != nil {
		return err
	}
	certificate := credentials.GetSnapshot().Certificate
	if !isFenced {
		if err := r.fenceOldMachine(ctx, collector, initialMap, current.Incarnation, certificate); err != nil {
			return err
		}
		if err := saveRecord(recordFile, next); err != nil {
			return err
		}
	}
	pending := r.getPendingFiles(name, next)
	if err := credentials.Save(pending.CertificateFile, pending.KeyFile); err != nil {
		return err
	}
	if err := r.reserveIncarnation(ctx, collector, name, revocation.Evidence{Incarnation: next, Certificate: certificate}); err != nil {
		return err
	}
	if err := provision.SaveIncarnation(r.Files, name, credentials); err != nil {
		return err
	}
	return r.removePendingCredentials(name, next)
}

func (r Replacement) getRecordPath(name, fileName string) string {
	return filepath.Join(r.Files.Directory, recordDirectory, name, fileName)
}

func (r Replacement) getRecordFile(name string) string {
	return r.getRecordPath(name, r.ChangeID+".json")
}

func saveRecord(file string, incarnation placement.Incarnation) error {
	content, err := json.Marshal(record{FormatVersion: recordFormatVersion, Incarnation: incarnation})
	if err != nil {
		return err
	}
	return atomicfile.Write(file, content)
}

func loadRecord(file string) (saved record, err error) {
	content, err := os.ReadFile(file)
	if err != nil {
		return record{}, err
	}
	if err := json.Unmarshal(content, &saved); err != nil || saved.FormatVersion != recordFormatVersion {
		return record{}, fmt.Errorf("%s is not a replacement record of format version %d", file, recordFormatVersion)
	}
	return saved, nil
}

// fenceOldMachine returns nil once the machine with incarnation answers no more reads.
func (r Replacement) fenceOldMachine(
	ctx context.Context, collector *status.Collector, initialMap *placement.Map, incarnation placement.Incarnation, evidence *x509.Certificate,
) error {
	nodes := []placement.NodeID{r.Node}
	var selectionErr error
	report, err := collector.WaitUntil(ctx, drainTimeout, func(report *status.Report) bool {
		if selectionErr = r.checkSelection(initialMap, collector.GetMap(), report); selectionErr != nil {
			return errors.Is(selectionErr, errOutdatedSelection)
		}
		return report.FindNode(r.Node) == nil || CheckDrain(collector.GetMap(), report, nodes) == nil
	})
	if err := cmp.Or(err, selectionErr); err != nil {
		return err
	}
	err = cmp.Or(checkAwaitedDisk(report, r.Node), r.checkNewDisks(collector.GetMap(), report))
	if err != nil && !r.AcceptsDataLoss {
		return err
	}
	old := report.FindNode(r.Node)
	if old == nil || old.Incarnation < incarnation {
		if r.IsPoweredOff {
			return r.declareLogLoss(ctx)
		}
		return fmt.Errorf("%w: node %v does not answer at %s; power the machine off or disconnect it, and repeat with --powered-off",
			ErrNotFenced, r.Node, collector.GetMap().GetAddress(r.Node))
	}
	if old.Incarnation > incarnation {
		return fmt.Errorf("node %v has incarnation %d, but %s has only incarnation %d; use the latest copy of the cluster directory",
			r.Node, old.Incarnation, r.Files.Directory, incarnation)
	}
	if err := CheckDrain(collector.GetMap(), report, nodes); err != nil {
		return fmt.Errorf("node %v is running and cannot stop safely; see `sharevault node drain`: %w", r.Node, err)
	}
	if err := revocation.DeliverCertificate(ctx, collector.GetPool(), r.Node, evidence); err != nil {
		return fmt.Errorf("%w: node %v did not confirm its revocation: %w", ErrNotFenced, r.Node, err)
	}
	return nil
}
