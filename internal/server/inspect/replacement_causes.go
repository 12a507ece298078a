package inspect

import (
	"slices"
	"strconv"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan/target"
)

// placementFailure is the last check that every live machine fails, in the order in which they narrow the machines down.
type placementFailure uint8

const (
	lacksInventory placementFailure = iota
	lacksPool
	lacksSlot
	lacksPort
	lacksLocalDependency
	lacksPower
)

func (d *Diagnosis) findPlacementFailure(original region.InstanceID) placementFailure {
	if !d.state.MayReplace(original) {
		return lacksInventory
	}
	placement, failure := d.plan.Instances[original], lacksPool
	for _, machine := range d.getDestinations() {
		switch {
		case d.plan.Machines[machine].Pool != d.plan.Machines[placement.Machine].Pool:
		case d.state.CanHost(machine, original):
			return lacksPower
		case !d.state.HasFreeSlot(machine) || d.state.IsMachineStopped(machine):
			failure = max(failure, lacksSlot)
		case d.state.IsPortTaken(machine, original):
			failure = max(failure, lacksPort)
		default:
			failure = max(failure, lacksLocalDependency)
		}
	}
	return failure
}

func (d *Diagnosis) describeUnplacedReplacement(found *blocker, name string) (string, []client.Remedy) {
	summary, suggestions := d.describePlacementFailure(found, name)
	for _, id := range d.state.ListServiceReplacements(region.ServiceID(found.subject)) {
		if held := d.plan.FormatInstance(id); d.classifyReplacement(id) == replacementHeld {
			return summary + "; a stop order holds its replacement " + held,
				slices.Insert(suggestions, 0, newSuggestion("when the reason for the stop is gone", "the stop is over", "start", held))
		}
	}
	return summary, suggestions
}

func (d *Diagnosis) describePlacementFailure(found *blocker, name string) (string, []client.Remedy) {
	waiting := d.services[found.subject].replacement
	placement := d.plan.Instances[waiting.instance]
	machines, reason := "live machine", "place replacements of "+name
	if pool := d.plan.Machines[placement.Machine].Pool; pool != "" {
		machines += " of pool " + pool
	}
	summary := "no replacement of the lost " + d.locateInstance(waiting.instance) + " can be placed: "
	switch waiting.getPlacementFailure() {
	case lacksInventory:
		return d.nameUnaccountedMachine(summary + "since lumen recover, a machine that has not registered may run one")
	case lacksPool:
		return summary + "no other machine of its pool takes grants", []client.Remedy{newApplySuggestion("adding a live machine to its pool", reason)}
	case lacksSlot:
		return summary + "no " + machines + " has a free slot", []client.Remedy{newApplySuggestion("raising spare_slots", reason)}
	case lacksPort:
		return summary + "each " + machines + " with a free slot uses its port " + strconv.Itoa(int(placement.Port)),
			[]client.Remedy{newApplySuggestion("raising spare_slots of a machine on which the port is free, or lowering min_ready", reason)}
	case lacksLocalDependency:
		return summary + "no " + machines + " with a free slot has the services that it needs with scope: machine",
			[]client.Remedy{newApplySuggestion("placing those services on a machine with a free slot", reason)}
	default:
		return summary + formatText("no budget above a %s has its %v W left beside the instances of its own and higher priorities", machines, d.plan.Services[found.subject].StartWatts.Watts()),
			d.listPlacementPowerSuggestions(waiting.instance)
	}
}

func (d *Diagnosis) listPlacementPowerSuggestions(original region.InstanceID) (suggestions []client.Remedy) {
	if d.region.strandedWatts > 0 {
		suggestions = append(suggestions, d.newFenceSuggestion(d.machines[d.region.strandedMachine].outage))
	}
	path := d.getDomainPath(d.plan.Instances[original].Machine)
	return append(suggestions, client.Remedy{
		Command: "lumen explain domain/" + d.plan.Domains[path[len(path)-1]].Name, Condition: "to see what holds the power",
	})
}

