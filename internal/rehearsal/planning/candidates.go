package planning

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
)

const budgetIncreasePercent = 10

// candidate is a change that the critical path suggests.
type candidate struct {
	Change
	pathTime time.Duration // the time on the path that it affects
	// applyTo edits copies of the inputs. It must clone any slice below their top level before it edits that.
	applyTo func(*manifest.Manifest, *scenario.Scenario)
}

// listCandidates returns the most promising change of each kind, then the second of each, and so on.
func listCandidates(compiled *plan.Plan, steps []*pathStep, wasBinding []bool) []candidate {
	var candidates []candidate
	addCandidate := func(added candidate, pathTime time.Duration) {
		index := slices.IndexFunc(candidates, func(other candidate) bool { return other.Description == added.Description })
		if index < 0 {
			index, candidates = len(candidates), append(candidates, added)
		}
		candidates[index].pathTime += pathTime
	}
	totals := sumDurations(steps)
	for _, constraint := range sortConstraints(totals) {
		if constraint.kind == causeBudget {
			addCandidate(newBudgetCandidate(compiled, region.DomainID(constraint.subject), wasBinding), totals[constraint])
		} else {
			addCandidate(newLimitCandidate(compiled, constraint), totals[constraint])
		}
	}
	for index, step := range steps {
		service := compiled.GetServiceID(step.instance)
		addCandidate(newDurationCandidate(compiled, service), step.readyTime-step.startTime)
		if index+1 < len(steps) {
			addCandidate(newEdgeCandidate(compiled, compiled.GetServiceID(steps[index+1].instance), service), step.readyTime-step.eligibleTime)
		}
		for _, target := range step.waivedTargets {
			addCandidate(newEdgeCandidate(compiled, service, target), (step.startTime-step.eligibleTime)/time.Duration(len(step.waivedTargets)))
		}
	}
	candidates = append(candidates, listPreparationCandidates(compiled, steps)...)
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.pathTime, a.pathTime) })
	kindCounts, ranks := map[string]int{}, map[string]int{}
	for _, ranked := range candidates {
		ranks[ranked.Description] = kindCounts[ranked.Kind]
		kindCounts[ranked.Kind]++
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return ranks[a.Description] - ranks[b.Description] })
	return candidates
}

// newBudgetCandidate includes the other binding domains of the same level: one of them would bind next.
func newBudgetCandidate(compiled *plan.Plan, domain region.DomainID, wasBinding []bool) candidate {
	var ids []int
	var names []string
	for id, other := range compiled.Domains {
		if region.DomainID(id) == domain || wasBinding[id] && len(other.Path) == len(compiled.Domains[domain].Path) {
			ids, names = append(ids, id), append(names, other.Name)
		}
	}
	subject := names[0]
	if len(names) > 1 {
		subject = fmt.Sprintf("%d domains (%s, ...)", len(names), names[0])
	}
	return candidate{
		Change: Change{Kind: "budget", Targets: names, Description: fmt.Sprintf("raise budget_watts of %s by %d%%", subject, budgetIncreasePercent)},
		applyTo: func(declared *manifest.Manifest, _ *scenario.Scenario) {
			for _, id := range ids {
				declared.Domains[id].Budget += declared.Domains[id].Budget / 100 * budgetIncreasePercent
			}
		},
	}
}

func newLimitCandidate(compiled *plan.Plan, constraint cause) candidate {
	if constraint.kind == causeMachineLimit {
		limit := compiled.Machines[constraint.subject].MaxStarts
		return candidate{
			Change: Change{Kind: "start_limit", Description: fmt.Sprintf("double max_starts of the machines where it is at most %d", limit)},
			applyTo: func(declared *manifest.Manifest, _ *scenario.Scenario) {
				for id := range declared.Machines {
					if machine := &declared.Machines[id]; machine.MaxStarts <= limit {
						machine.MaxStarts *= 2
					}
				}
			},
		}
	}
	id, limit := region.ServiceID(constraint.subject), manifest.DependentLimitID(constraint.subject)
	if constraint.kind == causeDependentLimit {
		id = limit.Service()
	}
	return candidate{
		Change: Change{Kind: "start_limit", Targets: []string{compiled.Services[id].Name}, Description: "double " + describeConstraint(compiled, constraint)},
		applyTo: func(declared *manifest.Manifest, _ *scenario.Scenario) {
			switch service := &declared.Services[id]; {
			case constraint.kind == causeServiceLimit:
				service.MaxStarts *= 2
			case limit.IsLoad():
				service.MaxDependentLoad *= 2
			default:
				service.MaxDependentStarts *= 2
			}
		},
	}
}

func newEdgeCandidate(compiled *plan.Plan, from, to region.ServiceID) candidate {
	names := []string{compiled.Services[from].Name, compiled.Services[to].Name}
	return candidate{
		Change: Change{Kind: "edge", Targets: names, Description: fmt.Sprintf("remove the dependency of %s on %s", names[0], names[1])},
		applyTo: func(declared *manifest.Manifest, _ *scenario.Scenario) {
			service := &declared.Services[from]
			service.DependsOn = slices.DeleteFunc(slices.Clone(service.DependsOn), func(edge manifest.Dependency) bool { return edge.Service == to })
		},
	}
}

func newDurationCandidate(compiled *plan.Plan, service region.ServiceID) candidate {
	name := compiled.Services[service].Name
	return candidate{
		Change: Change{Kind: "duration", Targets: []string{name}, Description: "halve the start time of " + name},
		applyTo: func(declared *manifest.Manifest, played *scenario.Scenario) {
			declared.Services[service].StartEstimate /= 2
			declared.Services[service].Prepare.Estimate /= 2
			played.Starts[service] = slices.Clone(played.Starts[service])
			for index := range played.Starts[service] {
				played.Starts[service][index].Scale(0.5)
			}
		},
	}
}
