package cli

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/recovery"
	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
)

// errStaleResult follows a recovery that succeeded otherwise. Nothing on a disk
// tells the last state of a node from an old copy.
var errStaleResult = errors.New("the result is written, but may be outdated; --allow-stale accepts that")

type recoverFlags struct {
	allowsStale                    bool
	keyPaths                       []string
	mapFile, path, writeID, output string
	writerKeyFile                  string
	recoversAll, allowsUnverified  bool
	includesHistory                bool
	version                        uint64
}

func newRecoverCommand() *cobra.Command {
	var flags recoverFlags
	command := &cobra.Command{
		Use:   "recover --key FILE_OR_DIRECTORY --writer-keys FILE (--path PATH | --all --output DIRECTORY) DATA_DIRECTORY...",
		Short: "Recover secrets offline from the disks of stopped nodes",
		Long: "Combine any 8 shares from the data directories, without a running cluster and without changing them.\n" +
			"The result is the latest version that these disks show. Its freshness is unverified, so the\n" +
			"exit code is 8 after the result is written, or 0 with --allow-stale.",
		Example: "  sharevault recover --key .sharevault/keys --writer-keys .sharevault/keys/writer.keys --path db/password .sharevault/data/*",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			err := flags.runRecovery(command.Context(), directories, command.OutOrStdout(), command.ErrOrStderr())
			if err == nil && !flags.allowsStale {
				return errStaleResult
			}
			return err
		},
	}
	command.Flags().StringArrayVar(&flags.keyPaths, "key", nil, "node key file, or directory of them; repeatable")
	command.Flags().StringVar(&flags.writerKeyFile, "writer-keys", "", "writer key ring, which authenticates each value")
	command.Flags().BoolVar(&flags.allowsUnverified, "allow-unverified", false, "recover without --writer-keys; a value that a node forged is then not detected")
	command.Flags().BoolVar(&flags.allowsStale, "allow-stale", false, "exit with 0 although the result may be outdated")
	command.Flags().StringVar(&flags.mapFile, "map", "", "cluster map file; lets errors name the nodes that hold missing shares")
	command.Flags().StringVar(&flags.path, "path", "", "path of the secret to recover")
	command.Flags().StringVar(&flags.writeID, "write-id", "", "with --path: recover this write, even if it is superseded, deleted or uncommitted")
	command.Flags().BoolVar(&flags.recoversAll, "all", false, "recover every secret, and print one JSON line for each path")
	command.Flags().StringVar(&flags.output, "output", "", "new file for --path (default: standard output), or new directory for --all")
	command.Flags().Uint64Var(&flags.version, "version", 0, "with --path: recover this retained version (default: the latest)")
	command.Flags().BoolVar(&flags.includesHistory, "history", false, "with --all: also recover the retained versions")
	command.MarkFlagsMutuallyExclusive("version", "write-id", "all")
	command.MarkFlagsMutuallyExclusive("history", "path")
	command.MarkFlagsOneRequired("path", "all")
	command.MarkFlagsMutuallyExclusive("path", "all")
	cobra.CheckErr(command.MarkFlagRequired("key"))
	return command
}

// parseSelection validates the flags that select secrets, and returns --write-id.
func (f *recoverFlags) parseSelection() (writeID sharing.WriteID, err error) {
	if f.recoversAll {
		if f.output == "" {
			err = errors.New("--all needs --output DIRECTORY")
		}
		return writeID, err
	}
	decoded, err := hex.DecodeString(f.writeID)
	if copy(writeID[:], decoded); f.writeID != "" && (err != nil || len(decoded) != len(writeID) || writeID == sharing.WriteID{}) {
		return writeID, fmt.Errorf("--write-id is %q, expected a nonzero ID of %d hexadecimal digits", f.writeID, 2*len(writeID))
	}
	return writeID, client.ValidatePath(f.path)
}

