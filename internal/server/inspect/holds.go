package inspect

import (
	"strings"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan/target"
)

// listDowntimeHolds names the held instances, with one cause for each of the first services that have any.
func (d *Diagnosis) listDowntimeHolds() (holds []client.Cause) {
	held := d.state.ListDowntimeHolds()
	for i, id := range held {
		service := d.plan.Instances[id].Service
		if i > 0 && service == d.plan.Instances[held[i-1]].Service {
			continue
		}
		if len(holds) == maxListedRows {
			return append(holds, client.Cause{Kind: client.CauseDowntime, Subject: d.describeSubject(target.Region, 0),
				Summary: formatText("%d more instances went down in standby and are held; see lumen doctor", len(held)-i)})
		}
		holds = append(holds, d.describeBlocker(&blocker{blockerKey: blockerKey{kind: downtimeHold, subject: uint32(service)}}).Cause)
	}
	return holds
}

func (d *Diagnosis) describeDowntimeHold(found *blocker, name string) (summary string, suggestions []client.Remedy) {
	var locations []string
	heldCount := 0
	for _, id := range d.plan.Services[found.subject].Instances {
		if !d.state.GetInstance(id).IsHeldAfterDowntime() {
			continue
		}
		heldCount++
		if heldCount <= maxSuggestions {
			instance := d.plan.FormatInstance(id)
			locations = append(locations, d.locateInstance(id))
			suggestions = append(suggestions, newSuggestion("only if nothing has taken over its role", instance+" was not retired", "start", instance))
		}
	}
	summary = strings.Join(locations, ", ") + formatPart(heldCount-len(locations), "more") +
		" went down in standby, and may have been retired or failed over, so no recovery starts it"
	if d.state.Generation().Epoch() > 0 {
		summary += "; or a plan version that lumen recover has lost has moved it"
	}
	return summary, append(suggestions, newApplySuggestion("removing what was retired", "retire instances of "+name))
}

func (d *Diagnosis) describePredecessor(found *blocker, _ string) (string, []client.Remedy) {
	predecessor, _ := d.state.FindPredecessor(d.plan, found.instance)
	machine := d.plan.Instances[predecessor].Machine
	summary := formatText("%s starts once the removed %s has ended", d.plan.FormatInstance(found.instance), d.locateInstance(predecessor))
	if !d.state.ReadySet().IsConfirmed(machine) {
		return summary + ", and that machine is silent", []client.Remedy{d.newFenceSuggestion(blockerKey{kind: darkMachine, subject: uint32(machine)})}
	}
	return summary, []client.Remedy{d.newLogsSuggestion(predecessor)}
}

// findPredecessorBlocker takes an instance that awaits its predecessor.
func (d *Diagnosis) findPredecessorBlocker(id region.InstanceID) blockerKey {
	isOverdue := d.getAge(id) >= d.plan.GetService(id).StopTimeout.Seconds()+stallSeconds
	return blockerKey{predecessorRuns, isOverdue, uint32(d.plan.Instances[id].Service)}
}
