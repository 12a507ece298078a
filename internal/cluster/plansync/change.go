package plansync

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/cluster/datadir"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/importer"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/analysis"
)

// buildChange does what lumen import and lumen apply do before the request. It adds its notes to imported.
func buildChange(imported *manifest.Import, basePath string) (declared *manifest.Manifest, change client.PlanChange, err error) {
	change.Sync = &client.SyncChange{IsSourceEmpty: len(imported.Machines) == 0 || len(imported.Services) == 0}
	declared, err = importer.BuildManifest(imported, basePath)
	if err != nil {
		return nil, change, err
	}
	compiled := plan.Compile(declared)
	conflicts := analysis.FindPortConflicts(declared, compiled)
	if dropConflictingPlacements(imported, declared, conflicts) {
		return buildChange(imported, basePath)
	}
	if err := conflicts.CheckProbes(); err != nil {
		return nil, change, err
	}
	if refusals := analysis.FindRefusals(declared, compiled); len(refusals.Refused) > 0 {
		if err := softenNewCycles(imported, declared, refusals.Components); err != nil {
			return nil, change, err
		}
		// An operator has accepted the cycles that remain.
		compiled, change.AllowRefused = plan.Compile(declared), len(refusals.Components) == refusals.ComponentCount
	}
	change.Manifest, err = datadir.EncodeManifest(declared, compiled)
	return declared, change, err
}

// softenNewCycles makes each hard edge that closes a cycle soft, unless it is established. Otherwise one
// annotation could keep all that depends on the cycle from starting.
func softenNewCycles(imported *manifest.Import, declared *manifest.Manifest, components []analysis.CycleComponent) error {
	isNewHardEdge := func(edge manifest.Dependency, formerEdges []manifest.Dependency) bool {
		return !edge.Soft && !slices.ContainsFunc(formerEdges, func(former manifest.Dependency) bool {
			return !former.Soft && strings.EqualFold(getTargetName(imported.Previous, former), getTargetName(declared, edge))
		})
	}
	for _, edge := range declared.Orchestrator.DependsOn {
		if isNewHardEdge(edge, imported.Previous.Orchestrator.DependsOn) {
			return fmt.Errorf("%v: a hard dependency of the orchestrator refuses %s; make it soft, or run lumen apply --allow-refused", edge.Position, getTargetName(declared, edge))
		}
	}
	componentNumbers := map[string]int{} // from 1
	for index, component := range components {
		for _, name := range component.Services {
			componentNumbers[name] = index + 1
		}
	}
	formerHardTargets := map[string][]string{}
	for _, service := range imported.Services {
		formerHardTargets[service.Name] = service.FormerHardTargets
	}
	var newEdges, formerSoftEdges []declaredEdge
	for id := range declared.Services {
		service := &declared.Services[id]
		number, former := componentNumbers[service.Name], cmp.Or(imported.FindPreviousService(service.Name), &manifest.Service{})
		for index, edge := range service.DependsOn {
			if target := getTargetName(declared, edge); number != 0 && componentNumbers[target] == number && isNewHardEdge(edge, former.DependsOn) &&
				!slices.Contains(formerHardTargets[service.Name], strings.ToLower(target)) {
				service.DependsOn[index].Soft = true
				found := declaredEdge{&service.DependsOn[index], region.ServiceID(id)}
				if slices.ContainsFunc(former.DependsOn, func(edge manifest.Dependency) bool {
					return strings.EqualFold(getTargetName(imported.Previous, edge), target)
				}) {
					formerSoftEdges = append(formerSoftEdges, found)
				} else {
					newEdges = append(newEdges, found)
				}
			}
		}
	}
	// An edge that is already soft comes last, so that it costs no other edge its kind.
	for _, edge := range append(newEdges, formerSoftEdges...) {
		name := declared.Services[edge.dependent].Name
		edge.Soft = edge.Service == manifest.OrchestratorID || components[componentNumbers[name]-1].ThroughOrchestrator ||
			hasHardPath(declared, edge.Service, edge.dependent, map[region.ServiceID]bool{manifest.OrchestratorID: true})
		if edge.Soft {
			imported.SetAsidef(edge.Position, "%s -> %s: made soft, because it would close a cycle of hard edges", name, getTargetName(declared, *edge.Dependency))
		}
	}
	return nil
}

type declaredEdge struct {
	*manifest.Dependency
	dependent region.ServiceID
}

func hasHardPath(declared *manifest.Manifest, from, to region.ServiceID, isVisited map[region.ServiceID]bool) bool {
	isVisited[from] = true
	return from == to || slices.ContainsFunc(declared.Services[from].DependsOn, func(edge manifest.Dependency) bool {
		return !edge.Soft && !isVisited[edge.Service] && hasHardPath(declared, edge.Service, to, isVisited)
	})
}

func getTargetName(declared *manifest.Manifest, edge manifest.Dependency) string {
	if edge.Service == manifest.OrchestratorID {
		return manifest.OrchestratorName
	}
	return declared.Services[edge.Service].Name
}

func fetchActivePlan(ctx context.Context, operator *client.Operator) (*plan.Plan, error) {
	encoded, err := operator.GetActivePlan(ctx)
	if err != nil {
		return nil, err
	}
	return plan.Decode(encoded.Plan)
}

// fetchDeclarations returns the active plan as an Import.Previous, and its version.
func fetchDeclarations(ctx context.Context, operator *client.Operator) (*manifest.Manifest, uint32, error) {
	active, err := fetchActivePlan(ctx, operator)
	if err != nil {
		return nil, 0, err
	}
	return extractDeclarations(active), uint32(active.Revision.Version()), nil
}

// extractDeclarations keeps the plan's IDs, so a removed machine or service is an element without a name.
func extractDeclarations(active *plan.Plan) *manifest.Manifest {
	declared := &manifest.Manifest{
		Domains:  column.Map(active.Domains, func(domain plan.Domain) manifest.Domain { return manifest.Domain{Name: domain.Name} }),
		Machines: make([]manifest.Machine, len(active.Machines)), Services: make([]manifest.Service, len(active.Services)),
	}
	for id := range active.Machines {
		if machine := &active.Machines[id]; !machine.IsRemoved {
			declared.Machines[id] = machine.Machine
		}
	}
	for id := range active.Services {
		if service := &active.Services[id]; service.Admission != plan.Removed {
			declared.Services[id] = manifest.Service{Name: service.Name, Policy: service.Policy, Instances: column.Map(service.Instances, func(id region.InstanceID) manifest.Instance {
				return manifest.Instance{Machine: active.Instances[id].Machine, Port: active.Instances[id].Port}
			})}
		}
	}
	for _, edge := range active.ListDeclaredEdges() {
		edges := &declared.Orchestrator.DependsOn
		if edge.From != manifest.OrchestratorID {
			edges = &declared.Services[edge.From].DependsOn
		}
		*edges = append(*edges, manifest.Dependency{Service: edge.To, Soft: edge.Soft})
	}
	return declared
}
