package inspect

import (
	"math"
	"strconv"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/plan/target"
)

// describeStoppedPower continues the summary of a domain whose budget is short, with what its stopped instances keep of it.
// The suggestion is for the service that keeps the most.
func (d *Diagnosis) describeStoppedPower(domain region.DomainID) (summary string, suggestions []client.Remedy) {
	stoppedWatts := d.capture.admission.GetDomain(domain).StoppedWatts
	if stoppedWatts == 0 {
		return "", nil
	}
	var largest region.InstanceID
	wattsByService, largestWatts := map[region.ServiceID]region.Milliwatts{}, region.Milliwatts(0)
	for id := range (target.Target{Kind: target.Domain, ID: uint32(domain)}).ListInstances(d.plan) {
		if placement := d.plan.Instances[id]; !placement.IsRemoved && d.state.GetInstance(id).IsHeld() && !d.state.HasReleasedPower(id) && !d.capture.admission.IsLeftOut(id) {
			if wattsByService[placement.Service] += d.plan.GetService(id).GetSteadyWatts(); wattsByService[placement.Service] > largestWatts {
				largest, largestWatts = id, wattsByService[placement.Service]
			}
		}
	}
	// A stop of the service would also end its instances that run, and its dependents.
	released, service := d.describeSubject(target.Instance, uint32(largest)), d.plan.Instances[largest].Service
	arguments := []string{"stop", released.Target, "--release"}
	if d.byService[service].Held == d.byService[service].Total {
		released = d.describeSubject(target.Service, uint32(service))
		arguments = []string{"stop", released.Target, "--only", "--release"}
	}
	return formatText("; stopped instances keep %v W", stoppedWatts.Watts()),
		[]client.Remedy{newSuggestion("only if "+released.Name+" need not fit again", "others need its power", arguments...)}
}

// listRestartRoomHolds names the domain that lacks the most for the restart of an admitted instance.
func (d *Diagnosis) listRestartRoomHolds() []client.Cause {
	var worst region.DomainID
	var shortfall region.Milliwatts
	domainCount := 0
	for id := range region.DomainID(len(d.plan.Domains)) {
		if watts := d.capture.admission.GetDomain(id).RestartShortfall; watts > 0 {
			domainCount++
			if watts > shortfall {
				worst, shortfall = id, watts
			}
		}
	}
	if domainCount == 0 {
		return nil
	}
	subject := d.describeSubject(target.Domain, uint32(worst))
	summary := formatText("domain %s has no room for a restart: it lacks %v W, so an instance that exits there may not fit again", subject.Name, shortfall.Watts())
	if domainCount > 1 {
		summary += "; so do " + terminal.FormatQuantity(domainCount-1, "other domain")
	}
	return []client.Cause{{
		Kind: client.CauseNoRestartRoom, Subject: subject, Summary: summary,
		Remedies: []client.Remedy{newBudgetSuggestion(subject.Name, max(d.state.GetBudget(worst)+shortfall, d.getSufficientBudget(worst)))},
	}}
}

func newBudgetSuggestion(domainName string, budget region.Milliwatts) client.Remedy {
	watts := strconv.FormatFloat(math.Ceil(budget.Watts()), 'f', 0, 64)
	return newSuggestion("only if the supply of "+domainName+" really carries that", "the supply allows it", "budget", "set", domainName, watts)
}
