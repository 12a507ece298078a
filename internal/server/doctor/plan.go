package doctor

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/analysis"
	"lumen.example/lumen.git/internal/scheduler"
)

// maxColdStart is the longest acceptable forecast.
const maxColdStart = 90 * time.Minute

// CheckAdmissions fails if hard cycles keep services from starting.
func CheckAdmissions(compiled *plan.Plan) client.Check {
	var findings []string
	blockedCount := 0
	for i := range compiled.Services {
		switch service := &compiled.Services[i]; service.Admission {
		case plan.Refused:
			findings = append(findings, service.Name+" is on a cycle of hard edges")
		case plan.Blocked:
			blockedCount++
		}
	}
	return rule{
		"services", "no service is refused", fmt.Sprintf("services would not start: %d refused, %d blocked", len(findings), blockedCount),
		"lumen explain SERVICE shows the cycle. Make one of its edges soft in the manifest, and run lumen apply.",
	}.buildCheck(findings)
}

// CheckFeasibility fails if lumen check finds that no order can start every admitted instance, or if the scheduler finds no such order.
func CheckFeasibility(compiled *plan.Plan) client.Check {
	infeasible := analysis.FindPlanInfeasibilities(compiled)
	if len(infeasible) == 0 {
		infeasible = analysis.FindLeftOutServices(nil, compiled, scheduler.FindFeasibleInstances(ledger.NewState(compiled)))
	}
	findings := column.Map(infeasible, func(found analysis.Infeasibility) string { return found.Message })
	return rule{
		"feasibility", "no budget or start limit rules out an instance", "some instances would not start",
		"Use lumen budget set if the supply allows it. Otherwise change the manifest, and run lumen apply.",
	}.buildCheck(findings)
}

// CheckPlanRows fails well before removed rows make the ledger refuse a plan change.
func CheckPlanRows(compiled *plan.Plan) client.Check {
	const maxRatio = 0.8
	summary := "the plan holds no removed instance"
	if count := compiled.CountRemovedInstances(); count > 0 {
		summary = fmt.Sprintf("%d of the plan's %d instance rows are removed, and are reused once idle", count, compiled.CountInstances())
	}
	return rule{
		"plan_rows", summary, "with its removed rows the plan is near a limit, past which it cannot grow", "To stay below it, " + plan.RowLimitAdvice + ".",
	}.buildCheck(compiled.ListTablesAbove(maxRatio))
}

// CheckNodeDomains fails if ledger nodes share a power domain. A node's domain is that of the
// machine with its address, or else the one that nodes declare for that address.
func CheckNodeDomains(compiled *plan.Plan, members []client.Member, nodes []datadir.Node) client.Check {
	namesByDomain := map[string][]string{}
	for _, member := range members {
		domain := ""
		if id := datadir.FindNodeDomain(compiled, member.RaftEndpoint.Addr(), nodes); id != region.NoDomain {
			domain = compiled.Domains[id].Name
		}
		namesByDomain[domain] = append(namesByDomain[domain], member.Name)
	}
	var findings []string
	for _, domain := range slices.Sorted(maps.Keys(namesByDomain)) {
		if names := namesByDomain[domain]; domain != "" && len(names) > 1 {
			findings = append(findings, fmt.Sprintf("%s powers %d of %d nodes: %s", domain, len(names), len(members), strings.Join(names, ", ")))
		}
	}
	check := rule{
		"ledger_domains", "each ledger node has its own power domain", "ledger nodes share a power domain",
		"Add a node in another domain with lumen member add, then remove one of these with lumen member remove.",
	}.buildCheck(findings)
	if unknown := namesByDomain[""]; len(unknown) > 0 && len(findings) == 0 {
		check.Result, check.Summary = client.CheckSkipped, "the power domain of "+strings.Join(unknown, ", ")+" is unknown"
		check.Advice = "Give each node a domain in the manifest and run lumen apply, or declare its host as a machine."
	}
	return check
}

// CheckForecast judges the predicted time from the boot of all machines until the region serves.
func CheckForecast(duration time.Duration, bottleneck string) client.Check {
	summary := fmt.Sprintf("a cold start would serve about %v after the machines have booted, by start_estimate", duration.Round(time.Second))
	var findings []string
	if duration > maxColdStart {
		findings = []string{fmt.Sprintf("that is above %.0f minutes; the bottleneck is %s", maxColdStart.Minutes(), bottleneck)}
	}
	return rule{"forecast", summary, summary, "Raise that limit or shorten those starts. lumen simulate MANIFEST shows what a change gains."}.buildCheck(findings)
}

// CheckPause fails during a pause, which outlasts a power cut.
func CheckPause(isPaused bool) client.Check {
	var findings []string
	if isPaused {
		findings = []string{"a pause survives a power cut; lumen events shows who paused, and why"}
	}
	return rule{"pause", "grants are not paused", "grants are paused", "Run lumen resume --reason TEXT."}.buildCheck(findings)
}
