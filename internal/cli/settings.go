package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/client"
)

func newSettingsCommand() *cobra.Command {
	return newCommandGroup("settings", "Show or change how many versions are kept, and other settings of secrets",
		newSettingsShowCommand(), newSettingsSetCommand())
}

// addMountFlag makes command take either one path or --mount.
func addMountFlag(command *cobra.Command, isMount *bool) {
	command.Flags().BoolVar(isMount, "mount", false, "the settings of all paths, instead of those of PATH")
	command.Args = func(_ *cobra.Command, arguments []string) error {
		if *isMount && len(arguments) == 0 || !*isMount && len(arguments) == 1 {
			return nil
		}
		return errors.New("expected either one PATH or --mount")
	}
}

type settingsReport struct {
	// MaxVersions is 0 if unset. VersionLimit is what a put applies.
	MaxVersions      int               `json:"max_versions"`
	VersionLimit     int               `json:"version_limit"`
	RequiresCAS      bool              `json:"cas_required"`
	RetentionSeconds float64           `json:"retention_seconds"`
	CustomMetadata   map[string]string `json:"custom_metadata,omitempty"`
}

func newSettingsShowCommand() *cobra.Command {
	var flags operationFlags
	var isMount, isJSON bool
	command := &cobra.Command{
		Use:     "show [PATH]",
		Short:   "Print the settings that apply to a path, or those of the mount",
		Long:    "Print the settings that the next put of PATH applies, or with --mount those of the mount." + exitCodeHelp,
		Example: "  sharevault settings show --mount\n  sharevault settings show accounts/42",
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runOperation(command.Context(), func(ctx context.Context, vault *client.Client) error {
				policy, err := vault.GetPolicy(ctx, 0)
				history := client.History{Settings: client.Settings{MaxVersions: policy.MaxVersions}}
				if err == nil && !isMount {
					history, err = vault.GetHistory(ctx, arguments[0])
				}
				if err != nil {
					return err
				}
				settings := history.Settings
				report := settingsReport{
					MaxVersions: settings.MaxVersions, VersionLimit: policy.GetVersionLimit(settings),
					RequiresCAS:      settings.RequiresCAS || policy.RequiresCAS,
					RetentionSeconds: policy.VersionRetention.Seconds(), CustomMetadata: settings.CustomMetadata.GetEntries(),
				}
				return printReport(command.OutOrStdout(), isJSON, report, report.formatText(policy.VersionRetention))
			})
		},
	}
	flags.addFlags(command)
	addMountFlag(command, &isMount)
	addJSONFlag(command, &isJSON)
	return command
}

func (r settingsReport) formatText(retention time.Duration) string {
	var origin string
	if r.MaxVersions == 0 {
		origin = " (not set here)"
	}
	text := fmt.Sprintf("max-versions\t%d%s\ncas-required\t%t\nretention\t%v\n",
		r.VersionLimit, origin, r.RequiresCAS, retention)
	for _, key := range slices.Sorted(maps.Keys(r.CustomMetadata)) {
		text += fmt.Sprintf("custom-metadata\t%s=%s\n", key, r.CustomMetadata[key])
	}
	return formatTable(text)
}

// getChangedFlag returns nil unless the flag name was given.
func getChangedFlag[T any](command *cobra.Command, name string, value *T) *T {
	if command.Flags().Changed(name) {
		return value
	}
	return nil
}

func newSettingsSetCommand() *cobra.Command {
	var flags operationFlags
	var isMount, requiresCAS bool
	var maxVersions int
	var retention time.Duration
	var labels []string
	command := &cobra.Command{
		Use:   "set [PATH]",
		Short: "Change the settings of a path, or those of the mount",
		Long: "Change the given settings, and keep the others. The next put of a path applies its version limit.\n" +
			"Lowering it needs the right to delete. --mount needs an operator, or read+write+delete:*, and reaches\n" +
			"every writer within " + client.MaxPolicyAge.String() + "." + exitCodeHelp,
		Example: "  sharevault settings set --mount --max-versions 3\n" +
			"  sharevault settings set accounts/42 --cas-required --custom-metadata owner=billing",
		RunE: func(command *cobra.Command, arguments []string) error {
			policy := client.PolicyChange{
				MaxVersions:      getChangedFlag(command, "max-versions", &maxVersions),
				RequiresCAS:      getChangedFlag(command, "cas-required", &requiresCAS),
				VersionRetention: getChangedFlag(command, "retention", &retention),
			}
			settings := client.SettingsChange{MaxVersions: policy.MaxVersions, RequiresCAS: policy.RequiresCAS}
			if !isMount && policy.VersionRetention != nil {
				return errors.New("--retention needs --mount")
			}
			if labels != nil {
				metadata, err := parseCustomMetadata(labels)
				if err != nil {
					return err
				}
				settings.CustomMetadata = &metadata
			}
			return flags.runOperation(command.Context(), func(ctx context.Context, vault *client.Client) error {
				if isMount {
					return vault.UpdatePolicy(ctx, policy)
				}
				return vault.UpdateSettings(ctx, arguments[0], settings)
			})
		},
	}
	flags.addFlags(command)
	addMountFlag(command, &isMount)
	set := command.Flags()
	set.IntVar(&maxVersions, "max-versions", 0,
		fmt.Sprintf("versions to keep with the latest, up to %d; 0 removes the setting", client.MaxVersionLimit))
	set.BoolVar(&requiresCAS, "cas-required", false, "refuse a put without --cas; --cas-required=false ends that")
	set.DurationVar(&retention, "retention", 0, "with --mount, the time for which a replaced version is kept; 0 is 7 days")
	set.StringArrayVar(&labels, "custom-metadata", nil,
		`KEY=VALUE, which is not secret; repeatable; replaces all entries, and "" removes them`)
	acceptEmptyValue(command, "custom-metadata")
	command.MarkFlagsOneRequired("max-versions", "cas-required", "retention", "custom-metadata")
	command.MarkFlagsMutuallyExclusive("mount", "custom-metadata")
	return command
}

func parseCustomMetadata(labels []string) (client.CustomMetadata, error) {
	entries := map[string]string{}
	for _, label := range labels {
		if key, value, _ := strings.Cut(label, "="); label != "" {
			entries[key] = value
		}
	}
	return client.NewCustomMetadata(entries)
}
