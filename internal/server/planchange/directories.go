package planchange

import (
	"fmt"
	"slices"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

// checkDirectories fails if next may give an instance the data of another. A sync cannot choose between two
// directories, and its instances have their data with the normal scheduler.
func (b *builder) checkDirectories(next *plan.Plan, request *client.PlanChange) error {
	for _, change := range b.successor.ListAmbiguousPortChanges() {
		hasData := b.State.GetInstance(change.Destination).Generation != 0 && next.GetService(change.Destination).Replace != manifest.ReplaceAlways
		if row := next.Instances[change.Destination]; hasData && request.Sync == nil {
			return fmt.Errorf("%s is both a new port for %s and a removed instance with its own data directory; to keep the data of %[2]s, "+
				"first run lumen move %[2]s %s --port %d; to restore that of the removed instance, declare both and remove %[2]s in a later change",
				formatLocation(next, change.Destination), b.Active.Plan.FormatInstance(change.Origin), next.Machines[row.Machine].Name, row.Port)
		}
	}
	if request.Manifest != nil {
		if err := checkMovedPortChanges(b.Active.Plan, next); err != nil {
			return err
		}
	}
	return b.State.CheckDirectoriesKept(next)
}

// checkMovedPortChanges fails if next ends a move only because the manifest has another port on the former machine.
// The instance would return there with an empty data directory.
func checkMovedPortChanges(active, next *plan.Plan) error {
	hasUser := func(compiled *plan.Plan, row plan.Instance, owner region.InstanceID) bool {
		return slices.ContainsFunc(compiled.ListLocalInstances(row.Machine, row.Service), func(id region.InstanceID) bool { return compiled.GetDirectoryOwner(id) == owner })
	}
	// An instance that was moved to a sibling's machine can take over that one's directory, so the two loops may match different moves.
	abandoned := map[region.ServiceID]region.InstanceID{} // a move's destination on whose machine a directory loses its user
	for _, move := range active.Moves {
		destination := active.Instances[move.Destination]
		losesDirectory := func(id region.InstanceID) bool { return !hasUser(next, destination, active.GetDirectoryOwner(id)) }
		if !next.IsDeclared(move.Origin) && !next.IsDeclared(move.Destination) && next.Services[destination.Service].MayHaveData() &&
			slices.ContainsFunc(active.ListLocalInstances(destination.Machine, destination.Service), losesDirectory) {
			abandoned[destination.Service] = move.Destination
		}
	}
	for _, move := range active.Moves {
		origin := active.Instances[move.Origin]
		moved, exists := abandoned[origin.Service]
		if !exists || next.IsDeclared(move.Origin) {
			continue
		}
		for _, id := range next.ListLocalInstances(origin.Machine, origin.Service) {
			if !hasUser(active, origin, next.GetDirectoryOwner(id)) {
				return fmt.Errorf("lumen move has put %s on %s, and %s would replace it without its data; declare its present machine, "+
					"or first apply a manifest with its former port and --revert-moves, or one without it",
					active.FormatInstance(moved), active.Machines[active.Instances[moved].Machine].Name, formatLocation(next, id))
			}
		}
	}
	return nil
}
