package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/base/heap"
)

const exitCodeHelp = "\n\nExit codes: 0 success, 1 invalid input or other failure, 2 crash, 3 check-and-set\n" +
	"conflict, 4 unavailable (no effect), 5 indeterminate (the write may take effect),\n" +
	"6 permission denied, 9 not found."

// operationFlags are the flags of a command that makes one client operation.
type operationFlags struct {
	clientFlags
	timeout time.Duration
}

func (f *operationFlags) addFlags(command *cobra.Command) {
	f.clientFlags.addFlags(command)
	command.Flags().DurationVar(&f.timeout, "timeout", client.DefaultTimeout, "timeout of the operation")
}

func (f *operationFlags) runOperation(ctx context.Context, operation func(context.Context, *client.Client) error) error {
	if f.timeout <= 0 {
		return fmt.Errorf("--timeout is %v, expected a positive duration", f.timeout)
	}
	heap.DelayFirstCollection()
	vault, err := client.Open(f.getClientConfigFile())
	if err != nil {
		return err
	}
	defer vault.Close()
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	return operation(ctx, vault)
}

// printSecretJSON omits an empty value.
func printSecretJSON(output io.Writer, path string, secret client.Secret) error {
	return json.NewEncoder(output).Encode(struct {
		Path        string            `json:"path"`
		Version     uint64            `json:"version"`
		CreatedTime time.Time         `json:"created_time"`
		Value       []byte            `json:"value_base64,omitempty"`
		Labels      map[string]string `json:"custom_metadata,omitempty"`
	}{path, secret.Version, secret.CreatedAt, secret.Value, secret.CustomMetadata.GetEntries()})
}

func newPutCommand() *cobra.Command {
	var flags operationFlags
	var file string
	var expectedVersion uint64
	var isJSON bool
	command := &cobra.Command{
		Use:     "put PATH",
		Short:   "Store a secret from standard input or a file",
		Long:    "Store 1 byte to 64 KiB, exactly as given, as the next version of PATH." + exitCodeHelp,
		Example: "  head -c 32 /dev/urandom | sharevault put accounts/42\n  sharevault put accounts/42 --file key.bin --cas 1",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			path := arguments[0]
			if err := client.ValidatePath(path); err != nil {
				return err
			}
			value, err := readSecretInput(command, file)
			if err != nil {
				return err
			}
			defer clear(value)
			resetContextUse(command.Context()) // The client's files may block.
			var metadata client.Metadata
			err = flags.runOperation(command.Context(), func(ctx context.Context, vault *client.Client) (err error) {
				if command.Flags().Changed("cas") {
					metadata, err = vault.CheckAndSet(ctx, path, value, expectedVersion)
				} else {
					metadata, err = vault.Put(ctx, path, value)
				}
				return err
			})
			if err != nil {
				return err
			}
			reportPut(command, path, metadata, isJSON)
			return nil
		},
	}
	flags.addFlags(command)
	command.Flags().StringVar(&file, "file", "-", `file that holds the secret; "-" is standard input`)
	command.Flags().Uint64Var(&expectedVersion, "cas", 0, "store only if this is the current version; 0 means never written")
	command.Flags().BoolVar(&isJSON, "json", false, "print the metadata as JSON")
	return command
}

// reportPut returns no error, because every exit code but 0 and 5 says that the put has no effect.
func reportPut(command *cobra.Command, path string, metadata client.Metadata, isJSON bool) {
	signal.Ignore(syscall.SIGPIPE)
	var err error
	summary := fmt.Sprintf("stored %s, version %d", path, metadata.Version)
	if isJSON {
		err = printSecretJSON(command.OutOrStdout(), path, client.Secret{Metadata: metadata})
	} else {
		_, err = fmt.Fprintln(command.OutOrStdout(), summary)
	}
	if err != nil {
		fmt.Fprintf(command.ErrOrStderr(), "%s, but could not print that: %v\n", summary, err)
	}
}

// readSecretInput returns early if the command is interrupted: the process
// handles SIGINT, so a blocked read would otherwise ignore it.
func readSecretInput(command *cobra.Command, file string) ([]byte, error) {
	return callUntilCanceled(command.Context(), func() ([]byte, error) {
		input := command.InOrStdin()
		if file != "-" {
			opened, err := os.Open(file)
			if err != nil {
				return nil, err
			}
			defer opened.Close()
			input = opened
		}
		// A buffer that grows would leave copies of the secret in memory.
		buffer := bytes.NewBuffer(make([]byte, 0, client.MaxSecretSize+1+bytes.MinRead))
		_, err := buffer.ReadFrom(io.LimitReader(input, client.MaxSecretSize+1))
		if buffer.Len() > client.MaxSecretSize {
			clear(buffer.Bytes())
			return nil, fmt.Errorf("%w: input exceeds %d bytes", client.ErrInvalidSize, client.MaxSecretSize)
		}
		return buffer.Bytes(), err
	})
}

func newGetCommand() *cobra.Command {
	var flags operationFlags
	var isJSON bool
	var version uint64
	command := &cobra.Command{
		Use:     "get PATH",
		Short:   "Write a secret to standard output",
		Long:    "Write the exact bytes of one version of PATH to standard output." + exitCodeHelp,
		Example: "  sharevault get accounts/42 > key.bin\n  sharevault get accounts/42 --version 2 --json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runOperation(command.Context(), func(ctx context.Context, vault *client.Client) error {
				secret, err := vault.GetVersion(ctx, arguments[0], version)
				if err != nil {
					return err
				}
				defer clear(secret.Value)
				if isJSON {
					return printSecretJSON(command.OutOrStdout(), arguments[0], secret)
				}
				_, err = command.OutOrStdout().Write(secret.Value)
				return err
			})
		},
	}
	flags.addFlags(command)
	command.Flags().Uint64Var(&version, "version", 0,
		"version to read; 0 is the latest, and an older one needs the right history")
	command.Flags().BoolVar(&isJSON, "json", false, "print the metadata and the base64 value as JSON")
	return command
}
