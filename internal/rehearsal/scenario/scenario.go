// Package scenario reads what really happens in a rehearsal: boot times, true start durations,
// dependencies, capacities, watts and faults. Ledger nodes and agents never import it.
package scenario

import (
	"math"
	"time"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/manifest"
)

// Never is the duration of a boot or start that does not finish, and of a permanent fault.
const Never = time.Duration(math.MaxInt64)

// Always is the failure count of an instance whose every attempt fails.
const Always = math.MaxInt32

// Scenario is a valid scenario, resolved against one manifest. All times are scenario time.
type Scenario struct {
	// HasRealStarts means that the manifest's commands run. Starts then holds lower bounds.
	HasRealStarts bool

	Boot   []time.Duration // indexed by region.MachineID
	Starts [][]Start       // indexed by region.ServiceID, then region.InstanceIndex
	Faults []Fault         // ordered by At, then by declaration

	Dependencies []Dependency
	Capacities   []Capacity
	// SlowdownCurve replaces the formula of ComputeRate. No file sets it: it lets tests show that a controller
	// does not depend on that formula.
	SlowdownCurve func(ratio float64) float64
	Power         *Power // nil unless the breakers are thermal
}

// Start is the true behavior of one instance.
type Start struct {
	Duration time.Duration // from start to ready, or to the exit of a failed attempt
	Failures int32         // the number of first attempts that fail, over the whole run
	// PrepareDuration is that of the prepare command, and what its success saves. It is 0 for a service without one.
	PrepareDuration time.Duration
}

// GetPreparedDuration returns the Duration of a start whose preparation has succeeded.
func (s Start) GetPreparedDuration() time.Duration {
	if s.Duration == Never {
		return Never
	}
	return max(0, s.Duration-s.PrepareDuration)
}

// Scale multiplies the finite durations by factor.
func (s *Start) Scale(factor float64) {
	for _, duration := range []*time.Duration{&s.Duration, &s.PrepareDuration} {
		if *duration != Never {
			*duration = time.Duration(float64(*duration) * factor)
		}
	}
}

// newDefaultStart returns the behavior of an instance of which a scenario says nothing.
func newDefaultStart(policy *manifest.Policy) Start {
	return Start{Duration: policy.StartEstimate, PrepareDuration: policy.Prepare.Estimate}
}

// Target says which of a fault's IDs are set.
type Target uint8

// TargetNone is the whole region for PowerCut and CutLeader, and the ledger for the ledger actions.
const (
	TargetNone Target = iota
	TargetMachine
	TargetDomain
	TargetService
	TargetInstance // Service and Index
	TargetLeader
	TargetFollower
	TargetAllNodes
)

// Fault is one scheduled action.
type Fault struct {
	At      time.Duration
	For     time.Duration // Never if permanent
	Action  Action
	Target  Target
	Machine region.MachineID
	Domain  region.DomainID
	Service region.ServiceID
	Index   region.InstanceIndex
	Budget  region.Milliwatts // for SetBudget, and the rating for SetCapacity
	Notice  time.Duration     // for SetCapacity
	// Delay is that of each sync for SlowDisk, and of each execve for SlowLaunch. It is clock time, like the
	// protocol timeouts that it tests.
	Delay time.Duration
	// ManifestPath and Manifest are for Apply.
	ManifestPath string
	Manifest     *manifest.Manifest
	Position     manifest.Position
}

// NewDefault returns the scenario in which every machine boots at time 0, every start takes its
// start_estimate and nothing fails.
func NewDefault(declared *manifest.Manifest) *Scenario {
	result := &Scenario{
		Boot:   make([]time.Duration, len(declared.Machines)),
		Starts: make([][]Start, len(declared.Services)),
	}
	for id := range declared.Services {
		service := &declared.Services[id]
		result.Starts[id] = make([]Start, len(service.Instances))
		for index := range service.Instances {
			result.Starts[id][index] = newDefaultStart(&service.Policy)
		}
	}
	return result
}

// WithRealStarts returns a copy for a run of the manifest's commands, in which any start may succeed at once.
func (s *Scenario) WithRealStarts() *Scenario {
	result := *s
	result.HasRealStarts, result.Starts = true, make([][]Start, len(s.Starts))
	result.Dependencies, result.Capacities = nil, nil
	for id, starts := range s.Starts {
		result.Starts[id] = make([]Start, len(starts))
	}
	return &result
}
