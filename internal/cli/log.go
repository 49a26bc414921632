package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"sharevault/internal/msglog"
)

func newLogCommand() *cobra.Command {
	command := &cobra.Command{Use: "log", Short: "Manage message logs"}
	command.AddCommand(&cobra.Command{
		Use:   "archive SOURCE DESTINATION",
		Short: "Verify the finished segments of a message log directory and move them",
		Long: "Verify the finished segments in the message log directory SOURCE and move them to the directory\n" +
			"DESTINATION. The writers may be running. Open segments and the latest one stay.",
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			movedCount, byteCount, err := msglog.ArchiveSegments(arguments[0], arguments[1])
			if err == nil || movedCount > 0 {
				fmt.Fprintf(command.OutOrStdout(), "archived %d segments, %d bytes\n", movedCount, byteCount)
			}
			return err
		},
	})
	return command
}
