package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/admin/keyadmin"
	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/gateway/accesslog"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
)

// writerKeyFlags are the flags of the commands on the writer_key_file of a client.
type writerKeyFlags struct {
	bulkFlags
	limits         bulk.Limits
	shard          bulk.Shard
	checkpointFile string
	isJSON         bool
}

func (f *writerKeyFlags) addScanFlags(command *cobra.Command) {
	f.addFlags(command)
	f.addAccessLogFlag(command)
	addThrottleFlags(command, &f.limits, keyadmin.DefaultScanConcurrency, "paths")
	command.Flags().Float64Var(&f.limits.Rate, "rate", 0, "most paths in a second; 0 means no limit")
}

func (f *writerKeyFlags) loadRing() (*config.Client, *writerkey.Ring, error) {
	settings, err := config.LoadClient(f.getClientConfigFile())
	if err != nil {
		return nil, nil, err
	}
	if settings.WriterKeyFile == "" {
		return nil, nil, fmt.Errorf("configuration %s has no writer_key_file", f.getClientConfigFile())
	}
	ring, err := writerkey.LoadRing(settings.WriterKeyFile)
	return settings, ring, err
}

func (f *writerKeyFlags) updateRing(change func(*writerkey.Ring) (*writerkey.Ring, error)) error {
	settings, _, err := f.loadRing()
	if err != nil {
		return err
	}
	return keyadmin.UpdateWriterKeys(settings.WriterKeyFile, change)
}

func (f *writerKeyFlags) useVault(command *cobra.Command, settings *config.Client, operation func(*bulkClient) error) error {
	if err := f.limits.Validate(); err != nil {
		return err
	}
	vault, err := f.openBulkClient(command, settings)
	if err != nil {
		return err
	}
	err = operation(vault)
	return errors.Join(err, vault.Close())
}

func (f *writerKeyFlags) scanValues(
	command *cobra.Command, vault *bulkClient, rewriteRing *writerkey.Ring,
) (_ *keyadmin.WriterKeyUsage, err error) {
	opened := embedded.GetCoordinator(vault.vault)
	options := keyadmin.ScanOptions{
		RewriteRing: rewriteRing, Shard: f.shard,
		GetRange: func(path string) placement.RangeIndex { return opened.GetMap().HashPath(path).GetRange() },
	}
	if rewriteRing != nil {
		jobName := fmt.Sprintf("rewrite of shard %v of cluster %v under key %v",
			&f.shard, writerkey.NewClusterID(opened.GetMap().Get().Salt), rewriteRing.GetActiveID())
		if options.Checkpoint, err = bulk.OpenCheckpoint(f.checkpointFile, jobName); err != nil {
			return nil, err
		}
	}
	throttle, stopThrottle := bulk.StartThrottle(opened, f.limits)
	defer stopThrottle()
	options.Throttle, options.OnProgress = throttle, newProgressLog(command.ErrOrStderr()).printJobProgress
	logged := accesslog.RewriteClient{Client: &vault.Client, Rewriter: vault.vault}
	return keyadmin.ScanValues(command.Context(), logged, options)
}

func newWriterKeyCreateCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:   "create FILE",
		Short: "Write a key ring with one random key to a new file",
		Long: "Write a key ring with one random key to a new file. If FILE is the writer_key_file of the\n" +
			"configuration, the ring replaces a lost one: it may write, and overwrite the values of earlier keys.",
		Example: "  sharevault keys writer create cluster/keys/writer.keys --dir cluster",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			cluster, err := findClusterOfRing(flags.getClientConfigFile(), arguments[0])
			if err != nil {
				return err
			}
			return writerkey.CreateClusterRing(arguments[0], cluster)
		},
	}
	flags.addFlags(command)
	return command
}

// findClusterOfRing returns the empty ID unless configFile exists and has ringFile as its writer_key_file.
func findClusterOfRing(configFile, ringFile string) (writerkey.ClusterID, error) {
	settings, err := config.LoadClient(configFile)
	if errors.Is(err, os.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	expectedDirectory, expectedErr := os.Stat(filepath.Dir(settings.WriterKeyFile))
	directory, err := os.Stat(filepath.Dir(ringFile))
	if isSameDirectory := expectedErr == nil && err == nil && os.SameFile(expectedDirectory, directory); !isSameDirectory ||
		filepath.Base(settings.WriterKeyFile) != filepath.Base(ringFile) {
		return "", nil
	}
	clusterMap, err := config.LoadMap(settings.MapFile)
	if err != nil {
		return "", err
	}
	return writerkey.NewClusterID(clusterMap.Salt), nil
}

func newWriterKeyCommand() *cobra.Command {
	return newCommandGroup("writer", "Manage the key ring with which clients authenticate values",
		newWriterKeyListCommand(), newWriterKeyCreateCommand(), newWriterKeyAddCommand(),
		newWriterKeyActivateCommand(), newWriterKeyRewriteCommand(), newWriterKeyRemoveCommand())
}

func newWriterKeyListCommand() *cobra.Command {
	var flags writerKeyFlags
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the IDs of the keys, oldest first",
		Example: "  sharevault keys writer list",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, ring, err := flags.loadRing()
			if err != nil {
				return err
			}
			var text strings.Builder
			for _, id := range ring.ListIDs() {
				if text.WriteString(id.String()); id == ring.GetActiveID() {
					text.WriteString(" active")
				}
				text.WriteString("\n")
			}
			return printReport(command.OutOrStdout(), flags.isJSON, map[string]any{"key_ids": ring.ListIDs(), "active_key_id": ring.GetActiveID()}, text.String())
		},
	}
	flags.addFlags(command)
	addJSONFlag(command, &flags.isJSON)
	return command
}

