package planchange

import (
	"slices"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/server/control"
)

// DescribeHistory returns all but IsCurrent.
func DescribeHistory(state *ledger.State) *client.PlanHistory {
	active, running := state.Plan(), listRunningRemoved(state, state.Plan())
	history := &client.PlanHistory{
		ActiveVersion:       uint32(active.Revision.Version()),
		Versions:            []client.PlanVersion{{Version: 1, Event: client.Event{Action: "init", Target: target.Region.String()}, IsRetained: true}},
		Moves:               column.Map(active.Moves, func(move plan.Move) string { return formatMove(active, move) }),
		RunningRemoved:      column.Map(running[:min(len(running), maxListedItems)], func(id region.InstanceID) string { return formatPlacement(active, id) }),
		RunningRemovedCount: len(running),
	}
	for _, id := range running {
		machine := active.Instances[id].Machine
		if name := active.Machines[machine].Name; state.GetMachine(machine).Status.IsConfirmed() {
			history.StoppableCount++
		} else if len(history.SilentMachines) < maxListedItems && !slices.Contains(history.SilentMachines, name) {
			history.SilentMachines = append(history.SilentMachines, name)
		}
	}
	for _, id := range state.ListReplacements() {
		if record := state.GetInstance(id); record.Phase.IsOpen() {
			history.ReplacementCount++
			if history.ReplacementCount <= maxListedItems {
				history.Replacements = append(history.Replacements, active.FormatReplacement(plan.Replacement{ID: id, Machine: state.GetPlacement(id).Machine}))
			}
		}
	}
	for _, version := range state.ListPlanVersions() {
		history.Versions = append(history.Versions,
			client.PlanVersion{Version: uint32(version.Revision.Version()), Event: control.ConvertEvent(version.Event), IsRetained: version.Bundle != nil})
	}
	if staged := state.StagedPlan(); staged != nil {
		history.StagedVersion = uint32(staged.Revision.Version())
	}
	return history
}
