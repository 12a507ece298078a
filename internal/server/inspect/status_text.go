package inspect

import (
	"cmp"
	"io"
	"slices"
	"strings"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/terminal"
)

// These keep the status of any region on one screen.
const maxTableRows, maxDecisionRows, maxAlarmRows, maxInferenceRows, maxSuggestionRows = 5, 4, 3, 3, 2

// countTableRows returns the number of blockers and of domains to print. The decisions and inferences take the place of some.
func countTableRows(progress *client.Progress) int {
	return max(3, maxTableRows-len(progress.Decisions)-len(progress.Inferences))
}

// WriteStatus prints a status for a terminal.
func WriteStatus(output io.Writer, status *client.Status) error {
	text := newTextWriter(output)
	switch {
	case status.Progress != nil:
		writeProgress(text, status.Region, status.Progress)
	case status.Leader != "":
		text.writeLine("Region %s: UNKNOWN. %s leads, and has no current data yet.", status.Region, status.Leader)
	case status.CheckCertificate() != nil:
		text.writeLine("Region %s: UNKNOWN. %v.", status.Region, status.CheckCertificate())
	case slices.ContainsFunc(status.Nodes, func(node client.NodeStatus) bool { return node.HasSlowDisk }):
		text.writeLine("Region %s: NO LEADER yet. Without one nothing starts, and lookups wait.", status.Region)
		text.writeLine("The disks named below are slow. An election waits for syncs of up to 5 s; if they take longer, reduce the load on those disks.")
	default:
		text.writeLine("Region %s: NO LEADER answers. Without one nothing starts, and lookups wait.", status.Region)
		text.writeLine("%s", adviseWithoutLeader(status.Nodes))
	}
	if old := status.LastKnown; old != nil {
		text.writeLine("\n%s", describeOldSource(old.Source))
		text.writeLine("  services then:\t%s", formatServiceCounts(old.Progress.Services))
		text.writeLine("  instances then:\t%s", formatInstanceCounts(old.Progress.Instances))
		text.writeLine("  machines then:\t%s", formatMachineCounts(old.Progress.Machines))
	}
	text.writeLine("\nLEDGER NODE\tROLE\tTERM\tCOMMITTED")
	for _, node := range status.Nodes {
		text.writeLine("%s\t%s\t%d\t%d  %s", node.Name, node.Role, node.Term, node.CommitIndex, node.Problem)
	}
	return text.Flush()
}

func adviseWithoutLeader(nodes []client.NodeStatus) string {
	if !slices.ContainsFunc(nodes, func(node client.NodeStatus) bool { return node.Role == client.RoleUnreachable }) {
		return "Every ledger node runs. Each says below what it waits for."
	}
	return "Power on the hosts named below, and check lumen server there. If most are lost permanently, see lumen recover --help."
}

func writeProgress(text textWriter, regionName string, progress *client.Progress) {
	text.writeLine("Region %s: %s", regionName, formatHeadline(progress))
	for _, alarm := range progress.Alarms[:min(len(progress.Alarms), maxAlarmRows)] {
		text.writeLine("ALARM:\t%s", alarm)
	}
	if progress.WaitsFor != "" {
		text.writeLine("Waits for:\t%s", progress.WaitsFor)
	}
	if progress.Forecast != nil && progress.State == client.StateRecovering {
		text.writeLine("Forecast:\t%s", formatForecast(progress))
	}
	text.writeLine("Services:\t%s", formatServiceCounts(progress.Services))
	text.writeLine("Instances:\t%s", formatInstanceCounts(progress.Instances))
	if counts := progress.Replacements; counts != (client.ReplacementCounts{}) {
		text.writeLine("Replacements:\t%s", formatReplacementCounts(counts))
	}
	text.writeLine("Machines:\t%s", formatMachineCounts(progress.Machines))
	writePlanStatus(text, progress.Plan)
	for _, hold := range progress.Holds {
		if isShownAsBlocker(progress, hold) {
			continue
		}
		text.writeLine("Hold:\t%s", hold.Summary)
		text.writeSuggestions("\t", hold.Remedies[:min(len(hold.Remedies), 1)])
	}
	writeInferences(text, progress)
	writeDecisions(text, progress)
	writeBlockers(text, progress)

	text.writeLine("\nPRIORITY\tSERVICES\tINSTANCES")
	for _, row := range progress.Priorities {
		text.writeLine("%d\t%d of %d\t%d of %d", row.Priority, row.Services.Ready, row.Services.Total, row.Instances.Ready, row.Instances.Total)
	}
	writeDomains(text, progress.Domains, countTableRows(progress))
}

func isShownAsBlocker(progress *client.Progress, cause client.Cause) bool {
	return slices.ContainsFunc(progress.Blockers[:min(len(progress.Blockers), countTableRows(progress))], func(row client.Blocker) bool { return row.Summary == cause.Summary })
}

func writeInferences(text textWriter, progress *client.Progress) {
	if len(progress.Inferences) == 0 {
		return
	}
	text.writeLine("Inferred:\t%s; lumen dependencies lists all, and lumen inference disable ends them", formatInferenceCounts(progress.InferenceCounts))
	others := slices.DeleteFunc(slices.Clone(progress.Inferences), func(cause client.Cause) bool { return isShownAsBlocker(progress, cause) })
	for _, cause := range others[:min(len(others), maxInferenceRows)] {
		text.writeLine("\t%s", cause.Summary)
	}
}

func formatInferenceCounts(counts client.InferenceCounts) string {
	return terminal.FormatQuantity(counts.ObservedEdges, "observed edge") + ", " + terminal.FormatQuantity(counts.SuspectedCycles, "suspected cycle") + ", " +
		terminal.FormatQuantity(counts.Windows, "window")
}

