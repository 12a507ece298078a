package daemon

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/logqueue"
	"lumen.example/lumen.git/internal/cli/cmdline"
)

// logFlushTimeout is the longest that a blocked log delays the exit.
const logFlushTimeout = 2 * time.Second

// RunDaemon runs a ledger node, an agent or a sync until SIGINT or SIGTERM.
func RunDaemon(command *cobra.Command, logging *LogFlags, run func(context.Context, *slog.Logger) error) error {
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

// runOutsideInstances is RunDaemon for a command that must outlive every instance of its host (P6).
func runOutsideInstances(command *cobra.Command, logging *LogFlags, run func(context.Context, *slog.Logger) error) error {
	if err := supervisor.LeaveInstance(); err != nil {
		return err
	}
	return RunDaemon(command, logging, run)
}
