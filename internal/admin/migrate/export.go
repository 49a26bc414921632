package migrate

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"filippo.io/age"

	"github.com/wayward-custody/sharevault/client"
)

var errNoReadQuorum = fmt.Errorf("%w: the key range has no read quorum", client.ErrUnavailable)

// Exporter writes the secrets of a cluster to a single backup file.
type Exporter struct {
	Limits
	Store Store
	// Prefix is the directory to export; the empty prefix selects all secrets. Any other must select one.
	Prefix     string
	Recipients []age.Recipient
	// OnProgress is called after each secret.
	OnProgress func(secretCount int)
	// OnUnreadable, if set, receives the error of each secret that stays unavailable,
	// which the backup then only names. Otherwise such a secret fails the export.
	OnUnreadable func(error)
	// UnlistedRanges receives, if OnUnreadable is set, the key ranges that stay without a read
	// quorum. The backup may lack secrets of theirs that OnUnreadable has not received.
	UnlistedRanges []int
}

// WriteBackup writes every secret whose put was acknowledged before the call and
// that is not deleted since, each in a version that was current during the call.
// After an error, output holds a file that age reports as truncated.
func (e *Exporter) WriteBackup(ctx context.Context, output io.Writer) (secretCount int, err error) {
	encrypted, err := age.Encrypt(output, e.Recipients...)
	if err != nil {
		return 0, err
	}
	buffered := bufio.NewWriter(encrypted)
	_, _ = buffered.WriteString(backupHeader + "\n") // The writer repeats its first error.
	listPaths, unreadableCount := e.listPaths, 0
	if e.OnUnreadable != nil {
		listPaths = e.scanPaths
	}
	err = runPipeline(ctx, e.Concurrency, listPaths, e.encodeSecret, func(secret encodedSecret) error {
		switch {
		case errors.Is(secret.readErr, client.ErrNotFound):
			return nil // It was deleted after it was listed.
		case errors.Is(secret.readErr, client.ErrUnavailable) && e.OnUnreadable != nil:
			unreadableCount++
			e.OnUnreadable(secret.readErr)
			_, err := buffered.WriteString(backupOmission{Path: secret.path}.formatLine())
			return err
		case secret.readErr != nil:
			return secret.readErr
		}
		defer clear(secret.line)
		secretCount++
		e.OnProgress(secretCount)
		_, _ = buffered.Write(secret.line)
		return buffered.WriteByte('\n')
	})
	if err == nil && e.Prefix != "" && secretCount+unreadableCount+len(e.UnlistedRanges) == 0 {
		err = fmt.Errorf("%w: no secret is below --prefix %q", client.ErrNotFound, e.Prefix)
	}
	if err == nil && len(e.UnlistedRanges) > 0 {
		_, err = buffered.WriteString(backupOmission{UnlistedRanges: e.UnlistedRanges}.formatLine())
	}
	if err == nil {
		_, _ = buffered.WriteString(formatBackupTrailer(secretCount) + "\n")
		err = buffered.Flush()
	}
	if err != nil {
		return secretCount, err
	}
	return secretCount, encrypted.Close()
}

func (e *Exporter) listPaths(ctx context.Context, emit func(client.ScannedPath) error) error {
	options := client.ListOptions{Prefix: e.Prefix, Limit: client.MaxListLimit, IsRecursive: true}
	for {
		page, err := retryOperation(ctx, e.RetryTimeout, func() (client.Page, error) { return e.Store.List(ctx, options) })
		if err != nil {
			return err
		}
		for _, path := range page.Paths {
			if err := emit(client.ScannedPath{Path: path}); err != nil {
				return err
			}
		}
		if options.After = page.Next; page.Next == "" {
			return nil
		}
	}
}

// scanPaths is listPaths for a damaged cluster, in which no path or key range fails the others.
func (e *Exporter) scanPaths(ctx context.Context, emit func(client.ScannedPath) error) error {
	options := client.ScanOptions{Prefix: e.Prefix}
	for {
		page, err := retryOperation(ctx, e.RetryTimeout, func() (client.ScanPage, error) {
			page, err := e.Store.ScanPaths(ctx, options)
			// Each range is waited for once, not for every page.
			page.MissingRanges = slices.DeleteFunc(page.MissingRanges, func(index int) bool {
				return slices.Contains(e.UnlistedRanges, index)
			})
			if err == nil && len(page.MissingRanges) > 0 {
				err = errNoReadQuorum
			}
			return page, err
		})
		if err != nil && !errors.Is(err, errNoReadQuorum) {
			return err
		}
		e.UnlistedRanges = append(e.UnlistedRanges, page.MissingRanges...)
		for _, path := range page.Paths {
			if err := emit(path); err != nil {
				return err
			}
		}
		if options.Start = page.Next; page.Next == "" {
			return nil
		}
	}
}

// encodedSecret is a line of the backup, or the reason why a path has none.
type encodedSecret struct {
	path    string
	line    []byte
	readErr error
}

func (e *Exporter) encodeSecret(ctx context.Context, scanned client.ScannedPath) (encodedSecret, error) {
	path := scanned.Path
	retryTimeout := e.RetryTimeout
	if scanned.IsRangeMissing {
		retryTimeout = 0 // The listing has used the retries, but 8 share holders still suffice for a read.
	}
	record, err := retryThrottled(ctx, e.Throttle, retryTimeout, func() (*backupRecord, error) {
		return readBackupRecord(ctx, e.Store, path)
	})
	if err != nil || record == nil || record.IsDeleted {
		return encodedSecret{path: path, readErr: cmp.Or(err, client.ErrNotFound)}, nil
	}
	defer clear(record.Value)
	record.destruction = destruction{}
	line, err := json.Marshal(record)
	return encodedSecret{line: line}, err
}
