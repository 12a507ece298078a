package inspect

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

const (
	// maxSuggestions bounds the commands of one kind for one cause.
	maxSuggestions = 5
	// maxDestinationTries bounds the search for the machine that a suggested move goes to.
	maxDestinationTries = 1000
)

// newSuggestion needs no escaping, because names are DNS labels.
func newSuggestion(condition, reason string, arguments ...string) client.Remedy {
	return client.Remedy{Command: fmt.Sprintf("lumen %s --reason '%s'", strings.Join(arguments, " "), reason), Condition: condition}
}

func newApplySuggestion(edit, reason string) client.Remedy {
	return newSuggestion("after "+edit+" in MANIFEST", reason, "apply", "MANIFEST")
}

func newWaiveSuggestion(dependent, dependency string) client.Remedy {
	return newSuggestion("if "+dependent+" can start without "+dependency, dependency+" is not ready", "waive", dependent, dependency)
}

func (d *Diagnosis) newLogsSuggestion(id region.InstanceID) client.Remedy {
	return client.Remedy{Command: "lumen logs " + d.plan.FormatInstance(id), Condition: "to read its output"}
}

func (d *Diagnosis) listRestartSuggestions(id region.InstanceID, condition string) []client.Remedy {
	name := d.plan.FormatInstance(id)
	if d.state.IsGated(id) {
		return []client.Remedy{d.newExitSuggestion(id)}
	}
	return []client.Remedy{newSuggestion(condition, name+" is not ready", "retry", name, "--force"), d.newLogsSuggestion(id)}
}

func (d *Diagnosis) listSlowHolderSuggestions(sum *tally) []client.Remedy {
	if sum.Slow == 0 {
		return nil
	}
	if d.state.IsGated(sum.slowInstance) {
		return []client.Remedy{d.newExitSuggestion(sum.slowInstance)}
	}
	name := d.plan.FormatInstance(sum.slowInstance)
	return []client.Remedy{
		newSuggestion("if it hangs; lumen start lets it try again later", name+" delays other starts", "stop", name), d.newLogsSuggestion(sum.slowInstance),
	}
}

// listBudgetSuggestions suggests a budget that holds every instance of the domain, and the delayed one
// beside the present draw. It never suggests one that is not above the present budget.
func (d *Diagnosis) listBudgetSuggestions(domain region.DomainID, delayed region.InstanceID) []client.Remedy {
	groupSize := max(1, d.state.CountMissingMembers(d.plan.Instances[delayed].Service))
	startWatts := region.Milliwatts(groupSize) * d.plan.GetService(delayed).StartWatts
	needed := max(d.getSufficientBudget(domain), d.state.GetDraw(domain)+startWatts)
	if needed <= d.state.GetBudget(domain) { // the start waits for the quarter of isCrowded
		needed = d.state.GetDraw(domain) + startWatts + (d.byDomain[domain].startingWatts+startWatts+2)/3
	}
	if needed <= d.state.GetBudget(domain) {
		return nil
	}
	return []client.Remedy{newBudgetSuggestion(d.plan.Domains[domain].Name, needed)}
}

func (d *Diagnosis) newFenceSuggestion(outage blockerKey) client.Remedy {
	subject := d.describeSubject(getOutageTarget(outage).Kind, outage.subject)
	return newSuggestion("only after checking that "+subject.Name+" is powered off", subject.Name+" is powered off", "fence", subject.Target)
}

// listNeededInstances returns the instances of an outage without which their services stay below
// min_ready, and at most maxSuggestions+1.
func (d *Diagnosis) listNeededInstances(outage blockerKey) (needed []region.InstanceID) {
	neededCounts := map[region.ServiceID]int{}
	for id := range getOutageTarget(outage).ListInstances(d.plan) {
		service := d.plan.Instances[id].Service
		liveCount := d.byService[service].Total - d.byService[service].OnSilentMachines + d.state.CountWorkingReplacements(service)
		if d.plan.Instances[id].IsRemoved || d.services[service].replacement != nil || liveCount+neededCounts[service] >= d.state.GetMinReady(service) {
			continue
		}
		neededCounts[service]++
		needed = append(needed, id)
		if len(needed) > maxSuggestions {
			break
		}
	}
	return needed
}

