// Package cli defines the commands of the sharevault binary.
package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/base/hardening"
	"github.com/wayward-custody/sharevault/internal/gateway/login"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/server/node"
)

// Exit codes of the binary. Go's runtime exits with 2 after a crash, also before main can prevent that.
const (
	exitFailure          = 1
	exitConflict         = 3
	exitUnavailable      = 4
	exitIndeterminate    = 5
	exitPermissionDenied = 6
	exitReplaced         = 7
	exitStale            = 8
	exitNotFound         = 9
)

// Run executes the command in arguments and returns its exit code.
func Run(arguments []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&cancelableWriter{ctx: ctx, output: os.Stdout})
	root.SetErr(&cancelableWriter{ctx: ctx, output: os.Stderr})
	// Nearly every command holds a secret or a private key.
	err := errors.Join(hardening.DisableCoreDumps(), rejectEmptyFlags(root, arguments))
	command := root
	if err == nil {
		var executed *cobra.Command
		if executed, err = callUnlessUnresponsive(ctx, root.ExecuteContextC); executed != nil {
			command = executed
		}
	}
	defer flushServerOutput(command)
	if err == nil {
		return 0
	}
	if hasJSONLogFormat(command) {
		slog.New(slog.NewJSONHandler(command.ErrOrStderr(), nil)).Error("command failed", "error", err)
	} else {
		fmt.Fprintln(command.ErrOrStderr(), "sharevault:", err)
	}
	return getExitCode(err)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "sharevault",
		Short:         "Store small secrets split 8-of-16 across machines and sites",
		Example:       "  sharevault dev up\n  printf secret | sharevault put accounts/42\n  sharevault get accounts/42\n  sharevault monitor",
		SilenceUsage:  true,
		SilenceErrors: true,

		PersistentPreRunE: checkProcessor,
	}
	root.AddCommand(
		newPutCommand(), newGetCommand(), newDeleteCommand(), newUndeleteCommand(), newDestroyCommand(),
		newHistoryCommand(), newSettingsCommand(), newRollbackCommand(),
		newListCommand(), newImportCommand(), newExportCommand(), newBackupKeyCommand(),
		newNodeCommand(), newGatewayCommand(), newMonitorCommand(), newMapServiceCommand(), newCollectorCommand(),
		newStatusCommand(), newRebuildCommand(), newRefreshCommand(), newRenewSparesCommand(),
		newRecoverCommand(), newInitCommand(), newBootstrapCommand(), newRebalanceCommand(), newMapCommand(),
		newCertificateCommand(), newKeysCommand(), newTokenCommand(), newRoleCommand(), newAccessCommand(),
		newAuditCommand(), newLogCommand(),
		newBenchCommand(), newRepairBenchCommand(), newVersionCommand(), newDevCommand(), newDemoCommand(),
	)
	addCompletions(root)
	return root
}

func getExitCode(err error) int {
	switch {
	case errors.Is(err, client.ErrNotFound), errors.Is(err, token.ErrNoAccessor),
		errors.Is(err, login.ErrNoRole), errors.Is(err, login.ErrNoSecretID):
		return exitNotFound
	case errors.Is(err, client.ErrConflict):
		return exitConflict
	case errors.Is(err, client.ErrRevoked) && !errors.Is(err, client.ErrIndeterminate):
		return exitPermissionDenied
	case errors.Is(err, client.ErrUnavailable):
		return exitUnavailable
	case errors.Is(err, client.ErrIndeterminate):
		return exitIndeterminate
	case errors.Is(err, client.ErrPermissionDenied), errors.Is(err, identity.ErrExpired):
		return exitPermissionDenied
	case errors.Is(err, node.ErrReplaced):
		return exitReplaced
	case errors.Is(err, errStaleResult):
		return exitStale
	default:
		return exitFailure
	}
}

// newCommandGroup returns a command that only prints the help of subcommands.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: summary, Example: subcommands[0].Example, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(subcommands...)
	return command
}
