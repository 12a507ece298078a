package report

import (
	"cmp"
	"fmt"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
)

// LaterOutage is an outage at the end of a cluster's record, which has not begun a recovery yet.
type LaterOutage struct {
	MachinesLost     int `json:"machines_lost"`
	ServicesUnserved int `json:"services_unserved"`
}

// findOutage follows the last entry. It returns nil unless half of the machines of this recovery are silent, and over
// measuredCount services are below min_ready without them.
func (t *translator) findOutage(measuredCount int) *LaterOutage {
	var outage LaterOutage
	confirmedCount, readyCounts := 0, make([]int, len(t.plan.Services))
	for id, machine := range t.machines {
		switch {
		case t.plan.Machines[id].IsRemoved:
		case machine.status.IsConfirmed():
			confirmedCount++
			for _, instance := range t.listHosted(region.MachineID(id)) {
				if placement := t.getPlacement(instance); !placement.IsRemoved && t.instances.Get(instance).phase.IsReady() {
					readyCounts[placement.Service]++
				}
			}
		case machine.isShown:
			outage.MachinesLost++
		}
	}
	for id := range region.ServiceID(len(readyCounts)) {
		if service := &t.plan.Services[id]; service.Admission != plan.Removed && readyCounts[id] < cmp.Or(t.minReadies[id], service.MinReady) {
			outage.ServicesUnserved++
		}
	}
	if outage.MachinesLost < max(1, confirmedCount) || outage.ServicesUnserved <= measuredCount {
		return nil
	}
	return &outage
}

// markLeaderless removes the conclusions that need a current record.
func (r *Report) markLeaderless() {
	r.LacksLeader, r.Stalls, r.LeftOut = true, r.Stalls[:0], r.LeftOut[:0]
	for index := range r.RootCauses {
		r.RootCauses[index].Cause = "the ledger has no leader; as last known, " + r.RootCauses[index].Cause
	}
}

// listAlarms returns the actions which show that a machine was on while the ledger charged nothing for it.
func (r *Report) listAlarms() (alarms []Action) {
	for _, action := range r.Actions {
		if (ledger.Event{Action: action.Action}).IsAlarm() {
			alarms = append(alarms, action)
		}
	}
	return alarms
}

// describePresent says what the measures do not show.
func (r *Report) describePresent() (sentences []string) {
	if r.LacksLeader {
		sentences = append(sentences, "The ledger has no leader, so nothing starts and the present state is unknown. This report ends at the last entry.")
	}
	if outage := r.LaterOutage; outage != nil {
		sentences = append(sentences, fmt.Sprintf(
			"These measures precede an outage: at the end of the record %d of %d machines are silent, which leaves %s unserved. Its recovery begins when one of them reboots.",
			outage.MachinesLost, r.MachinesDeclared, terminal.FormatQuantity(outage.ServicesUnserved, "service")))
	}
	if alarms := r.listAlarms(); len(alarms) > 0 {
		sentences = append(sentences, fmt.Sprintf("The ledger raised %s, such as %s for %s after %s: a budget may have been exceeded, or an instance may have run twice.",
			terminal.FormatQuantity(len(alarms), "alarm"), alarms[0].Action, alarms[0].Target, formatSeconds(alarms[0].Seconds)))
	}
	return sentences
}
