package cli

import (
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"lumen/internal/bench"
)

func init() {
	registerCommand(newBenchCommand)
	registerCommand(newBenchWorkerCommand)
}

func newBenchCommand() *cobra.Command {
	var config bench.Config
	var asJSON bool
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure a storm of ready records and lookups on a temporary cluster",
		Long: "Measure a storm of ready records and lookups on a temporary cluster on this host.\n" +
			"The exit status is 1 after a missing record, a wrong, stale or failed lookup, or an election.",
		Example: "  lumen bench --machines 40000 --duration 60s\n  lumen bench --machines 10000 --rate 100000 --lookups 0 --copies 1",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			ctx, cancel := cancelOnTermination(command)
			defer cancel()
			if config.Executable, err = os.Executable(); err != nil {
				return err
			}
			result, err := bench.Run(ctx, config)
			if err != nil {
				return err
			}
			if asJSON {
				err = printJSON(command, result)
			} else {
				_, err = fmt.Fprintln(command.OutOrStdout(), result)
			}
			if err == nil && !result.IsCorrect() {
				return errFindings
			}
			return err
		},
	}
	flags := command.Flags()
	flags.IntVar(&config.Region.Machines, "machines", 100, "number of machines, each with its own agent")
	flags.IntVar(&config.Region.Instances, "instances", 0, "number of instances (default: 52.5 per machine)")
	flags.Uint64Var(&config.Region.Seed, "seed", 1, "seed of the region and the load")
	flags.Float64Var(&config.Rate, "rate", 0, "ready records offered per second (default: all instances within --duration)")
	flags.DurationVar(&config.Duration, "duration", 10*time.Second, "longest time for which load is offered")
	flags.IntVar(&config.LookupCount, "lookups", 8, "services that each instance looks up")
	flags.IntVar(&config.CopyCount, "copies", 10, "times that each lookup and each upstream request is sent")
	flags.StringVar(&config.Directory, "dir", "", "`directory` in which to keep the cluster and bench.log (default: a temporary one)")
	flags.BoolVar(&asJSON, "json", false, "print one JSON object")
	return command
}

func newBenchWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use: bench.WorkerCommand, Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
			return bench.RunWorker(command.Context(), command.InOrStdin(), command.OutOrStdout(), logger)
		},
	}
}
