package repair

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"lumen.example/lumen.git/client"
)

// maxListedMachines bounds the names on one line.
const maxListedMachines = 10

// FormatMembers returns the table of lumen member list.
func FormatMembers(list client.MemberList, nodes []client.NodeStatus) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tID\tRAFT ENDPOINT\tVOTES\tSTATE")
	for _, member := range list.Members {
		votes, state := "yes", client.RoleUnreachable
		if member.IsLearner {
			votes = "not yet"
		}
		if i := slices.IndexFunc(nodes, func(node client.NodeStatus) bool { return node.Name == member.Name }); i >= 0 {
			state = nodes[i].Role
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\n", member.Name, member.ID, member.RaftEndpoint, votes, state)
	}
	table.Flush()
	return text.String() + formatMachines("Machines that have not acknowledged this list", list.UninformedMachines) +
		formatMachines("Machines charged their worst case since the recovery", list.UnaccountedMachines)
}

func formatMachines(label string, names []string) string {
	count := len(names)
	if count == 0 {
		return ""
	} else if count > maxListedMachines {
		names = append(names[:maxListedMachines:maxListedMachines], "... (--json lists all)")
	}
	return fmt.Sprintf("%s (%d): %s\n", label, count, strings.Join(names, " "))
}

// DescribeLosses returns what the operator must know before Commit.
func (r *Recovery) DescribeLosses() string {
	var text strings.Builder
	fmt.Fprintf(&text, "No node of region %s leads, as seen from here. %d of %d machines asked have answered.\n\nOld data, which stays as it is:\n",
		r.cluster.Region, len(r.survey.AnsweringMachines), len(r.surveyedMachines))
	for _, stored := range r.logs {
		fmt.Fprintf(&text, "  %s: read up to index %d\n", stored.Path, stored.GetLastIndex())
		if stored.Damage != nil {
			fmt.Fprintf(&text, "    damaged: %.300q\n", stored.Damage)
		}
	}
	fmt.Fprintf(&text, "\nThe cluster gets plan version %d, the newest in the old data. An agent that holds a later one will not join.\n", r.plan.Revision.Version())
	if version := r.survey.PlanVersion; version > r.plan.Revision.Version() {
		fmt.Fprintf(&text, "  Some agents hold version %d. Add a newer --from directory, or apply changes afterwards until the version is above that.\n", version)
		text.WriteString("  An agent refuses a plan that gives its instances other IDs or data directories. See \"Lost plan versions\" in ledger-repair.md.\n")
		if r.lostMovesError != nil {
			fmt.Fprintf(&text, "  That plan cannot be read (%v). Repeat each lost move before lumen resume, or its instance runs twice.\n", r.lostMovesError)
		}
		for _, move := range r.lostMoves {
			fmt.Fprintf(&text, "  It has %s on %s. That instance is held as retired until you repeat the move, or run lumen start for it.\n", r.plan.FormatInstance(move.Instance), move.MachineName)
		}
	}
	for _, revocation := range r.listSurveyedRevocations() {
		fmt.Fprintf(&text, "Only agents hold the revocation of %s, which is kept.\n", revocation.Identity)
	}
	text.WriteString("\nEach budget is the lowest in the manifest and the old data:\n")
	for id, domain := range r.plan.Domains {
		if r.budgets[id] < domain.Budget {
			fmt.Fprintf(&text, "  %s stays lowered to %s W (manifest: %s W)\n", domain.Name, r.budgets[id], domain.Budget)
		} else if r.highestBudgets[id] > domain.Budget {
			fmt.Fprintf(&text, "  %s returns to %s W (it was raised to %s W)\n", domain.Name, domain.Budget, r.highestBudgets[id])
		}
	}
	if slices.Equal(r.budgets, r.highestBudgets) {
		text.WriteString("  no change from the manifest was found\n")
	}
	fmt.Fprintf(&text, `
What may be lost:
  Budget changes after index %d, or in damaged data. Such a budget RISES to the value above or the manifest's.
  Stop orders, holds of retired instances, lumen arm, events and counts of failed attempts after index %d.
  All fences, waivers and lowered min_ready, which may be outdated. lumen events lists them; repeat those that still hold.
Grants and ready records are rebuilt from the agents. Running instances keep running.
Locked out permanently: %s, and every earlier node.
`, r.lastIndex, r.lostState.Index(), joinNames(r.Operator.GetMembership().Members))
	return text.String()
}

// DescribeNextSteps returns what the operator must do after Commit.
func (r *Recovery) DescribeNextSteps() string {
	var text strings.Builder
	text.WriteString("\nThe new cluster is written. Next:\n  1. Stop every old ledger node that you can reach, and disable its start at boot.\n" +
		"  2. Move each directory to its host and run lumen server on it. The first election needs all of them.\n")
	for _, node := range r.Nodes {
		fmt.Fprintf(&text, "       %s to %s\n", filepath.Join(r.OutputDirectory, node.Name), node.RaftEndpoint.Addr())
	}
	text.WriteString("  3. Run lumen member list until it names no machine. Agents need no restart.\n")
	if r.beginsPaused && r.lacksEntries() {
		text.WriteString("  4. The region is PAUSED, because the old data lacks entries. Run lumen stop for each instance that was stopped or retired,\n" +
			"     and check that each machine with another scheduler waits at lumen gate. Then run lumen resume.\n")
	} else if r.beginsPaused {
		text.WriteString("  4. The region is PAUSED, because the old ledger had a pause or stop orders. Repeat each lumen stop that must stay, then run lumen resume.\n")
	}
	if r.lacksSourceQuorum {
		text.WriteString("The old data may lack plan versions, so no instance with data starts until half of the machines have registered. Run lumen fence for those that stay off.\n")
	}
	if r.beginsInStandby {
		text.WriteString("The region is in STANDBY, as the old data or the agents show. If it had been armed since, run lumen arm.\n")
	}
	return text.String()
}
