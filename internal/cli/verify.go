package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/measure"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// Within these limits, the longest duration of an input converts to clock time without overflow.
const (
	minVerifySpeed = 0.1
	maxVerifySpeed = 1_000_000
)

func init() { registerCommand(newVerifyCommand) }

type verifyFlags struct {
	scenarioPath string
	speed        float64
	asJSON       bool
}

func newVerifyCommand() *cobra.Command {
	var flags verifyFlags
	command := &cobra.Command{
		Use:   "verify MANIFEST RECORD",
		Short: "Check the history or trace of a run against the promises",
		Long: `Check the record of a run against the promises P1 to P6, and name the first offending events.

RECORD is a history file or a trace CSV. A history holds its own faults and speed. A trace holds
neither: without its run's --scenario and --speed, it is judged as a run without faults at speed 1.
With --scenario and --json, the output includes the lower bounds of the run's times.

Exit status: 0 no violation, 1 violations, 2 invalid input.`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runVerify(command, arguments[0], arguments[1], flags)
		},
	}
	command.Flags().StringVar(&flags.scenarioPath, "scenario", "", "scenario `file` that the traced run played")
	command.Flags().Float64Var(&flags.speed, "speed", 1, "scenario seconds per clock second of the traced run")
	command.Flags().BoolVar(&flags.asJSON, "json", false, "print one JSON object")
	return command
}

func runVerify(command *cobra.Command, manifestPath, recordPath string, flags verifyFlags) error {
	var options verify.FileOptions
	if !(flags.speed >= minVerifySpeed && flags.speed <= maxVerifySpeed) {
		return fmt.Errorf("--speed is %v, expected %v to %v", flags.speed, minVerifySpeed, maxVerifySpeed)
	}
	if command.Flags().Changed("speed") {
		options.Speed = clock.Speed(flags.speed)
	}
	declared, err := manifest.Load(manifestPath)
	if err != nil {
		return err
	}
	if flags.scenarioPath != "" {
		if options.Scenario, err = scenario.Load(flags.scenarioPath, declared); err != nil {
			return err
		}
	}
	report, err := verify.CheckFile(declared, recordPath, options)
	if err != nil {
		if report.Violations > 0 {
			command.PrintErr(report.FormatViolations())
		}
		return err
	}
	if flags.asJSON {
		var bounds *measure.Bounds
		if options.Scenario != nil {
			bounds = new(measure.ComputeBounds(topology.New(declared), options.Scenario))
		}
		err = printJSON(command, struct {
			verify.Report
			*measure.Bounds
		}{report, bounds})
	} else {
		_, err = fmt.Fprint(command.OutOrStdout(), report.FormatViolations())
	}
	if err == nil && report.Violations > 0 {
		return errFindings
	}
	return err
}
