package inspect

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"lumen/client"
)

// maxTableRows keeps the status on one screen.
const maxTableRows = 10

// WriteStatus prints a status for a terminal.
func WriteStatus(output io.Writer, status *client.Status) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	switch {
	case status.Progress != nil:
		writeProgress(table, status.Region, status.Progress)
	case status.Leader != "":
		fmt.Fprintf(table, "Region %s: %s leads, and has no current data yet.\n", status.Region, status.Leader)
	default:
		fmt.Fprintf(table, "Region %s: no leader. Nothing starts, and lookups wait, until a quorum returns.\n", status.Region)
	}
	fmt.Fprintln(table, "\nLEDGER NODE\tROLE\tTERM\tCOMMITTED")
	for _, node := range status.Nodes {
		fmt.Fprintf(table, "%s\t%s\t%d\t%d  %s\n", node.Name, node.Role, node.Term, node.CommitIndex, node.Problem)
	}
	return table.Flush()
}

func writeProgress(table io.Writer, regionName string, progress *client.Progress) {
	services, instances, machines := progress.Services, progress.Instances, progress.Machines
	fmt.Fprintf(table, "Region %s, generation %d\n", regionName, progress.Generation)
	fmt.Fprintf(table, "Services:\t%d of %d ready%s\n", services.Ready, services.Total,
		formatCount(services.Refused, "refused")+formatCount(services.Blocked, "blocked"))
	fmt.Fprintf(table, "Instances:\t%d of %d ready%s\n", instances.Ready, instances.Total,
		formatCount(instances.Starting, "starting")+formatCount(instances.Slow, "of them slow")+formatCount(instances.Waiting, "waiting")+
			formatCount(instances.Unready, "failing probes")+formatCount(instances.LeftOut, "left out for lack of power")+
			formatCount(instances.OnSilentMachines, "on silent machines"))
	fmt.Fprintf(table, "Machines:\t%d of %d confirmed%s\n", machines.Confirmed, machines.Total,
		formatCount(machines.Suspended, "suspended")+formatCount(machines.Unregistered, "never registered"))

	if len(progress.Unserved) > 0 {
		fmt.Fprintln(table, "\nBELOW MIN_READY\tREADY\tREASON")
		for _, service := range progress.Unserved[:min(len(progress.Unserved), maxTableRows)] {
			fmt.Fprintf(table, "%s\t%d of %d\t%s\n", service.Name, service.Ready, service.MinReady, service.Reason)
		}
		writeOmittedCount(table, services.Total-services.Ready-services.Refused-services.Blocked)
	}

	fullestFirst := slices.SortedStableFunc(slices.Values(progress.Domains), func(a, b client.DomainPower) int {
		return cmp.Compare(b.DrawWatts/b.BudgetWatts, a.DrawWatts/a.BudgetWatts)
	})
	fmt.Fprintln(table, "\nDOMAIN\tDRAW\tBUDGET")
	for _, domain := range fullestFirst[:min(len(fullestFirst), maxTableRows)] {
		alarm := ""
		if domain.DrawWatts > domain.BudgetWatts {
			alarm = "  OVER BUDGET: shed load"
		}
		fmt.Fprintf(table, "%s\t%.1f W\t%.1f W%s\n", domain.Name, domain.DrawWatts, domain.BudgetWatts, alarm)
	}
	writeOmittedCount(table, len(fullestFirst))
}

func formatCount(count int, label string) string {
	if count == 0 {
		return ""
	}
	return fmt.Sprintf(", %d %s", count, label)
}

func writeOmittedCount(table io.Writer, rowCount int) {
	if rowCount > maxTableRows {
		fmt.Fprintf(table, "and %d more\n", rowCount-maxTableRows)
	}
}
