package rehearsal

import (
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/rehearsal/measure"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// DescribePlan returns the Detail of a plan's PlanActivated event. It holds only what the operator
// declared: the checker derives admissions and broken edges itself.
func DescribePlan(compiled *plan.Plan) (string, error) {
	d := history.Declaration{Ordinals: make([][]region.InstanceIndex, len(compiled.Services))}
	for _, domain := range compiled.Domains {
		d.Domains = append(d.Domains, manifest.Domain{Name: domain.Name, Parent: domain.Parent, Budget: domain.Budget})
	}
	for _, machine := range compiled.Machines {
		d.Machines = append(d.Machines, machine.Machine)
	}
	for id, service := range compiled.Services {
		d.Services = append(d.Services, manifest.Service{Name: service.Name, Policy: service.Policy})
		d.Services[id].Instances = slices.Repeat([]manifest.Instance{history.ReclaimedInstance}, compiled.CountOrdinals(region.ServiceID(id)))
		for _, instance := range service.Instances {
			d.Ordinals[id] = append(d.Ordinals[id], compiled.GetOrdinal(instance))
		}
	}
	for id, instance := range compiled.Instances {
		d.Services[instance.Service].Instances[compiled.GetOrdinal(region.InstanceID(id))] = manifest.Instance{Machine: instance.Machine, Port: instance.Port}
	}
	if compiled.HasUIDs() {
		d.Identities = column.Map(d.Services, func(service manifest.Service) []history.Identity {
			return make([]history.Identity, len(service.Instances))
		})
		for id := range region.InstanceID(len(compiled.Instances)) {
			d.Identities[compiled.Instances[id].Service][compiled.GetOrdinal(id)] = history.Identity{UID: compiled.GetUID(id), HasID: compiled.GetManifestID(id) != ""}
		}
	}
	for _, edge := range compiled.ListDeclaredEdges() {
		dependencies := &d.OrchestratorDependencies
		if edge.From != manifest.OrchestratorID {
			dependencies = &d.Services[edge.From].DependsOn
		}
		*dependencies = append(*dependencies, manifest.Dependency{Service: edge.To, Soft: edge.Soft, MachineScope: edge.MachineScope})
	}
	for _, move := range compiled.Moves {
		d.Moves = append(d.Moves, history.Move{
			Service: compiled.Instances[move.Origin].Service, Origin: compiled.GetOrdinal(move.Origin), Destination: compiled.GetOrdinal(move.Destination),
		})
	}
	return d.Encode()
}

// removedIndex is the index of an instance that the latest version does not declare.
const removedIndex = ^region.InstanceIndex(0)

// followPlan moves the breakers, the trace and the measures to the checker's latest plan version.
func (o *Observer) followPlan(now clock.Instant) {
	previous, next := o.breakers.layout, o.checker.Layout()
	o.breakers.followPlan(next)
	if o.warmups != nil {
		o.warmups.layout = next
	}
	if o.trace != nil {
		o.trace.SetManifest(next.Manifest)
	}

	// The measures see only what is declared, by index.
	declared, actual := *next.Manifest, *o.scenario
	declared.Services, actual.Starts = slices.Clone(next.Services), make([][]scenario.Start, len(next.Services))
	actual.Boot = slices.Concat(actual.Boot, slices.Repeat([]time.Duration{scenario.Never}, len(next.Machines)-len(actual.Boot)))
	indexes := make([][]region.InstanceIndex, len(next.Services))
	for id := range declared.Services {
		service := &declared.Services[id]
		indexes[id], service.Instances = slices.Repeat([]region.InstanceIndex{removedIndex}, len(service.Instances)), nil
		for index, ordinal := range next.Ordinals[id] {
			indexes[id][ordinal] = region.InstanceIndex(index)
			service.Instances = append(service.Instances, next.Services[id].Instances[ordinal])
			actual.Starts[id] = append(actual.Starts[id], o.scenario.GetStart(region.ServiceID(id), ordinal, service.StartEstimate))
		}
	}
	o.tracker = o.tracker.Succeed(now, topology.New(&declared), &actual, func(service region.ServiceID, index region.InstanceIndex) (carried measure.CarriedInstance) {
		ordinal := next.Ordinals[service][index]
		carried.IsLive, carried.IsStarting, carried.IsReady = o.checker.GetProcessState(next.GetInstanceID(service, ordinal))
		if int(service) < len(previous.Services) && int(ordinal) < len(previous.Services[service].Instances) {
			carried.FormerIndex = o.getIndex(service, ordinal)
			carried.WasDeclared = carried.FormerIndex != removedIndex
		}
		return carried
	})
	o.indexes = indexes
	for id := region.InstanceID(next.CountRows()); int(id) < len(next.ServiceOf); id++ {
		var carried measure.CarriedInstance
		carried.IsLive, carried.IsStarting, carried.IsReady = o.checker.GetProcessState(id)
		if index := o.getIndex(next.ServiceOf[id], next.GetOrdinal(id)); index != removedIndex {
			o.tracker.CarryReplacement(topology.Replacement{Service: next.ServiceOf[id], Ordinal: index, Machine: next.MachineOf[id]}, carried)
		}
	}
}

func (o *Observer) getIndex(service region.ServiceID, ordinal region.InstanceIndex) region.InstanceIndex {
	if o.indexes == nil {
		return ordinal
	}
	original, number := region.SplitOrdinal(ordinal)
	if o.indexes[service][original] == removedIndex {
		return removedIndex
	}
	return region.NewReplacementOrdinal(o.indexes[service][original], number)
}

// trackEvent passes an event to the measures, unless its instance has been removed.
func (o *Observer) trackEvent(event *history.Event) {
	if o.indexes != nil && (event.Kind <= history.ProcessExit || event.Kind == history.StopReceived || event.Kind.IsPreparation()) {
		converted := *event
		converted.Index = o.getIndex(event.Service, event.Index)
		if converted.Index == removedIndex {
			if event.Kind == history.ProcessExit && o.passesCompletion(event) {
				o.followPlan(event.Time)
			}
			return
		}
		event = &converted
	}
	o.tracker.Observe(event)
}

// passesCompletion reports whether the removed instance of event is a oneshot that has completed for its declared placement.
func (o *Observer) passesCompletion(event *history.Event) bool {
	layout := o.checker.Layout()
	for id := range layout.ListOtherPlacements(layout.LocateInstance(event.Service, event.Index, event.Machine)) {
		if _, _, isReady := o.checker.GetProcessState(id); isReady && layout.IsDeclared(id) && layout.Services[event.Service].Type == manifest.TypeOneshot {
			return true
		}
	}
	return false
}

// followPlan keeps each process in the domain that it started in. A higher idle draw was no decision of
// Lumen's, so it raises the rating.
func (b *breakerModel) followPlan(next *topology.Topology) {
	b.processes = topology.Renumber(b.processes, b.layout, next, processCounts{})
	if b.thermal != nil {
		b.thermal.FollowManifest(next.Manifest)
	}
	draw := slices.Clone(next.IdleDraw)
	for id, staysOff := range b.staysOff {
		if staysOff {
			next.AddDraw(draw, next.Machines[id].Domain, -next.Machines[id].IdleWatts)
		}
	}
	for id, counts := range b.processes {
		if counts.surging+counts.steady+counts.preparing > 0 {
			version := next.FindGrantVersion(counts.generation)
			service := &version.Services[next.ServiceOf[id]]
			watts := region.Milliwatts(counts.surging)*service.StartWatts + region.Milliwatts(counts.steady)*service.RunWatts +
				region.Milliwatts(counts.preparing)*service.Prepare.Watts
			next.AddDraw(draw, version.Machines[next.MachineOf[id]].Domain, watts)
		}
	}
	for id, domain := range next.Domains {
		if id < len(b.rating) {
			b.rating[id] = max(b.rating[id]+max(0, draw[id]-b.draw[id]), domain.Budget)
		} else {
			b.rating, b.tripped = append(b.rating, domain.Budget), append(b.tripped, false)
		}
	}
	b.layout, b.draw = next, draw
}

// IsReady reports whether the machines' events make an instance ready. That includes a oneshot that completed before its port changed.
func (o *Observer) IsReady(service region.ServiceID, ordinal region.InstanceIndex) bool {
	_, _, isReady := o.checker.GetProcessState(o.checker.Layout().GetInstanceID(service, ordinal))
	return isReady
}
