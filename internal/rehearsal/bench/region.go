package bench

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/rehearsal/workload"
)

const (
	unlimitedBudget = 1_000_000_000 * region.Watt
	zipfExponent    = 1.1
)

func formatNodeName(index int) string { return fmt.Sprintf("node-%d", index+1) }

// generateRegion returns a region in which every instance is granted at once: it has no limits, and
// its dependencies are soft and time out at once.
func generateRegion(config Config) (*manifest.Manifest, error) {
	declared, _, err := workload.Generate(config.Region)
	if err != nil {
		return nil, err
	}
	for i := range declared.Orchestrator.Nodes {
		declared.Orchestrator.Nodes[i].Name = formatNodeName(i)
	}
	for i := range declared.Machines {
		declared.Machines[i].MaxStarts = 0
	}
	for i := range declared.Domains {
		declared.Domains[i].Budget = unlimitedBudget
	}
	declared.Orchestrator.DependsOn = nil
	targets, declaredCounts := drawLookupTargets(config, len(declared.Services))
	for i := range declared.Services {
		service := &declared.Services[i]
		service.Policy, service.DependsOn = manifest.NewPolicy(), nil
		service.SoftTimeout = time.Millisecond
		for _, target := range targets[i][:declaredCounts[i]] {
			service.DependsOn = append(service.DependsOn, manifest.Dependency{Service: target, Soft: true})
		}
	}
	return declared, addDependents(declared, config)
}

// drawLookupTargets returns, by service, what each of its instances looks up, and how many of those,
// from the first, it declares. It declares only more popular services, so there is no cycle.
func drawLookupTargets(config Config, serviceCount int) (targets [][]region.ServiceID, declaredCounts []int) {
	targets, declaredCounts = make([][]region.ServiceID, serviceCount), make([]int, serviceCount)
	random := rand.New(rand.NewPCG(config.Region.Seed, 2))
	byPopularity, targetCount := random.Perm(serviceCount), min(config.LookupCount, serviceCount)
	for ownRank, service := range byPopularity {
		var ranks []uint64
		for zipf := rand.NewZipf(random, zipfExponent, 1, uint64(max(ownRank, targetCount, 1)-1)); len(ranks) < targetCount; {
			if rank := zipf.Uint64(); !slices.Contains(ranks, rank) {
				ranks = append(ranks, rank)
			}
		}
		slices.Sort(ranks)
		for _, rank := range ranks {
			targets[service] = append(targets[service], region.ServiceID(byPopularity[rank]))
		}
		if !config.HasUndeclaredLookups {
			declaredCounts[service], _ = slices.BinarySearch(ranks, uint64(ownRank))
		}
	}
	return targets, declaredCounts
}
