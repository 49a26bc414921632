package migrate

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"filippo.io/age"

	"sharevault/client"
)

// A backup is an age file of JSON Lines: backupHeader, then one backupRecord per
// secret in byte order of the paths. age authenticates the end of the file, which
// is written only after the last secret.
const (
	backupFormatVersion = 1
	backupHeaderPrefix  = `{"format":"sharevault-backup",`
	backupHeader        = backupHeaderPrefix + `"format_version":1}`
)

type backupRecord struct {
	Path        string    `json:"path"`
	Version     uint64    `json:"version"`
	CreatedTime time.Time `json:"created_time"`
	Value       []byte    `json:"value_base64"`
}

// Exporter writes the secrets of a cluster to a backup.
type Exporter struct {
	Limits
	Store Store
	// Prefix is the directory to export; the empty prefix selects all secrets.
	Prefix     string
	Recipients []age.Recipient
	// OnProgress is called after each secret.
	OnProgress func(secretCount int)
	// OnUnreadable, if set, receives the error of each secret that stays unavailable,
	// which is then omitted. Otherwise such a secret fails the export.
	OnUnreadable func(error)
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
	err = runPipeline(ctx, e.Concurrency, e.listPaths, e.encodeSecret, func(secret encodedSecret) error {
		switch {
		case errors.Is(secret.readErr, client.ErrNotFound):
			return nil // It was deleted after it was listed.
		case errors.Is(secret.readErr, client.ErrUnavailable) && e.OnUnreadable != nil:
			e.OnUnreadable(secret.readErr)
			return nil
		case secret.readErr != nil:
			return secret.readErr
		}
		defer clear(secret.line)
		secretCount++
		e.OnProgress(secretCount)
		_, _ = buffered.Write(secret.line)
		return buffered.WriteByte('\n')
	})
	if err == nil {
		err = buffered.Flush()
	}
	if err != nil {
		return secretCount, err
	}
	return secretCount, encrypted.Close()
}

func (e *Exporter) listPaths(ctx context.Context, emit func(path string) error) error {
	options := client.ListOptions{Prefix: e.Prefix, Limit: client.MaxListLimit, IsRecursive: true}
	for {
		page, err := retryOperation(ctx, e.RetryTimeout, func() (client.Page, error) { return e.Store.List(ctx, options) })
		if err != nil {
			return err
		}
		for _, path := range page.Paths {
			if err := emit(path); err != nil {
				return err
			}
		}
		if options.After = page.Next; page.Next == "" {
			return nil
		}
	}
}

// encodedSecret is a line of the backup, or the reason why a path has none.
type encodedSecret struct {
	line    []byte
	readErr error
}

func (e *Exporter) encodeSecret(ctx context.Context, path string) (encodedSecret, error) {
	secret, err := retryOperation(ctx, e.RetryTimeout, func() (client.Secret, error) { return e.Store.Get(ctx, path) })
	if err != nil {
		return encodedSecret{readErr: fmt.Errorf("read %q: %w", path, err)}, nil
	}
	defer clear(secret.Value)
	line, err := json.Marshal(backupRecord{Path: path, Version: secret.Version, CreatedTime: secret.CreatedAt, Value: secret.Value})
	return encodedSecret{line: line}, err
}
