// Package doctor answers whether a cold start would work now.
package doctor

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/terminal"
)

const (
	maxFindings        = 100
	maxPrintedFindings = 10
)

// CheckCluster checks the ledger nodes, and has the leader check the region.
func CheckCluster(ctx context.Context, operator *client.Operator) (client.CheckList, error) {
	status, err := operator.GetStatus(ctx)
	if err != nil {
		return client.CheckList{}, err
	}
	nodes := operator.SurveyNodes(ctx)
	checks := []client.Check{checkLedger(status), checkStorage("ledger_storage", nodes), describeVersions("ledger_versions", nodes)}
	if status.Progress == nil {
		return client.CheckList{Checks: append(checks, client.Check{
			Name: "region", Result: client.CheckSkipped, Summary: "the plan and the agents are checked by the leader", Advice: "Restore the ledger first.",
		})}, nil
	}
	fromLeader, err := operator.CheckRegion(ctx, status.Leader)
	if err != nil {
		unfinished := rule{name: "region", failed: "the leader did not finish its checks", advice: "Repeat the command. If the leader keeps changing, check the load of the ledger hosts."}
		fromLeader.Checks = []client.Check{unfinished.buildCheck([]string{status.Leader + ": " + err.Error()})}
	}
	return client.CheckList{Checks: append(checks, fromLeader.Checks...)}, nil
}

// HasFailure reports whether any check has failed.
func HasFailure(list client.CheckList) bool {
	return slices.ContainsFunc(list.Checks, func(check client.Check) bool { return check.Result == client.CheckFailed })
}

// FormatChecks returns the text of lumen doctor.
func FormatChecks(list client.CheckList) string {
	labels := map[client.CheckResult]string{client.CheckPassed: "ok", client.CheckFailed: "FAIL", client.CheckSkipped: "skip"}
	var text strings.Builder
	for _, check := range list.Checks {
		fmt.Fprintf(&text, "%-4s  %-16s %s\n", labels[check.Result], check.Name, check.Summary)
		for _, finding := range check.Findings[:min(len(check.Findings), maxPrintedFindings)] {
			fmt.Fprintf(&text, "        %s\n", finding)
		}
		if omittedCount := check.FindingCount - min(len(check.Findings), maxPrintedFindings); omittedCount > 0 {
			fmt.Fprintf(&text, "        and %d more\n", omittedCount)
		}
		if check.Advice != "" {
			fmt.Fprintf(&text, "        Fix: %s\n", check.Advice)
		}
	}
	return terminal.Escape(text.String())
}

// rule is the text of a check.
type rule struct{ name, passed, failed, advice string }

// buildCheck returns a check that has passed if there is no finding.
func (r rule) buildCheck(findings []string) client.Check {
	if len(findings) == 0 {
		return client.Check{Name: r.name, Result: client.CheckPassed, Summary: r.passed}
	}
	return client.Check{
		Name: r.name, Result: client.CheckFailed, Summary: r.failed, Advice: r.advice,
		Findings: findings[:min(len(findings), maxFindings)], FindingCount: len(findings),
	}
}
