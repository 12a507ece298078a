package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/internal/agent"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/cli/cmdline"
	"lumen.example/lumen.git/internal/cli/daemon"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/analysis"
	"lumen.example/lumen.git/internal/rehearsal"
	"lumen.example/lumen.git/internal/rehearsal/drill"
	"lumen.example/lumen.git/internal/rehearsal/drill/builtin"
	"lumen.example/lumen.git/internal/rehearsal/drill/child"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/scheduler"
	"lumen.example/lumen.git/internal/server/dashboard"
)

func init() {
	registerCommand(newDrillCommand)
	registerCommand(newDrillChildCommand)
}

type drillResult struct {
	rehearsal.Result
	analysis.Refusals
	ControlPlane drill.Statistics `json:"control_plane"`
}

type drillFlags struct {
	scenarioPath, tracePath, historyPath string
	reportPath                           string
	directory, services                  string
	policy                               scheduler.Policy
	disabledInferences                   ledger.Inferences
	speed                                float64
	agentsPerProcess                     int
	twoAgentThreads                      bool
	agentOptions                         agent.Options
	singleThreadedFakes                  bool
	emptyLedger, keep, asJSON            bool
}

func newDrillCommand() *cobra.Command {
	var options drillFlags
	command := &cobra.Command{
		Use:   "drill [MANIFEST]",
		Short: "Rehearse a cold start with real processes on this host",
		Long: "Rehearse a cold start on loopback, with every ledger node and agent as its own process. Without a\n" +
			"manifest it runs a built-in region of 20 machines, one of them dead, and kills the leader in mid-recovery.\n\n" +
			"The exit status is 1 after a violation, a stall, a breaker trip or an unserved service.",
		Example: "  lumen drill --keep\n  lumen drill region/region.yaml --scenario region/scenario.yaml --speed 30",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			config, err := options.loadConfig(arguments)
			if err != nil {
				return err
			}
			return options.runDrill(command, config)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.scenarioPath, "scenario", "", "scenario `file` (default: machines boot at 0 s and starts take their start_estimate)")
	daemon.AddPolicyFlag(command, &options.policy)
	addInferenceFlag(command, &options.disabledInferences)
	flags.Float64Var(&options.speed, "speed", 1, "scenario seconds per second; protocol timeouts are not scaled")
	flags.StringVar(&options.services, "services", string(child.FakeServices),
		"`mode` of the instances: fake (one light process each), inline (emulated in the agent) or real (the manifest's commands)")
	flags.StringVar(&options.tracePath, "trace", "", "write the CSV trace to this `file`")
	flags.StringVar(&options.historyPath, "history", "", "write the history for lumen verify to this `file`")
	flags.StringVar(&options.reportPath, "report", "", "write the HTML report to this `file`")
	flags.StringVar(&options.directory, "dir", "", "`directory` that receives and keeps the data directories, logs and operator.yaml (default: a temporary one)")
	flags.BoolVar(&options.emptyLedger, "empty-ledger", false, "start from a new ledger instead of that of a running region whose power was cut")
	flags.BoolVar(&options.singleThreadedFakes, "single-threaded-fakes", false, "make each fake take 1 PID instead of about 4, for a region that the PID limit refuses")
	flags.IntVar(&options.agentsPerProcess, "agents-per-process", 0, "with --services inline, the `number` of agents in one process (default: 1, or 1000 if the host's limits need it)")
	flags.BoolVar(&options.twoAgentThreads, "two-agent-threads", false, "give each process of several agents two threads: lower latency, unless they saturate the host")
	daemon.AddAgentFlags(command, &options.agentOptions)
	flags.BoolVar(&options.keep, "keep", false, "leave the cluster up until SIGINT or SIGTERM")
	flags.BoolVar(&options.asJSON, "json", false, "print one JSON object")
	return command
}

