package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/client"
)

type versionReport struct {
	Version      uint64    `json:"version"`
	State        string    `json:"state"`
	CreatedTime  time.Time `json:"created_time"`
	PutTime      time.Time `json:"put_time,omitzero"`
	ReplacedTime time.Time `json:"replaced_time,omitzero"`
	DeletionTime time.Time `json:"deletion_time,omitzero"`
	ExpiryTime   time.Time `json:"expiry_time,omitzero"`
}

func newVersionReport(info client.VersionInfo) versionReport {
	state := "erased"
	switch {
	case info.IsLost && info.HasSecret():
		state = "lost"
	case info.IsReadable():
		state = "readable"
	case info.HasSecret():
		state = "deleted"
	}
	return versionReport{info.Version, state, info.CreatedAt, info.PutAt, info.ReplacedAt, info.DeletedAt, info.ExpiresAt}
}

func formatOptionalTime(value time.Time, layout string) string {
	if value.IsZero() {
		return "-"
	}
	return value.Format(layout)
}

func newHistoryCommand() *cobra.Command {
	var flags operationFlags
	var isJSON bool
	command := &cobra.Command{
		Use:   "history PATH",
		Short: "List the retained versions of a secret",
		Long: "Print the retained versions of PATH, from the latest, without their secrets. `get --version` reads one,\n" +
			"and `undelete --versions` restores one that is deleted." + exitCodeHelp,
		Example: "  sharevault history accounts/42",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runOperation(command.Context(), func(ctx context.Context, vault *client.Client) error {
				history, err := vault.GetHistory(ctx, arguments[0])
				if err != nil {
					return err
				}
				// A creation time has all its digits, so that it selects its version in a rollback.
				const exactLayout = "2006-01-02T15:04:05.000000Z07:00"
				reports, text := []versionReport{}, "VERSION\tSTATE\tCREATED\tDELETED\tEXPIRES\n"
				for _, info := range history.Versions {
					report := newVersionReport(info)
					reports = append(reports, report)
					text += fmt.Sprintf("%d\t%s\t%s\t%s\t%s\n", info.Version, report.State, info.CreatedAt.Format(exactLayout),
						formatOptionalTime(info.DeletedAt, time.RFC3339), formatOptionalTime(info.ExpiresAt, time.RFC3339))
				}
				return printReport(command.OutOrStdout(), isJSON,
					map[string]any{"path": arguments[0], "versions": reports}, formatTable(text))
			})
		},
	}
	flags.addFlags(command)
	addJSONFlag(command, &isJSON)
	return command
}
