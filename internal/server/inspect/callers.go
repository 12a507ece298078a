package inspect

import (
	"slices"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan/target"
)

// findCallerBlocker takes a gated instance whose dependencies are ready. Its supervisor may still be starting.
func (d *Diagnosis) findCallerBlocker(id region.InstanceID) blockerKey {
	placement := d.plan.Instances[id]
	return blockerKey{noCaller, d.hasMachineStopped(placement.Machine), uint32(placement.Service)}
}

func (d *Diagnosis) describeMissingCaller(found *blocker, name string) (string, []client.Remedy) {
	summary := formatText("no lumen wait asks for the gated %s: its own supervisor has not tried to start it", d.locateInstance(found.instance))
	if !found.isOverdue {
		return summary, nil
	}
	return summary + "; look at its pod, unit or task", []client.Remedy{newApplySuggestion("importing the placement again, if it has moved or was retired", "update the placement of "+name)}
}

// newExitSuggestion is how a start ends that Lumen may be unable to stop.
func (d *Diagnosis) newExitSuggestion(id region.InstanceID) client.Remedy {
	return client.Remedy{
		Command:   "lumen wait " + d.plan.GetService(id.Original()).Name + " --id ID --exited",
		Condition: "on " + d.plan.Machines[d.state.GetPlacement(id).Machine].Name + ", with the name of its pod or unit, once that has ended there",
	}
}

// listUnplannedCallers names the callers within a subject that wait for want of an instance, one cause for each of the first services.
func (d *Diagnosis) listUnplannedCallers(subject target.Target) (causes []client.Cause) {
	indexes, counts := map[string]int{}, map[string]int{}
	for _, machine := range d.state.ListMachinesWithUnplannedCallers() {
		if !d.state.ReadySet().IsConfirmed(machine) || subject.Kind == target.Machine && subject.ID != uint32(machine) {
			continue
		}
		for _, caller := range d.state.GetUnplannedCallers(machine) {
			if subject.Kind == target.Service && caller.Service != d.plan.Services[subject.ID].Name {
				continue
			}
			counts[caller.Service]++
			if counts[caller.Service] == 1 && len(causes) < maxListedRows {
				indexes[caller.Service], causes = len(causes), append(causes, d.describeUnplannedCaller(machine, caller))
			}
		}
	}
	for service, index := range indexes {
		causes[index].Summary += formatPart(counts[service]-1, "more like it")
	}
	return causes
}

func (d *Diagnosis) describeUnplannedCaller(machine region.MachineID, caller ledger.UnplannedCaller) client.Cause {
	reason := "the plan has no free instance of it there, and only replace: always adds one"
	fitsPort := func(id region.InstanceID) bool {
		return manifest.FitsCallerPort(d.plan.Instances[id].Port, caller.Port)
	}
	switch id, isDeclared := d.plan.FindService(caller.Service); {
	case !isDeclared:
		reason = "the plan has no such service"
	case d.plan.Services[id].Type != manifest.TypeGated:
		reason = "that service is not gated"
	case !slices.ContainsFunc(d.plan.Services[id].Instances, fitsPort) && caller.Port != 0:
		reason = formatText("the plan has no instance of it with port %d", caller.Port)
	case d.plan.Services[id].Replace != manifest.ReplaceAlways || len(d.plan.Services[id].Instances) == 0:
	case !d.state.HasFreeSlot(machine):
		reason = "the plan has no free instance of it there, and the machine's spare_slots are in use"
	default:
		reason = "an instance is added for it once its port and its power are free, and no stop order holds it"
	}
	return client.Cause{
		Kind: client.CauseUnplannedCaller, Subject: d.describeSubject(target.Machine, uint32(machine)),
		Summary:  formatText("%s waits on %s to start %s; %s", terminal.EscapeLine(caller.ID), d.plan.Machines[machine].Name, terminal.EscapeLine(caller.Service), reason),
		Remedies: []client.Remedy{newApplySuggestion("importing the placement again; it also starts at the handover", "add a waiting caller")},
	}
}

// listCallerNotes is the part of an explanation that concerns unplanned callers.
func (d *Diagnosis) listCallerNotes(subject target.Target) []client.Cause {
	if subject.Kind != target.Service && subject.Kind != target.Machine {
		return nil
	}
	return d.listUnplannedCallers(subject)
}
