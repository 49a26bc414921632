package audit

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

const (
	extractFormatVersion = 6
	// summaryFile, in an extract, holds an extractSummary.
	summaryFile = "summary"
	// MaxPartCount bounds the files that [Extract] holds open.
	MaxPartCount = 4096
)

// extractSettings are equal in all extracts of one audit.
type extractSettings struct {
	FormatVersion int
	// SaltDigest identifies the cluster.
	SaltDigest        [sha256.Size]byte
	UntilMicroseconds int64
	TimeMargin        time.Duration
	PartCount         int
	// GroupCount is that of the cluster map.
	GroupCount int
}

// extractSummary is the result of the first phase on one machine, apart from the facts.
type extractSummary struct {
	Settings        extractSettings
	PartDigests     [][sha256.Size]byte
	Chains          map[msglog.ChainID]chainState
	Statements      [][]byte
	History         history
	UndeclaredParts []gap
	Report          Report
}

func getPartFile(directory string, part int) string {
	return filepath.Join(directory, fmt.Sprintf("part-%d", part))
}

// selectPart uses the end of key, because shards use its start.
func selectPart(key factKey, partCount int) int {
	return int(binary.BigEndian.Uint32(key[len(key)-4:]) % uint32(partCount))
}

// Extract is the first step of an audit on several machines. It reads the logs of one
// machine, which must include all segments and statements of each of its nodes and
// clients. It writes a summary and partCount files of facts to the new directory.
// [EvaluatePart] and [Conclude] follow. options.Until is required.
func Extract(ctx context.Context, options Options, partCount int, directory string) (*ReadCounts, error) {
	if partCount < 1 || partCount > MaxPartCount || options.Until.IsZero() || options.Path != "" || options.StateDirectory != "" {
		return nil, fmt.Errorf("extract has %d parts; expected 1 to %d, an end time, and neither a path nor a saved state", partCount, MaxPartCount)
	}
	a, err := newAuditor(options)
	if err != nil {
		return nil, err
	}
	files := &shardFiles{directory: filepath.Join(directory, spillPrefix)}
	if err := cmp.Or(os.Mkdir(directory, 0o700), os.Mkdir(files.directory, 0o700)); err != nil {
		return nil, fmt.Errorf("create extract: %w", err)
	}
	defer os.RemoveAll(files.directory)
	if err := errors.Join(a.readLogs(ctx, files), files.closeFiles()); err != nil {
		return nil, err
	}
	summary := &extractSummary{
		Settings: extractSettings{
			extractFormatVersion, sha256.Sum256(options.Map.Salt), options.Until.UnixMicro(), a.options.TimeMargin, partCount,
			len(options.Map.Groups),
		},
		Chains: map[msglog.ChainID]chainState{}, History: a.history, UndeclaredParts: a.undeclaredParts, Report: a.report,
	}
	for id, current := range a.chains {
		summary.Chains[id] = current.chainState
	}
	for _, statements := range a.statements {
		for _, declared := range statements {
			summary.Statements = append(summary.Statements, codec.Encode(declared))
		}
	}
	if summary.PartDigests, err = writeParts(ctx, files, partCount, directory); err != nil {
		return nil, err
	}
	return &a.report.Read, saveDocument(filepath.Join(directory, summaryFile), summary)
}

type partWriter struct {
	*bufio.Writer
	file   *os.File
	digest hash.Hash
}

// writeParts moves the facts in files to the parts in directory.
func writeParts(ctx context.Context, files *shardFiles, partCount int, directory string) (digests [][sha256.Size]byte, err error) {
	var writers []partWriter
	for part := 0; part < partCount && err == nil; part++ {
		var file *os.File
		if file, err = os.OpenFile(getPartFile(directory, part), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err == nil {
			digest := sha256.New()
			writers = append(writers, partWriter{bufio.NewWriterSize(io.MultiWriter(file, digest), spillSize), file, digest})
		}
	}
	reader := newFactReader(0, "")
	for shard := 0; shard < shardCount && err == nil; shard++ {
		err = cmp.Or(reader.visitFacts(files.getShard(shard), func(f fact) {
			_, _ = writers[selectPart(f.getKey(), partCount)].Write(f) // Flush returns the first error.
		}), os.RemoveAll(getShardFile(files.directory, shard)), ctx.Err())
	}
	for _, writer := range writers {
		err = cmp.Or(err, errors.Join(writer.Flush(), writer.file.Close()))
		digests = append(digests, [sha256.Size]byte(writer.digest.Sum(nil)))
	}
	return digests, err
}
