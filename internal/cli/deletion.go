package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
)

func newDeleteCommand() *cobra.Command {
	return newActionCommand("delete", client.ActionDelete, "Delete a secret reversibly",
		"Hide the latest version of PATH. `undelete` restores it until puts evict it, or until the end of the\n"+
			"retention time (7 days by default). Deleting an absent secret succeeds.")
}

func newUndeleteCommand() *cobra.Command {
	return newActionCommand("undelete", client.ActionUndelete, "Restore a deleted secret",
		"Restore the deleted secret of PATH with its version number. It needs the right to write.")
}

func newDestroyCommand() *cobra.Command {
	return newActionCommand("destroy", client.ActionDestroy, "Erase a secret irreversibly",
		"Erase every version of PATH, deleted or not. The path keeps its version number.\n"+
			"Destroying an absent secret succeeds.")
}

func newActionCommand(name string, action client.Action, summary, description string) *cobra.Command {
	var flags operationFlags
	var expectedVersion uint64
	var includesMetadata bool
	var listedVersions []uint
	command := &cobra.Command{
		Use:     name + " PATH",
		Short:   summary,
		Long:    description + exitCodeHelp,
		Example: "  sharevault " + name + " accounts/42",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("cas") && expectedVersion == 0 {
				return errors.New("--cas is 0, expected a version of at least 1")
			}
			if includesMetadata {
				action = client.ActionPurge
			}
			return flags.runOperation(command.Context(), func(ctx context.Context, vault *client.Client) error {
				if command.Flags().Changed("versions") {
					versions := make([]uint64, len(listedVersions))
					for index, version := range listedVersions {
						versions[index] = uint64(version)
					}
					if action == client.ActionUndelete {
						return vault.UndeleteVersions(ctx, arguments[0], versions)
					}
					_, err := vault.ApplyToVersions(ctx, arguments[0], action, versions)
					return err
				}
				// Earlier releases document this command as the way to discard all tokens.
				if arguments[0] == token.TablePath && action == client.ActionDestroy && expectedVersion == 0 {
					return token.Registry{Store: embedded.ExtendClient(vault)}.RevokeAllTokens(ctx)
				}
				_, err := vault.ApplyAction(ctx, arguments[0], action, expectedVersion)
				return err
			})
		},
	}
	flags.addFlags(command)
	command.Flags().Uint64Var(&expectedVersion, "cas", 0, name+" only if this is the current version")
	command.Flags().UintSliceVar(&listedVersions, "versions", nil, name+" only these versions, such as 1,2")
	command.MarkFlagsMutuallyExclusive("cas", "versions")
	if action == client.ActionDestroy {
		command.Flags().BoolVar(&includesMetadata, "metadata", false, "also make the HTTP API treat PATH as never written")
		command.MarkFlagsMutuallyExclusive("metadata", "versions")
	}
	return command
}
