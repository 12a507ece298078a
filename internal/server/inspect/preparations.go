package inspect

import (
	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
)

// getCharge returns all the power that is charged for an instance and its preparation.
func (d *Diagnosis) getCharge(id region.InstanceID) region.Milliwatts {
	return d.draws.GetInstanceDraw(id) + d.state.GetPreparationDraw(id)
}

// findPreparationBlocker takes an instance whose preparation is open.
func (d *Diagnosis) findPreparationBlocker(id region.InstanceID) blockerKey {
	service := uint32(d.plan.Instances[id].Service)
	if d.getSlack(id) <= -stallSeconds {
		return blockerKey{slowPreparation, true, service}
	}
	return blockerKey{preparing, false, service}
}

func (d *Diagnosis) describePreparing(found *blocker, name string) (string, []client.Remedy) {
	return formatText("%s is being prepared: %d in progress, with estimate %v",
		name, d.byService[found.subject].Preparing, d.plan.Services[found.subject].Prepare.Estimate), nil
}

func (d *Diagnosis) describeSlowPreparation(found *blocker, _ string) (string, []client.Remedy) {
	prepare, outlook := d.plan.GetService(found.instance).Prepare, "it has no timeout, so if it hangs, end its process on that machine"
	if prepare.Timeout > 0 {
		outlook = formatText("its timeout is %v", prepare.Timeout)
	}
	return formatText("the prepare command of %s is slow: running for %s, with estimate %v; %s; the instance then starts without it",
		d.locateInstance(found.instance), formatSeconds(d.getAge(found.instance)), prepare.Estimate, outlook), []client.Remedy{d.newLogsSuggestion(found.instance)}
}

// listPreparationNotes says what has become of the preparations of a service or an instance in this boot.
func (d *Diagnosis) listPreparationNotes(subject target.Target) []client.Cause {
	if subject.Kind != target.Service && subject.Kind != target.Instance {
		return nil
	}
	var counts [ledger.PreparationSkipped + 1]int
	var reason string
	for id := range subject.ListInstances(d.plan) {
		if !d.plan.GetService(id).Prepare.IsDeclared {
			return nil
		}
		state := d.state.GetPreparation(id)
		counts[state]++
		if reason == "" && (state == ledger.PreparationPending || state == ledger.PreparationSkipped) {
			reason = d.explainRefusedPreparation(id)
		}
	}
	summary := formatText("prepare in this boot: %d succeeded", counts[ledger.PreparationSucceeded]) + formatPart(counts[ledger.PreparationOpen], "running") +
		formatPart(counts[ledger.PreparationFailed], "failed or timed out (see lumen logs)") + formatPart(counts[ledger.PreparationSkipped], "skipped") +
		formatPart(counts[ledger.PreparationPending], "not yet granted")
	return []client.Cause{{Kind: client.CausePreparation, Subject: d.describeSubject(subject.Kind, subject.ID), Summary: summary + reason}}
}

// explainRefusedPreparation returns "" unless the scheduler refuses the preparation of an instance for lack of a timeout.
func (d *Diagnosis) explainRefusedPreparation(id region.InstanceID) string {
	prepare := d.plan.GetService(id).Prepare
	for _, domain := range d.getDomainPath(d.plan.Instances[id].Machine) {
		if prepare.Timeout == 0 && prepare.Watts > 0 && d.getSufficientBudget(domain)+prepare.Watts > d.state.GetBudget(domain) {
			return formatText("; it needs a timeout to run in %s, where a hung one could keep starts from fitting", d.plan.Domains[domain].Name)
		}
	}
	return ""
}
