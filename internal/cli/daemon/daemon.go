package daemon

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/internal/base/logqueue"
	"lumen.example/lumen.git/internal/cli/cmdline"
)

// logFlushTimeout is the longest that a blocked log delays the exit.
const logFlushTimeout = 2 * time.Second

// runDaemon runs a ledger node or an agent until SIGINT or SIGTERM.
func runDaemon(command *cobra.Command, logging *logFlags, run func(context.Context, *slog.Logger) error) error {
	if err := logging.checkFormat(); err != nil {
		return err
	}
	// Shutdown signals meant for the services are discarded (P6), and so is the loss of the log's
	// reader. signal.Ignore would be inherited by the instances.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGPWR, syscall.SIGPIPE)
	ctx, cancel := cmdline.CancelOnTermination(command)
	defer cancel()
	output := logqueue.NewWriter(command.ErrOrStderr(), logging.newLogger(command.ErrOrStderr()))
	defer output.Stop(logFlushTimeout)
	logger := logging.newLogger(output)
	if err := run(ctx, logger); err != nil {
		logger.Error("exiting", "error", err)
		return cmdline.ErrLogged
	}
	return nil
}
