package audit

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

const (
	statementLabel = "sharevault log statement v2\x00"
	// The label of format 1 also encodes [statement.isUnsearched].
	format1Label           = "sharevault log statement v1\x00"
	format1UnsearchedLabel = "sharevault log statement without segments v1\x00"
	statementExtension     = ".statement"
)

// statement is an operator's account of the log of one node or client: either its
// process has ended and the log is complete, or all of it beyond ends is lost.
type statement struct {
	subject          party
	isLoss           bool
	unixMicroseconds uint64
	// ends holds the end of each surviving segment after a loss, or else of the last one.
	ends []msglog.Position
	// since, unless it is zero, is the earliest time that a loss can concern.
	since uint64
	// isUnsearched is true in a declaration of a loss whose signer found no segment of any process.
	isUnsearched bool
	// file is empty unless the statement was loaded from it.
	file string
}

func (s *statement) Code(c *codec.Codec) {
	(*format1Statement)(s).Code(c)
	codec.Uint(c, &s.since)
	c.Bool(&s.isUnsearched)
}

// findDeclaredStart returns s.since, or that of one of the subject's statements whose period contains s, or zero.
func (s *statement) findDeclaredStart(statements []*statement) uint64 {
	if s.since != 0 {
		return s.since
	}
	for _, dated := range statements {
		if dated.since != 0 && dated.since <= s.unixMicroseconds && s.unixMicroseconds <= dated.unixMicroseconds {
			return dated.since
		}
	}
	return 0
}

// format1Statement encodes the fields that both formats have.
type format1Statement statement

func (s *format1Statement) Code(c *codec.Codec) {
	s.subject.Code(c)
	c.Bool(&s.isLoss)
	codec.Uint(c, &s.unixMicroseconds)
	codec.List(c, &s.ends, (*msglog.Position).Code)
}

// signedStatement is the content of a statement file.
type signedStatement struct{ label, body, certificate, signature []byte }

func (s *signedStatement) Code(c *codec.Codec) {
	c.Bytes(&s.label)
	c.Bytes(&s.body)
	c.Bytes(&s.certificate)
	c.Bytes(&s.signature)
}

// Declaration describes a statement for [Declare].
type Declaration struct {
	// Subject is a node, whose incarnation is ignored, a client or an operator.
	Subject identity.Peer
	// IsLoss declares that all of the log that LogDirectories lack was lost with a disk.
	// Otherwise the subject's process has ended, and LogDirectories hold its last record.
	IsLoss bool
	// Since, if set, is the earliest time that the loss can concern, such as that of the copy from which
	// a disk was restored. It needs IsLoss and a node.
	Since           time.Time
	LogDirectories  []string
	Operator        *identity.Credentials
	OutputDirectory string
}

// Declare signs a statement about a log, and returns the new file. The statement
// names the ends of the surviving segments, so it excuses no later deletion.
func Declare(declaration Declaration) (string, error) {
	if signer := declaration.Operator.GetPeer(); signer.Role != identity.RoleOperator {
		return "", fmt.Errorf("signer is %v, expected the role %v", signer, identity.RoleOperator)
	}
	declared := statement{subject: getParty(declaration.Subject).getSubject(), isLoss: declaration.IsLoss}
	if since := declaration.Since; !since.IsZero() {
		if !declared.isLoss || !declared.subject.isNode() || since.After(time.Now()) {
			return "", fmt.Errorf("the loss starts at %s, expected a past time and the lost log of a node",
				formatTime(since))
		}
		declared.since = max(getMicroseconds(since), 1)
	}
	segments, err := msglog.ListSegments(declaration.LogDirectories...)
	if err != nil {
		return "", err
	}
	for _, copies := range slices.Backward(groupCopies(segments)) {
		end, isFound, err := findSegmentEnd(copies, declared.subject)
		if err != nil {
			return "", err
		}
		if isFound {
			if declared.ends = append(declared.ends, end); !declared.isLoss {
				break
			}
		}
	}
	declared.unixMicroseconds = getMicroseconds(time.Now())
	declared.isUnsearched = declared.isLoss && len(segments) == 0
	signed := signedStatement{label: []byte(statementLabel), body: codec.Encode(&declared), certificate: declaration.Operator.GetTLSCertificate().Certificate[0]}
	signed.signature = ed25519.Sign(declaration.Operator.GetSigningKey(), slices.Concat(signed.label, signed.body))
	if err := os.MkdirAll(declaration.OutputDirectory, 0o700); err != nil {
		return "", err
	}
	file := filepath.Join(declaration.OutputDirectory, fmt.Sprintf("%d-%s%s", declared.unixMicroseconds, rand.Text()[:8], statementExtension))
	return file, atomicfile.Write(file, codec.Encode(&signed))
}

