package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/accessquery"
	"github.com/wayward-custody/sharevault/internal/audit"
	"github.com/wayward-custody/sharevault/internal/base/timing"
)

func newAccessCommand() *cobra.Command {
	return newCommandGroup("access", "Find out who has read a secret", newAccessQueryCommand())
}

// parsePastTime accepts RFC 3339, or a duration before now.
func parsePastTime(flagName, text string, now time.Time) (time.Time, error) {
	parsed, err := time.Parse(time.RFC3339Nano, text)
	if age, durationErr := time.ParseDuration(text); durationErr == nil {
		parsed, err = now.Add(-age), nil
	}
	if err != nil || parsed.After(now) {
		return time.Time{}, fmt.Errorf("--%s is %.40q, expected a past time in RFC 3339, or an age such as 24h",
			flagName, text)
	}
	return parsed, nil
}

func newAccessQueryCommand() *cobra.Command {
	var flags logFlags
	var inputs auditInputFlags
	var path, sinceText, untilText string
	var isJSON bool
	command := &cobra.Command{
		Use:   "query --path PATH --since TIME",
		Short: "List the tokens and certificates that have read a secret",
		Long: "List the tokens and certificates that have read a secret, from the access logs of gateways and a\n" +
			"collector's logs. The exit code is 1 if the evidence has a gap. It needs no key and contacts no node.",
		Example: "  sharevault access query --path accounts/42 --since 24h\n" +
			"  sharevault access query --path accounts/42 --since 2027-01-07T00:00:00Z --logs collector --logs gateways",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			now := time.Now()
			since, sinceErr := parsePastTime("since", sinceText, now)
			until, untilErr := parsePastTime("until", untilText, now)
			if err := cmp.Or(client.ValidatePath(path), sinceErr, untilErr); err != nil {
				return err
			} else if !since.Before(until) {
				return errors.New("--since is not before --until")
			}
			var cluster audit.Options
			if err := inputs.loadInputs(flags.directory, &cluster); err != nil {
				return err
			}
			// By then, each running node has written and shipped a block that follows the period.
			if err := timing.SleepFor(command.Context(), time.Until(until.Add(checkpointDelay))); err != nil {
				return err
			}
			report, err := accessquery.RunQuery(command.Context(), accessquery.Options{
				Path: path, Since: since, Until: until, Map: cluster.Map, Authorities: cluster.Authorities,
				Directories: flags.listDirectories(),
			})
			if err != nil {
				return err
			}
			if len(report.Gaps) > 0 {
				err = errors.New("the evidence has a gap, so others may have read the secret")
			}
			return errors.Join(printReport(command.OutOrStdout(), isJSON, report, formatAccessReport(report)), err)
		},
	}
	addDirectoryFlag(command, &flags.directory)
	inputs.addFlags(command)
	addJSONFlag(command, &isJSON)
	set := command.Flags()
	set.StringArrayVar(&flags.logDirectories, "logs", nil,
		"directory to search for access logs and a collector's logs; repeatable (default: --dir)")
	set.StringVar(&path, "path", "", "path of the secret")
	set.StringVar(&sinceText, "since", "", "start of the period, in RFC 3339 or as an age such as 24h")
	set.StringVar(&untilText, "until", "0s", "end of the period, in the same forms")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("path"), command.MarkFlagRequired("since")))
	return command
}

func formatPeriod(period accessquery.Period) string {
	return period.First.Format(time.RFC3339) + "\t" + period.Last.Format(time.RFC3339)
}

func formatAccessReport(report *accessquery.Report) string {
	var requests, recipients, verdict strings.Builder
	fmt.Fprintln(&requests, "TOKEN OR COMMAND\tACCESSOR OR USER\tADDRESS\tOUTCOME\tCOUNT\tFIRST\tLAST")
	for _, sum := range report.Requests {
		fmt.Fprintf(&requests, "%s\t%s\t%s\t%s\t%d\t%s\n", cmp.Or(sum.TokenName, sum.Command, "(unknown)"),
			cmp.Or(sum.Accessor, sum.User, "-"), cmp.Or(sum.Address, "-"), sum.Outcome, sum.Count,
			formatPeriod(sum.Period))
	}
	fmt.Fprintln(&recipients, "CERTIFICATE\tNODES THAT SENT A SHARE\tFIRST\tLAST")
	for _, recipient := range report.Recipients {
		name := fmt.Sprintf("%s %q", recipient.Role, recipient.Name)
		if recipient.IsDegraded {
			name = "(degraded reads)"
		}
		fmt.Fprintf(&recipients, "%s\t%d\t%s\n", name, recipient.NodeCount, formatPeriod(recipient.Period))
	}
	for _, gap := range report.Gaps {
		fmt.Fprintf(&verdict, "gap: %s\n", gap)
	}
	if len(report.Gaps) == 0 {
		fmt.Fprintf(&verdict, "the evidence has no gap from %s to %s\n",
			report.Since.Format(time.RFC3339), report.Until.Format(time.RFC3339))
	}
	return formatTable(requests.String()) + "\n" + formatTable(recipients.String()) + "\n" + verdict.String()
}
