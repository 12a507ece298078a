package planchange

import (
	"fmt"

	"lumen.example/lumen.git/client"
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
	return b.State.CheckDirectoriesKept(next)
}
