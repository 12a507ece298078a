package cli

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// runDaemon runs a ledger node or an agent until SIGINT or SIGTERM.
func runDaemon(command *cobra.Command, run func(context.Context, *slog.Logger) error) error {
	// Shutdown signals meant for the services are discarded (P6), and so is the loss of the log's
	// reader. signal.Ignore would be inherited by the instances.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGPWR, syscall.SIGPIPE)
	ctx, cancel := cancelOnTermination(command)
	defer cancel()
	return run(ctx, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)))
}
