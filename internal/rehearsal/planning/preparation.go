package planning

import (
	"fmt"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

// listPreparationCandidates proposes a prepare for each service on the path that waited for a dependency in the
// region and has none, and one for all of them together.
func listPreparationCandidates(compiled *plan.Plan, steps []*pathStep) (candidates []candidate) {
	var services []region.ServiceID
	var totalTime time.Duration
	for _, step := range steps {
		id := compiled.GetServiceID(step.instance)
		service := &compiled.Services[id]
		isRegional := func(edge plan.EdgeID) bool { return !compiled.Edges[edge].MachineScope }
		if !service.Prepare.IsDeclared && !step.instance.IsReplacement() && slices.ContainsFunc(service.Dependencies, isRegional) && !slices.Contains(services, id) {
			added := newPreparationCandidate(compiled, id)
			added.pathTime = step.readyTime - step.startTime
			candidates, services, totalTime = append(candidates, added), append(services, id), totalTime+added.pathTime
		}
	}
	if len(services) > 1 {
		combined := newPreparationCandidate(compiled, services...)
		combined.pathTime = totalTime
		candidates = append(candidates, combined)
	}
	return candidates
}

// newPreparationCandidate assumes that half of each start can be prepared, under a timeout that never passes.
func newPreparationCandidate(compiled *plan.Plan, services ...region.ServiceID) candidate {
	const timeout = 24 * time.Hour
	names := column.Map(services, compiled.GetServiceName)
	subject := names[0]
	if len(names) > 1 {
		subject = fmt.Sprintf("the %d services on the critical path (%s, ...)", len(names), names[0])
	}
	return candidate{
		Change: Change{Kind: "prepare", Targets: names, Description: "add a prepare to " + subject + ", assuming that it does half of the start"},
		applyTo: func(declared *manifest.Manifest, played *scenario.Scenario) {
			for _, id := range services {
				service := &declared.Services[id]
				service.Prepare = manifest.Preparation{IsDeclared: true, Estimate: service.StartEstimate / 2, Watts: service.StartWatts, Timeout: timeout}
				played.Starts[id] = column.Map(played.Starts[id], func(start scenario.Start) scenario.Start {
					start.PrepareDuration = service.Prepare.Estimate
					if start.Duration != scenario.Never {
						start.PrepareDuration = start.Duration / 2
					}
					return start
				})
			}
		},
	}
}

// applyPreparation takes the start or the exit of a preparation, which uses capacity as a start does.
func (r *capacityReplay) applyPreparation(entry logEntry) {
	placement, sign := r.plan.Instances[entry.subject], -1
	if entry.kind == history.PreparationStart {
		sign = 1
	}
	r.isPreparing.SetTo(uint(entry.subject), sign > 0)
	for _, domain := range r.plan.GetDomainPath(placement.Machine) {
		r.surgeDraw[domain] += region.Milliwatts(sign) * r.plan.Services[placement.Service].Prepare.Watts
	}
	r.addToLimits(placement, region.PhaseStarting, sign)
}
