package cli

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// emptyValueAnnotation marks a flag for which the empty string has a documented meaning.
const emptyValueAnnotation = "sharevault_accepts_empty_value"

// octalPattern matches the padded integers whose octal value is not their decimal one.
var integerTypePattern, octalPattern = regexp.MustCompile(`^u?int\d*$`), regexp.MustCompile(`^[-+]?0[0_]*[1-9][\d_]+$`)

// acceptEmptyValue exempts the flags of command in names from [rejectEmptyFlags].
func acceptEmptyValue(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.Flags().SetAnnotation(name, emptyValueAnnotation, []string{"true"}))
	}
}

// rejectEmptyFlags returns an error for each flag in arguments whose value is empty, as that of an unset shell
// variable is, or which pflag misreads: a padded integer as octal, and a list up to its first line break. It sets
// no flag, and leaves all other errors to the execution of root.
//
// Invariant: a command that finds a flag's variable empty may conclude that the flag is absent. The check reads
// the arguments, because a list drops an empty value without a trace.
func rejectEmptyFlags(root *cobra.Command, arguments []string) (emptyErr error) {
	command, flagArguments, err := root.Find(arguments)
	if err != nil {
		return nil //nolint:nilerr // The execution reports an unknown command, or adds a hidden one.
	}
	flags := pflag.NewFlagSet(command.Name(), pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	flags.AddFlagSet(command.LocalFlags())
	flags.AddFlagSet(command.InheritedFlags())
	if flags.Lookup("help") == nil { // The execution adds this flag.
		flags.BoolP("help", "h", false, "")
	}
	_ = flags.ParseAll(flagArguments, func(flag *pflag.Flag, value string) error {
		if value == "" && flag.Annotations[emptyValueAnnotation] == nil {
			emptyErr = errors.Join(emptyErr, fmt.Errorf("--%s is empty; give it a value, or omit it", flag.Name))
		}
		if flag.Value.Type() == "stringSlice" && strings.Contains(strings.TrimSpace(value), "\n") {
			emptyErr = errors.Join(emptyErr, fmt.Errorf("--%s has several lines; separate its values by commas", flag.Name))
		}
		if integerTypePattern.MatchString(flag.Value.Type()) && octalPattern.MatchString(value) {
			emptyErr = errors.Join(emptyErr, fmt.Errorf("--%s is %s, which would be octal; omit the leading zeros", flag.Name, value))
		}
		return nil
	})
	return emptyErr
}
