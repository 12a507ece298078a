package inspect

import (
	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
)

// isLeftToScheduler reports whether standby is all that Lumen can say about an instance that is not ready.
func (d *Diagnosis) isLeftToScheduler(id region.InstanceID) bool {
	return d.state.IsStandby() && (d.state.IsLeftToScheduler(d.plan.GetService(id)) || !d.state.IsInstanceGrantable(id))
}

// listHandoverHolds says what an automatic handover waits for, and which open gates are still charged.
func (d *Diagnosis) listHandoverHolds() (holds []client.Cause) {
	if d.state.HasAutomaticHandover() && !d.state.IsStandby() {
		summary := formatText("the region hands itself over once its starts have ended and it has served for handover_after %v", d.plan.HandoverAfter)
		if err := d.state.CheckAutomaticHandover(); err != nil {
			summary = "the automatic handover waits: " + err.Error()
		}
		holds = append(holds, client.Cause{Kind: client.CauseGate, Subject: d.describeSubject(target.Region, 0), Summary: summary})
	}
	var largest region.MachineID
	var totalWatts region.Milliwatts
	for id := range region.MachineID(len(d.plan.Machines)) {
		watts := d.state.GetMachine(id).GateSurge
		totalWatts += watts
		if watts > d.state.GetMachine(largest).GateSurge {
			largest = id
		}
	}
	if totalWatts == 0 {
		return holds
	}
	subject := d.describeSubject(target.Machine, uint32(largest))
	return append(holds, client.Cause{Kind: client.CauseGate, Subject: subject, Summary: formatText(
		"%v W are charged for what the normal scheduler may be starting on %s, such as %s",
		totalWatts.Watts(), terminal.FormatQuantity(d.state.CountGateSurges(), "machine"), subject.Name)})
}

// describeAutomaticGateWait is describeGateWait for a closed gate under handover_after.
func (d *Diagnosis) describeAutomaticGateWait(id region.MachineID) string {
	switch rejection := d.state.CheckGateOpening(id); {
	case !d.state.IsStandby() && d.state.GetMachine(id).Owner == ledger.OwnerLumen:
		return "until the handover"
	case !d.state.IsStandby():
		return "until the handover" + missingGateText
	case rejection.Reason == ledger.ReasonMachine:
		return rebootWaitText
	case rejection.Reason == ledger.ReasonPaused:
		return "until lumen resume"
	case rejection.Reason == ledger.ReasonPreparing:
		return "until the prepare commands there have exited"
	case rejection.Reason == ledger.ReasonUnlistedCallers:
		return formatText("until a plan declares its callers, since %d or more lack an instance; lumen handover ignores the budget", ledger.MaxUnplannedCallers)
	case rejection.Reason == ledger.ReasonBudget:
		return formatText("until domain %s has the power for all that would start at once; after lumen arm, and lumen start of what is held, "+
			"Lumen starts it in turn; lumen handover ignores the budget",
			d.plan.Domains[rejection.Domain].Name)
	default:
		return "while Lumen grants the gated instances there"
	}
}
