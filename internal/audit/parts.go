package audit

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
)

// partResult is the result of the second phase for one part of the facts.
type partResult struct {
	// ExtractsDigest identifies the set of extracts, and so their format version.
	ExtractsDigest [sha256.Size]byte
	Part           int
	Gaps           []gap
	Report         Report
	Strays         strayDeltas
}

// mergedExtracts is an auditor in its state after the first phase.
type mergedExtracts struct {
	*auditor
	summaries []extractSummary
	digest    [sha256.Size]byte
}

// mergeExtracts takes options.Until and options.TimeMargin from the extracts.
func mergeExtracts(options Options, directories []string) (m *mergedExtracts, err error) {
	if len(directories) == 0 || options.Map == nil {
		return nil, errors.New("audit needs an extract and Options.Map")
	}
	m = &mergedExtracts{summaries: make([]extractSummary, len(directories))}
	for index, directory := range directories {
		summary := &m.summaries[index]
		digest, err := loadDocument(filepath.Join(directory, summaryFile), summary)
		if err != nil {
			return nil, fmt.Errorf("read extract: %w", err)
		}
		expected := m.summaries[0].Settings
		expected.FormatVersion, expected.SaltDigest, expected.PartCount = extractFormatVersion, sha256.Sum256(options.Map.Salt), max(expected.PartCount, 1)
		expected.GroupCount = len(options.Map.Groups)
		if summary.Settings != expected || len(summary.PartDigests) != expected.PartCount {
			return nil, fmt.Errorf("extract %s differs in format version, cluster, group count, end time, time margin or part count from the map and from %s", directory, directories[0])
		}
		subtle.XORBytes(m.digest[:], m.digest[:], digest[:])
	}
	settings := m.summaries[0].Settings
	options.Until, options.TimeMargin = time.UnixMicro(settings.UntilMicroseconds), settings.TimeMargin
	if m.auditor, err = newAuditor(options); err != nil {
		return nil, err
	}
	for index := range m.summaries {
		if err := m.addSummary(&m.summaries[index]); err != nil {
			return nil, fmt.Errorf("extract %s: %w", directories[index], err)
		}
	}
	m.sortLives()
	m.checkContinuity()
	return m, nil
}

func (a *auditor) addSummary(summary *extractSummary) error {
	for id, state := range summary.Chains {
		if a.chains[id] != nil {
			return fmt.Errorf("chain %v of %v is also in another extract", id, state.Owner)
		}
		a.chains[id] = &chain{chainState: state, id: id}
	}
	for _, encoding := range summary.Statements {
		declared := new(statement)
		if err := codec.Decode(encoding, declared); err != nil {
			return fmt.Errorf("decode a statement: %w", err)
		}
		a.statements[declared.subject] = append(a.statements[declared.subject], declared)
	}
	for named, namedAt := range summary.History.Incarnations {
		a.addIncarnation(named, namedAt)
	}
	a.Gaps = append(a.Gaps, summary.History.Gaps...)
	a.undeclaredParts = append(a.undeclaredParts, summary.UndeclaredParts...)
	a.addGroups(summary.History.Groups)
	a.addMessageTimes(summary.History.LastMessageTimes)
	for _, lives := range summary.History.AnnouncedLives {
		for _, life := range lives {
			a.addAnnouncedLife(life)
		}
	}
	maps.Copy(a.UsedGroups, summary.History.UsedGroups)
	a.Operators.addAll(&summary.History.Operators)
	a.HasUnidentifiedChain = a.HasUnidentifiedChain || summary.History.HasUnidentifiedChain
	a.report.addReport(&summary.Report)
	return nil
}

// EvaluatePart evaluates one part of the facts, and writes resultFile for [Conclude].
// Each of extractDirectories needs only its summary and that part. Temporary files go
// beside resultFile.
func EvaluatePart(ctx context.Context, options Options, extractDirectories []string, part int, resultFile string) (*HistoryCounts, error) {
	m, err := mergeExtracts(options, extractDirectories)
	if err != nil {
		return nil, err
	}
	if partCount := m.summaries[0].Settings.PartCount; part < 0 || part >= partCount {
		return nil, fmt.Errorf("part is %d, expected 0 to %d", part, partCount-1)
	}
	var partFiles []string
	for index, directory := range extractDirectories {
		partFiles = append(partFiles, getPartFile(directory, part))
		if err := cmp.Or(verifyFileDigest(partFiles[index], m.summaries[index].PartDigests[part]), ctx.Err()); err != nil {
			return nil, err
		}
	}
	spillDirectory, err := os.MkdirTemp(filepath.Dir(resultFile), spillPrefix)
	if err != nil {
		return nil, fmt.Errorf("create a directory for shards: %w", err)
	}
	defer os.RemoveAll(spillDirectory)
	files, reader := &shardFiles{directory: spillDirectory}, newFactReader(0, "")
	if err := reader.divideFacts(factSource{files: partFiles}, 0, files); err != nil {
		return nil, err
	}
	// Conclude repeats the findings up to here.
	m.findings = newFindings()
	m.revocable = m.findings
	if err := m.evaluateAllFacts(ctx, files); err != nil {
		return nil, err
	}
	m.mergeGaps()
	return &m.report.History, saveDocument(resultFile, &partResult{m.digest, part, m.Gaps, m.report, m.Strays})
}

// Conclude returns the report that [Run] gives for all logs together. It needs the
// summary of every extract, and the result of every part.
func Conclude(options Options, extractDirectories, resultFiles []string) (*Report, error) {
	m, err := mergeExtracts(options, extractDirectories)
	if err != nil {
		return nil, err
	}
	hasResult := make([]bool, m.summaries[0].Settings.PartCount)
	for _, file := range resultFiles {
		var result partResult
		if _, err := loadDocument(file, &result); err != nil {
			return nil, fmt.Errorf("read result: %w", err)
		}
		if result.ExtractsDigest != m.digest || result.Part < 0 || result.Part >= len(hasResult) || hasResult[result.Part] {
			return nil, fmt.Errorf("result %s is from other extracts, or repeats part %d", file, result.Part)
		}
		hasResult[result.Part], m.Gaps = true, append(m.Gaps, result.Gaps...)
		m.report.addReport(&result.Report)
		m.Strays.addAll(&result.Strays)
	}
	if part := slices.Index(hasResult, false); part >= 0 {
		return nil, fmt.Errorf("part %d of %d has no result", part, len(hasResult))
	}
	return m.concludeRun(), nil
}