func newDrillChildCommand() *cobra.Command {
	return &cobra.Command{
		Use: child.CommandName, Short: "Run one process of a drill", Hidden: true, DisableFlagParsing: true,
		RunE: func(_ *cobra.Command, arguments []string) error { return child.Run(arguments) },
	}
}

func (f *drillFlags) loadConfig(arguments []string) (config drill.Config, err error) {
	if f.speed == 0 {
		return config, errors.New("--speed must be above 0")
	}
	config = drill.Config{
		Speed: clock.Speed(f.speed), Services: child.ServiceMode(f.services), SingleThreadedFakes: f.singleThreadedFakes,
		Directory: f.directory, EmptyLedger: f.emptyLedger, Policy: f.policy, DisabledInferences: f.disabledInferences, KeepsChecking: f.keep,
		AgentsPerProcess: f.agentsPerProcess, TwoAgentThreads: f.twoAgentThreads, AgentOptions: f.agentOptions,
	}
	if len(arguments) == 0 {
		config.MapAllAddresses = true
		config.Manifest, config.Scenario, err = builtin.Load()
	} else {
		config.Manifest, err = manifest.Load(arguments[0])
	}
	if err == nil && f.scenarioPath != "" {
		config.Scenario, err = scenario.Load(f.scenarioPath, config.Manifest)
	}
	return config, err
}

func (f *drillFlags) runDrill(command *cobra.Command, config drill.Config) (err error) {
	refusals := analysis.FindRefusals(config.Manifest, plan.Compile(config.Manifest))
	refusals.WriteText(command.ErrOrStderr())
	records, err := createRecordFiles(f.tracePath, f.historyPath, f.reportPath)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, records.close()) }()
	progress := newProgressPrinter(os.Stderr)
	defer progress.clearLine()
	config.Trace, config.History = records.trace, records.history
	config.ReportProgress, config.ReportAction = progress.updateLine, progress.printMessage

	ctx, cancel := cmdline.CancelOnTermination(command)
	defer cancel()
	config.Manifest.Orchestrator.HandoverAfter = 0 // a drill has no normal scheduler
	running, err := drill.Start(ctx, config)
	if errors.Is(err, drill.ErrFirstStartViolation) {
		progress.printMessage(err.Error())
		return errFindings
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, running.Close()) }()
	proxy, err := dashboard.StartProxy(running.GetOperator(), 0)
	if err != nil {
		return err
	}
	defer proxy.Close()
	progress.printMessage("dashboard: " + proxy.URL)
	if f.keep {
		progress.printMessage("operator configuration: " + running.GetLayout().GetOperatorConfigPath())
	}
	result, err := running.Wait(ctx)
	if err != nil {
		if result.Violations > 0 {
			progress.printMessage(result.FormatViolations())
		}
		if partial, encodeErr := json.Marshal(drillResult{result, refusals, running.GetStatistics()}); f.asJSON && encodeErr == nil {
			progress.printMessage("partial result: " + string(partial))
		}
		return err
	}
	progress.clearLine()
	kept := keptReport{drill: running, path: f.reportPath}
	if f.keep {
		kept.resultIndex = kept.findLedgerIndex(ctx)
	}
	if f.asJSON {
		err = printJSON(command, drillResult{result, refusals, running.GetStatistics()})
	} else {
		err = result.WriteText(command.OutOrStdout())
	}
	if err == nil {
		err = records.writeReport(config.Manifest, config.Scenario)
	}
	if err == nil && f.keep {
		fmt.Fprint(command.ErrOrStderr(), "\nThe dashboard is at ", proxy.URL, formatKeepInstructions(running))
		if f.reportPath == "" {
			<-ctx.Done()
		} else if err := kept.followLedger(ctx); err != nil {
			progress.printMessage("warning: the report may lack the last actions: " + err.Error())
		}
		result.Report = running.GetVerdict()
		fmt.Fprint(command.ErrOrStderr(), "\nIncluding the time for which the cluster was kept:\n", result.FormatViolations())
	}
	if err == nil && result.HasFindings() {
		return errFindings
	}
	return err
}