func formatHeadline(progress *client.Progress) string {
	headline := strings.ToUpper(string(progress.State))
	if progress.State == client.StateStopped && progress.Instances.Held < progress.Instances.Total {
		headline += " in part"
	}
	if progress.StallCount > 0 {
		headline += ", with " + terminal.FormatQuantity(progress.StallCount, "stall")
	}
	if len(progress.Alarms) > 0 {
		headline += ", with " + terminal.FormatQuantity(len(progress.Alarms), "alarm")
	}
	switch {
	case progress.State == client.StateServing && progress.ServingSeconds != nil:
		return formatText("%s. The recovery took %s.", headline, formatSeconds(max(1, *progress.ServingSeconds))) // never 0s
	case progress.State != client.StateRecovering && progress.State != client.StateStalled:
		return headline
	case progress.ReadyPerSecond > 0 && progress.State == client.StateRecovering:
		return formatText("%s. %s elapsed; %.0f instances became ready per minute.", headline, formatSeconds(progress.ElapsedSeconds), 60*progress.ReadyPerSecond)
	default:
		return formatText("%s. %s elapsed; nothing became ready for %s.", headline, formatSeconds(progress.ElapsedSeconds), formatSeconds(progress.IdleSeconds))
	}
}

// formatForecast says "serving" only if the forecast covers every service.
func formatForecast(progress *client.Progress) string {
	predicted, goal := progress.Forecast, "serving"
	if progress.WaitsFor != "" || progress.Services.Refused+progress.Services.Blocked > 0 {
		goal = "the services that can start are ready"
	}
	line := goal + " in about " + formatSeconds(predicted.ServingSeconds)
	if predicted.Priority0Seconds > 0 && progress.WaitsFor == "" {
		line += ", priority 0 in " + formatSeconds(predicted.Priority0Seconds)
	}
	if progress.StallCount > 0 {
		line += ", apart from the stalls"
	}
	return line + "; paced by " + predicted.Bottleneck
}

func formatServiceCounts(counts client.ServiceCounts) string {
	return formatText("%d of %d ready", counts.Ready, counts.Total) + formatPart(counts.Refused, "refused") + formatPart(counts.Blocked, "blocked")
}

func formatReplacementCounts(counts client.ReplacementCounts) string {
	var parts []string
	if counts.Total > 0 {
		parts = append(parts, formatText("%d of %d ready", counts.Ready, counts.Total)+formatPart(counts.Starting, "starting")+formatPart(counts.Waiting, "waiting")+
			formatPart(counts.Failing, "failing")+formatPart(counts.Held, "under a stop order")+formatPart(counts.OnSilentMachines, "on silent machines"))
	}
	if counts.DueServices > 0 {
		parts = append(parts, formatText("due for %s within %s", terminal.FormatQuantity(counts.DueServices, "service"), formatSeconds(counts.DueSeconds)))
	}
	if counts.UnplacedServices > 0 {
		parts = append(parts, "none can be placed for "+terminal.FormatQuantity(counts.UnplacedServices, "service"))
	}
	return strings.Join(parts, "; ")
}

func writeDecisions(text textWriter, progress *client.Progress) {
	if len(progress.Decisions) == 0 {
		return
	}
	text.writeLine("\nSERVICES\tFREES\tDECISION (FREES counts on the decisions above it)")
	for _, row := range progress.Decisions[:min(len(progress.Decisions), maxDecisionRows)] {
		text.writeLine("%d\t%d\t%s", row.WaitingServices, row.FreedServices, row.Summary)
		text.writeSuggestions("\t\t", []client.Remedy{row.Remedy})
	}
	text.writeOmittedCount(progress.DecisionCount - maxDecisionRows)
}

func writeBlockers(text textWriter, progress *client.Progress) {
	if len(progress.Blockers) == 0 {
		return
	}
	text.writeLine("\nWAITING\tSERVICES\tBLOCKER")
	for index, row := range progress.Blockers[:min(len(progress.Blockers), countTableRows(progress))] {
		text.writeLine("%d\t%d\t%s%s", row.WaitingInstances, row.WaitingServices, formatStallMark(row.IsStall), row.Summary)
		if index > 0 && row.WaitingServices == 0 && len(progress.Decisions) > 0 {
			continue // the commands that free services come first
		}
		if index == 0 || len(row.Remedies) <= maxSuggestionRows {
			text.writeSuggestions("\t\t", row.Remedies)
			continue
		}
		text.writeSuggestions("\t\t", row.Remedies[:maxSuggestionRows])
		text.writeLine("\t\tand %d more: see lumen explain %s", len(row.Remedies)-maxSuggestionRows, row.Subject.Target)
	}
	text.writeOmittedCount(progress.BlockerCount - countTableRows(progress))
}

func writeDomains(text textWriter, domains []client.DomainPower, rowCount int) {
	fullestFirst := slices.SortedStableFunc(slices.Values(domains), func(a, b client.DomainPower) int {
		return cmp.Compare(b.DrawWatts/b.BudgetWatts, a.DrawWatts/a.BudgetWatts)
	})
	text.writeLine("\nDOMAIN\tPARENT\tDRAW\tBUDGET\tSTARTING\tSTRANDED")
	for _, domain := range fullestFirst[:min(len(domains), rowCount)] {
		text.writeLine("%s\t%s\t%.1f W\t%.1f W\t%.1f W\t%.1f W",
			domain.Name, cmp.Or(domain.Parent, "-"), domain.DrawWatts, domain.BudgetWatts, domain.StartingWatts, domain.StrandedWatts)
	}
	text.writeOmittedCount(len(domains) - rowCount)
}
