package doctor

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"lumen.example/lumen.git/client"
)

// CheckAgents judges the reports of all machines. planRevision is that of the active plan.
func CheckAgents(reports []client.HostReport, planRevision string) []client.Check {
	var missing, outdated, unlaunchable []string
	unlaunchableCount := 0
	for _, report := range reports {
		if report.Error != "" {
			missing = append(missing, report.Name+": "+report.Error)
		} else if report.PlanRevision != planRevision {
			outdated = append(outdated, fmt.Sprintf("%s holds plan %s", report.Name, report.PlanRevision))
		}
		unlaunchableCount += report.LaunchProblemCount
		for _, problem := range report.LaunchProblems {
			unlaunchable = append(unlaunchable, report.Name+": "+problem)
		}
	}
	answerCount := len(reports) - len(missing)
	executables := rule{
		"executables", fmt.Sprintf("every executable exists on the machines that answered (%d)", answerCount), "instances could not be launched, probed or stopped",
		"Install the program on the machine, or correct the service in the manifest and run lumen apply.",
	}.buildCheck(unlaunchable)
	executables.FindingCount = unlaunchableCount
	answerSummary := fmt.Sprintf("%d of %d agents answer", answerCount, len(reports))
	return []client.Check{
		rule{
			"agents", answerSummary, answerSummary,
			"Check the machine's power and network, then systemctl status lumen-agent on it. If it is gone, remove it with lumen apply.",
		}.buildCheck(missing),
		skipWithoutAnswers(reports, rule{
			"agent_plans", fmt.Sprintf("they hold the active plan %s", planRevision), fmt.Sprintf("agents lack the active plan %s", planRevision),
			"An agent fetches a new plan by itself. If this lasts, read its log: journalctl -u lumen-agent.",
		}.buildCheck(outdated)),
		skipWithoutAnswers(reports, executables),
		checkStorage("agent_storage", reports),
		describeVersions("agent_versions", reports),
	}
}

func checkLedger(status *client.Status) client.Check {
	var findings []string
	failed := "the ledger works, with less tolerance for failures"
	repair := "Replace a lost node with lumen member remove and lumen member add."
	if status.Progress == nil {
		failed, findings = "the ledger cannot grant starts", []string{"no leader has current data"}
		repair = "If most nodes are lost permanently, see lumen recover --help."
	}
	for _, node := range status.Nodes {
		if node.Problem != "" {
			findings = append(findings, fmt.Sprintf("%s (%s): %s", node.Name, node.Role, node.Problem))
		}
	}
	return rule{
		"ledger", fmt.Sprintf("%s leads, and %d of %[2]d nodes answer", status.Leader, len(status.Nodes)), failed,
		"Check systemctl status lumen-server on each listed host. " + repair,
	}.buildCheck(findings)
}

func checkStorage(name string, reports []client.HostReport) client.Check {
	var findings []string
	for _, report := range reports {
		if report.StorageProblem != "" {
			findings = append(findings, report.Name+": "+report.StorageProblem)
		}
	}
	return skipWithoutAnswers(reports, rule{
		name, "the data directories are on local file systems, with free space", "data directories may be unusable after a power cut",
		"Restore a missing file before the host restarts. Otherwise stop Lumen there, move its data directory to a writable local disk with free space, and start it again.",
	}.buildCheck(findings))
}

// describeVersions never fails, because versions differ in every rolling upgrade.
func describeVersions(name string, reports []client.HostReport) client.Check {
	counts := map[string]int{}
	for _, report := range reports {
		if report.Error == "" {
			counts[report.Version]++
		}
	}
	var parts []string
	for _, version := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d on %s", counts[version], version))
	}
	return skipWithoutAnswers(reports, client.Check{Name: name, Result: client.CheckPassed, Summary: strings.Join(parts, ", ")})
}

func skipWithoutAnswers(reports []client.HostReport, check client.Check) client.Check {
	if slices.ContainsFunc(reports, func(report client.HostReport) bool { return report.Error == "" }) {
		return check
	}
	return client.Check{Name: check.Name, Result: client.CheckSkipped, Summary: "no host answered"}
}