func (f *recoverFlags) runRecovery(ctx context.Context, directories []string, stdout, stderr io.Writer) (err error) {
	writeID, err := f.parseSelection()
	if err != nil {
		return err
	}
	if f.writerKeyFile == "" && !f.allowsUnverified {
		return errors.New("recover needs --writer-keys FILE to detect a forged value, or --allow-unverified if the writer key ring is lost")
	}
	keys, err := recovery.LoadKeys(f.keyPaths)
	if err != nil {
		return err
	}
	var clusterMap *placement.Map
	if f.mapFile != "" {
		if clusterMap, err = config.LoadMap(f.mapFile); err != nil {
			return err
		}
	}
	disks, err := recovery.OpenDisks(directories, keys, clusterMap)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disks.Close()) }()
	if f.writerKeyFile == "" {
		fmt.Fprintln(stderr, "the writer is unverified: without --writer-keys, a value that a node forged is not detected")
	} else if disks.WriterKeys, err = writerkey.LoadRing(f.writerKeyFile); err != nil {
		return err
	}
	printRecoveryDisks(stderr, disks)
	if disks.CountUsable() == 0 {
		return fmt.Errorf("none of the %d data directories is usable", len(directories))
	}
	fmt.Fprintln(stderr, "freshness is unverified: other or later disks may hold a later version or a delete")
	if !f.recoversAll {
		return f.recoverPath(ctx, disks, writeID, stdout, stderr)
	}
	disks.IncludesHistory = f.includesHistory
	summary, err := disks.ExportAll(ctx, f.output, stdout)
	if err != nil {
		return err
	}
	fmt.Fprintf(stderr, "%d recovered, %d deleted, %d failed, %d with warnings\n",
		summary.RecoveredCount, summary.DeletedCount, summary.FailedCount, summary.WarningCount)
	if summary.FailedCount > 0 {
		return fmt.Errorf("%d paths were not recovered; their JSON lines give the reasons", summary.FailedCount)
	}
	return nil
}

func printRecoveryDisks(stderr io.Writer, disks *recovery.DiskSet) {
	for _, disk := range disks.Disks {
		switch {
		case disk.Err != nil:
			fmt.Fprintf(stderr, "skipped %s: %v\n", disk.Directory, disk.Err)
		case disk.Owner != nil:
			fmt.Fprintf(stderr, "opened %s (node %v) with node key %s\n", disk.Directory, disk.Owner, disk.KeyFile)
		default:
			fmt.Fprintf(stderr, "opened %s with node key %s\n", disk.Directory, disk.KeyFile)
		}
		if disk.DamagedRecordCount > 0 {
			fmt.Fprintf(stderr, "warning: %s has lost at least %d records to damage\n", disk.Directory, disk.DamagedRecordCount)
		}
	}
}

func (f *recoverFlags) recoverPath(ctx context.Context, disks *recovery.DiskSet, writeID sharing.WriteID, stdout, stderr io.Writer) error {
	if f.output != "" {
		if err := disks.CheckOutputPath(f.output); err != nil {
			return err
		}
	}
	var result *recovery.Result
	if f.version != 0 {
		result = disks.RecoverVersion(ctx, f.path, f.version)
	} else {
		result = disks.RecoverSecret(ctx, f.path, writeID)
	}
	defer clear(result.Secret)
	for _, warning := range result.Warnings {
		fmt.Fprintln(stderr, "warning:", warning)
	}
	switch {
	case errors.Is(result.Err, recovery.ErrNoRecord) && disks.CountSkipped() > 0:
		return fmt.Errorf("recover %q: %w, but %d directories were skipped", f.path, result.Err, disks.CountSkipped())
	case errors.Is(result.Err, recovery.ErrDeleted) || errors.Is(result.Err, recovery.ErrNoRecord):
		return fmt.Errorf("%w: %q: %w", client.ErrNotFound, f.path, result.Err)
	case result.Err != nil:
		return fmt.Errorf("recover %q: %w", f.path, result.Err)
	case f.writeID != "":
		fmt.Fprintf(stderr, "recovered write %x of %q, which may be superseded, deleted or uncommitted\n", writeID, f.path)
	case result.IsCommitted:
		fmt.Fprintf(stderr, "recovered version %d of %q (committed)\n", result.Version, f.path)
	default:
		fmt.Fprintf(stderr, "recovered version %d of %q (accepted; no disk shows it committed)\n", result.Version, f.path)
	}
	if f.output != "" {
		return atomicfile.Create(f.output, result.Secret)
	}
	_, err := stdout.Write(result.Secret)
	return err
}
