package planchange

import (
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"lumen.example/lumen.git/client"
)

const (
	maxNamesInMessage = 5
	maxTextItems      = 30 // of each section; --json lists more
)

type section struct {
	title string
	*client.Differences
}

func listSections(diff *client.PlanDiff) []section {
	return []section{
		{"orchestrator", &diff.Orchestrator}, {"domains", &diff.Domains}, {"machines", &diff.Machines}, {"services", &diff.Services},
		{"edges", &diff.Edges}, {"instances", &diff.Instances}, {"moves", &diff.Moves},
	}
}

var differenceSigns = map[client.DifferenceKind]string{client.Added: "+", client.Removed: "-", client.Changed: "~"}

func formatNames(names []string) string {
	if len(names) <= maxNamesInMessage {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNamesInMessage], ", "), len(names)-maxNamesInMessage)
}

func summarizeDiff(diff *client.PlanDiff, stoppedCount int) (summary string, hasEffect bool) {
	var parts []string
	for _, listed := range listSections(diff) {
		part := listed.title
		for i, count := range []int{listed.Added, listed.Removed, listed.Changed} {
			if count > 0 {
				part += fmt.Sprintf(" %c%d", "+-~"[i], count)
			}
		}
		if listed.Count() > 0 {
			parts = append(parts, part)
		}
	}
	if stoppedCount > 0 {
		parts = append(parts, fmt.Sprint("stops ", stoppedCount))
	}
	if len(parts) == 0 {
		return "no difference", false
	}
	return strings.Join(parts, ", "), true
}

// FormatDiff returns the differences and warnings of a result as lines of text.
func FormatDiff(result *client.PlanChangeResult) string {
	var text strings.Builder
	for _, listed := range listSections(result.Diff) {
		if listed.Count() > 0 {
			fmt.Fprintf(&text, "%s:\n", listed.title)
		}
		for _, item := range listed.Items[:min(len(listed.Items), maxTextItems)] {
			fmt.Fprintln(&text, " ", differenceSigns[item.Kind], strings.TrimSuffix(item.Name+": "+item.Detail, ": "))
		}
		if len(listed.Items) > maxTextItems {
			fmt.Fprintf(&text, "  and more; --json lists up to %d\n", maxListedItems)
		}
	}
	for _, warning := range result.Warnings {
		fmt.Fprintf(&text, "Warning: %s.\n", warning)
	}
	return text.String()
}

// FormatOutcome returns the last line about a result.
func FormatOutcome(result *client.PlanChangeResult) string {
	switch {
	case result.Version == result.BaseVersion:
		return fmt.Sprintf("No difference from plan version %d. Nothing was changed.\n", result.BaseVersion)
	case result.DryRun:
		return fmt.Sprintf("Dry run against plan version %d: %s. Nothing was changed.\n", result.BaseVersion, result.Summary)
	default:
		return fmt.Sprintf("Plan version %d is active from ledger index %d: %s. To undo it, run lumen rollback %d.\n",
			result.Version, result.LedgerIndex, result.Summary, result.BaseVersion)
	}
}

// FormatHistory returns a table of the versions, and what differs from the manifest. The caller escapes it.
func FormatHistory(history *client.PlanHistory) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "VERSION\tSTATE\tTIME\tBY\tACTION\tCHANGE\tREASON")
	for _, version := range history.Versions {
		state, moment := "expired", "-"
		if version.Version == history.ActiveVersion {
			state = "active"
		} else if version.IsRetained {
			state = "retained"
		}
		if !version.Time.IsZero() {
			moment = version.Time.Format(time.RFC3339)
		}
		_, change, _ := strings.Cut(version.Effect, ": ")
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s %s\t%s\t%s\n",
			version.Version, state, moment, version.Actor, version.Action, version.Target, change, strings.Join(strings.Fields(version.Reason), " "))
	}
	table.Flush()
	for _, move := range history.Moves[:min(len(history.Moves), maxTextItems)] {
		fmt.Fprintf(&text, "Moved: %s.\n", move)
	}
	if len(history.Moves) > maxTextItems {
		fmt.Fprintf(&text, "And %d more moves; --json lists all.\n", len(history.Moves)-maxTextItems)
	}
	if history.RunningRemovedCount > 0 {
		shown := history.RunningRemoved[:min(len(history.RunningRemoved), maxTextItems)]
		fmt.Fprintf(&text, "Removed and still running (%d): %s.\n", history.RunningRemovedCount, strings.Join(shown, ", "))
		for _, machine := range history.SilentMachines[:min(len(history.SilentMachines), maxTextItems)] {
			fmt.Fprintf(&text, "%s is silent, so no stop reaches it. If it is powered off, free its power: lumen fence machine/%[1]s --reason TEXT\n", machine)
		}
		if history.StoppableCount > 0 {
			fmt.Fprintf(&text, "Stop the %d on live machines with lumen apply --stop-removed.\n", history.StoppableCount)
		}
	}
	for _, replacement := range history.Replacements[:min(len(history.Replacements), maxTextItems)] {
		fmt.Fprintf(&text, "Replacement: %s.\n", replacement)
	}
	if history.ReplacementCount > maxTextItems {
		fmt.Fprintf(&text, "And %d more replacements; --json lists up to %d.\n", history.ReplacementCount-maxTextItems, maxListedItems)
	}
	if history.StagedVersion != 0 {
		fmt.Fprintf(&text, "Version %d is being distributed.\n", history.StagedVersion)
	}
	if !history.IsCurrent {
		fmt.Fprintln(&text, "No leader answered, so a newer version may be missing.")
	}
	return text.String()
}
