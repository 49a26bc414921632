package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/admin/migrate"
)

// importSource is an opened source of an import.
type importSource struct {
	readRecords migrate.Source
	// description identifies the source in a state file. It is empty for a pipe,
	// which can be read only once.
	description string
	// isValidatedFirst is true if all records are checked before the first write.
	isValidatedFirst bool
	// chain is nil unless the source is backup directories, which have a record for every path that was ever deleted.
	chain *migrate.Chain
	// files are closed after the import.
	files []io.Closer
	// vault is nil unless the source is a server.
	vault *migrate.VaultSource
}

func (s *importSource) closeFiles() {
	for _, file := range s.files {
		_ = file.Close() // No file holds output.
	}
}

func isDirectory(name string) bool {
	information, err := os.Stat(name)
	return err == nil && information.IsDir()
}

// openChainSource authenticates every file before the first write.
func (f *importFlags) openChainSource(command *cobra.Command, directories []string) (*importSource, error) {
	options := migrate.ChainOptions{Selection: f.selection, Shard: f.shard, RestoresDestroyed: f.shouldRestoreDestroyed}
	var err error
	if options.Identities, err = loadIdentities(f.identityFiles); err == nil && command.Flags().Changed("as-of") {
		options.AsOf, err = parsePastTime("as-of", f.asOf, time.Now())
	}
	if err != nil {
		return nil, err
	}
	chain, err := migrate.OpenChain(command.Context(), directories, options)
	if err != nil {
		return nil, fmt.Errorf("%w; nothing was imported", err)
	}
	backups := chain.ListSelectedBackups()
	for _, backup := range backups {
		part := ""
		if len(backups) > 1 {
			part = fmt.Sprintf("%d segments of ", backup.SegmentCount)
		}
		fmt.Fprintf(command.ErrOrStderr(), "selected %s%s, link %d of its chain, taken from %s to %s\n", part, backup.Directory,
			backup.LinkCount, backup.StartedTime.Format(time.RFC3339Nano), backup.FinishedTime.Format(time.RFC3339Nano))
	}
	for _, name := range chain.IgnoredFiles {
		fmt.Fprintf(command.ErrOrStderr(), "warning: %s belongs to no backup directory, and is not read; import it by its own name\n", name)
	}
	// Only a pass over the records finds a wrong --select, an ambiguous --prefix, or a path that --into makes invalid.
	return &importSource{
		readRecords: chain.ReadRecords, description: chain.GetDescription(), chain: chain,
		isValidatedFirst: len(f.selection) > 0 || f.targetDirectory != "",
	}, nil
}

func (f *importFlags) openFileSource(command *cobra.Command, name string) (*importSource, error) {
	options := migrate.FileOptions{CSVOptions: f.csv, Selection: f.selection, Shard: f.shard}
	var err error
	if options.Identities, err = loadIdentities(f.identityFiles); err != nil {
		return nil, err
	}
	if name == "-" {
		return f.openStreamSource(command.Context(), command.InOrStdin(), options)
	}
	// Opening a named pipe waits for its writer.
	file, err := callUntilCanceled(command.Context(), func() (*os.File, error) { return os.Open(name) })
	if err != nil {
		return nil, err
	}
	source, err := f.newFileSource(command.Context(), file, options)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	source.files = append(source.files, file)
	return source, nil
}

func (f *importFlags) newFileSource(ctx context.Context, file *os.File, options migrate.FileOptions) (*importSource, error) {
	information, statErr := file.Stat()
	absoluteName, err := filepath.Abs(file.Name())
	if err := errors.Join(statErr, err); err != nil {
		return nil, err
	}
	if !information.Mode().IsRegular() {
		return f.openStreamSource(ctx, file, options)
	}
	// A digest of the content would let a reader of the state file confirm guessed secrets.
	description := fmt.Sprintf("%s, %d bytes, modified %s, CSV options %q",
		absoluteName, information.Size(), information.ModTime().UTC().Format(time.RFC3339Nano), options.CSVOptions)
	readRecords := migrate.NewFileSource(func() (io.Reader, error) {
		_, err := file.Seek(0, io.SeekStart)
		return file, err
	}, options)
	return &importSource{readRecords: readRecords, description: description, isValidatedFirst: true}, nil
}

// openStreamSource spools a backup, which must be authenticated before the first write.
func (f *importFlags) openStreamSource(ctx context.Context, input io.Reader, options migrate.FileOptions) (*importSource, error) {
	if f.isCheck { // It reads the input once.
		return &importSource{readRecords: migrate.NewFileSource(func() (io.Reader, error) { return input, nil }, options)}, nil
	}
	stream, err := callUntilCanceled(ctx, func() (*migrate.Stream, error) { return migrate.OpenStream(input) })
	if err != nil {
		return nil, fmt.Errorf("%w; nothing was imported", err)
	}
	return &importSource{
		readRecords: stream.NewSource(options), isValidatedFirst: stream.IsSpooled(),
		files: []io.Closer{stream},
	}, nil
}

func (f *importFlags) openVaultSource(command *cobra.Command) (*importSource, error) {
	options := migrate.VaultOptions{
		Limits: f.Limits, Location: f.vaultLocation,
		Address: os.Getenv("VAULT_ADDR"), Token: os.Getenv("VAULT_TOKEN"), Namespace: os.Getenv("VAULT_NAMESPACE"),
		AllowsPlaintext: f.allowsPlaintext, Selection: f.selection, Shard: f.shard, DroppedMetadata: f.droppedMetadata,
		KeepsVersions: f.keepsVersions,
		OnThrottle: func(rate float64) {
			fmt.Fprintf(command.ErrOrStderr(),
				"the rate limit of the Vault server blocked the import; continuing at %.1f requests/s\n", rate)
		},
	}
	if options.Address == "" || options.Token == "" {
		return nil, errors.New("--from-vault needs the environment variables VAULT_ADDR and VAULT_TOKEN")
	}
	var err error
	if options.TLS, err = migrate.LoadVaultTLS(os.Getenv); err != nil {
		return nil, err
	}
	vault, err := migrate.OpenVaultSource(command.Context(), options)
	if err != nil {
		return nil, err
	}
	// A file is checked before the first write, but a server's records are not.
	if f.prefix != "" {
		isAmbiguous, err := vault.HasSecretWithin(command.Context(), strings.TrimSuffix(f.prefix, "/"))
		if err != nil {
			return nil, err
		} else if isAmbiguous {
			return nil, migrate.ErrAmbiguousPrefix
		}
	}
	description := fmt.Sprintf("%q of %s, namespace %q", options.Location, options.Address, options.Namespace)
	if mountID := vault.GetMountID(); mountID != "" {
		description += fmt.Sprintf(", mount %q", mountID)
	}
	return &importSource{readRecords: vault.ReadRecords, description: description, vault: vault}, nil
}
