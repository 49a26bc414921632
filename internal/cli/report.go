package cli

import (
	"fmt"

	"github.com/spf13/cobra"
)

// addJSONFlag adds --json to a command that reports through [printFields].
func addJSONFlag(command *cobra.Command) { command.Flags().Bool("json", false, "print JSON") }

// printFields prints fields as JSON if command has --json, and otherwise the formatted text.
func printFields(command *cobra.Command, fields map[string]any, format string, arguments ...any) error {
	isJSON, _ := command.Flags().GetBool("json")
	return printReport(command.OutOrStdout(), isJSON, fields, fmt.Sprintf(format, arguments...))
}
