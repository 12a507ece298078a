package workload

import (
	"cmp"
	"fmt"
	"math"
)

// The size of the region at scale 1.
const (
	fullMachineCount    = 40_000
	fullInstanceCount   = 2_100_000
	fullServiceCount    = 18_000
	fullEdgeCount       = 150_000
	fullLeafDomainCount = 320
	fullLargestFanIn    = 14_000
)

// Limits of Options.
const (
	maxScale      = 5
	maxHardCycles = 1000
	maxFaults     = 1000
)

// Options selects a region. A size of 0 is derived from the sizes before it, in the proportions of
// the full region, so the zero value is the full region without hard cycles and faults.
type Options struct {
	Seed    uint64
	Profile string // "" means DefaultProfile

	Scale       float64
	Machines    int
	Instances   int
	Services    int
	Edges       int // approximate; a region with few services has fewer
	LeafDomains int

	HardCycles int // a region with few services has fewer
	Faults     int // 0 means the profile's count

	// UniformPriorities gives every service the default priority, and changes nothing else.
	UniformPriorities bool
	// PreparedShare is the part of each start, from 0 to 1, that a prepare does. It changes nothing else.
	PreparedShare float64
	// Errors has the kinds of ListErrors in which the manifest differs from the scenario.
	Errors []string
}

// resolveSizes derives the sizes that are 0 and validates all of them.
func (o Options) resolveSizes() (Options, error) {
	if !(o.Scale >= 0 && o.Scale <= maxScale) {
		return o, fmt.Errorf("scale %v is outside the range 0 to %d", o.Scale, maxScale)
	}
	if !(o.PreparedShare >= 0 && o.PreparedShare <= 1) {
		return o, fmt.Errorf("prepared share %v is outside the range 0 to 1", o.PreparedShare)
	}
	o.Machines = cmp.Or(o.Machines, scaleCount(fullMachineCount, cmp.Or(o.Scale, 1)))
	machineScale := float64(o.Machines) / fullMachineCount
	o.Instances = cmp.Or(o.Instances, max(o.Services, scaleCount(fullInstanceCount, machineScale)))
	o.Services = cmp.Or(o.Services, deriveServiceCount(o.Instances))
	// The mean of a Zipf distribution grows with the logarithm of its size.
	density := min(1, math.Log(float64(o.Services))/math.Log(fullServiceCount))
	o.Edges = cmp.Or(o.Edges, scaleCount(fullEdgeCount, density*float64(o.Services)/fullServiceCount))
	o.LeafDomains = cmp.Or(o.LeafDomains,
		max(scaleCount(fullLeafDomainCount, machineScale), min(4, o.Machines/4)))

	for _, size := range []struct {
		name                    string
		value, minimum, maximum int
	}{
		{"machines", o.Machines, 1, maxScale * fullMachineCount},
		{"instances", o.Instances, 1, maxScale * fullInstanceCount},
		{"services", o.Services, 1, min(o.Instances, maxScale*fullServiceCount)},
		{"edges", o.Edges, 1, maxScale * fullEdgeCount},
		{"leaf domains", o.LeafDomains, 1, min(o.Machines, maxScale*fullLeafDomainCount)},
		{"hard cycles", o.HardCycles, 0, maxHardCycles},
		{"faults", o.Faults, 0, maxFaults},
	} {
		if size.value < size.minimum || size.value > size.maximum {
			return o, fmt.Errorf("number of %s %d is outside the range %d to %d",
				size.name, size.value, size.minimum, size.maximum)
		}
	}
	return o, validateErrors(o.Errors)
}

// deriveServiceCount gives a small region more than its proportion, so that it has every layer.
func deriveServiceCount(instanceCount int) int {
	return max(scaleCount(fullServiceCount, float64(instanceCount)/fullInstanceCount), min(40, instanceCount/6))
}

// scaleCount returns count times factor, rounded, and at least 1.
func scaleCount(count int, factor float64) int {
	return max(1, int(math.Round(float64(count)*factor)))
}
