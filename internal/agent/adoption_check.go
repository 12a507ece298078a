package agent

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"lumen.example/lumen.git/internal/agent/supervisor"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
)

// checkAdoptedInstances fails if the plan disagrees with the settings of an adopted grant about what its ID means. A
// registration names only the ID, so the ledger would list the process as another service, or grant its instance again.
func (p *process) checkAdoptedInstances(files *datadir.PlanFiles, runner supervisor.Runner) error {
	adopter, hasSpecs := runner.(interface {
		GetAdoptedSpecs() map[region.Grant]supervisor.Spec
	})
	if !hasSpecs || len(adopter.GetAdoptedSpecs()) == 0 {
		return nil
	}
	compiled, specs := files.Plan, p.buildSpecs(files)
	for grant, saved := range adopter.GetAdoptedSpecs() {
		spec, isHosted := supervisor.FindSpec(specs, grant.Instance)
		hasConflict := false
		switch {
		case grant.Generation < compiled.BaseGeneration && grant.Generation.Epoch() == compiled.BaseGeneration.Epoch():
			// Only a reclaim can have changed its ID, and the ledger knows of that.
		case grant.Instance.IsReplacement():
			hasConflict = compiled.CanRunOn(grant.Instance, p.machine) &&
				!strings.EqualFold(saved.ServiceName, compiled.Services[compiled.GetServiceID(grant.Instance.Original())].Name)
		case isHosted:
			hasConflict = !saved.IsSameInstance(spec)
		default:
			hasConflict = !grant.Instance.IsPreparation() && slices.ContainsFunc(slices.Collect(maps.Values(specs)), saved.IsSameInstance)
		}
		if hasConflict {
			return fmt.Errorf("service %s on port %d runs with instance ID %d, which plan version %d does not assign to it",
				saved.ServiceName, saved.Port, grant.Instance, compiled.Revision.Version())
		}
	}
	return nil
}
