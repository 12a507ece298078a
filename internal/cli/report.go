package cli

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/report"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/server/recording"
)

func init() { registerCommand(newReportCommand) }

type reportFlags struct {
	outputPath, scenarioPath string
	recovery                 uint64
	asJSON                   bool
}

func newReportCommand() *cobra.Command {
	var flags reportFlags
	command := &cobra.Command{
		Use:   "report [NODE_DIRECTORY... | MANIFEST HISTORY]",
		Short: "Describe a recovery, a drill or a simulation in one HTML file",
		Long: `Describe a recovery in one self-contained HTML file: its timeline, power, critical path, estimates against
actual times, operator actions, and the verdict on the promises.

Without arguments it reads what the ledger nodes of a running cluster have recorded. It can also read their data
directories, or the history of a drill or a simulation.

The exit status is 1 after a violation, a stall, a breaker trip or an unserved service.`,
		Example: "  lumen report --config cluster/operator.yaml\n  lumen report cluster/nodes/*\n" +
			"  lumen report region.yaml run.history --scenario scenario.yaml --json",
		Args: cobra.ArbitraryArgs,
	}
	command.Flags().StringVarP(&flags.outputPath, "output", "o", "report.html", "HTML `file` to write; with --json, only if this flag is set")
	command.Flags().StringVar(&flags.scenarioPath, "scenario", "", "scenario `file` of the history (default: the boots and starts that it shows)")
	command.Flags().Uint64Var(&flags.recovery, "recovery", 0, "ledger `index` at which the recovery began (default: the latest)")
	command.Flags().BoolVar(&flags.asJSON, "json", false, "print one JSON object")
	reportCluster := connectOperator(command, func(operator *client.Operator, _ []string) error {
		collection, err := recording.CollectFromCluster(command.Context(), operator)
		if err != nil {
			return err
		}
		return flags.reportRecording(command, collection)
	}).RunE
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if len(arguments) == 0 {
			return reportCluster(command, arguments)
		}
		if info, err := os.Stat(arguments[0]); err != nil {
			return err
		} else if !info.IsDir() {
			return flags.reportHistory(command, arguments)
		}
		collection, err := recording.CollectFromDirectories(arguments)
		if err != nil {
			return err
		}
		return flags.reportRecording(command, collection)
	}
	return command
}

func (f *reportFlags) reportRecording(command *cobra.Command, collection *recording.Collection) error {
	if f.scenarioPath != "" {
		return errors.New("--scenario needs MANIFEST and HISTORY")
	}
	built, err := report.BuildFromRecording(collection, f.recovery)
	if err != nil {
		return err
	}
	if recoveries := report.ListRecoveries(collection); len(recoveries) > 1 {
		command.PrintErrf("this is recovery %d; --recovery selects one of %v\n", built.Recovery, recoveries)
	}
	return f.printReport(command, built)
}

func (f *reportFlags) reportHistory(command *cobra.Command, arguments []string) error {
	if len(arguments) != 2 || f.recovery != 0 {
		return fmt.Errorf("%s is not a directory, so expected MANIFEST and HISTORY, without --recovery", arguments[0])
	}
	declared, err := manifest.Load(arguments[0])
	var played *scenario.Scenario
	if err == nil && f.scenarioPath != "" {
		played, err = scenario.Load(f.scenarioPath, declared)
	}
	if err != nil {
		return err
	}
	built, err := report.BuildFromHistory(declared, played, arguments[1])
	if err != nil {
		return err
	}
	return f.printReport(command, built)
}

func (f *reportFlags) printReport(command *cobra.Command, built *report.Report) (err error) {
	if f.asJSON {
		err = printJSON(command, built)
	} else {
		_, err = fmt.Fprint(command.OutOrStdout(), built.FormatSummary())
	}
	if err == nil && (!f.asJSON || command.Flags().Changed("output")) {
		err = writeReportFile(command, built, f.outputPath)
	}
	if err == nil && built.HasFindings() {
		return errFindings
	}
	return err
}

func writeReportFile(command *cobra.Command, built *report.Report, path string) error {
	page, err := built.FormatHTML()
	if err == nil {
		err = os.WriteFile(path, page, 0o666)
	}
	if err == nil {
		command.PrintErrf("wrote %s (%d KiB)\n", path, len(page)>>10)
	}
	return err
}
