package cli

import (
	"errors"
	"log/slog"

	"github.com/spf13/cobra"
)

const (
	logFormatText = "text"
	logFormatJSON = "json"
)

// logFormat is the value of --log-format.
type logFormat string

func (f *logFormat) String() string { return string(*f) }
func (f *logFormat) Type() string   { return "format" }

func (f *logFormat) Set(text string) error {
	if text != logFormatText && text != logFormatJSON {
		return errors.New("expected text or json")
	}
	*f = logFormat(text)
	return nil
}

// loggingFlags are the flags of a server's log on standard error.
type loggingFlags struct {
	format    logFormat
	isVerbose bool
}

func (f *loggingFlags) addFlags(command *cobra.Command) {
	f.format = logFormatText
	command.Flags().Var(&f.format, "log-format", "text (key=value pairs) or json (one object per line)")
	command.Flags().BoolVar(&f.isVerbose, "verbose", false, "also log failures that are retried")
}

func (f *loggingFlags) newLogger(command *cobra.Command) *slog.Logger {
	options := &slog.HandlerOptions{}
	if f.isVerbose {
		options.Level = slog.LevelDebug
	}
	if f.format == logFormatJSON {
		return slog.New(slog.NewJSONHandler(command.ErrOrStderr(), options))
	}
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), options))
}

// hasJSONLogFormat reports whether command has --log-format json.
func hasJSONLogFormat(command *cobra.Command) bool {
	if command == nil {
		return false
	}
	flag := command.Flags().Lookup("log-format")
	return flag != nil && flag.Value.String() == logFormatJSON
}