func (d *Diagnosis) describeDueReplacement(found *blocker, name string) (string, []client.Remedy) {
	waiting := d.services[found.subject].replacement
	machine := d.plan.Instances[waiting.instance].Machine
	if d.plan.Services[found.subject].GetLossPolicy() == manifest.ReplaceAfterFence && !d.state.GetMachine(machine).IsFenced {
		return formatText("%s is replaced once fence_command finds its machine off, in %s at the earliest (replace_after %v)",
			d.locateInstance(waiting.instance), formatSeconds(waiting.delaySeconds), d.plan.ReplaceAfter), []client.Remedy{d.newFenceSuggestion(d.machines[machine].outage)}
	}
	if waiting.delaySeconds == 0 {
		return d.locateInstance(waiting.instance) + " is lost, and its replacement is being placed", nil
	}
	summary := formatText("%s is replaced in %s unless its machine returns (replace_after %v)",
		d.locateInstance(waiting.instance), formatSeconds(waiting.delaySeconds), d.plan.ReplaceAfter)
	if d.capture.losses.IsLost(machine) {
		return formatText("a replacement of %s is on a silent machine, and the next is due in %s", name, formatSeconds(waiting.delaySeconds)), nil
	}
	fence := d.newFenceSuggestion(d.machines[machine].outage)
	fence.Condition = "to replace it now, " + fence.Condition
	return summary, []client.Remedy{fence}
}

func (d *Diagnosis) describeReplacing(found *blocker, _ string) (string, []client.Remedy) {
	return d.describeReplacement(d.services[found.subject].replacement.instance), nil
}

func (d *Diagnosis) describeFailingReplacement(found *blocker, name string) (string, []client.Remedy) {
	id := d.services[found.subject].replacement.instance
	if d.state.GetInstance(id).Phase.IsOpen() && !d.state.GetInstance(id).IsFailing() {
		return d.describeReplacement(id), d.listRestartSuggestions(id, "if it hangs")
	}
	return d.describeReplacement(id), []client.Remedy{
		d.newLogsSuggestion(id), newSuggestion("after fixing the cause of the failures", "the cause is fixed", "retry", "service/"+name),
	}
}

func (d *Diagnosis) describeReplaced(found *blocker, _ string) (string, []client.Remedy) {
	summary := d.locateInstance(found.instance) + " must not run twice, so it waits "
	replacement, exists := d.findRunningReplacement(found.instance)
	if !exists && d.state.MayLackPlanVersions() {
		return d.nameUnaccountedMachine(summary + "until half of the machines have registered or are fenced: lumen recover may have lost a plan version that moves it")
	} else if !exists {
		return d.nameUnaccountedMachine(summary + "until every machine has registered or is fenced: since lumen recover, any of them may run its replacement")
	}
	summary += "for the end of its replacement " + d.locateInstance(replacement)
	if machine := d.state.GetPlacement(replacement).Machine; !d.state.ReadySet().IsConfirmed(machine) {
		return summary + ", and that machine is silent", []client.Remedy{d.newFenceSuggestion(d.machines[machine].outage)}
	}
	return summary, []client.Remedy{newSuggestion("to return it to its own machine, with a short interruption", "its machine is back", "stop", d.plan.FormatInstance(replacement))}
}

// nameUnaccountedMachine completes summary with the first machine that has not registered since lumen recover.
func (d *Diagnosis) nameUnaccountedMachine(summary string) (string, []client.Remedy) {
	for id := range region.MachineID(len(d.machines)) {
		if d.state.GetMachine(id).IsUnaccounted {
			return summary + "; " + d.plan.Machines[id].Name + " has not registered", []client.Remedy{d.newFenceSuggestion(d.machines[id].outage)}
		}
	}
	return summary, nil
}

// describeReplacement returns a sentence about an existing replacement.
func (d *Diagnosis) describeReplacement(id region.InstanceID) string {
	return formatText("%s, which replaces %s, %s", d.locateInstance(id), d.plan.FormatInstance(id.Original()), d.summarizeReplacement(id))
}

