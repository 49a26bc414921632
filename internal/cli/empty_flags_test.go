package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func TestEveryFlagRejectsAnEmptyValueUnlessItIsDeclared(t *testing.T) {
	root := newRootCommand()
	var accepted []string
	visitCommands(root, func(command *cobra.Command) {
		path := strings.Fields(command.CommandPath())[1:]
		checkFlag := func(flag *pflag.Flag) {
			name := "--" + flag.Name
			require.NoError(t, rejectEmptyFlags(root, slices.Concat(path, []string{name + "=1"})))
			err := rejectEmptyFlags(root, slices.Concat(path, []string{name + "=1", "--help=false", name + "="}))
			if err == nil {
				accepted = append(accepted, strings.Join(path, " ")+" "+name)
				return
			}
			require.ErrorContains(t, err, name+" is empty")
			if flag.NoOptDefVal == "" {
				require.ErrorContains(t, rejectEmptyFlags(root, slices.Concat(path, []string{"argument", name, ""})), name+" is empty")
			}
		}
		command.LocalFlags().VisitAll(checkFlag)
		command.InheritedFlags().VisitAll(checkFlag)
	})
	require.ElementsMatch(t, []string{
		"bench-repair --members", "bench-repair --scenarios", "dev campaign --changes", "dev campaign --faults",
		"list --after", "settings set --custom-metadata",
	}, accepted)
}

func TestEmptyFlagCheckFollowsTheSyntaxOfFlags(t *testing.T) {
	root := newRootCommand()
	require.ErrorContains(t, rejectEmptyFlags(root, []string{"dev", "--dir", "", "down"}), "--dir is empty")
	require.NoError(t, rejectEmptyFlags(root, []string{"get", "--", "--dir="}))
	require.NoError(t, rejectEmptyFlags(root, []string{"import", "--into", "--select=", "file"}))
}

func TestListWithSeveralLinesIsRefused(t *testing.T) {
	root := newRootCommand()
	require.ErrorContains(t, rejectEmptyFlags(root, []string{"token", "create", "a", "--bound-cidr", "10.0.0.0/8\n192.0.2.0/24"}),
		"--bound-cidr has several lines")
	require.NoError(t, rejectEmptyFlags(root, []string{"token", "create", "a", "--bound-cidr", "10.0.0.0/8,192.0.2.0/24\n"}))
}

func TestPaddedIntegerIsNotReadAsOctal(t *testing.T) {
	root := newRootCommand()
	require.ErrorContains(t, rejectEmptyFlags(root, []string{"get", "path", "--version", "010"}), "would be octal")
	require.ErrorContains(t, rejectEmptyFlags(root, []string{"get", "path", "--version", "0_10"}), "would be octal")
	for _, arguments := range [][]string{{"get", "path", "--version", "10"}, {"put", "path", "--cas", "0"}, {"get", "path", "--dir", "010"}} {
		require.NoError(t, rejectEmptyFlags(root, arguments))
	}
}
