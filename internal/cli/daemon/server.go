package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/cluster/hostrecord"
	"lumen.example/lumen.git/internal/server"
	"lumen.example/lumen.git/internal/server/coordinator"
)

// minMachineTimeout leaves room for one late agent heartbeat.
const minMachineTimeout = 2 * time.Second

func newServerCommand() *cobra.Command {
	config := server.Config{Coordinator: coordinator.NewConfig()}
	var logging *LogFlags
	var recordDirectory string
	command := &cobra.Command{
		Use:   "server DIRECTORY",
		Short: "Run a ledger node from its data directory",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if timeout := config.Coordinator.MachineTimeout; timeout < minMachineTimeout {
				return fmt.Errorf("--machine-timeout %v is below the minimum of %v", timeout, minMachineTimeout)
			}
			return runOutsideInstances(command, logging, func(ctx context.Context, logger *slog.Logger) error {
				config.Directory, config.Logger = arguments[0], logger
				if recordDirectory == "" {
					return server.Run(ctx, config)
				}
				bootID, err := clock.ReadBootID()
				if err != nil {
					return err
				}
				return hostrecord.RunServer(ctx, config, bootID, recordDirectory)
			})
		},
	}
	command.Flags().DurationVar(&config.Coordinator.MachineTimeout, "machine-timeout", coordinator.DefaultMachineTimeout,
		"silence after which a machine's ready records stop counting; use the same value on every ledger node")
	AddPolicyFlag(command, &config.Coordinator.Scheduler.Policy)
	logging = AddLogFlags(command)
	addRecordFlag(command, &recordDirectory)
	return command
}
