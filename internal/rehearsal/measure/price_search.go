package measure

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"gonum.org/v1/gonum/floats"
)

// The effort grows with the region, between these limits. journal/tight-bound.md has their effect.
const (
	minSampleSize, maxSampleSize     = 48, 1000
	maxCellCount                     = 768
	roundCount                       = 12
	minStepsPerRound, passesPerRound = 1000, 10
	// initialLearningRate is the growth of a price's logarithm in the first round, in a cell at full load.
	initialLearningRate, learningRateDecay = 60, 0.75
)

// sampledStart stands for weight similar members of a pool.
type sampledStart struct {
	demand
	member
	weight      float64
	isRequired  bool
	tail        time.Duration
	preparation *sampledStart // nil if no part can be prepared
	cost        float64       // of its cheapest placement, and that of its preparation
}

// priceSearch looks for prices under which a pool misses a late deadline. It is a heuristic on a sample
// of the instances: it decides how tight the bound is, and only proveBound decides that it is valid.
type priceSearch struct {
	pool   *pool
	target *goal
	sample []*sampledStart
	random *rand.Rand
	grid   priceGrid // with the best prices so far
	prices []float64 // by cell, as of the last step

	omissionPrice float64
	estimate      time.Duration
}

func newPriceSearch(shared *pool, target *goal) *priceSearch {
	s := &priceSearch{pool: shared, target: target, random: rand.New(rand.NewPCG(1, 0))}
	sampleSize := max(minSampleSize, min(maxSampleSize, shared.StartableCount/50))
	s.drawSample(sampleSize)
	s.prices = slices.Repeat([]float64{1}, min(maxCellCount, sampleSize))
	s.grid.cumulative = accumulatePrices(s.prices)
	return s
}

// drawSample takes members at equal intervals of their cumulative share of the energy and of the
// steady draw. It also sets the grid's origin to the earliest release.
func (s *priceSearch) drawSample(size int) {
	var total totalDemand
	s.grid.origin = never
	s.pool.visitLoads(s.target, func(load *serviceLoad) {
		for _, attempt := range load.members {
			total.addInstance(load.demand, attempt.duration+attempt.preparationDuration)
			s.grid.origin = min(s.grid.origin, attempt.getRelease())
		}
	})
	steadyFactor := total.energy / max(1, total.steady)
	interval := max(1, total.energy+steadyFactor*total.steady) / float64(size)
	position := 0.5
	s.pool.visitLoads(s.target, func(load *serviceLoad) {
		for index, attempt := range load.members {
			probability := min(1, (load.surge*(float64(attempt.duration+attempt.preparationDuration)+float64(load.warmup))+steadyFactor*load.steady)/interval)
			position += probability
			if position < 1 {
				continue
			}
			position--
			start := &sampledStart{demand: load.demand, member: attempt, weight: 1 / probability}
			start.isRequired = load.isAmongEarliest(index)
			if start.isRequired {
				start.tail = load.tail
			}
			if attempt.preparationDuration > 0 {
				start.preparation = &sampledStart{demand: load.getPreparation(), member: attempt.getPreparation(), weight: start.weight, isRequired: true}
			}
			if start.isRequired || s.target.needsInstances {
				s.sample = append(s.sample, start)
			}
		}
	})
}

// isAmongEarliest estimates whether a member is one of the requiredCount that can be ready first.
func (l *serviceLoad) isAmongEarliest(index int) bool {
	rank, stride := 0, 1+len(l.members)/200
	for other := 0; other < len(l.members); other += stride {
		if l.members[other].losesPower || cmp.Or(cmp.Compare(l.members[other].ready, l.members[index].ready), other-index) < 0 {
			rank += stride
		}
	}
	return rank < l.requiredCount && !l.members[index].losesPower
}

// raiseEstimate reports whether the sample misses a deadline after floor, and sets estimate to it.
func (s *priceSearch) raiseEstimate(floor time.Duration) bool {
	if len(s.sample) == 0 || floor <= s.grid.origin || floor > maxHorizon {
		return false
	}
	s.estimate = floor
	// Prices that are optimal for one deadline may fail just after it, so each round probes a later one.
	deadline, step, bestPrices := floor, 0.0, s.grid.cumulative
	for round, learningRate := 0, float64(initialLearningRate); round < roundCount; round++ {
		ratio := s.improvePrices(deadline, learningRate)
		if ratio > 1 {
			s.estimate, bestPrices = max(deadline, findMissedDeadline(s.grid.origin, deadline, s.estimateLoadRatio)), s.grid.cumulative
			step = min(0.5, (ratio-1)/2)
		} else {
			step /= 3
			if s.estimate == floor && ratio < 1-0.4/float64(int(1)<<round) {
				break // later rounds gain less than is missing
			}
		}
		if ratio < 1.1 {
			learningRate *= learningRateDecay
		}
		deadline = min(maxHorizon, s.estimate+time.Duration(step*float64(s.estimate-s.grid.origin)))
	}
	s.grid.cumulative = bestPrices
	return s.estimate > floor
}

