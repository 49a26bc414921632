package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"sharevault/internal/msglog"
)

func newLogCommand() *cobra.Command {
	var isJSON bool
	archive := &cobra.Command{
		Use:   "archive SOURCE DESTINATION",
		Short: "Verify the finished segments of a message log directory and move them",
		Long: "Verify the finished segments in the message log directory SOURCE and move them to the directory\n" +
			"DESTINATION. The writers may be running. Open segments and the latest one stay.",
		Example: "  sharevault log archive .sharevault/message-logs /srv/archive/client",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			movedCount, byteCount, err := msglog.ArchiveSegments(arguments[0], arguments[1])
			if err == nil || movedCount > 0 {
				fields := map[string]any{"segments": movedCount, "bytes": byteCount}
				err = errors.Join(err, printReport(command.OutOrStdout(), isJSON, fields, fmt.Sprintf("archived %d segments, %d bytes\n", movedCount, byteCount)))
			}
			return err
		},
	}
	addJSONFlag(archive, &isJSON)
	return newCommandGroup("log", "Manage message logs", archive)
}