func (d *Diagnosis) summarizeReplacement(id region.InstanceID) string {
	record, service := d.state.GetInstance(id), d.plan.GetServiceID(id)
	switch state := d.classifyReplacement(id); {
	case state == replacementReady:
		return "is ready"
	case state == replacementEnded:
		return "has ended with the fence of its machine"
	case state == replacementSilent:
		return "is on a silent machine"
	case state == replacementHeld:
		return "is under a stop order"
	case record.Failures > 0 && (record.IsFailing() || !record.Phase.IsOpen()):
		return "has failed " + terminal.FormatQuantity(int(record.Failures), "attempt") + " in a row"
	case record.Phase == region.PhaseStarting:
		return formatText("has been starting for %s, with start_estimate %v", formatSeconds(d.getAge(id)), d.plan.Services[service].StartEstimate)
	case record.Phase.IsOpen():
		return "runs, but its probes fail"
	case d.state.CheckGate(service).Reason == ledger.ReasonDependency:
		return "waits for " + d.plan.Services[d.state.CheckGate(service).Service].Name
	default:
		return "waits for a grant"
	}
}

// listReplacementNotes describes the replacements of a subject, and those that its silence will cause.
func (d *Diagnosis) listReplacementNotes(subject target.Target) []client.Cause {
	var ids []region.InstanceID
	var notes []client.Cause
	switch subject.Kind {
	case target.Service:
		ids = d.state.ListServiceReplacements(region.ServiceID(subject.ID))
	case target.Instance:
		ids = d.state.ListReplacementsOf(region.InstanceID(subject.ID))
		notes = d.listLossNotes(subject, d.plan.Instances[subject.ID].Machine)
	case target.Machine:
		ids = d.state.ListHostedReplacements(region.MachineID(subject.ID))
		notes = d.listLossNotes(subject, region.MachineID(subject.ID))
	}
	return append(notes, column.Map(ids[:min(len(ids), maxNotes)], func(id region.InstanceID) client.Cause {
		return client.Cause{Kind: client.CauseReplacement, Subject: d.describeSubject(target.Instance, uint32(id)), Summary: d.describeReplacement(id)}
	})...)
}

func (d *Diagnosis) listLossNotes(subject target.Target, machine region.MachineID) []client.Cause {
	isStateless := func(id region.InstanceID) bool {
		return d.plan.GetService(id).GetLossPolicy() == manifest.ReplaceAlways
	}
	losses := &d.capture.losses
	if d.state.ReadySet().IsConfirmed(machine) || d.state.IsStandby() || !slices.ContainsFunc(slices.Collect(d.scanInstances(subject)), isStateless) {
		return nil
	}
	outlook := "counts as lost in " + formatSeconds(losses.GetTimeToLoss(machine).Seconds())
	if losses.IsLost(machine) {
		outlook = "is lost"
	} else if !losses.IsClockRunning {
		outlook += ", a time that runs only while a majority of the machines is confirmed"
	}
	return []client.Cause{{Kind: client.CauseReplacementDue, Subject: d.describeSubject(target.Machine, uint32(machine)), Summary: formatText(
		"%s %s; a lost instance with replace: always is replaced if its service needs it for min_ready", d.plan.Machines[machine].Name, outlook)}}
}

// explainReplacement counts no instance, because InstanceCounts are of declared ones.
func (d *Diagnosis) explainReplacement(id region.InstanceID) *client.Explanation {
	explanation := &client.Explanation{
		Subject: d.describeSubject(target.Instance, uint32(id)), Summary: d.summarizeSubject(target.Target{Kind: target.Instance, ID: uint32(id)}), Chain: []client.Cause{},
	}
	service := d.plan.GetServiceID(id)
	switch state, gate := d.classifyReplacement(id), d.services[service].gate; {
	case state == replacementWaiting && gate.blocker != 0:
		edges, root := d.traceService(gate.edge.To)
		explanation.Chain = append(column.Map(slices.Insert(edges, 0, *gate.edge), d.describeEdge), d.describeBlocker(root).Cause)
		explanation.IsStall = root.isStall
	case state == replacementStarting || state == replacementFailing:
		explanation.Chain = []client.Cause{{
			Kind: client.CauseReplacement, Subject: explanation.Subject, Summary: d.describeReplacement(id), Instance: explanation.Subject.Name,
			Remedies: []client.Remedy{d.newLogsSuggestion(id)},
		}}
	}
	return explanation
}