// proveBound returns a deadline near the estimate that all instances together miss, or 0.
func (s *priceSearch) proveBound() time.Duration {
	return findMissedDeadline(s.grid.origin, s.estimate, func(deadline time.Duration) float64 {
		s.estimateLoadRatio(deadline)
		return s.pool.computeLoadRatio(s.target, &s.grid, s.omissionPrice)
	})
}

// improvePrices runs one round of multiplicative weights: each start in turn takes its cheapest
// placement, and raises the prices of the cells that it uses. The mean prices of the round replace
// those of the grid if their load ratio at deadline is higher. It returns the higher ratio.
func (s *priceSearch) improvePrices(deadline time.Duration, learningRate float64) float64 {
	oldRatio, oldPrices := s.estimateLoadRatio(deadline), s.grid.cumulative
	passCount := max(passesPerRound, minStepsPerRound/len(s.sample))
	growth := learningRate / float64(passCount) / (s.pool.capacity * max(oldRatio, 0.5))
	sums := make([]float64, len(s.prices))
	s.grid.cumulative = accumulatePrices(s.prices)
	for pass := range passCount {
		for _, index := range s.random.Perm(len(s.sample)) {
			s.chargeStart(s.sample[index], growth)
			floats.AddScaled(sums, float64(pass), s.prices)
		}
	}
	s.grid.cumulative = accumulatePrices(sums)
	if ratio := s.estimateLoadRatio(deadline); ratio > oldRatio {
		return ratio
	}
	s.grid.cumulative = oldPrices
	return oldRatio
}

// chargeStart raises the prices under the cheapest placement of start, by growth per unit of its draw.
func (s *priceSearch) chargeStart(start *sampledStart, growth float64) {
	const minPrice = 1e-7 // lets the price of a cell recover
	if start.ready > s.grid.deadline {
		return
	}
	length := int(s.grid.getLength(start.demand, start.duration) + s.random.Float64())
	first, cost := s.findPlacement(start, length)
	if !start.isRequired && cost+s.computeLeastCost(start.preparation) > s.omissionPrice {
		return
	}
	if start.preparation != nil && start.preparation.surge > 0 {
		s.chargeStart(start.preparation, growth)
	}
	end, exponent := min(first+length, len(s.prices)), min(1, growth*start.weight*start.surge)
	floats.Scale(math.Exp(exponent), s.prices[first:end])
	floats.Scale(math.Exp(exponent*start.steady/start.surge), s.prices[end:])
	floats.AddConst(minPrice/float64(len(s.prices)), s.prices)
	floats.Scale(1/floats.Sum(s.prices), s.prices)
	floats.CumSum(s.grid.cumulative[1:], s.prices)
}

// accumulatePrices returns the value of priceGrid.cumulative for prices of any scale.
func accumulatePrices(prices []float64) []float64 {
	cumulative := make([]float64, len(prices)+1)
	floats.CumSum(cumulative[1:], prices)
	floats.Scale(1/cumulative[len(prices)], cumulative)
	return cumulative
}

// findPlacement returns the cheapest first cell for start with a surge of length cells, and its cost.
func (s *priceSearch) findPlacement(start *sampledStart, length int) (first int, leastCost float64) {
	last := s.grid.getLastStart(start.demand, length, start.tail)
	leastCost = math.Inf(1)
	for cell := min(last, s.grid.getFirstStart(start.member)); cell <= last; cell++ {
		if cost := s.grid.getCost(start.demand, cell, length); cost < leastCost {
			first, leastCost = cell, cost
		}
	}
	return first, leastCost
}

// computeLeastCost returns 0 for a nil start.
func (s *priceSearch) computeLeastCost(start *sampledStart) float64 {
	if start == nil {
		return 0
	}
	return interpolateCost(s.grid.getLength(start.demand, start.duration), func(length int) float64 {
		_, cost := s.findPlacement(start, length)
		return cost
	})
}

// estimateLoadRatio estimates computeLoadRatio from the sample. It sets the grid's deadline, and the
// omission price to the cost of the cheapest start that is worth omitting.
func (s *priceSearch) estimateLoadRatio(deadline time.Duration) float64 {
	s.grid.deadline = deadline
	for _, start := range s.sample {
		start.cost = 0
		if start.ready <= deadline {
			start.cost = s.computeLeastCost(start) + s.computeLeastCost(start.preparation)
		}
	}
	slices.SortFunc(s.sample, func(a, b *sampledStart) int { return cmp.Compare(b.cost, a.cost) })
	var total float64
	omissions := float64(s.target.countOmissions(deadline))
	s.omissionPrice = math.Inf(1)
	for _, start := range s.sample {
		keptWeight := start.weight
		if !start.isRequired && omissions > 0 {
			keptWeight, s.omissionPrice = max(0, start.weight-omissions), max(0, start.cost)
			omissions -= start.weight
		}
		total += keptWeight * start.cost
	}
	if omissions > 0 {
		s.omissionPrice = 0
	}
	return total / s.pool.capacity
}
