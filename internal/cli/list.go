package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/client"
)

func newListCommand() *cobra.Command {
	var flags operationFlags
	var options client.ListOptions
	var limit int
	var isJSON bool
	command := &cobra.Command{
		Use:   "list [PREFIX]",
		Short: "List the paths that have a secret",
		Long: "Print the paths below the directory PREFIX in byte order, one per line. Without\n" +
			"--recursive, a subdirectory is one line that ends in \"/\". The output reflects every put\n" +
			"and delete that was acknowledged before the command; it is complete only if the exit\n" +
			"code is 0. --timeout applies to each page." + exitCodeHelp,
		Example: "  sharevault list accounts\n  sharevault list --recursive --after accounts/42 --limit 100",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 {
				options.Prefix = arguments[0]
			}
			if limit < 0 {
				return fmt.Errorf("--limit is %d, expected 0 or more", limit)
			} else if limit == 0 {
				limit = math.MaxInt
			}
			return flags.runOperation(command.Context(), func(_ context.Context, vault *client.Client) error {
				for limit > 0 {
					if options.Limit = min(limit, client.MaxListLimit); options.IsDeleted {
						options.Limit = min(limit, client.DefaultListLimit) // Each entry takes a read.
					}
					ctx, cancel := context.WithTimeout(command.Context(), flags.timeout)
					page, err := vault.List(ctx, options)
					cancel()
					if err == nil {
						err = printPaths(command.OutOrStdout(), page.Paths, isJSON)
					}
					if err != nil || page.Next == "" {
						return err
					}
					options.After, limit = page.Next, limit-len(page.Paths)
				}
				return nil
			})
		},
	}
	flags.addFlags(command)
	command.Flags().BoolVarP(&options.IsRecursive, "recursive", "r", false, "list every path below PREFIX")
	command.Flags().BoolVar(&options.IsDeleted, "deleted", false,
		"instead list every deleted path below PREFIX that still has a version to restore")
	command.Flags().StringVar(&options.After, "after", "", "start after this line of an earlier listing")
	acceptEmptyValue(command, "after")
	command.Flags().IntVar(&limit, "limit", 0, "largest number of lines; 0 means all")
	command.Flags().BoolVar(&isJSON, "json", false, `print each entry as {"path": ...} on its own line`)
	return command
}

func printPaths(output io.Writer, paths []string, isJSON bool) error {
	// The writer keeps its first error, which Flush returns.
	buffered := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffered)
	for _, path := range paths {
		if isJSON {
			_ = encoder.Encode(map[string]string{"path": path})
		} else {
			_, _ = fmt.Fprintln(buffered, path)
		}
	}
	return buffered.Flush()
}