func newWriterKeyAddCommand() *cobra.Command {
	var savedRingFile string
	var flags writerKeyFlags
	command := &cobra.Command{
		Use:     "add",
		Short:   "Add a key for readers, and print its ID",
		Long:    "Add a key to writer_key_file. Copy the file to every client, gateway and operator before you activate the key.",
		Example: "  KEY_ID=$(sharevault keys writer add)",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var ids []writerkey.KeyID
			err := flags.updateRing(func(ring *writerkey.Ring) (*writerkey.Ring, error) {
				if savedRingFile == "" {
					extended, id := ring.AddKey()
					ids = append(ids, id)
					return extended, nil
				}
				saved, err := writerkey.LoadRing(savedRingFile)
				if err == nil {
					ring, ids = ring.RestoreKeys(saved)
				}
				return ring, err
			})
			for _, id := range ids {
				if err == nil {
					_, err = fmt.Fprintln(command.OutOrStdout(), id)
				}
			}
			return err
		},
	}
	flags.addFlags(command)
	command.Flags().StringVar(&savedRingFile, "from", "", "saved ring whose removed keys to add back, instead of a new key")
	return command
}

func newWriterKeyActivateCommand() *cobra.Command {
	var flags writerKeyFlags
	command := &cobra.Command{
		Use:     "activate KEY_ID",
		Short:   "Make writers use a key",
		Long:    "Mark the key as active in writer_key_file. A running process adopts the file within 1 s.",
		Example: `  sharevault keys writer activate "$KEY_ID"`,
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			id, err := writerkey.ParseKeyID(arguments[0])
			if err != nil {
				return err
			}
			return flags.updateRing(func(ring *writerkey.Ring) (*writerkey.Ring, error) { return ring.ActivateKey(id) })
		},
	}
	flags.addFlags(command)
	return command
}

func newWriterKeyRewriteCommand() *cobra.Command {
	var flags writerKeyFlags
	command := &cobra.Command{
		Use:   "rewrite",
		Short: "Write each value that is under an older key again",
		Long: "Write the same bytes under the active key, also those of soft-deleted secrets. It changes no\n" +
			"version, never undoes a concurrent put or delete, and a repeated run skips what is done. It needs\n" +
			"read and write on all paths. Run `keys sign` afterwards.",
		Example: "  sharevault keys writer rewrite --checkpoint rewrite.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, ring, err := flags.loadRing()
			if err == nil {
				err = keyadmin.CheckRewriteRing(settings.WriterKeyFile, ring)
			}
			if err != nil {
				return err
			}
			var usage *keyadmin.WriterKeyUsage
			err = flags.useVault(command, settings, func(vault *bulkClient) (err error) {
				usage, err = flags.scanValues(command, vault, ring)
				return err
			})
			if usage == nil {
				return err
			}
			text := fmt.Sprintf("rewrote %d values; %d failed\n", usage.RewrittenCount, usage.FailedCount)
			if usage.UnreadableOldCount > 0 {
				text += fmt.Sprintf("%d old versions are unreadable; `keys writer remove` names them\n", usage.UnreadableOldCount)
			}
			for _, id := range ring.ListIDs() {
				text += fmt.Sprintf("key %v: %d values\n", id, usage.ValueCounts[id.String()])
			}
			return errors.Join(err, printReport(command.OutOrStdout(), flags.isJSON, usage, text))
		},
	}
	flags.addScanFlags(command)
	addShardFlag(command, &flags.shard)
	addCheckpointFlag(command, &flags.checkpointFile)
	addJSONFlag(command, &flags.isJSON)
	return command
}

func newWriterKeyRemoveCommand() *cobra.Command {
	var flags writerKeyFlags
	var isForced bool
	command := &cobra.Command{
		Use:   "remove KEY_ID",
		Short: "Remove a key that no value uses",
		Long: "Wait for the puts in flight, read every value, soft-deleted or not, and remove the key from writer_key_file\n" +
			"if none is under it. It needs read and write on all paths. The previous ring stays in FILE.before-KEY_ID.",
		Example: `  sharevault keys writer remove "$OLD_KEY_ID"`,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			id, err := writerkey.ParseKeyID(arguments[0])
			if err != nil {
				return err
			}
			settings, ring, err := flags.loadRing()
			if err == nil {
				_, err = ring.RemoveKey(id) // Refuses an unknown or active key before the scan.
			}
			if err == nil && !isForced {
				err = flags.useVault(command, settings, func(vault *bulkClient) error {
					return flags.checkKeyIsUnused(command, vault, ring, id)
				})
			}
			if err != nil {
				return err
			}
			return flags.updateRing(func(ring *writerkey.Ring) (*writerkey.Ring, error) {
				// A value can still need the key after --force.
				if err := ring.SaveCopy(keyadmin.GetSavedRingFile(settings.WriterKeyFile, id)); err != nil {
					return nil, err
				}
				return ring.RemoveKey(id)
			})
		},
	}
	flags.addScanFlags(command)
	command.Flags().BoolVar(&isForced, "force", false, "skip the scan; reads of values under the key then fail")
	return command
}
