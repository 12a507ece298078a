package workload

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"lumen.example/lumen.git/internal/manifest"
)

const (
	maxQuorumSize = 5
	// Instance ports count up on each machine, and end below Linux's ephemeral range.
	firstPort, lastPort = 10_000, 32_767
)

// drawInstanceCounts returns the instance count of each layered service, indexed by service ID. It
// clears start_together where the region is too small for the group.
func (g *generator) drawInstanceCounts() []int {
	services := g.declared.Services
	counts := make([]int, len(services))
	hostInstanceCount := 0
	for id := range g.hostServiceCount {
		hostInstanceCount += len(services[id].Instances)
	}
	remaining := g.options.Instances - hostInstanceCount

	var ranked []int
	sortKeys := make([]float64, len(services))
	for id := g.hostServiceCount; id < len(services); id++ {
		size := 0
		if services[id].StartTogether != manifest.TogetherNone {
			size = drawElement(g.random, []int{3, 3, maxQuorumSize})
		} else if g.isSmall(id) {
			size = 1 + g.IntN(2)
		}
		if size > 0 {
			otherCount := len(ranked) + len(services) - id - 1
			if size <= g.options.Machines && otherCount > 0 && remaining-size >= otherCount {
				counts[id] = size
				remaining -= size
				continue
			}
			services[id].StartTogether = manifest.TogetherNone
		}
		sortKeys[id] = g.ExpFloat64() / g.roles[id].tier.sizeWeight
		ranked = append(ranked, id)
	}
	slices.SortStableFunc(ranked, func(a, b int) int { return cmp.Compare(sortKeys[a], sortKeys[b]) })

	// The head is the largest 1% of services, with the per-machine ones. A small region has a larger
	// head, or one service would hold most instances.
	headCount := max(len(services)/100-g.hostServiceCount, min(g.profile.minHeadCount, (len(ranked)+3)/4))
	tailCount := len(ranked) - headCount
	headTotal := remaining
	if tailCount > 0 {
		target := scaleCount(g.options.Instances, g.profile.headInstanceShare) - hostInstanceCount
		headTotal = max(headCount, min(target, remaining-tailCount))
	}
	sizes := slices.Concat(
		apportionTotal(headTotal, listZipfWeights(3, headCount, 0.6)),
		apportionTotal(remaining-headTotal, listZipfWeights(headCount+1, tailCount, 1.4)))
	for rank, id := range ranked {
		counts[id] = sizes[rank]
	}
	return counts
}

func listZipfWeights(firstRank, count int, exponent float64) []float64 {
	weights := make([]float64, count)
	for index := range weights {
		weights[index] = math.Pow(float64(firstRank+index), -exponent)
	}
	return weights
}

// apportionTotal splits total, which is at least len(weights), into 1 for each weight plus a
// proportional part of the rest.
func apportionTotal(total int, weights []float64) []int {
	cumulative := floats.CumSum(make([]float64, len(weights)), weights)
	parts := make([]int, len(weights))
	assigned := 0
	for index, sum := range cumulative {
		target := int(math.Round(float64(total-len(weights)) * sum / cumulative[len(weights)-1]))
		parts[index], assigned = 1+target-assigned, target
	}
	return parts
}

// placeInstances places each layered service on consecutive machines of a shuffled pool, so that
// instances share a machine only if the service is larger than the pool. It also sets min_ready.
func (g *generator) placeInstances(counts []int) {
	portCounts := make([]int, g.options.Machines)
	for id := g.hostServiceCount; id < len(counts); id++ {
		service, count := &g.declared.Services[id], counts[id]
		pool := g.allMachines
		if g.roles[id].tier.needsDisks && len(g.diskMachines) >= maxQuorumSize {
			pool = g.diskMachines
		}
		offset := g.IntN(len(pool))
		service.Instances = make([]manifest.Instance, count)
		for index := range service.Instances {
			machine := pool[(offset+index)%len(pool)]
			service.Instances[index].Machine = machine
			if port := firstPort + portCounts[machine]; service.Type == manifest.TypeDaemon && port <= lastPort {
				service.Instances[index].Port = uint16(port)
				portCounts[machine]++
			}
		}
		if service.StartTogether != manifest.TogetherNone {
			service.MinReady = count/2 + 1
		} else {
			service.MinReady = (count*drawElement(g.random, []int{25, 50, 50, 50, 66}) + 99) / 100
		}
	}
}
