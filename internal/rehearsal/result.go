package rehearsal

import (
	"fmt"
	"io"
	"strings"

	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/rehearsal/measure"
	"lumen.example/lumen.git/internal/rehearsal/verify"
)

// maxListedItems limits each list in the text form. The JSON form is complete.
const maxListedItems = 10

// Result is the outcome of a run. Its JSON form is the output of drill and simulate.
type Result struct {
	measure.Measures
	verify.Report
}

// HasFindings reports whether the run broke a promise, stalled, tripped a breaker or left a service unserved.
func (r Result) HasFindings() bool {
	return r.Violations > 0 || r.ServicesUnserved > 0 || len(r.Stalls) > 0 || len(r.BreakerTrips) > 0
}

// WriteText writes the result for an operator.
func (r Result) WriteText(output io.Writer) error {
	var text strings.Builder
	writeSeconds := func(key string, seconds *float64) {
		value := "none"
		if seconds != nil {
			value = fmt.Sprintf("%.3f", *seconds)
		}
		if reason := r.Reasons[key]; reason != "" {
			value += " (" + reason + ")"
		} else if key == "serving_seconds" && r.ServicesUnserved > 0 {
			value += " (without the refused and blocked services)"
		}
		fmt.Fprintf(&text, "%-23s %s\n", key, value)
	}
	writeSeconds("serving_seconds", r.ServingSeconds)
	fmt.Fprintf(&text, "%-23s %d\n", "services_unserved", r.ServicesUnserved)
	writeList(&text, r.RootCauses, func(cause measure.RootCause) string {
		return fmt.Sprintf("%s (%d unserved): %s", cause.Service, len(cause.Unserved), cause.Cause)
	})
	writeSeconds("settled_seconds", r.SettledSeconds)
	writeSeconds("priority0_seconds", r.Priority0Seconds)
	writeSeconds("complete_seconds", r.CompleteSeconds)
	writeSeconds("bound_seconds", r.BoundSeconds)
	writeSeconds("tight_bound_seconds", r.TightBoundSeconds)
	writeSeconds("priority0_bound_seconds", r.Priority0BoundSeconds)
	fmt.Fprintf(&text, "%-23s %d (%d startable, %d declared)\n", "instances_ready", r.InstancesReady, r.InstancesStartable, r.InstancesDeclared)
	if r.ReplacementsReady > 0 {
		fmt.Fprintf(&text, "%-23s %d\n", "replacements_ready", r.ReplacementsReady)
	}
	var scope string
	if len(r.Stalls) == 0 && r.ServicesUnserved > 0 {
		scope = " (counts only startable instances, not the unserved services above, which lumen status may show as stalls)"
	}
	fmt.Fprintf(&text, "%-23s %d%s\n", "stalls", len(r.Stalls), scope)
	writeList(&text, r.Stalls, func(stall measure.Stall) string {
		return fmt.Sprintf("%s (%d waiting): %s", stall.FirstInstance, stall.InstanceCount, stall.Cause)
	})
	if len(r.LeftOut) > 0 {
		instanceCount := 0
		for _, entry := range r.LeftOut {
			instanceCount += entry.InstanceCount
		}
		fmt.Fprintf(&text, "%-23s %d\n", "left_out", instanceCount)
		writeList(&text, r.LeftOut, func(entry measure.LeftOut) string {
			return fmt.Sprintf("%s (priority %d): %d for lack of power in domain %s", entry.Service, entry.Priority, entry.InstanceCount, entry.Domain)
		})
	}
	r.writeTotals(&text)
	_, err := io.WriteString(output, text.String()+r.FormatViolations())
	return err
}

// writeTotals omits what did not occur, except for the attempts.
func (r Result) writeTotals(text *strings.Builder) {
	writeCount := func(key string, count int) {
		if count > 0 {
			fmt.Fprintf(text, "%-23s %d\n", key, count)
		}
	}
	fmt.Fprintf(text, "%-23s %d\n", "attempt_count", r.AttemptCount)
	writeCount("preemption_count", r.PreemptionCount)
	writeCount("shed_count", r.ShedCount)
	writeCount("observed", len(r.Observed))
	writeList(text, r.Observed, func(edge measure.ObservedEdge) string {
		return edge.Service + " needs " + edge.Dependency + ": " + edge.Evidence
	})
	writeCount("suspected_cycles", len(r.SuspectedCycles))
	writeList(text, r.SuspectedCycles, func(cycle []string) string { return strings.Join(cycle, " -> ") + " -> " + cycle[0] })
	writeCount("windows", len(r.Windows))
	writeList(text, r.Windows, func(window measure.Window) string {
		return fmt.Sprintf("%s from %.3f s, %s, with a limit of %d: %s", window.Service, window.BeginSeconds, window.State, window.Limit, window.Evidence)
	})
	writeCount("collapses", len(r.Collapses))
	writeList(text, r.Collapses, func(collapse measure.Collapse) string {
		if collapse.EndSeconds == nil {
			return fmt.Sprintf("%s from %.3f s, without an end", collapse.Service, collapse.BeginSeconds)
		}
		return fmt.Sprintf("%s from %.3f s to %.3f s", collapse.Service, collapse.BeginSeconds, *collapse.EndSeconds)
	})
	writeCount("breaker_trips", len(r.BreakerTrips))
	writeList(text, r.BreakerTrips, func(trip measure.BreakerTrip) string { return fmt.Sprintf("%s at %.3f s", trip.Domain, trip.Seconds) })
}

func writeList[Item any](text *strings.Builder, items []Item, formatItem func(Item) string) {
	for _, item := range items[:min(len(items), maxListedItems)] {
		fmt.Fprintf(text, "  %s\n", terminal.EscapeLine(formatItem(item)))
	}
	if len(items) > maxListedItems {
		fmt.Fprintf(text, "  and %d more; --json lists all\n", len(items)-maxListedItems)
	}
}
