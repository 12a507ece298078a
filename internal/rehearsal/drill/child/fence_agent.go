package child

import (
	"context"

	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/server/fenceagent"
)

// readPower answers from the drill's own state, since the manifest's fence agent would ask the real machines.
// It reads a machine as off until it has booted.
func (l *link) readPower(ctx context.Context, fencing *manifest.Fencing, compiled *plan.Plan, queried target.Target) (isOff bool, err error) {
	if l.settings.RunsFenceCommand {
		return fenceagent.Run(ctx, fencing, compiled, queried)
	}
	for id := range queried.ListMachines(compiled) {
		if int(id) < len(l.table.IsMachineBooted) && l.table.IsMachineBooted[id].Load() {
			return false, nil
		}
	}
	return true, nil
}