// listOutageSuggestions moves the needed instances. An open grant must be fenced first, or the instance
// could run twice. If none is needed, a fence alone ends the stall.
func (d *Diagnosis) listOutageSuggestions(found *blocker, needed []region.InstanceID) (suggestions []client.Remedy) {
	name := getOutageTarget(found.blockerKey).GetName(d.plan)
	replan := newApplySuggestion("placing its instances elsewhere and removing its machines", name+" is dark")
	replan.Condition = "if " + name + " cannot be powered on, " + replan.Condition
	needsFence := len(needed) == 0 && !d.isFenced(found)
	var chosen []region.MachineID
	for _, id := range needed {
		if d.plan.GetService(id).GetLossPolicy() == manifest.ReplaceAfterFence && !d.isFenced(found) {
			needsFence = true // and its replacement follows
			continue
		}
		destination, exists := d.findDestination(id, chosen)
		if !exists || len(chosen) == maxSuggestions {
			if !d.canMove(id) {
				return []client.Remedy{replan}
			}
			return []client.Remedy{d.newMoveSuggestion(found.blockerKey, needed), replan}
		}
		chosen, needsFence = append(chosen, destination), needsFence || d.state.GetInstance(id).Phase.IsOpen()
		suggestions = append(suggestions, newSuggestion("if "+name+" cannot be powered on; the instance's local data stays behind", name+" is dark",
			"move", d.plan.FormatInstance(id), d.plan.Machines[destination].Name))
	}
	if len(needed) == 0 {
		suggestions = append(suggestions, replan)
	}
	if needsFence {
		suggestions = slices.Insert(suggestions, 0, d.newFenceSuggestion(found.blockerKey))
	}
	return suggestions
}

// sortDestinations returns the machines that take grants, those with the fewest instances first.
func (d *Diagnosis) sortDestinations() (machines []region.MachineID) {
	counts := make([]int32, len(d.plan.Machines))
	for id := range region.MachineID(len(d.plan.Machines)) {
		if d.state.IsMachineGrantable(id) {
			machines, counts[id] = append(machines, id), int32(len(d.plan.Machines[id].Instances))
		}
	}
	slices.SortFunc(machines, func(a, b region.MachineID) int { return cmp.Or(cmp.Compare(counts[a], counts[b]), cmp.Compare(a, b)) })
	return machines
}

// canMove is false if lumen move would be refused for an instance, or would not let it start.
func (d *Diagnosis) canMove(id region.InstanceID) bool {
	_, exists := d.findDestination(id, nil)
	return (exists || len(d.getDestinations()) > maxDestinationTries) && !d.plan.IsNeededLocally(d.plan.Instances[id].Service)
}

// findDestination prefers a machine that no earlier move has chosen and that has no instance of the service.
func (d *Diagnosis) findDestination(id region.InstanceID, chosen []region.MachineID) (destination region.MachineID, exists bool) {
	candidates := d.getDestinations()
	for _, machine := range candidates[:min(len(candidates), maxDestinationTries)] {
		if !d.canHost(machine, id) {
			continue
		}
		if !slices.Contains(chosen, machine) && len(d.plan.ListLocalInstances(machine, d.plan.Instances[id].Service)) == 0 {
			return machine, true
		}
		destination, exists = machine, true
	}
	return destination, exists
}

// canHost checks the pool, the port, the dependencies with machine scope, and the power once the starts in progress have finished.
func (d *Diagnosis) canHost(machine region.MachineID, id region.InstanceID) bool {
	placement, service := d.plan.Instances[id], d.plan.GetService(id)
	if d.plan.Machines[machine].Pool != d.plan.Machines[placement.Machine].Pool {
		return false
	}
	for _, edgeID := range service.Dependencies {
		if edge := d.plan.Edges[edgeID]; edge.MachineScope && len(d.plan.ListLocalInstances(machine, edge.To)) == 0 {
			return false
		}
	}
	for _, domain := range d.plan.GetDomainPath(machine) {
		if sum := &d.byDomain[domain]; d.state.GetDraw(domain)-sum.startingWatts-sum.strandedWatts+service.StartWatts > d.state.GetBudget(domain) {
			return false
		}
	}
	return !d.state.IsPortTaken(machine, id)
}
