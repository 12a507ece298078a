package planchange

import (
	"cmp"
	"errors"
	"fmt"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
)

func (b *builder) applyMove(move *client.Move) error {
	source, err := target.ParseInLedger(b.State, move.Instance, target.Instance, target.Machine, target.Domain)
	switch {
	case err != nil:
		return err
	case source.IsReplacement():
		return fmt.Errorf("%s is a replacement, which no plan declares; after lumen stop %[1]s, Lumen creates another elsewhere", source.GetName(b.State.Plan()))
	}
	// A machine may have the name of a domain or of the region.
	destination, err := target.Parse(b.Active.Plan, move.Machine, target.Machine)
	if err != nil {
		destination, err = target.Parse(b.Active.Plan, cmp.Or(move.Machine, target.Region.String()), target.Machine, target.Domain, target.Region)
	}
	switch {
	case err != nil:
		return err
	case source.Kind == target.Instance && destination.Kind == target.Machine && !move.OnlyNeeded:
		return b.moveInstance(move, region.InstanceID(source.ID), region.MachineID(destination.ID))
	case move.Port != 0 || move.Directory != "":
		return errors.New("a port or a directory can be given only for the move of one instance to a named machine")
	default:
		return b.moveAll(source, destination, move)
	}
}

func (b *builder) moveInstance(move *client.Move, id region.InstanceID, machineID region.MachineID) error {
	active := b.Active.Plan
	name, placement, machine := active.FormatInstance(id), active.Instances[id], &active.Machines[machineID]
	port := cmp.Or(move.Port, placement.Port)
	choice, err := parseDirectoryChoice(move, active.GetService(id))
	isInPlace := placement.Machine == machineID && placement.Port == port
	switch {
	case err != nil:
		return err
	case placement.IsRemoved:
		return fmt.Errorf("instance %s has been removed", name)
	case machine.IsRemoved:
		return fmt.Errorf("machine %s has been removed", machine.Name)
	case isInPlace && (move.Directory != "" || move.NewData):
		b.event.Action, b.event.Target, b.launches = ActionMove, name, b.Active.Launches
		b.successor.ChooseDirectory(id, choice)
		return nil
	case isInPlace:
		return fmt.Errorf("%s is already on %s", name, machine.Name)
	case b.State.IsLeftToOtherScheduler(machineID, id):
		return Refuse("Lumen starts nothing on %s, which the region's normal scheduler has until its next boot at lumen gate; choose another machine", machine.Name)
	}
	for _, other := range machine.Instances {
		switch shared := active.GetPorts(plan.Instance{Service: placement.Service, Port: port}).FindShared(active.GetPorts(active.Instances[other])); {
		case shared == 0 || other == id:
		case shared == port:
			return Refuse("port %d of %s belongs to %s; choose another machine, or pass --port", port, machine.Name, active.FormatInstance(other))
		default:
			return Refuse("probe port %d of %s belongs to %s; choose another machine", shared, machine.Name, active.FormatInstance(other))
		}
	}
	if dependency, isMissing := active.FindMissingLocalDependency(placement, machineID); isMissing {
		return Refuse("%s needs %s on its own machine, and %s has no instance of it; choose another machine", name, active.Services[dependency].Name, machine.Name)
	}
	b.event.Action, b.event.Target, b.launches = ActionMove, name, b.Active.Launches
	b.event.Detail = fmt.Sprintf("from %s to %s", active.Machines[placement.Machine].Name, machine.Name)
	b.successor.Move(id, machineID, port)
	b.successor.ChooseDirectory(id, choice)
	return nil
}

// checkKeptMoves repeats the checks of moveInstance for the moves that override a manifest, which was validated without them.
func checkKeptMoves(next *plan.Plan, request *client.PlanChange) error {
	if request.Manifest == nil {
		return nil
	}
	const advice = "declare its present placement, move it again, or pass --revert-moves"
	usesHostPort := func(id region.InstanceID) bool { // as in analysis.FindPortConflicts
		serviceType := next.GetService(id).Type
		return serviceType != manifest.TypeOneshot && serviceType != manifest.TypeGated
	}
	for _, move := range next.Moves {
		moved := next.Instances[move.Destination]
		for _, other := range next.Machines[moved.Machine].Instances {
			if other != move.Destination && next.GetPorts(next.Instances[other]).Overlaps(next.GetPorts(moved)) && usesHostPort(other) && usesHostPort(move.Destination) {
				return fmt.Errorf("lumen move has put %s, and %s needs that port; %s", formatMove(next, move), next.FormatInstance(other), advice)
			}
		}
		if dependency, isMissing := next.FindMissingLocalDependency(next.Instances[move.Origin], moved.Machine); isMissing {
			return fmt.Errorf("lumen move has put %s, and it needs an instance of %s on that machine; %s", formatMove(next, move), next.Services[dependency].Name, advice)
		}
	}
	return nil
}

// checkLocalDependents fails if a move takes a hard dependency with machine scope from an instance that stays. That edge would hold trivially.
func checkLocalDependents(active, next *plan.Plan, request *client.PlanChange) error {
	var moves []plan.Move
	advice := "move that first, or apply a manifest that places both"
	if request.Move != nil {
		moves = plan.ListRelocations(active, next)
	} else if request.Manifest != nil {
		moves, advice = next.Moves, "declare both on one machine, move it back, or pass --revert-moves"
	}
	for _, move := range moves {
		origin := next.Instances[move.Origin]
		if len(next.ListLocalInstances(origin.Machine, origin.Service)) > 0 {
			continue
		}
		for _, edgeID := range next.Services[origin.Service].Dependents {
			edge := next.Edges[edgeID]
			if !edge.MachineScope || edge.Soft {
				continue
			}
			if dependents := next.ListLocalInstances(origin.Machine, edge.From); len(dependents) > 0 {
				return fmt.Errorf("lumen move puts %s, and %s needs an instance of %s on %s; %s", formatMove(next, move),
					next.FormatInstance(dependents[0]), next.Services[origin.Service].Name, next.Machines[origin.Machine].Name, advice)
			}
		}
	}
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
