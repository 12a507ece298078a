package daemon

import (
	"context"
	"log/slog"
	"net/netip"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/internal/agent"
	"lumen.example/lumen.git/internal/base/clock"
)

func newShutdownCommand() *cobra.Command {
	var logging *LogFlags
	command := &cobra.Command{
		Use:   "shutdown DIRECTORY",
		Short: "Stop this machine's instances before the host shuts down",
		Long: "Stop this machine's instances before the host shuts down. DIRECTORY is the data directory of its agent, which must have exited.\n" +
			"Dependents end first, each within its stop_timeout. An external or gated instance is left to its own supervisor, unless it depends on a local instance.\n" +
			"lumen-shutdown.service runs this before any file system is unmounted.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			bootID, err := clock.ReadBootID()
			if err != nil {
				return err
			}
			return runOutsideInstances(command, logging, func(ctx context.Context, logger *slog.Logger) error {
				return agent.StopInstances(ctx, agent.Config{
					Directory: arguments[0], BootID: bootID, DiscoveryAddress: netip.MustParseAddr("127.0.0.1"), Logger: logger,
				})
			})
		},
	}
	logging = AddLogFlags(command)
	return command
}
