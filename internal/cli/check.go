package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/input"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/analysis"
	"lumen.example/lumen.git/internal/scheduler"
)

func init() { registerCommand(newCheckCommand) }

func newCheckCommand() *cobra.Command {
	var outputJSON bool
	command := &cobra.Command{
		Use:   "check MANIFEST",
		Short: "Find what would keep a region from starting, before an outage",
		Long: `Check reports input errors, hard cycles and the edges that resolve them, budgets and start limits
that no start order can meet, broken soft edges, single points of failure, the services that a loss of
1% of the machines would leave down, and the declarations that would help most.

The exit status is 2 for invalid input, 1 for a refused service or an infeasible constraint, and
otherwise 0.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runCheck(command, arguments[0], outputJSON)
		},
	}
	command.Flags().BoolVar(&outputJSON, "json", false, "print the full report as one JSON object")
	return command
}

func runCheck(command *cobra.Command, manifestPath string, outputJSON bool) error {
	declared, err := manifest.Load(manifestPath)
	if list, isList := errors.AsType[*input.ErrorList](err); isList && outputJSON {
		return errors.Join(err, printJSON(command, analysis.ReportInputErrors(list)))
	}
	if err != nil {
		return err
	}
	compiled := plan.Compile(declared)
	report := analysis.AnalyzeManifest(declared, compiled)
	if len(report.Infeasible) == 0 && len(report.TightBudgets) > 0 {
		if report.Infeasible = analysis.FindLeftOutServices(declared, compiled, scheduler.FindFeasibleInstances(ledger.NewState(compiled))); len(report.Infeasible) > 0 {
			report.Verdict = analysis.VerdictFailed
		}
	}
	if !outputJSON {
		report.WriteText(command.OutOrStdout())
	} else if err := printJSON(command, report); err != nil {
		return err
	}
	if report.Verdict != analysis.VerdictPassed {
		return errFindings
	}
	return nil
}
