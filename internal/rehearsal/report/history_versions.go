package report

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
)

// followLastPlan restricts the analysis of a history with plan changes to what its last version declares. A
// scenario describes only the first version, so it is dropped.
func (r *run) followLastPlan() error {
	var last history.Event
	err := r.replayEvents(func(event *history.Event) {
		if event.Kind == history.PlanActivated && event.LedgerIndex > last.LedgerIndex {
			last = *event
		}
	})
	if err != nil || last.Kind == 0 {
		return err
	}
	declaration, err := history.DecodeDeclaration(last.Detail)
	if err != nil {
		return err
	}
	declared, serviceIDs, indexes := projectDeclaration(r.manifest, declaration)
	replayAll := r.replayEvents
	r.manifest, r.scenario = declared, nil
	r.replayEvents = func(observe func(*history.Event)) error {
		return replayAll(func(event *history.Event) {
			if original, number := region.SplitOrdinal(event.Index); event.Kind == history.EdgeObserved || event.Kind == history.EdgeDropped {
				if len(declaration.Ordinals[event.Service]) > 0 && len(declaration.Ordinals[event.Digest]) > 0 {
					event.Service, event.Digest = serviceIDs[event.Service], uint64(serviceIDs[event.Digest])
					observe(event)
				}
			} else if event.Kind == history.CollapseBegin || event.Kind == history.CollapseEnd || event.Kind == history.WindowChanged {
				if len(declaration.Ordinals[event.Service]) > 0 {
					event.Service = serviceIDs[event.Service]
					observe(event)
				}
			} else if event.Kind > history.ProcessExit && event.Kind != history.StopReceived && !event.Kind.IsPreparation() {
				observe(event)
			} else if index := indexes[event.Service][original]; index >= 0 {
				event.Service, event.Index = serviceIDs[event.Service], region.NewReplacementOrdinal(region.InstanceIndex(index), number)
				observe(event)
			}
		})
	}
	return nil
}

// projectDeclaration also returns the new ID of each service, and by ordinal the index of each instance, or -1.
// A service counts as removed if it has lost all its instances and has no dependent.
func projectDeclaration(first *manifest.Manifest, d *history.Declaration) (declared *manifest.Manifest, serviceIDs []region.ServiceID, indexes [][]int) {
	declared = &manifest.Manifest{
		Region: first.Region, Domains: d.Domains, Machines: d.Machines,
		Orchestrator: manifest.Orchestrator{Nodes: first.Orchestrator.Nodes, ReplaceAfter: first.Orchestrator.ReplaceAfter, DependsOn: d.OrchestratorDependencies},
	}
	edgeLists, hasDependent := [][]manifest.Dependency{d.OrchestratorDependencies}, map[region.ServiceID]bool{}
	for _, service := range d.Services {
		edgeLists = append(edgeLists, service.DependsOn)
	}
	for _, edge := range slices.Concat(edgeLists...) {
		hasDependent[edge.Service] = true
	}
	for id, service := range d.Services {
		placements := service.Instances
		serviceIDs, indexes = append(serviceIDs, region.ServiceID(len(declared.Services))), append(indexes, slices.Repeat([]int{-1}, len(placements)))
		service.Instances = nil
		for index, ordinal := range d.Ordinals[id] {
			indexes[id][ordinal], service.Instances = index, append(service.Instances, placements[ordinal])
		}
		if len(service.Instances) > 0 || len(placements) == 0 || hasDependent[region.ServiceID(id)] {
			declared.Services = append(declared.Services, service)
		}
	}
	for _, edges := range edgeLists {
		for i, edge := range edges {
			if edge.Service != manifest.OrchestratorID {
				edges[i].Service = serviceIDs[edge.Service]
			}
		}
	}
	return declared, serviceIDs, indexes
}
