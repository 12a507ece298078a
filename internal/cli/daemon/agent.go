package daemon

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/internal/agent"
	"lumen.example/lumen.git/internal/agent/cpubudget"
	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/agent/wait"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/cluster/hostrecord"
)

func newAgentCommand() *cobra.Command {
	var config agent.Config
	var logging *LogFlags
	var recordDirectory string
	command := &cobra.Command{
		Use:   "agent DIRECTORY",
		Short: "Run a machine's agent from its data directory",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if config.WaitDirectory == "" {
				return errors.New("--wait-directory is empty, expected a directory")
			}
			bootID, err := clock.ReadBootID()
			if err != nil {
				return err
			}
			return runOutsideInstances(command, logging, func(ctx context.Context, logger *slog.Logger) error {
				config.Directory, config.BootID, config.Logger = arguments[0], bootID, logger
				go tuneRuntime(ctx)
				if supervisor.IsRealTime() {
					config.CPUBudget = cpubudget.Start(ctx, logger)
				}
				if err := agent.UnmapStartupPages(); err != nil {
					logger.Debug("startup pages stay mapped", "error", err)
				}
				if recordDirectory != "" {
					return hostrecord.RunAgent(ctx, config, recordDirectory)
				}
				return agent.Run(ctx, config)
			})
		},
	}
	command.Flags().TextVar(&config.DiscoveryAddress, "discovery-address", netip.MustParseAddr("127.0.0.1"),
		"IP `address` for discovery over HTTP (port 7480) and DNS (port 7453), which has no authentication")
	command.Flags().StringVar(&config.WaitDirectory, "wait-directory", wait.DefaultDirectory,
		"`directory` for the socket of lumen wait; used if it exists, and created if the plan has a gated service")
	logging = AddLogFlags(command)
	AddAgentFlags(command, &config.Options)
	addRecordFlag(command, &recordDirectory)
	return command
}
