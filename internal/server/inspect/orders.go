package inspect

import (
	"slices"
	"strconv"
	"strings"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
)

// listHolds describes the orders that are in force, and why machines wait at the gate.
func (d *Diagnosis) listHolds() []client.Cause {
	holds := []client.Cause{}
	for kind, isInForce := range [...]bool{paused: d.state.IsPaused(), stopOrder: d.region.Held > 0, handedOver: d.state.IsStandby()} {
		if isInForce {
			holds = append(holds, d.describeBlocker(&blocker{blockerKey: blockerKey{kind: blockerKind(kind)}}).Cause)
		}
	}
	holds = append(holds, d.listHandoverHolds()...)
	holds = append(holds, d.listDowntimeHolds()...)
	holds = append(holds, d.listMinReadyHolds(d.state.ListLoweredServices()...)...)
	holds = append(holds, d.listStayOffHolds()...)
	holds = append(holds, d.listRemovedMachineHolds()...)
	if disabled := d.state.DisabledInferences(); disabled != 0 {
		holds = append(holds, client.Cause{
			Kind: client.CauseDisabledInference, Subject: d.describeSubject(target.Region, 0),
			Summary:  formatText("inference is off for %s, also after a power cut%s", disabled, d.attributeOrder(ledger.ActionDisableInference)),
			Remedies: []client.Remedy{newSuggestion("when the reason for that is gone", "inference is safe again", "inference", "enable", disabled.String())},
		})
	}
	holds = append(holds, d.listRestartRoomHolds()...)
	holds = append(holds, d.listUnplannedCallers(target.Target{Kind: target.Region})...)
	// Without a normal scheduler nothing waits at a gate, and only a handover shows that there is one.
	hasScheduler := d.attributeOrder(ledger.ActionHandover) != ""
	var reasons []string
	machines := map[string][]region.MachineID{}
	for id := range region.MachineID(len(d.plan.Machines)) {
		if reason := d.describeGateWait(id); reason != "" && (hasScheduler || d.state.GetMachine(id).Owner != ledger.OwnerLumen) {
			machines[reason] = append(machines[reason], id)
			if len(machines[reason]) == 1 {
				reasons = append(reasons, reason)
			}
		}
	}
	for _, reason := range reasons {
		first := d.describeSubject(target.Machine, uint32(machines[reason][0]))
		holds = append(holds, client.Cause{Kind: client.CauseGate, Subject: first, Summary: formatText(
			"the gate of %s, such as %s, stays closed %s", terminal.FormatQuantity(len(machines[reason]), "machine"), first.Name, reason)})
	}
	return holds
}

// listMinReadyHolds describes those of services whose min_ready is lowered, all in one cause.
func (d *Diagnosis) listMinReadyHolds(services ...region.ServiceID) []client.Cause {
	services = slices.DeleteFunc(services, func(id region.ServiceID) bool { return d.state.GetMinReady(id) == d.plan.Services[id].MinReady })
	if len(services) == 0 {
		return nil
	}
	hold := client.Cause{Kind: client.CauseMinReady, Subject: d.describeSubject(target.Service, uint32(services[0]))}
	var parts []string
	for _, id := range services[:min(len(services), maxSuggestions)] {
		service := &d.plan.Services[id]
		parts = append(parts, formatText("%s from %d to %d", service.Name, service.MinReady, d.state.GetMinReady(id)))
		hold.Remedies = append(hold.Remedies, newSuggestion("to restore it sooner", "the declared value applies again", "min-ready", service.Name, strconv.Itoa(service.MinReady)))
	}
	hold.Summary = "min_ready is lowered for this recovery: " + strings.Join(parts, ", ") + formatPart(len(services)-len(parts), "more")
	return []client.Cause{hold}
}

const (
	rebootWaitText  = "after a reboot, until the other machines have been heard or a wider outage is found"
	missingGateText = ", and nothing starts there until lumen gate runs, apart from gated services"
)

// describeGateWait returns "" for a machine that is silent, or whose gate is open.
func (d *Diagnosis) describeGateWait(id region.MachineID) string {
	duplicate, hasDuplicate := d.state.FindDuplicateBehindGate(id)
	switch machine := d.state.GetMachine(id); {
	case !d.machines[id].isConfirmed || machine.Owner == ledger.OwnerScheduler:
		return ""
	case hasDuplicate && d.state.IsStandby():
		return formatText("while %s may run elsewhere; apply its present placement, or run lumen handover --force once the normal scheduler will not start it here",
			d.plan.FormatInstance(duplicate))
	case d.state.HasAutomaticHandover():
		return d.describeAutomaticGateWait(id)
	case machine.Owner == ledger.OwnerLumen:
		return "until lumen handover; only the normal scheduler waits for it"
	case d.state.IsStandby():
		return rebootWaitText
	default:
		return "until lumen handover" + missingGateText
	}
}

// attributeOrder says who last gave an order, and why.
func (d *Diagnosis) attributeOrder(action ledger.Action) string {
	for _, event := range slices.Backward(d.state.Events()) {
		if event.Action == action.String() {
			return formatAttribution(event)
		}
	}
	return ""
}

func formatAttribution(event ledger.Event) string {
	return formatText(" (%s %s by %s: %q)", event.Action, event.Target, event.Actor, event.Reason)
}

func (d *Diagnosis) describePause(*blocker, string) (string, []client.Remedy) {
	return "all grants are paused, also after a power cut" + d.attributeOrder(ledger.ActionPause),
		[]client.Remedy{newSuggestion("when the reason for the pause is gone", "the pause is over", "resume")}
}

func (d *Diagnosis) describeHandover(found *blocker, _ string) (string, []client.Remedy) {
	if d.state.IsStandby() {
		return "in standby the region's normal scheduler owns the instances" + d.attributeOrder(ledger.ActionHandover),
			[]client.Remedy{newSuggestion("to begin a recovery by hand", "begin a recovery", "arm")}
	}
	return "Lumen starts nothing on a machine that has not rebooted since the handover: the normal scheduler owns " + d.locateInstance(found.instance), nil
}

func (d *Diagnosis) describeClosedGate(found *blocker, _ string) (string, []client.Remedy) {
	machine := d.plan.Machines[d.plan.Instances[found.instance].Machine].Name
	return formatText("rebooted machines such as %s get no grant until their lumen gate runs: the normal scheduler may be starting instances there", machine),
		[]client.Remedy{{Command: "lumen gate AGENT_DIRECTORY", Condition: "on " + machine + ", after checking that its normal scheduler is not running"}}
}

var alarmTexts = map[string]string{
	ledger.FalseFenceAlarm:   "was fenced, and returned without a reboot",
	ledger.FalseFeedAlarm:    "has kept its power through an outage of its shared feed",
	ledger.FalseStayOffAlarm: "was attested to stay off, and has returned",
}

// listFenceAlarms returns the alarms of this recovery about machines that have not rebooted since.
func (d *Diagnosis) listFenceAlarms() []string {
	alarms := []string{}
	for _, event := range slices.Backward(d.state.Events()) {
		if !event.IsAlarm() || event.Index < d.state.RecoveryStart().Index || len(alarms) == maxListedRows {
			continue
		}
		if machine, err := target.Parse(d.plan, event.Target, target.Machine); err == nil && d.state.GetMachine(region.MachineID(machine.ID)).BootIndex <= event.Index {
			alarms = append(alarms, formatText("%s %s; %s", event.Target, alarmTexts[event.Action], event.Detail))
		}
	}
	return alarms
}
