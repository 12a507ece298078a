package measure

import (
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/floats"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/base/tuning"
)

// journal/tight-bound.md has the measurements behind these values.
const (
	maxPrecedenceCells = 255
	splitLearningRate  = 2.0
)

// precedenceProof is computeLoadRatio with the hard edges: a service's starts follow the min_ready of its dependencies, wherever
// the prices have moved those. Each service splits its cost among its dependencies, which makes the graph a forest.
// Any split is valid, because a later gate never costs less. Times are cell boundaries, rounded down.
type precedenceProof struct {
	*pool
	target   *goal
	grid     priceGrid
	services []pricedService // by ID
}

// pricedService has one cost for each cell boundary.
type pricedService struct {
	gateCosts  []float64 // of its own instances, by the time of its gate
	readyCosts []float64 // what min_ready by that time adds
	totalCosts []float64 // by the time of its gate, with the shares of its dependents

	dependencies []region.ServiceID
	shares       []float64 // by dependency; their sum is 1
	// min_ready is at least span after the gate, and between firstReady and lastReady.
	span, firstReady, lastReady int
	bestReady                   []uint8 // by the time of its gate
	readyTime                   int     // in the last solution
}

// provePrecedenceBound returns a deadline near guess that the pool misses, or 0. It takes the prices of the search as they are.
func (s *priceSearch) provePrecedenceBound(guess time.Duration) time.Duration {
	// After a power cut, a dependency that has opened its gate need not run again.
	if !s.target.needsInstances || slices.Contains(s.pool.exposure.losesPower, true) {
		return 0
	}
	p := &precedenceProof{pool: s.pool, target: s.target, grid: s.grid, services: make([]pricedService, len(s.pool.layout.Services))}
	if cellCount := s.grid.countCells(); cellCount > maxPrecedenceCells {
		p.grid.cumulative = make([]float64, maxPrecedenceCells+1)
		for boundary := range p.grid.cumulative {
			p.grid.cumulative[boundary] = s.grid.cumulative[boundary*cellCount/maxPrecedenceCells]
		}
	}
	p.linkServices()
	spans := s.pool.computeSpans()
	return findMissedDeadline(s.grid.origin, guess, func(deadline time.Duration) float64 {
		s.estimateLoadRatio(deadline)
		// A finite price keeps the sums finite.
		omissionPrice := min(s.omissionPrice, p.capacity)
		p.grid.deadline = deadline
		p.priceServices(spans, omissionPrice)
		var total float64
		for round := range int(tuning.GetValue("PRECEDENCE", 0)) {
			total = max(total, p.sumCosts())
			if tuning.GetValue("DEBUG", 0) > 0 && deadline == guess && round&(round+1) == 0 {
				println(round, s.pool.computeLoadRatio(s.target, &p.grid, omissionPrice), (total-omissionPrice*float64(p.target.countOmissions(deadline)))/p.capacity)
			}
			p.improveShares(splitLearningRate / math.Sqrt(float64(1+round)))
		}
		return (total - omissionPrice*float64(p.target.countOmissions(deadline))) / p.capacity
	})
}

func (p *precedenceProof) linkServices() {
	count := len(p.grid.cumulative)
	for _, id := range p.layout.Order {
		service := &p.services[id]
		service.gateCosts, service.readyCosts, service.totalCosts = make([]float64, count), make([]float64, count), make([]float64, count)
		service.bestReady = make([]uint8, count)
		for _, edge := range p.layout.Hard[id] {
			if !edge.MachineScope && p.target.tails[edge.Service] != notRequired {
				service.dependencies = append(service.dependencies, edge.Service)
			}
		}
		service.shares = slices.Repeat([]float64{1 / float64(len(service.dependencies))}, len(service.dependencies))
	}
}

func (p *precedenceProof) roundDown(sinceOrigin time.Duration) int {
	return int(max(0, min(float64(p.grid.countCells()), p.grid.toCells(sinceOrigin)-roundingMargin)))
}

func (p *precedenceProof) priceServices(spans []time.Duration, omissionPrice float64) {
	for _, id := range p.layout.Order {
		service := &p.services[id]
		clear(service.gateCosts)
		clear(service.readyCosts)
		service.span, service.firstReady, service.lastReady = 0, 0, p.grid.countCells()
		if tail := p.target.tails[id]; tail != notRequired {
			service.span, service.firstReady = p.roundDown(spans[id]), p.roundDown(p.serviceReady[id]-p.grid.origin)
			service.lastReady = max(service.firstReady, min(service.lastReady, int(p.grid.toCells(p.grid.deadline-tail-p.grid.origin))))
		}
	}
	pricer := newLoadPricer(&p.grid, omissionPrice)
	p.visitLoads(p.target, func(load *serviceLoad) { pricer.priceLoad(load, &p.services[load.service]) })
}

// sumCosts returns the least cost of all services, dependents first.
func (p *precedenceProof) sumCosts() (total float64) {
	for _, id := range p.layout.Order {
		copy(p.services[id].totalCosts, p.services[id].readyCosts)
	}
	least := make([]float64, len(p.grid.cumulative))
	for _, id := range slices.Backward(p.layout.Order) {
		service := &p.services[id]
		best := service.lastReady
		// A gate that is too late is impossible, so any cost is valid for it.
		for gate := len(least) - 1; gate >= 0; gate-- {
			if ready := max(gate+service.span, service.firstReady); ready < best && service.totalCosts[ready] < service.totalCosts[best] {
				best = ready
			}
			least[gate], service.bestReady[gate] = service.totalCosts[best], uint8(best)
		}
		if service.span > service.firstReady { // the gate precedes the origin
			least[0] = slices.Min(service.totalCosts[service.firstReady : service.lastReady+1])
		}
		floats.AddTo(service.totalCosts, service.gateCosts, least)
		total += service.totalCosts[0]
		floats.AddConst(-service.totalCosts[0], service.totalCosts)
		for index, dependency := range service.dependencies {
			floats.AddScaled(p.services[dependency].totalCosts, service.shares[index], service.totalCosts)
		}
	}
	return total
}

// improveShares moves each service's cost to the dependencies that are latest in the solution of sumCosts.
func (p *precedenceProof) improveShares(learningRate float64) {
	for _, id := range p.layout.Order {
		service := &p.services[id]
		var gate, highestCost float64
		for index, dependency := range service.dependencies {
			ready := p.services[dependency].readyTime
			gate, highestCost = gate+service.shares[index]*float64(ready), max(highestCost, service.totalCosts[ready])
		}
		if service.readyTime = int(service.bestReady[int(gate)]); highestCost == 0 {
			continue
		}
		for index, dependency := range service.dependencies {
			service.shares[index] *= math.Exp(learningRate * service.totalCosts[p.services[dependency].readyTime] / highestCost)
		}
		floats.Scale(1/floats.Sum(service.shares), service.shares)
	}
}
