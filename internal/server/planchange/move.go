package planchange

import (
	"cmp"
	"errors"
	"fmt"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

func (b *builder) moveInstance(move *client.Move) error {
	active := b.Active.Plan
	instanceTarget, instanceErr := target.Parse(active, move.Instance, target.Instance)
	machineTarget, machineErr := target.Parse(active, move.Machine, target.Machine)
	if err := errors.Join(instanceErr, machineErr); err != nil {
		return err
	}
	id, machineID := region.InstanceID(instanceTarget.ID), region.MachineID(machineTarget.ID)
	name, placement, machine := active.FormatInstance(id), active.Instances[id], &active.Machines[machineID]
	port := cmp.Or(move.Port, placement.Port)
	switch {
	case placement.IsRemoved:
		return fmt.Errorf("instance %s has been removed", name)
	case machine.IsRemoved:
		return fmt.Errorf("machine %s has been removed", machine.Name)
	case placement.Machine == machineID && placement.Port == port:
		return fmt.Errorf("%s is already on %s", name, machine.Name)
	}
	for _, other := range machine.Instances {
		if port != 0 && active.Instances[other].Port == port {
			return Refuse("port %d of %s belongs to %s; choose another machine, or pass --port", port, machine.Name, active.FormatInstance(other))
		}
	}
	for _, edgeID := range active.Services[placement.Service].Dependencies {
		// Such an edge holds trivially on a machine without the dependency.
		edge := active.Edges[edgeID]
		if edge.MachineScope && !edge.Soft && len(active.ListLocalInstances(machineID, edge.To)) == 0 && len(active.ListLocalInstances(placement.Machine, edge.To)) > 0 {
			return Refuse("%s needs %s on its own machine, and %s has no instance of it; choose another machine", name, active.Services[edge.To].Name, machine.Name)
		}
	}
	b.event.Action, b.event.Target, b.launches = ActionMove, name, b.Active.Launches
	b.event.Detail = fmt.Sprintf("from %s to %s", active.Machines[placement.Machine].Name, machine.Name)
	b.successor.Move(id, machineID, port)
	return nil
}

// formatLocation returns MACHINE, or MACHINE:PORT.
func formatLocation(compiled *plan.Plan, id region.InstanceID) string {
	placement := compiled.Instances[id]
	if placement.Port == 0 {
		return compiled.Machines[placement.Machine].Name
	}
	return fmt.Sprintf("%s:%d", compiled.Machines[placement.Machine].Name, placement.Port)
}

// formatPlacement returns the name and the location of an instance.
func formatPlacement(compiled *plan.Plan, id region.InstanceID) string {
	return compiled.FormatInstance(id) + " on " + formatLocation(compiled, id)
}

// formatMove describes one of Plan.Moves.
func formatMove(compiled *plan.Plan, move plan.Move) string {
	return formatPlacement(compiled, move.Destination) + " instead of " + formatLocation(compiled, move.Origin)
}
