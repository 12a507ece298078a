package scheduler

import (
	"math"
	"slices"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/ledger"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/plan"
)

const (
	// congestionRatio is the fraction of the longest drain time from which a resource is congested too.
	congestionRatio = 0.6
	// minHeadroomRatio keeps the drain time finite where the steady draw exceeds the capacity.
	minHeadroomRatio = 0.02
	// machineQuantile selects the machine that represents max_starts; serving does not wait for the slowest.
	machineQuantile = 0.9
)

// demand is what starts need of a resource, in milliwatts or in starts.
type demand struct {
	work   float64 // the amount that is returned, times the seconds for which it is held
	steady float64 // the amount that is not returned
}

func computeStartDemand(kind resourceKind, service *plan.Service, seconds float64) demand {
	if kind != domainResource {
		return demand{work: seconds}
	}
	return demand{float64(getSurgeWatts(service)) * (seconds + service.Warmup.Seconds()), float64(service.GetSteadyWatts())}
}

func (d *demand) add(other demand, count float64) {
	d.work += other.work * count
	d.steady += other.steady * count
}

func (d *demand) scale(count float64) demand { return demand{d.work * count, d.steady * count} }

// computeDrainSeconds returns the time that the demand takes at full use of a capacity, which the
// steady part shrinks in proportion to the finished work.
func (d *demand) computeDrainSeconds(capacity float64) float64 {
	if capacity <= 0 {
		return 0
	}
	consumed := min(d.steady/capacity, 1-minHeadroomRatio)
	if consumed == 0 {
		return d.work / capacity
	}
	return d.work / capacity * -math.Log1p(-consumed) / consumed
}

// bottleneck pools the resources, all of one kind, that take longest to pass their starts.
type bottleneck struct {
	kind         resourceKind
	drainSeconds float64
	startLimit   float64           // the sum of the limits, unless the resources are budgets
	domains      []region.DomainID // disjoint
	// One of these says which instances use the pool.
	byMachine, byService []bool
}

func (b *bottleneck) includes(placement plan.Instance) bool {
	if b.kind == dependencyResource {
		return b.byService[placement.Service]
	}
	return b.byMachine[placement.Machine]
}

// getBottleneckCapacity returns the start limit, or the headroom above the steady draw.
func (s *trackedState) getBottleneckCapacity() float64 {
	capacity := s.bottleneck.startLimit
	for _, domain := range s.bottleneck.domains {
		capacity += float64(max(0, s.shares.getHeadroom(domain)))
	}
	return capacity
}

func (s *trackedState) updateBottleneck() {
	previous := s.bottleneck
	s.bottleneck = s.planDemands.findBottleneck(s.state)
	if s.bottleneck.kind == previous.kind && slices.Equal(s.bottleneck.domains, previous.domains) {
		return
	}
	for service := range s.services {
		s.services[service].pooledIdleCount = 0
		for _, id := range s.plan.Services[service].Instances {
			if s.instances[id].isIdle() && s.bottleneck.includes(s.plan.Instances[id]) {
				s.services[service].pooledIdleCount++
			}
		}
	}
}

// planDemands is the part of the search for the bottleneck that no budget changes.
type planDemands struct {
	byDomain    []demand
	startLimits []bottleneck // the slowest of each kind
}

func newPlanDemands(state *ledger.State) planDemands {
	compiled := state.Plan()
	p := planDemands{make([]demand, len(compiled.Domains)), []bottleneck{findDependencyBottleneck(state), findMachineBottleneck(compiled)}}
	for machine, total := range sumMachineDemands(compiled, domainResource) {
		for _, domain := range compiled.GetDomainPath(region.MachineID(machine)) {
			p.byDomain[domain].add(total, 1)
		}
	}
	return p
}

// findBottleneck judges by the start estimates and the present budgets.
func (p *planDemands) findBottleneck(state *ledger.State) bottleneck {
	found := findDomainBottleneck(state, p.byDomain)
	for _, other := range p.startLimits {
		if other.drainSeconds > found.drainSeconds {
			found = other
		}
	}
	return found
}

// sumMachineDemands returns the demand of the admitted instances, by machine.
func sumMachineDemands(compiled *plan.Plan, kind resourceKind) []demand {
	demands := make([]demand, len(compiled.Machines))
	for _, id := range compiled.Order {
		service := &compiled.Services[id]
		single := computeStartDemand(kind, service, service.StartEstimate.Seconds())
		for _, instance := range service.Instances {
			demands[compiled.Instances[instance].Machine].add(single, 1)
		}
	}
	return demands
}

func findDomainBottleneck(state *ledger.State, demands []demand) bottleneck {
	compiled, found := state.Plan(), bottleneck{kind: domainResource}
	getDrainSeconds := func(id region.DomainID) float64 {
		return demands[id].computeDrainSeconds(float64(getCapacity(state, id)))
	}
	for id := range region.DomainID(len(demands)) {
		found.drainSeconds = max(found.drainSeconds, getDrainSeconds(id))
	}
	isCongested := func(id region.DomainID) bool { return getDrainSeconds(id) >= congestionRatio*found.drainSeconds }
	for id := range region.DomainID(len(demands)) {
		if isCongested(id) && !slices.ContainsFunc(compiled.Domains[id].Path[1:], isCongested) {
			found.domains = append(found.domains, id)
		}
	}
	isPooled := column.Map(compiled.Domains, func(domain plan.Domain) bool { return slices.ContainsFunc(domain.Path, isCongested) })
	found.byMachine = make([]bool, len(compiled.Machines))
	for id := range found.byMachine {
		found.byMachine[id] = isPooled[compiled.Machines[id].Domain]
	}
	return found
}

func findMachineBottleneck(compiled *plan.Plan) bottleneck {
	found := bottleneck{kind: machineResource}
	if len(compiled.Machines) == 0 {
		return found
	}
	drainSeconds := make([]float64, len(compiled.Machines))
	for id, total := range sumMachineDemands(compiled, machineResource) {
		drainSeconds[id] = total.computeDrainSeconds(float64(compiled.Machines[id].MaxStarts))
	}
	found.drainSeconds = slices.Sorted(slices.Values(drainSeconds))[int(machineQuantile*float64(len(drainSeconds)))]
	isPooled := make([]bool, len(compiled.Machines))
	for id, seconds := range drainSeconds {
		isPooled[id] = seconds >= found.drainSeconds
		if isPooled[id] {
			found.startLimit += float64(compiled.Machines[id].MaxStarts)
		}
	}
	found.byMachine = isPooled
	return found
}

func findDependencyBottleneck(state *ledger.State) bottleneck {
	compiled := state.Plan()
	found := bottleneck{kind: dependencyResource, byService: make([]bool, len(compiled.Services))}
	drainSeconds, slowest := make([]float64, compiled.CountDependentLimits()), manifest.DependentLimitID(0)
	for _, id := range compiled.Order {
		service := &compiled.Services[id]
		for _, limit := range state.ListDependentLimits(id) {
			capacity, holdTime := float64(compiled.GetDependentLimit(limit)), service.StartEstimate
			if limit.IsLoad() {
				holdTime += service.Warmup
			}
			drainSeconds[limit] += holdTime.Seconds() * float64(len(service.Instances)) / capacity
			if drainSeconds[limit] > found.drainSeconds {
				slowest, found.drainSeconds, found.startLimit = limit, drainSeconds[limit], capacity
			}
		}
	}
	for _, id := range compiled.Order {
		found.byService[id] = slices.Contains(state.ListDependentLimits(id), slowest)
	}
	return found
}
