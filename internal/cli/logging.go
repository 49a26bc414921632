package cli

import (
	"errors"
	"io"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/base/daemon"
	"github.com/wayward-custody/sharevault/internal/base/heap"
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

// prepareServer is the first step of every server command, and returns its logger. From then on,
// SIGHUP and a closed or blocked standard output or error neither end nor delay the process.
func (f *loggingFlags) prepareServer(command *cobra.Command) (logger *slog.Logger) {
	daemon.IgnoreTerminalSignals()
	reportLoss := func(lostCount int) { logger.Warn("output was blocked or failed", "lost_lines", lostCount) }
	command.SetOut(daemon.NewOutput(command.OutOrStdout(), reportLoss))
	command.SetErr(daemon.NewOutput(command.ErrOrStderr(), reportLoss))
	logger = f.newLogger(command.ErrOrStderr())
	slog.SetDefault(logger) // The client library and the log package write there.
	go heap.CollapseHugePages()
	return logger
}

// flushServerOutput gives the output that prepareServer has queued a bounded time to leave.
func flushServerOutput(command *cobra.Command) {
	for _, writer := range []io.Writer{command.OutOrStdout(), command.ErrOrStderr()} {
		if output, isQueued := writer.(*daemon.Output); isQueued {
			output.Flush()
		}
	}
}

func (f *loggingFlags) newLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{}
	if f.isVerbose {
		options.Level = slog.LevelDebug
	}
	if f.format == logFormatJSON {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

// hasJSONLogFormat reports whether command has --log-format json.
func hasJSONLogFormat(command *cobra.Command) bool {
	flag := command.Flags().Lookup("log-format")
	return flag != nil && flag.Value.String() == logFormatJSON
}
