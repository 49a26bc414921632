// Package cli defines the commands of the sharevault binary.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"sharevault/client"
	"sharevault/internal/hardening"
	"sharevault/internal/node"
	"sharevault/internal/token"
)

// Exit codes of the binary.
const (
	exitFailure          = 1
	exitNotFound         = 2
	exitConflict         = 3
	exitUnavailable      = 4
	exitIndeterminate    = 5
	exitPermissionDenied = 6
	exitReplaced         = 7
)

// Run executes the command in arguments and returns its exit code.
func Run(arguments []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root := newRootCommand()
	root.SetArgs(arguments)
	// Nearly every command holds a secret or a private key.
	err := hardening.DisableCoreDumps()
	command := root
	if err == nil {
		command, err = root.ExecuteContextC(ctx)
	}
	if err == nil {
		return 0
	}
	if logsJSON(command) {
		slog.New(slog.NewJSONHandler(os.Stderr, nil)).Error("command failed", "error", err)
	} else {
		fmt.Fprintln(os.Stderr, "sharevault:", err)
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
	}
	root.AddCommand(newNodeCommand(), newStatusCommand(), newRebuildCommand(), newRefreshCommand(), newRecoverCommand())
	root.AddCommand(newGatewayCommand(), newPutCommand(), newGetCommand(), newDeleteCommand(), newBenchCommand())
	root.AddCommand(newCertificateCommand(), newKeysCommand(), newTokenCommand())
	root.AddCommand(newListCommand(), newImportCommand(), newExportCommand(), newBackupKeyCommand())
	root.AddCommand(newMonitorCommand())
	root.AddCommand(newAuditCommand(), newLogCommand())
	root.AddCommand(newRepairBenchCommand())
	root.AddCommand(newVersionCommand(), newInitCommand(), newBootstrapCommand(), newMapServiceCommand())
	root.AddCommand(newRebalanceCommand(), newMapCommand())
	root.AddCommand(newDevCommand(), newDemoCommand())
	addCompletions(root)
	return root
}

func getExitCode(err error) int {
	switch {
	case errors.Is(err, client.ErrNotFound), errors.Is(err, token.ErrNoAccessor):
		return exitNotFound
	case errors.Is(err, client.ErrConflict):
		return exitConflict
	case errors.Is(err, client.ErrUnavailable):
		return exitUnavailable
	case errors.Is(err, client.ErrIndeterminate):
		return exitIndeterminate
	case errors.Is(err, client.ErrPermissionDenied):
		return exitPermissionDenied
	case errors.Is(err, node.ErrReplaced):
		return exitReplaced
	default:
		return exitFailure
	}
}

// addDirectoryFlag adds --dir, the cluster directory, to command and
// its subcommands.
func addDirectoryFlag(command *cobra.Command, directory *string) {
	command.PersistentFlags().StringVar(directory, "dir", cmp.Or(os.Getenv("SHAREVAULT_DIR"), ".sharevault"),
		"cluster directory, from dev up or init (environment: SHAREVAULT_DIR)")
}

// clientFlags selects the client configuration of a command.
type clientFlags struct {
	directory  string
	configFile string
}

func (f *clientFlags) addFlags(command *cobra.Command) {
	addDirectoryFlag(command, &f.directory)
	command.Flags().StringVar(&f.configFile, "config", "", "client configuration file; overrides --dir")
}

// getClientConfigFile returns the configuration with the client role.
func (f *clientFlags) getClientConfigFile() string {
	return cmp.Or(f.configFile, filepath.Join(f.directory, "client.toml"))
}

// getOperatorConfigFile returns the configuration with the operator role.
func (f *clientFlags) getOperatorConfigFile() string {
	return cmp.Or(f.configFile, filepath.Join(f.directory, "operator.toml"))
}
