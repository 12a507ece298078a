package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/internal/base/hugepage"
	"lumen.example/lumen.git/internal/cli/cmdline"
	"lumen.example/lumen.git/internal/cli/daemon"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan/analysis"
	"lumen.example/lumen.git/internal/rehearsal"
	"lumen.example/lumen.git/internal/rehearsal/planning"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/simulation"
	"lumen.example/lumen.git/internal/scheduler"
)

func init() { registerCommand(newSimulateCommand) }

type simulateFlags struct {
	scenarioPath, tracePath, historyPath string
	reportPath                           string
	policy                               scheduler.Policy
	disabledInferences                   ledger.Inferences
	seed                                 uint64
	timeLimit                            time.Duration
	emptyLedger, asJSON                  bool
	planning                             planning.Options
}

func newSimulateCommand() *cobra.Command {
	var options simulateFlags
	command := &cobra.Command{
		Use:   "simulate MANIFEST",
		Short: "Rehearse a cold start on a virtual clock",
		Long: "Rehearse a cold start with the production ledger and scheduler on a virtual clock. Consensus, the\n" +
			"network, the agents and the instances are models; no command of the manifest runs.\n\n" +
			"The exit status is 1 after a violation, a stall, a breaker trip or an unserved service.",
		Example: "  lumen simulate region/region.yaml --scenario region/scenario.yaml --trace trace.csv",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := options.planning.Validate(); err != nil {
				return err
			}
			config, err := options.loadConfig(arguments[0])
			if err != nil {
				return err
			}
			refusals := analysis.FindRefusals(config.Manifest, config.Plan)
			refusals.WriteText(command.ErrOrStderr())
			result, analyses, err := options.runSimulation(command, config)
			if err != nil {
				return err
			}
			if options.asJSON {
				err = printJSON(command, struct {
					simulation.Result
					analysis.Refusals
					planning.Analyses
				}{result, refusals, analyses})
			} else {
				err = errors.Join(result.WriteText(command.OutOrStdout()), analyses.WriteText(command.OutOrStdout()))
			}
			if err == nil && (result.HasFindings() || analyses.HasViolations()) {
				return errFindings
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.scenarioPath, "scenario", "", "scenario `file` (default: machines boot at 0 s and starts take their start_estimate)")
	flags.StringVar(&options.tracePath, "trace", "", "write the CSV trace to this `file`")
	flags.StringVar(&options.historyPath, "history", "", "write the history for lumen verify to this `file`")
	flags.StringVar(&options.reportPath, "report", "", "write the HTML report to this `file`")
	daemon.AddPolicyFlag(command, &options.policy)
	addInferenceFlag(command, &options.disabledInferences)
	flags.Uint64Var(&options.seed, "seed", 1, "seed of the latencies, elections and fault targets")
	flags.DurationVar(&options.timeLimit, "time-limit", simulation.DefaultTimeLimit, "fail after this much simulated time")
	flags.BoolVar(&options.emptyLedger, "empty-ledger", false, "start from a new ledger instead of that of a running region whose power was cut")
	flags.BoolVar(&options.planning.RecordedDurations, "recorded-durations", false,
		"first simulate an earlier recovery, resampled as in a forecast, and keep the durations that its ledger recorded")
	flags.BoolVar(&options.planning.CriticalPath, "critical-path", false, "show the chain of starts that decided serving_seconds, and what each waited for")
	flags.IntVar(&options.planning.ForecastRuns, "forecast", 0, "show the range over this `number` of runs with resampled durations and boot times")
	flags.Float64Var(&options.planning.ForecastSigma, "forecast-sigma", 0.2, "sigma of the log-normal factor on each service's durations in a forecast, at most 1")
	flags.IntVar(&options.planning.SuggestionRuns, "suggest", 0, "simulate up to this `number` of changes to the critical path, and rank them by the time saved")
	flags.IntVar(&options.planning.MemoryLimitMiB, "memory-limit", 4096, "estimated `MiB` that the parallel runs of --forecast and --suggest may use")
	flags.BoolVar(&options.asJSON, "json", false, "print one JSON object")
	return command
}

func (f *simulateFlags) loadConfig(manifestPath string) (simulation.Config, error) {
	declared, err := manifest.Load(manifestPath)
	if err != nil {
		return simulation.Config{}, err
	}
	var played *scenario.Scenario
	if f.scenarioPath == "" {
		played = scenario.NewDefault(declared)
	} else if played, err = scenario.Load(f.scenarioPath, declared); err != nil {
		return simulation.Config{}, err
	}
	config := simulation.NewConfig(declared, played)
	config.Seed, config.TimeLimit, config.EmptyLedger = f.seed, f.timeLimit, f.emptyLedger
	config.Coordinator.Scheduler.Policy, config.Coordinator.Scheduler.DisabledInferences = f.policy, f.disabledInferences
	return config, nil
}

// runSimulation adds the output files and the progress lines to config, and runs it.
func (f *simulateFlags) runSimulation(command *cobra.Command, config simulation.Config) (result simulation.Result, analyses planning.Analyses, err error) {
	records, err := createRecordFiles(f.tracePath, f.historyPath, f.reportPath)
	if err != nil {
		return result, analyses, err
	}
	defer func() { err = errors.Join(err, records.close()) }()
	config.Trace, config.History = records.trace, records.history
	lastReport := time.Now()
	config.ReportProgress = func(elapsed time.Duration, progress rehearsal.Progress) {
		if time.Since(lastReport) >= 2*time.Second {
			lastReport = time.Now()
			fmt.Fprintf(command.ErrOrStderr(), "simulated %v: %v\n", elapsed, progress)
		}
	}
	f.planning.ReportRun = func(analysis string, finishedCount, totalCount int) {
		fmt.Fprintf(command.ErrOrStderr(), "%s: %d of %d runs\n", analysis, finishedCount, totalCount)
	}
	ctx, cancel := cmdline.CancelOnTermination(command)
	defer cancel()
	go hugepage.AdviseHeap(ctx) //nolint:errcheck // it returns nil
	result, analyses, err = planning.Run(ctx, config, f.planning)
	if err == nil {
		err = records.writeReport(config.Manifest, config.Scenario)
	}
	return result, analyses, err
}

func addInferenceFlag(command *cobra.Command, disabled *ledger.Inferences) {
	command.Flags().Var(disabled, "disable-inference", "run without these kinds of inference, for comparison: observed-edges, windows or all")
}
