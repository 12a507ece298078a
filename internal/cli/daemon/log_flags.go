package daemon

import (
	"fmt"
	"io"
	"log/slog"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/internal/cli/cmdline"
)

// LogFlags are the logging flags of a daemon.
type LogFlags struct {
	format string
	level  slog.Level
}

// AddLogFlags adds the flags to command.
func AddLogFlags(command *cobra.Command) *LogFlags {
	flags := &LogFlags{}
	command.Flags().StringVar(&flags.format, "log-format", "text", "`format` of the log on standard error: text (key=value) or json")
	command.Flags().TextVar(&flags.level, "log-level", slog.LevelInfo, "lowest `level` that is logged: debug, info, warn or error")
	cmdline.CompleteFlagValues(command, "log-format", "text", "json")
	cmdline.CompleteFlagValues(command, "log-level", "debug", "info", "warn", "error")
	return flags
}

func (f *LogFlags) checkFormat() error {
	if f.format != "text" && f.format != "json" {
		return fmt.Errorf("--log-format is %q, expected text or json", f.format)
	}
	return nil
}

func (f *LogFlags) newLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: f.level}
	if f.format == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}
