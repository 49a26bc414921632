package recovery

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
)

// maxEscapedSize leaves room in a file name of 255 bytes for a digest, and for
// the affixes of a temporary file.
const maxEscapedSize = 160

// GetFileName returns the relative name of the file that holds the secret of
// path: one of 256 subdirectories, then path with every byte outside [a-z0-9_-]
// escaped as %XX. Distinct paths get distinct names, also on a file system that
// ignores case.
func GetFileName(path string) string {
	digest := sha256.Sum256([]byte(path))
	var escaped strings.Builder
	for _, character := range []byte(path) {
		if 'a' <= character && character <= 'z' || '0' <= character && character <= '9' || character == '_' || character == '-' {
			escaped.WriteByte(character)
		} else {
			fmt.Fprintf(&escaped, "%%%02X", character)
		}
	}
	name := escaped.String()
	if name == "" || len(name) > maxEscapedSize {
		name = fmt.Sprintf("%.*s~%x", maxEscapedSize, name, digest[:16])
	}
	return filepath.Join(hex.EncodeToString(digest[:1]), name)
}

// CheckOutputPath returns an error if path, whose parent directory must exist, is
// inside a data directory.
func (s *DiskSet) CheckOutputPath(path string) error {
	parent, err := filepath.Abs(path)
	if err == nil {
		parent, err = filepath.EvalSymlinks(filepath.Dir(parent))
	}
	if err != nil {
		return err
	}
	for previous := ""; parent != previous; previous, parent = parent, filepath.Dir(parent) {
		parentInfo, err := os.Stat(parent)
		if err != nil {
			return err
		}
		for _, disk := range s.Disks {
			if info, err := os.Stat(disk.Directory); err == nil && os.SameFile(info, parentInfo) {
				return fmt.Errorf("output %s is inside data directory %s", path, disk.Directory)
			}
		}
	}
	return nil
}

// ManifestEntry is the JSON line that [DiskSet.ExportAll] writes for one version.
type ManifestEntry struct {
	Path string `json:"path"`
	// Status is "recovered", "deleted" or "failed".
	Status           string `json:"status"`
	Version          uint64 `json:"version"`
	IsReplaced       bool   `json:"replaced,omitempty"`
	WriteID          string `json:"write_id"`
	IsCommitted      bool   `json:"committed"`
	IsWriterVerified bool   `json:"writer_verified"`
	// File is relative to the output directory.
	File     string   `json:"file,omitempty"`
	Error    string   `json:"error,omitempty"`
	Warnings []string `json:"warnings,omitempty"`
}

// Summary counts the entries of a manifest.
type Summary struct {
	RecoveredCount, DeletedCount, FailedCount int
	// WarningCount counts the entries with a warning.
	WarningCount int
}

// ExportAll creates outputDirectory, which must not exist, and writes each secret
// to a file with mode 0600 in it. It writes a [ManifestEntry] for each path to manifest.
func (s *DiskSet) ExportAll(ctx context.Context, outputDirectory string, manifest io.Writer) (Summary, error) {
	var summary Summary
	if err := s.CheckOutputPath(outputDirectory); err != nil {
		return summary, err
	}
	if err := os.Mkdir(outputDirectory, 0o700); err != nil {
		return summary, fmt.Errorf("create the output directory: %w", err)
	}
	var mutex sync.Mutex
	encoder := json.NewEncoder(manifest)
	err := s.RecoverAll(ctx, func(result *Result) error {
		entry := ManifestEntry{
			Path: result.Path, Version: result.Version, WriteID: hex.EncodeToString(result.WriteID[:]),
			IsCommitted: result.IsCommitted, IsWriterVerified: result.IsWriterVerified, Warnings: result.Warnings,
			IsReplaced: result.IsReplaced,
		}
		var counter *int
		switch {
		case result.Err == nil:
			entry.Status, entry.File, counter = "recovered", GetFileName(result.Path), &summary.RecoveredCount
			if result.IsReplaced {
				entry.File += fmt.Sprintf(".v%d", result.Version) // GetFileName escapes each dot.
			}
			if err := atomicfile.Create(filepath.Join(outputDirectory, entry.File), result.Secret); err != nil {
				return err
			}
		case errors.Is(result.Err, ErrDeleted):
			entry.Status, counter = "deleted", &summary.DeletedCount
		default:
			entry.Status, entry.Error, counter = "failed", result.Err.Error(), &summary.FailedCount
		}
		mutex.Lock()
		defer mutex.Unlock()
		*counter++
		summary.WarningCount += min(len(entry.Warnings), 1)
		return encoder.Encode(&entry)
	})
	return summary, err
}
