package measure

import (
	"math"
	"slices"
	"time"
)

// loadPricer fills the gateCosts and readyCosts of a pricedService. As in interpolateCost, an instance counts
// in part toward each of the two whole lengths around its own.
//
// The two costs add up. The starts after the gate and those that are ready in time together cover all starts, so
// one of the two limits leaves an instance its cheapest start.
type loadPricer struct {
	grid          *priceGrid
	omissionPrice float64
	classes       []lengthClass // by length
	lengths       []int         // of the classes in use
}

// lengthClass holds the instances of one service whose surges have one whole length.
type lengthClass struct {
	count       float64
	firstStarts []float64 // the counts by first start
	// surcharges has, by last start, what it costs an instance to be among the first min_ready.
	surcharges []float64
}

func newLoadPricer(grid *priceGrid, omissionPrice float64) *loadPricer {
	p := &loadPricer{grid: grid, omissionPrice: omissionPrice, classes: make([]lengthClass, 2*grid.countCells()+2)}
	for length := range p.classes {
		p.classes[length] = lengthClass{firstStarts: make([]float64, len(grid.cumulative)), surcharges: make([]float64, len(grid.cumulative))}
	}
	return p
}

func (p *loadPricer) priceLoad(load *serviceLoad, service *pricedService) {
	p.lengths = p.lengths[:0]
	firstStart, timelyCount := p.grid.countCells(), 0
	for _, attempt := range load.members {
		if attempt.ready <= p.grid.deadline {
			whole, fraction := math.Modf(p.grid.getLength(load.demand, attempt.duration))
			start := p.grid.getFirstStart(attempt)
			p.addCount(int(whole), start, 1-fraction)
			p.addCount(int(whole)+1, start, fraction)
			firstStart, timelyCount = min(firstStart, start), timelyCount+1
		}
	}
	slices.Sort(p.lengths)
	for _, length := range p.lengths {
		p.priceClass(load.demand, length, firstStart, service.gateCosts)
	}
	if requiredCount := min(load.requiredCount, timelyCount); requiredCount > 0 {
		p.priceMinReady(load.demand, float64(requiredCount), service)
	}
	for _, length := range p.lengths {
		p.classes[length].count = 0
		clear(p.classes[length].firstStarts)
	}
}

func (p *loadPricer) addCount(length, firstStart int, count float64) {
	class := &p.classes[length]
	if class.count == 0 && count > 0 {
		p.lengths = append(p.lengths, length)
	}
	class.count += count
	class.firstStarts[firstStart] += count
}

// priceClass adds to gateCosts, and sets the surcharges. No instance of the service starts before firstStart.
func (p *loadPricer) priceClass(instance demand, length, firstStart int, gateCosts []float64) {
	class, lastStart := &p.classes[length], p.grid.getLastStart(instance, length, 0)
	least, laterCost, remainingCount := p.omissionPrice, 0.0, class.count
	for gate := len(gateCosts) - 1; gate >= 0; gate-- {
		if gate <= lastStart && gate >= min(firstStart, lastStart) {
			class.surcharges[gate] = p.grid.getCost(instance, gate, length)
			least = min(least, class.surcharges[gate])
		}
		gateCosts[gate] += laterCost + remainingCount*least
		laterCost, remainingCount = laterCost+class.firstStarts[gate]*least, remainingCount-class.firstStarts[gate]
	}
	firstStart = min(firstStart, lastStart)
	earlier := math.Inf(1)
	for start := firstStart; start <= lastStart; start++ {
		earlier = min(earlier, class.surcharges[start])
		class.surcharges[start] = earlier - least
	}
	for start := range firstStart {
		class.surcharges[start] = class.surcharges[firstStart]
	}
}

// priceMinReady bounds the sum of the requiredCount least surcharges by that of any threshold: the threshold for each, less
// what all others lie below it. It takes the surcharge of the class that completes the count, shortest first.
func (p *loadPricer) priceMinReady(instance demand, requiredCount float64, service *pricedService) {
	var thresholdLength int
	for index, count := 0, 0.0; index < len(p.lengths) && count < requiredCount; index++ {
		thresholdLength, count = p.lengths[index], count+p.classes[p.lengths[index]].count
	}
	cellWidth := (p.grid.deadline - p.grid.origin) / time.Duration(p.grid.countCells())
	for ready := service.firstReady; ready <= service.lastReady; ready++ {
		// A surge ends at most here. That is getLastStart, without its lower limit.
		end := int(math.Ceil(p.grid.getLength(instance, p.grid.deadline-p.grid.origin-cellWidth*time.Duration(max(0, p.grid.countCells()-ready-1)))))
		getSurcharge := func(length int) float64 {
			return p.classes[length].surcharges[max(0, min(p.grid.countCells(), end-length))]
		}
		threshold := getSurcharge(thresholdLength)
		cost := requiredCount * threshold
		for _, length := range p.lengths {
			cost += p.classes[length].count * min(0, getSurcharge(length)-threshold)
		}
		service.readyCosts[ready] = max(0, cost)
	}
}
