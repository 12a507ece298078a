package workload

import (
	"time"

	"lumen.example/lumen.git/internal/base/region"
)

// DefaultProfile names the profile of a general-purpose region.
const DefaultProfile = "mixed"

// profile holds every parameter that is independent of the region's size. A field named Share is a
// probability or a fraction, and a Sigma is the shape parameter of a log-normal distribution.
type profile struct {
	tiers []tier // a service depends only on earlier layers, except through cycles

	headInstanceShare float64 // of all instances, held by the largest 1% of services
	minHeadCount      int     // of services that hold headInstanceShare in a small region
	chainShare        float64 // services with an additional hard edge to the preceding layer
	softEdgeShare     float64
	cycleEdgeShare    float64 // soft edges that close a cycle

	// Watts per machine.
	siteBudget, hallBudget, leafBudget, runWatts region.Milliwatts
	// deratedLeafBudget, if set, replaces leafBudget in one of deratedLeafInterval leaf domains.
	deratedLeafBudget region.Milliwatts
	// allowsShortage keeps a siteBudget that is below the steady draw.
	allowsShortage bool

	machineStartLimits []int   // a machine's max_starts is one of these
	limitedShare       float64 // services with max_starts
	// The limits admit this fraction of the instances that they cover.
	maxStartsShare, maxDependentStartsShare float64

	medianBoot, maxLateBoot time.Duration
	lateShare, deadShare    float64 // of machines
	// losesServices lets machines die whatever they run, and declares which services can be replaced.
	losesServices bool

	estimateSigma float64 // of a service's true median duration around its start_estimate
	instanceSigma float64 // of an instance's duration around its service's median
	// Of instances. A broken one hangs or fails every attempt.
	stragglerShare, failingShare, brokenShare float64

	faultCount  int // the default of Options.Faults
	faultWindow time.Duration

	// groupsDisks puts the machines with disks in every fourth leaf domain, instead of in all of them.
	groupsDisks bool
	// reshape, if set, changes the region once it has its instances and dependencies.
	reshape func(*generator)
}

// tier describes the services of one role. Its shares are of its own services.
type tier struct {
	name         string
	serviceShare float64 // of the region's services
	layerCount   int
	sizeWeight   float64 // the relative probability of being a large service
	medianStart  time.Duration
	surgeFactor  float64 // the median of start_watts / run_watts
	priorities   []int   // a service's priority is one of these
	needsDisks   bool

	quorumShare, oneshotShare, warmupShare float64
}

// newMixedProfile returns the default profile, from which the others are derived.
func newMixedProfile() profile {
	return profile{
		tiers: []tier{
			{name: "core", serviceShare: 0.005, layerCount: 3, sizeWeight: 6, medianStart: 35 * time.Second,
				surgeFactor: 4, priorities: []int{0}, quorumShare: 0.25},
			{name: "storage", serviceShare: 0.025, layerCount: 1, sizeWeight: 3, medianStart: 120 * time.Second,
				surgeFactor: 6, priorities: []int{0, 1, 1}, needsDisks: true, quorumShare: 0.15},
			{name: "database", serviceShare: 0.09, layerCount: 2, sizeWeight: 1, medianStart: 110 * time.Second,
				surgeFactor: 7, priorities: []int{1, 1, 2}, needsDisks: true, quorumShare: 0.15, warmupShare: 0.3},
			{name: "cache", serviceShare: 0.06, layerCount: 1, sizeWeight: 2, medianStart: 35 * time.Second,
				surgeFactor: 10, priorities: []int{1, 2}, warmupShare: 1},
			{name: "backend", serviceShare: 0.52, layerCount: 4, sizeWeight: 1, medianStart: 60 * time.Second,
				surgeFactor: 10, priorities: []int{1, 2, 2, 2, 3}, oneshotShare: 0.03, warmupShare: 0.15},
			{name: "frontend", serviceShare: 0.18, layerCount: 1, sizeWeight: 1.5, medianStart: 75 * time.Second,
				surgeFactor: 12, priorities: []int{1, 2, 2, 3}, warmupShare: 0.5},
			{name: "batch", serviceShare: 0.12, layerCount: 1, sizeWeight: 1, medianStart: 50 * time.Second,
				surgeFactor: 6, priorities: []int{3, 4}, oneshotShare: 0.1},
		},
		headInstanceShare: 0.78,
		minHeadCount:      8,
		softEdgeShare:     0.2,
		cycleEdgeShare:    0.01,

		siteBudget: 300 * region.Watt,
		hallBudget: 325 * region.Watt,
		leafBudget: 360 * region.Watt,
		runWatts:   150 * region.Watt,

		machineStartLimits:      []int{0, 6, 8, 8, 12},
		limitedShare:            0.1,
		maxStartsShare:          0.34,
		maxDependentStartsShare: 0.15,

		medianBoot:  4 * time.Minute,
		maxLateBoot: 20 * time.Minute,
		lateShare:   0.02,
		deadShare:   0.005,

		estimateSigma:  0.4,
		instanceSigma:  0.2,
		stragglerShare: 0.01,
		failingShare:   0.005,
		brokenShare:    0.00001,

		faultWindow: 25 * time.Minute,
	}
}
