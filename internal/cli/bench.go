package cli

import (
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"time"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/internal/cli/cmdline"
	"lumen.example/lumen.git/internal/rehearsal/bench"
)

func init() {
	registerCommand(newBenchCommand)
	registerCommand(newBenchWorkerCommand)
}

func newBenchCommand() *cobra.Command {
	var config bench.Config
	var asJSON bool
	var nodeHosts []string
	var joinedEndpoint netip.AddrPort
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure a storm of ready records and lookups on a temporary cluster",
		Long: "Measure a storm of ready records and lookups on a temporary cluster on this host.\n" +
			"The exit status is 1 after a missing record, a wrong, stale or failed lookup, an election or a suspension.",
		Example: "  lumen bench --machines 40000 --duration 60s\n  lumen bench --machines 10000 --rate 100000 --lookups 0 --copies 1",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			ctx, cancel := cmdline.CancelOnTermination(command)
			defer cancel()
			if config.Executable, err = os.Executable(); err != nil {
				return err
			}
			if joinedEndpoint.IsValid() {
				return bench.JoinRun(ctx, joinedEndpoint, config.Executable, config.Directory)
			}
			for _, text := range nodeHosts {
				address, err := netip.ParseAddr(text)
				if err != nil {
					return fmt.Errorf("--node-hosts: %w", err)
				}
				config.NodeHosts = append(config.NodeHosts, address)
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
	flags.IntVar(&config.DependentCount, "dependents", 0, "services to add with one hard dependency each, to time their launches")
	flags.StringVar(&config.Directory, "dir", "", "`directory` in which to keep the cluster and its log (default: a temporary one)")
	flags.BoolVar(&config.HasUndeclaredLookups, "undeclared-lookups", false, "do not declare the services that instances look up, so that agents must ask their relays")
	flags.BoolVar(&config.HasEmbeddedAgents, "embedded-agents", false, "run each agent's logic inside its relay, without a connection between them")
	flags.StringVar((*string)(&config.Kill), "kill", "", "stop this `target` in the middle of the load: leader, relay or machine")
	flags.BoolVar(&config.IsProfiled, "profile", false, "write a CPU profile of each process to --dir")
	flags.IntVar(&config.HostCount, "hosts", 0, "number of other hosts that run the machines; needs --listen")
	flags.StringSliceVar(&nodeHosts, "node-hosts", nil, "`addresses` of further hosts that join, and run one ledger node each")
	flags.TextVar(&config.Endpoint, "listen", netip.AddrPort{}, "`ADDRESS:PORT` at which the other hosts join, without authentication")
	flags.TextVar(&joinedEndpoint, "join", netip.AddrPort{}, "run a part of the test at this `ADDRESS:PORT`, whose flags apply")
	flags.BoolVar(&asJSON, "json", false, "print one JSON object")
	return command
}

func newBenchWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use: bench.WorkerCommand, Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
			return bench.RunWorker(command.Context(), os.Stdin, logger)
		},
	}
}
