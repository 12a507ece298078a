package inspect

import (
	"cmp"
	"slices"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/base/terminal"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan/target"
)

// maxExaminedStops bounds the events whose instances are visited.
const maxExaminedStops = 50

// stopTargets says what the stop orders in force hold. An event alone does not: a start or a reboot may have ended its order.
type stopTargets struct {
	attribution string
	// starts has the arguments of the commands that release held instances.
	starts [][]string
	// forced has an instance that still runs, and none without a stop order. It is empty if no stop is pending.
	forced string
}

func (d *Diagnosis) describeStopOrders(*blocker, string) (summary string, suggestions []client.Remedy) {
	targets := d.getStopTargets()
	summary = "stop orders hold " + terminal.FormatQuantity(d.region.Held, "instance") + formatPart(d.state.CountPendingStops(), "of them still running") + targets.attribution
	for _, arguments := range targets.starts {
		suggestions = append(suggestions, newSuggestion("when the reason for the stop is gone", "the stop is over", arguments...))
	}
	if targets.forced != "" {
		suggestions = append(suggestions, newSuggestion("to stop the rest without waiting for their dependents", "a stop hangs", "stop", targets.forced, "--force"))
	}
	return summary, suggestions
}

func (d *Diagnosis) findStopTargets() (found stopTargets) {
	isSettled, examinedCount := map[string]bool{}, 0
	for _, event := range slices.Backward(d.state.Events()) {
		isStop, wasSettled := event.Action == ledger.ActionStop.String(), isSettled[event.Target] || isSettled[target.Region.String()]
		isSettled[event.Target] = isSettled[event.Target] || isStop || event.Action == ledger.ActionStart.String()
		if !isStop || wasSettled || len(found.starts) == maxSuggestions || examinedCount == maxExaminedStops {
			continue
		}
		examinedCount++
		if stopped, err := target.Parse(d.plan, event.Target, target.Region, target.Domain, target.Machine, target.Service, target.Instance); err == nil {
			d.addStopTarget(&found, stopped, event)
		}
	}
	if len(found.starts) == 0 {
		for id := range region.ServiceID(len(d.byService)) {
			if d.byService[id].Held > 0 && len(found.starts) < maxSuggestions {
				found.starts = append(found.starts, []string{"start", target.Target{Kind: target.Service, ID: uint32(id)}.Format(d.plan), "--only"})
			}
		}
	}
	if found.forced == "" && d.state.CountPendingStops() > 0 {
		for id := range d.state.ListControlled(&ledger.Control{Action: ledger.ActionStart, IncludesHandedOver: true}) {
			if d.isStopPending(id) {
				found.forced = d.plan.FormatInstance(id)
				break
			}
		}
	}
	return found
}

func (d *Diagnosis) addStopTarget(found *stopTargets, stopped target.Target, event ledger.Event) {
	hasHeld, hasOther, hasPending := false, false, false
	for id := range d.state.ListControlled(&ledger.Control{Action: ledger.ActionStop, Target: stopped, IncludesHandedOver: true}) {
		isHeld := d.state.GetInstance(id).IsHeld()
		// A stop also holds removed rows, such as the origin of an earlier move, which no start runs again.
		hasHeld = hasHeld || isHeld && !d.state.GetPlacement(id).IsRemoved
		hasOther, hasPending = hasOther || !isHeld, hasPending || d.isStopPending(id)
	}
	if hasHeld || hasPending {
		found.attribution, found.starts = cmp.Or(found.attribution, formatAttribution(event)), append(found.starts, []string{"start", event.Target})
	}
	if hasPending && !hasOther {
		found.forced = cmp.Or(found.forced, event.Target)
	}
}

func (d *Diagnosis) isStopPending(id region.InstanceID) bool {
	record := d.state.GetInstance(id)
	return record.IsHeld() && record.Phase.IsOpen()
}
