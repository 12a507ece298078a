package planning

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// WriteText writes one table per analysis.
func (a Analyses) WriteText(output io.Writer) error {
	var text strings.Builder
	if a.CriticalPath != nil {
		a.CriticalPath.writeRows(&text)
	}
	if a.Forecast != nil {
		a.Forecast.writeRows(&text)
	}
	if a.Suggestions != nil {
		text.WriteString("\nChanges, each simulated alone:\n  saved_seconds\tserving_seconds\tsettled_seconds\tservices_unserved\tviolations\tchange\n")
		for _, change := range a.Suggestions {
			fmt.Fprintf(&text, "  %s\t%s\t%s\t%d\t%d\t%s\n", formatSeconds(change.SavedSeconds), formatSeconds(change.ServingSeconds),
				formatSeconds(change.SettledSeconds), change.ServicesUnserved, change.Violations, change.Description)
		}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(table, text.String()); err != nil {
		return err
	}
	return table.Flush()
}

func (p *CriticalPath) writeRows(text *strings.Builder) {
	writeRow := func(name string, ready float64, split TimeSplit, constraint string) {
		fmt.Fprintf(text, "  %s\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%s\n", name, ready,
			split.Boot, split.Dependencies, split.Power, split.StartLimits, split.Starting, split.Other, cmp.Or(constraint, "-"))
	}
	text.WriteString("\nCritical path, in seconds:\n  instance\tready at\tboot\tdependencies\tpower\tstart limits\tstarting\tother\twaited for\n")
	var end float64
	for _, step := range p.Steps {
		end = step.ReadySeconds
		writeRow(step.Instance, end, step.TimeSplit, step.Constraint)
	}
	writeRow("total", end, p.Total, "")
}

func (f *ResampledRuns) writeRows(text *strings.Builder) {
	writeRow := func(name string, values *Range) {
		if values == nil {
			fmt.Fprintf(text, "  %s\t0\t-\t-\t-\t-\t-\n", name)
			return
		}
		fmt.Fprintf(text, "  %s\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\n", name, values.RunCount, values.Minimum, values.P10, values.Median, values.P90, values.Maximum)
	}
	fmt.Fprintf(text, "\nForecast over %d runs, with %d violations and at most %d services unserved:\n", f.RunCount, f.Violations, f.MaxServicesUnserved)
	text.WriteString("  measure\truns\tminimum\tp10\tmedian\tp90\tmaximum\n")
	writeRow("serving_seconds", f.ServingSeconds)
	writeRow("settled_seconds", f.SettledSeconds)
	writeRow("priority0_seconds", f.Priority0Seconds)
}

func formatSeconds(seconds *float64) string {
	if seconds == nil {
		return "none"
	}
	return fmt.Sprintf("%.1f", *seconds)
}
