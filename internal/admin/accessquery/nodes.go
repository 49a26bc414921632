package accessquery

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/wayward-custody/sharevault/internal/audit"
	"github.com/wayward-custody/sharevault/internal/audit/readlog"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

type nodeRead struct {
	readlog.Read
	node placement.NodeID
}

// span is a [readlog.Span] whose certificate is verified, and removed.
type span struct {
	readlog.Span
	incarnation placement.Incarnation
}

// nodeEvidence is what the logs of the nodes say about one key.
type nodeEvidence struct {
	options *Options
	key     placement.KeyID

	mutex sync.Mutex
	reads []nodeRead
	spans map[placement.NodeID][]span
	// owners caches the verified identities, by certificate.
	owners map[string]identity.Peer
	// failures holds an error for each file that was not read to its end.
	failures []error

	history             audit.NodeHistory
	isHistoryIncomplete bool
}

// readNodeEvidence lists the read logs after it has read the segments, because a collector deletes a segment only
// once its extract is in the read log.
func readNodeEvidence(ctx context.Context, options *Options) (*nodeEvidence, error) {
	e := &nodeEvidence{
		options: options, key: options.Map.HashPath(options.Path),
		spans: map[placement.NodeID][]span{}, owners: map[string]identity.Peer{},
	}
	var files []string
	var err error
	for _, readFile := range []func(string) error{e.readSegment, e.readExtracts} {
		if files, err = msglog.ListFiles(options.Directories...); err != nil {
			return nil, err
		}
		var tasks errgroup.Group
		tasks.SetLimit(runtime.GOMAXPROCS(0))
		for _, file := range files {
			tasks.Go(func() error {
				if ctx.Err() != nil {
					return ctx.Err()
				}
				if err := readFile(file); err != nil && !errors.Is(err, os.ErrNotExist) {
					e.mutex.Lock()
					defer e.mutex.Unlock()
					e.failures = append(e.failures, fmt.Errorf("%s: %w", file, err))
				}
				return nil
			})
		}
		if err := tasks.Wait(); err != nil {
			return nil, err
		}
	}
	if e.history, err = audit.ReadNodeHistory(files, options.Authorities); err != nil {
		e.failures, e.isHistoryIncomplete = slices.Insert(e.failures, 0, err), true
	}
	for group := range placement.GroupID(len(options.Map.Groups)) {
		if _, isDated := e.history.RemovalTimes[group]; !isDated && options.Map.IsRemoved(group) {
			e.failures = append(e.failures, fmt.Errorf("no collector's audit state dates the removal of group %d", group))
		}
	}
	return e, nil
}

// readSegment ignores a file of another type.
func (e *nodeEvidence) readSegment(file string) error {
	segment, isSegment := msglog.ParseSegmentName(file)
	if !isSegment {
		return nil
	}
	extract, err := readlog.ExtractSegment(segment)
	if extract == nil {
		return err
	}
	return e.addExtract(extract)
}

// readExtracts ignores a file of another type.
func (e *nodeEvidence) readExtracts(file string) error {
	if !readlog.IsFile(file) {
		return nil
	}
	var skipErr error
	err := readlog.VisitExtracts(file, e.options.Since.Add(-matchMargin), func(extract *readlog.Extract) error {
		if err := e.addExtract(extract); err != nil {
			skipErr = err
		}
		return nil
	})
	return errors.Join(err, skipErr)
}

func (e *nodeEvidence) addExtract(extract *readlog.Extract) error {
	reads, err := extract.FindReads(e.key)
	if err != nil {
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	owner, err := e.verifyOwnerLocked(extract.Certificate)
	if err != nil {
		return fmt.Errorf("the log is not that of a node of this cluster: %w", err)
	}
	for _, read := range reads {
		e.reads = append(e.reads, nodeRead{Read: read, node: owner.Node})
	}
	added := span{Span: extract.Span, incarnation: owner.Incarnation}
	added.Certificate = nil
	e.spans[owner.Node] = append(e.spans[owner.Node], added)
	return nil
}

func (e *nodeEvidence) verifyOwnerLocked(encoded []byte) (identity.Peer, error) {
	if owner, isVerified := e.owners[string(encoded)]; isVerified {
		return owner, nil
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return identity.Peer{}, err
	}
	owner, err := identity.VerifyIssuer(e.options.Authorities, certificate)
	if err == nil && (owner.Role != identity.RoleNode || owner.IsForeignNode(e.options.Map)) {
		err = fmt.Errorf("its writer is %v", owner)
	}
	if err == nil {
		e.owners[string(encoded)] = owner
	}
	return owner, err
}
