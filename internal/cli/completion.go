package cli

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/wayward-custody/sharevault/internal/testbed/campaign"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster"
)

// fileWords mark a flag name or an argument placeholder whose value is a file name.
var fileWords = []string{"file", "config", "key", "map", "authority", "topology", "inventory", "input", "output", "identity", "recipient", "source", "destination", "backup"}

// directoryWords mark one whose value is a directory.
var directoryWords = []string{"dir", "logs", "state"}

// addCompletions gives each argument and flag under root that has no completion
// the one that its name implies. A shell would otherwise offer file names for all.
func addCompletions(root *cobra.Command) {
	root.InitDefaultCompletionCmd()
	for _, command := range root.Commands() {
		if command.Name() == "completion" {
			command.Example = "  source <(sharevault completion bash)\n  sharevault completion zsh > \"${fpath[1]}/_sharevault\"\n" +
				"  sharevault completion fish > ~/.config/fish/completions/sharevault.fish"
		}
	}
	visitCommands(root, func(command *cobra.Command) {
		if command.ValidArgsFunction == nil && command.ValidArgs == nil && !command.HasSubCommands() {
			command.ValidArgsFunction = selectArgumentCompletion(command.Use)
		}
		addFlagCompletion := func(flag *pflag.Flag) {
			// The only error is that the flag already has a completion.
			_ = command.RegisterFlagCompletionFunc(flag.Name, selectFlagCompletion(flag))
		}
		command.Flags().VisitAll(addFlagCompletion)
		command.PersistentFlags().VisitAll(addFlagCompletion)
	})
}

func visitCommands(command *cobra.Command, visit func(*cobra.Command)) {
	visit(command)
	for _, child := range command.Commands() {
		visitCommands(child, visit)
	}
}

// selectArgumentCompletion reads the placeholders of use that follow no flag.
func selectArgumentCompletion(use string) cobra.CompletionFunc {
	var placeholders []string
	words := strings.Fields(use)
	for index := 1; index < len(words); index++ {
		if !strings.Contains(words[index], "--") && !strings.Contains(words[index-1], "--") {
			placeholders = append(placeholders, strings.ToLower(words[index]))
		}
	}
	text := strings.Join(placeholders, " ")
	if text != "target" {
		return selectFileCompletion(text)
	}
	return func(command *cobra.Command, arguments []string, prefix string) ([]string, cobra.ShellCompDirective) {
		if len(arguments) > 0 {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		return completeTarget(command, arguments, prefix)
	}
}

func selectFlagCompletion(flag *pflag.Flag) cobra.CompletionFunc {
	switch {
	case flag.Name == "kill":
		return completeTarget
	case flag.Name == "log-format":
		return completeWords(logFormatText, logFormatJSON)
	case flag.Name == "faults":
		return completeFaultKinds
	case flag.Name == "allow":
		return cobra.FixedCompletions([]string{
			"read:", "write:", "read+write:", "read+write+delete:", "read+write+delete+history:",
		}, cobra.ShellCompDirectiveNoFileComp|cobra.ShellCompDirectiveNoSpace)
	case strings.HasPrefix(flag.Value.Type(), "string"):
		return selectFileCompletion(flag.Name)
	default:
		return cobra.NoFileCompletions
	}
}

func selectFileCompletion(name string) cobra.CompletionFunc {
	for _, word := range fileWords {
		if strings.Contains(name, word) && !strings.HasSuffix(name, "directory") {
			return cobra.FixedCompletions(nil, cobra.ShellCompDirectiveDefault)
		}
	}
	for _, word := range directoryWords {
		if strings.Contains(name, word) {
			return cobra.FixedCompletions(nil, cobra.ShellCompDirectiveFilterDirs)
		}
	}
	return cobra.NoFileCompletions
}

func completeWords(words ...string) cobra.CompletionFunc {
	return cobra.FixedCompletions(words, cobra.ShellCompDirectiveNoFileComp)
}

// completeFaultKinds completes the last element of a comma-separated list.
func completeFaultKinds(_ *cobra.Command, _ []string, prefix string) (candidates []string, _ cobra.ShellCompDirective) {
	previous := prefix[:strings.LastIndex(prefix, ",")+1]
	for _, kind := range campaign.ListSelectableFaultKinds() {
		candidates = append(candidates, previous+string(kind))
	}
	return candidates, cobra.ShellCompDirectiveNoFileComp
}

// completeTarget offers the kinds of target, and after a kind those that exist in --dir.
func completeTarget(command *cobra.Command, _ []string, prefix string) (candidates []string, _ cobra.ShellCompDirective) {
	if !strings.Contains(prefix, ":") {
		return []string{"region:", "site:", "rack:", "node:"}, cobra.ShellCompDirectiveNoFileComp | cobra.ShellCompDirectiveNoSpace
	}
	directory, _ := command.Flags().GetString("dir")
	cluster, err := devcluster.Open(directory)
	if err != nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	var targets []devcluster.Target
	regions, _ := cluster.ListSiteRegions() // A cluster without a map has no regions to offer.
	for _, region := range regions {
		targets = append(targets, devcluster.NewRegionTarget(region))
	}
	for _, node := range cluster.ListNodes() {
		targets = append(targets, devcluster.NewSiteTarget(node.Site),
			devcluster.NewRackTarget(node.Site, node.Member), devcluster.NewNodeTarget(node))
	}
	for _, target := range targets {
		if name := target.String(); strings.HasPrefix(name, prefix) && !slices.Contains(candidates, name) {
			candidates = append(candidates, name)
		}
	}
	return candidates, cobra.ShellCompDirectiveNoFileComp
}
