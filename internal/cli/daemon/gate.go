package daemon

import (
	"github.com/spf13/cobra"

	"lumen.example/lumen.git/internal/agent"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/cli/cmdline"
)

func newGateCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "gate DIRECTORY",
		Short: "Wait until this machine's normal scheduler may start",
		Long: "Wait until this machine's normal scheduler may start. DIRECTORY is the agent's data directory.\n" +
			"It exits with status 0 within seconds in standby, and otherwise after lumen handover. Start the scheduler's\n" +
			"node agent only after that: Lumen starts instances on a machine that waits here.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			bootID, err := clock.ReadBootID()
			if err != nil {
				return err
			}
			ctx, cancel := cmdline.CancelOnTermination(command)
			defer cancel()
			return agent.WaitAtGate(ctx, arguments[0], bootID, func() {
				command.PrintErrln("waiting until the agent finds the region in standby, or until lumen handover; lumen status says why")
			}, func(err error) { command.PrintErrln(err) })
		},
	}
}
