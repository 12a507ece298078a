package measure

import (
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/floats"
)

// roundingMargin is far above the relative error of a float64 sum over all instances.
const roundingMargin = 1e-7

// priceGrid divides the time from origin to deadline into equal cells, each with a price per unit of a
// pool. The prices sum to 1, so no feasible schedule costs more than the pool's capacity.
type priceGrid struct {
	origin, deadline time.Duration
	cumulative       []float64 // the sum of the prices before each cell boundary
}

func (g *priceGrid) countCells() int { return len(g.cumulative) - 1 }

func (g *priceGrid) toCells(duration time.Duration) float64 {
	return float64(duration) * float64(g.countCells()) / float64(g.deadline-g.origin)
}

// getLength returns the cells for which an attempt draws its surge. No price applies after the deadline.
func (g *priceGrid) getLength(instance demand, duration time.Duration) float64 {
	return g.toCells(duration + min(instance.warmup, g.deadline-g.origin))
}

// getFirstStart returns the cell boundary at or before the release of attempt.
func (g *priceGrid) getFirstStart(attempt member) int {
	return int(g.toCells(attempt.ready - attempt.duration - g.origin))
}

// getLastStart returns the last boundary at which a surge of length cells can start, for an instance
// that is ready tail before the deadline.
func (g *priceGrid) getLastStart(instance demand, length int, tail time.Duration) int {
	return max(0, min(g.countCells(), int(math.Ceil(g.getLength(instance, g.deadline-g.origin-tail)))-length))
}

// getCost returns the price of a surge of length cells from the boundary start, and of the steady draw after it.
func (g *priceGrid) getCost(instance demand, start, length int) float64 {
	atEnd := g.cumulative[min(start+length, len(g.cumulative)-1)]
	return instance.surge*(atEnd-g.cumulative[start]) + instance.steady*(1-atEnd)
}

// costTable caches the least costs of the instances of one service under one tail.
type costTable struct {
	grid     *priceGrid
	instance demand
	tail     time.Duration
	rows     [][]float64 // by length, then by first start; empty until used
}

func (t *costTable) reset(instance demand, tail time.Duration) {
	t.instance, t.tail = instance, tail
	if t.rows == nil {
		t.rows = make([][]float64, 2*t.grid.countCells()+2)
	}
	for length := range t.rows {
		t.rows[length] = t.rows[length][:0]
	}
}

// interpolateCost interpolates between the least costs of whole lengths. That is a lower bound: a surge
// at any real time costs a weighted mean of surges between the adjacent cell boundaries.
func interpolateCost(length float64, getLeastCost func(length int) float64) float64 {
	whole := int(length)
	shorter, longer := getLeastCost(whole), getLeastCost(whole+1)
	return shorter + (length-float64(whole))*(longer-shorter)
}

func (t *costTable) getLeastCost(attempt member) float64 {
	firstStart := t.grid.getFirstStart(attempt)
	return interpolateCost(t.grid.getLength(t.instance, attempt.duration), func(length int) float64 { return t.getEntry(length, firstStart) })
}

func (t *costTable) getEntry(length, firstStart int) float64 {
	row := t.rows[length]
	if len(row) == 0 {
		count := t.grid.getLastStart(t.instance, length, t.tail) + 1
		row = slices.Grow(row, count)[:count]
		least := math.Inf(1)
		for start := count - 1; start >= 0; start-- {
			if cost := t.grid.getCost(t.instance, start, length); cost < least {
				least = cost
			}
			row[start] = least
		}
		t.rows[length] = row
	}
	return row[min(firstStart, len(row)-1)]
}

// computeLoadRatio returns a lower bound of the cost of meeting target by the grid's deadline, divided
// by the capacity. Above 1, no schedule meets it. Any omissionPrice of at least 0 is valid: each
// instance may pay it instead of starting, and it is refunded for as many as the goal may omit.
func (p *pool) computeLoadRatio(target *goal, grid *priceGrid, omissionPrice float64) float64 {
	var total float64
	if count := target.countOmissions(grid.deadline); count > 0 {
		total = -omissionPrice * float64(count)
	}
	optional, required, preparations := costTable{grid: grid}, costTable{grid: grid}, costTable{grid: grid}
	var surcharges []float64 // of being among the first min_ready
	p.visitLoads(target, func(load *serviceLoad) {
		optional.reset(load.demand, 0)
		required.reset(load.demand, load.tail)
		preparations.reset(load.getPreparation(), 0)
		surcharges = surcharges[:0]
		missingCount := load.requiredCount
		for _, attempt := range load.members {
			if attempt.ready > grid.deadline {
				continue
			}
			var cost, preparationCost float64
			if attempt.preparationDuration > 0 {
				preparationCost = preparations.getLeastCost(attempt.getPreparation())
			}
			if target.needsInstances {
				cost = min(omissionPrice, preparationCost+optional.getLeastCost(attempt))
			}
			total += cost
			if missingCount == 0 || attempt.ready > grid.deadline-load.tail {
				continue
			}
			if surcharge := preparationCost + required.getLeastCost(attempt) - cost; surcharge > 0 && !attempt.losesPower {
				surcharges = append(surcharges, surcharge)
			} else {
				missingCount--
			}
		}
		if missingCount > 0 {
			slices.Sort(surcharges)
			total += floats.Sum(surcharges[:min(missingCount, len(surcharges))])
		}
	})
	return total / p.capacity
}

// maxHorizon keeps the arithmetic on deadlines far from overflow.
const maxHorizon = never / 8

// findMissedDeadline returns the latest deadline that it finds with a ratio above 1, or 0. It takes a few
// secant steps from guess, on the logarithms of the ratio and of the time since origin.
func findMissedDeadline(origin, guess time.Duration, computeRatio func(deadline time.Duration) float64) (missed time.Duration) {
	const maxSteps, targetExcess = 6, 0.0004
	slope, step, previous := -1.0, 0.0, 0.0
	for range maxSteps {
		excess := math.Log(max(computeRatio(guess), 0.1))
		if excess > roundingMargin {
			missed = max(missed, guess)
			if excess < 2*targetExcess {
				break
			}
		}
		if step != 0 {
			slope = min(-0.1, (excess-previous)/step)
		}
		step, previous = max(-1, min(2, (targetExcess-excess)/slope)), excess
		guess = origin + max(1, time.Duration(min(float64(maxHorizon), float64(guess-origin)*math.Exp(step))))
	}
	return missed
}
