package cli

import (
	"encoding/json"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

// addJSONFlag adds --json, which selects the format of [printReport].
func addJSONFlag(command *cobra.Command, isJSON *bool) {
	command.Flags().BoolVar(isJSON, "json", false, "print JSON")
}

// printReport prints report as one line of JSON if isJSON, and otherwise text.
func printReport(output io.Writer, isJSON bool, report any, text string) error {
	if isJSON {
		return json.NewEncoder(output).Encode(report)
	}
	_, err := io.WriteString(output, text)
	return err
}

// formatTable aligns the tab-separated columns of text.
func formatTable(text string) string {
	var aligned strings.Builder
	table := tabwriter.NewWriter(&aligned, 0, 0, 2, ' ', 0)
	// A strings.Builder never fails.
	_, _ = io.WriteString(table, text)
	_ = table.Flush()
	return aligned.String()
}