// findSegmentEnd returns the end of the longest valid prefix among copies, if subject wrote them.
func findSegmentEnd(copies []msglog.Segment, subject party) (end msglog.Position, isFound bool, _ error) {
	for _, segment := range copies {
		reader, err := msglog.OpenReader(segment)
		if isReadFailure(err) {
			return end, false, err
		} else if err != nil {
			continue
		}
		if getParty(reader.GetHeader().Owner).getSubject() == subject {
			_, err = reader.SkipReleasedBlocks(never)
			for record := new(msglog.Record); err == nil; {
				err = reader.ReadRecord(record)
			}
			if summary := reader.GetSummary(); !isFound || summary.End.BlockCount > end.BlockCount {
				end, isFound = summary.End, true
			}
		}
		_ = reader.Close() // The file was only read.
		if isReadFailure(err) {
			return end, false, err
		}
	}
	return end, isFound, nil
}

// verifyCertificate returns the identity in certificate if one of authorities had
// certified it at the given time. Logs outlive certificates.
func verifyCertificate(certificate *x509.Certificate, authorities *x509.CertPool, unixMicroseconds uint64) (identity.Peer, error) {
	instant := getTime(unixMicroseconds)
	// A process keeps signing its chain with the certificate that it started with.
	if instant.After(certificate.NotAfter) {
		instant = certificate.NotAfter
	} else if instant.Before(certificate.NotBefore) {
		instant = certificate.NotBefore // Its clock is behind.
	}
	if err := identity.VerifyCertificate(authorities, certificate, x509.ExtKeyUsageClientAuth, instant); err != nil {
		return identity.Peer{}, err
	}
	return identity.ParsePeer(certificate)
}

func parseStatement(content []byte, authorities *x509.CertPool) (*statement, error) {
	var signed signedStatement
	parsed := new(statement)
	err := codec.Decode(content, &signed)
	var body codec.Message = parsed
	label := string(signed.label)
	isFormat1 := label == format1Label || label == format1UnsearchedLabel
	if isFormat1 {
		body, parsed.isUnsearched = (*format1Statement)(parsed), label == format1UnsearchedLabel
	}
	if err != nil || !isFormat1 && label != statementLabel || codec.Decode(signed.body, body) != nil {
		return nil, errors.New("file is not a statement of format 1 or 2")
	}
	certificate, err := x509.ParseCertificate(signed.certificate)
	if err != nil {
		return nil, err
	}
	signer, err := verifyCertificate(certificate, authorities, parsed.unixMicroseconds)
	if err != nil {
		return nil, err
	}
	if signer.Role != identity.RoleOperator || getTime(parsed.unixMicroseconds).After(certificate.NotAfter) {
		return nil, fmt.Errorf("signer is %v until %s, expected a valid operator", signer, formatTime(certificate.NotAfter))
	}
	return parsed, certificate.CheckSignature(x509.PureEd25519, slices.Concat(signed.label, signed.body), signed.signature)
}

// loadStatements fills a.statements from the log directories.
func (a *auditor) loadStatements() error {
	files, err := msglog.ListFiles(a.options.LogDirectories...)
	if err != nil {
		return err
	}
	for _, file := range files {
		if filepath.Ext(file) != statementExtension {
			continue
		}
		content, err := readStatementFile(file)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return fmt.Errorf("read statements: %w", err)
		}
		if parsed, err := parseStatement(content, a.options.Authorities); err != nil {
			a.revocable.addViolation(ClaimLogIntegrity, "statement %s is invalid: %v", file, err)
			a.revocable.extendAffectedPeriod(a.until)
		} else {
			parsed.file, a.statements[parsed.subject] = file, append(a.statements[parsed.subject], parsed)
		}
	}
	if a.round == nil {
		a.checkUnsearchedStatements()
	}
	return nil
}

// checkUnsearchedStatements lowers the claims for each declared loss that names no end because its signer saw
// no logs, until a later one has. Without a saved state, it would excuse the deletion of the subject's whole log.
func (a *auditor) checkUnsearchedStatements() {
	for subject, statements := range a.statements {
		var searchedAt, unsearchedAt uint64
		for _, declared := range statements {
			if declared.isUnsearched {
				unsearchedAt = max(unsearchedAt, declared.unixMicroseconds)
			} else if declared.isLoss {
				searchedAt = max(searchedAt, declared.unixMicroseconds)
			}
		}
		if unsearchedAt > searchedAt {
			a.addOverlap(allClaims, unsearchedAt,
				"the loss of %v was declared without access to any log; repeat `audit declare --lost` with the --logs of this audit", subject)
		}
	}
}

func readStatementFile(name string) ([]byte, error) {
	const maxStatementSize = 64 << 20
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxStatementSize))
}
