package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/admin/keyadmin"
	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
)

const (
	pruneCallTimeout   = 10 * time.Second
	firstSurveyTimeout = 30 * time.Second
	// unattendedPruneTimeout bounds what [nodeSelection.pruneExpiredKeys] adds to a command.
	unattendedPruneTimeout = time.Minute
)

func (s nodeSelection) pruneRetiredKeys(
	ctx context.Context, options keyadmin.RetiredKeyOptions,
) ([]keyadmin.RetiredKey, error) {
	// The key of a machine that a join has replaced is retired first.
	if _, err := os.Stat(filepath.Join(options.Directory, provision.MapFile)); err == nil {
		if _, err := s.syncJoinedNodes(ctx, options.Directory); err != nil {
			return nil, err
		}
	}
	return keyadmin.DestroyRetiredKeys(ctx, s.addCluster(options))
}

// addCluster returns options with the map and the connections of s.
func (s nodeSelection) addCluster(options keyadmin.RetiredKeyOptions) keyadmin.RetiredKeyOptions {
	options.Map = s.collector.GetMap()
	options.Call = func(
		ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message,
	) error {
		ctx, cancel := context.WithTimeout(ctx, pruneCallTimeout)
		defer cancel()
		return rpc.CallNode(ctx, s.collector.GetPool(), node, transport.PriorityBackground, request, reply)
	}
	return options
}

// recordFirstDisks lets a later prune tell the creation of the cluster from a loss of disks. After a failure,
// that prune only keeps more keys.
func (s nodeSelection) recordFirstDisks(ctx context.Context, directory string) {
	ctx, cancel := context.WithTimeout(ctx, firstSurveyTimeout)
	defer cancel()
	if err := keyadmin.RecordFirstDisks(ctx, s.addCluster(keyadmin.RetiredKeyOptions{Directory: directory})); err != nil {
		slog.Warn("the first disks are not recorded, so `keys node prune` may keep keys without need", "error", err)
	}
}

// pruneExpiredKeys ends a replacement by destroying the keys of earlier ones. A failure does not fail command.
func (s nodeSelection) pruneExpiredKeys(command *cobra.Command, directory string) {
	ctx, cancel := context.WithTimeout(command.Context(), unattendedPruneTimeout)
	defer cancel()
	keys, err := s.pruneRetiredKeys(ctx, keyadmin.RetiredKeyOptions{Directory: directory, IsUnattended: true})
	for _, key := range keys {
		if key.IsDestroyed {
			fmt.Fprintf(command.ErrOrStderr(), "destroyed %s: its disk holds no current write\n", key.File)
		}
	}
	if err != nil {
		fmt.Fprintf(command.ErrOrStderr(), "warning: retired node keys are kept; run `sharevault keys node prune`: %v\n", err)
	}
}

func newNodeKeyPruneCommand() *cobra.Command {
	var flags clientFlags
	var isJSON, acceptsDataLoss bool
	command := &cobra.Command{
		Use:   "prune",
		Short: "Destroy the retired node keys whose disks hold no current write",
		Long: "Ask the cluster which replaced machines held items of current writes, and destroy the keys of all\n" +
			"others in keys/retired. Gateways refresh those writes within 7 days, and `sharevault refresh` does it\n" +
			"now. Do not run it while you need an old disk to recover a secret that the cluster has lost.",
		Example: "  sharevault keys node prune --dir cluster",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var keys []keyadmin.RetiredKey
			if err := runWithNodes(&flags, nil, func(selection nodeSelection) (err error) {
				options := keyadmin.RetiredKeyOptions{Directory: flags.directory, AcceptsDataLoss: acceptsDataLoss}
				keys, err = selection.pruneRetiredKeys(command.Context(), options)
				return err
			}); err != nil {
				return err
			}
			text, destroyedCount := "", 0
			for _, key := range keys {
				if key.IsDestroyed {
					text, destroyedCount = text+"destroyed "+key.File+"\n", destroyedCount+1
				} else {
					text += fmt.Sprintf("kept %s: %s\n", key.File, key.Reason)
				}
			}
			text += fmt.Sprintf("destroyed %d of %d retired keys\n", destroyedCount, len(keys))
			return printReport(command.OutOrStdout(), isJSON, append([]keyadmin.RetiredKey{}, keys...), text)
		},
	}
	flags.addFlags(command)
	addJSONFlag(command, &isJSON)
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false,
		"also destroy the keys of removed groups, and of groups that have since lost 5 or more disks at once or returned to snapshots")
	return command
}
