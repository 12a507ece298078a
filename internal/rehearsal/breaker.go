package rehearsal

import (
	"slices"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/history"
	"lumen.example/lumen.git/internal/rehearsal/scenario"
	"lumen.example/lumen.git/internal/rehearsal/truth"
	"lumen.example/lumen.git/internal/rehearsal/verify/topology"
)

// processCounts counts an instance's processes by draw. A wrong run may have several.
type processCounts struct {
	surging, steady, preparing uint8
	generation                 region.Generation // selects the plan version of the latest start
}

// breakerModel computes each domain's physical draw from what the machines observed.
type breakerModel struct {
	layout    *topology.Topology
	processes []processCounts
	draw      []region.Milliwatts
	rating    []region.Milliwatts
	staysOff  map[region.MachineID]bool // its idle_watts are not in draw
	tripped   []bool                    // until the draw is within the rating again
	// With these, the processes draw their true watts through thermal breakers, and draw and rating are unused.
	power   *scenario.Power
	thermal *truth.Breakers
}

func newBreakerModel(layout *topology.Topology) *breakerModel {
	model := &breakerModel{
		layout: layout, processes: make([]processCounts, len(layout.ServiceOf)),
		draw: slices.Clone(layout.IdleDraw), tripped: make([]bool, len(layout.Domains)), staysOff: map[region.MachineID]bool{},
	}
	for _, domain := range layout.Domains {
		model.rating = append(model.rating, domain.Budget)
	}
	return model
}

// observeEvent returns the domains whose breakers the event trips.
func (b *breakerModel) observeEvent(event *history.Event) (tripped []region.DomainID) {
	if b.thermal != nil {
		b.thermal.Observe(event)
	}
	if event.Kind == history.BudgetRequested || event.Kind == history.BudgetCommitted || event.Kind == history.ControlApplied {
		// A raised budget may be in use before the operator's call returns.
		b.rating[event.Domain] = max(b.rating[event.Domain], event.Budget)
	}
	if event.Kind == history.MachineBoot || event.Kind == history.ControlApplied && event.Detail == history.DetailStayOff {
		b.setStaysOff(event.Machine, event.Kind != history.MachineBoot)
	}
	if event.Kind > history.ProcessExit && !event.Kind.IsPreparation() {
		return nil
	}
	version := b.layout.FindProcessVersion(event)
	change := b.updateProcesses(event, version)
	if b.thermal != nil {
		b.thermal.AddDraw(event.Time, event.Machine, change)
		return nil
	}
	for domain := version.Machines[event.Machine].Domain; domain != region.NoDomain; domain = b.layout.Domains[domain].Parent {
		b.draw[domain] += change
		if b.draw[domain] <= b.rating[domain] {
			b.tripped[domain] = false
		} else if change > 0 && !b.tripped[domain] {
			b.tripped[domain] = true
			tripped = append(tripped, domain)
		}
	}
	return tripped
}

// setStaysOff removes the idle_watts of a machine from an attestation until its next boot.
func (b *breakerModel) setStaysOff(id region.MachineID, staysOff bool) {
	if b.staysOff[id] == staysOff {
		return
	}
	change := b.layout.Machines[id].IdleWatts
	b.staysOff[id] = staysOff
	if staysOff {
		change = -change
	}
	for _, domain := range b.layout.Ancestors[id] {
		b.draw[domain] += change
	}
}

// updateProcesses applies a process event and returns the change of its machine's draw.
func (b *breakerModel) updateProcesses(event *history.Event, version *topology.Topology) region.Milliwatts {
	b.processes = append(b.processes, make([]processCounts, len(b.layout.ServiceOf)-len(b.processes))...) // the checker adds replacements
	service, counts := &version.Services[event.Service], &b.processes[b.layout.LocateInstance(event.Service, event.Index, event.Machine)]
	watts := scenario.Watts{Start: service.StartWatts, Run: service.RunWatts}
	if b.power != nil {
		watts = b.power.GetWatts(event.Service, &service.Policy)
	}
	switch kind := event.Kind; {
	case kind == history.ProcessStart:
		counts.surging, counts.generation = counts.surging+1, version.FirstGeneration
		return watts.Start
	case kind == history.PreparationStart:
		counts.preparing, counts.generation = counts.preparing+1, version.FirstGeneration
		return service.Prepare.Watts
	case kind == history.PreparationExit && counts.preparing > 0:
		counts.preparing--
		return -service.Prepare.Watts
	case counts.surging > 0 && (kind == history.ProcessWarm || kind == history.ProcessReady && service.Warmup == 0):
		counts.surging--
		counts.steady++
		return watts.Run - watts.Start
	case kind == history.ProcessExit && counts.steady > 0:
		counts.steady--
		return -watts.Run
	case kind == history.ProcessExit && counts.surging > 0:
		counts.surging--
		return -watts.Start
	default:
		return 0
	}
}
